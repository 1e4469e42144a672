package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
)

func TestAnnouncedVersionThatTheChainSkipsIsAFault(t *testing.T) {
	skipped := []api.SourceFault{{Version: 5, Kind: api.FaultSkippedVersion}}
	for name, testCase := range map[string]struct {
		arrivals []action.Action
		expected []api.SourceFault
	}{
		"skipped":                        {[]action.Action{newAction(1, 9)}, skipped},
		"skipped after a later one":      {[]action.Action{chaintest.NewHeartbeat(testCluster, 9), newAction(1, 9)}, skipped},
		"skipped after a lower one":      {[]action.Action{chaintest.NewHeartbeat(testCluster, 1), newAction(1, 9)}, skipped},
		"arrives":                        {[]action.Action{newAction(5, 9), newAction(1, 5)}, nil},
		"in the lost window of snapshot": {[]action.Action{newPart(1, 9, 0, 1)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestChain(t)
			c.runSteps(newAction(0, 1), chaintest.NewHeartbeat(testCluster, 5))
			c.restoreFromJSON()
			require.Equal(t, testCase.expected, c.runSteps(testCase.arrivals...).Faults)
			require.Equal(t, int64(9), c.End())
			require.Equal(t, testCase.expected != nil, c.NeedsSnapshot())
		})
	}
}
