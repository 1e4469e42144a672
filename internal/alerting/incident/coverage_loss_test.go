package incident_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestLossOfCoveragePagesOnceUntilItEnds(t *testing.T) {
	c := newCell(t)
	applyWindows := func(windows ...api.VersionRange) []api.Incident {
		c.applyAction(cluster.Documents{UncoveredWindows: windows})
		return c.reviewAfter(time.Hour)
	}
	require.Len(t, applyWindows(api.VersionRange{From: 1, To: math.MaxInt64}), 1)
	require.Len(t, applyWindows(), 1)
	require.Empty(t, applyWindows(api.VersionRange{From: 1, To: 2}))
	require.Len(t, c.deliver("pager"), 2)

	require.Len(t, applyWindows(api.VersionRange{From: 1, To: 2}, api.VersionRange{From: 4, To: math.MaxInt64}), 1)
	c.epoch = "eu-1@2"
	require.Empty(t, applyWindows())
}

func TestPartialGapKeepsIncidentOpenOnlyDuringALoss(t *testing.T) {
	for _, windows := range [][]api.VersionRange{nil, {{From: 1, To: math.MaxInt64}}} {
		c := newCell(t)
		c.breach("node1")
		c.clear(criticalRule, "node1")
		gaps := []action.CoverageGap{{Rules: []string{string(criticalRule) + "/claims"}}}
		c.applyAction(cluster.Documents{HasCoverage: true, Coverage: gaps, UncoveredWindows: windows})
		require.Len(t, c.reviewAfter(time.Hour), 2*len(windows))
		if windows != nil {
			c.applyAction(cluster.Documents{UncoveredWindows: []api.VersionRange{{From: 1, To: 2}}})
			require.Empty(t, c.reviewAfter(time.Hour))
		}
	}
}

func TestLossAtTheVersionOfAnEmptyWindowPages(t *testing.T) {
	c := newCell(t)
	for index, last := range []int64{math.MaxInt64, 0, math.MaxInt64} {
		c.applyAction(cluster.Documents{UncoveredWindows: []api.VersionRange{{From: 1, To: last}}})
		require.Len(t, c.reviewAfter(time.Hour), 1-index%2)
	}
}
