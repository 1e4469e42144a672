package cluster_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestPartialGapIsALossOnlyIfItsPartWasCovered(t *testing.T) {
	lostWindows := []api.VersionRange{{From: 2, To: math.MaxInt64}}
	for firstName, expected := range map[string][]api.VersionRange{
		"queue-exceeded": lostWindows, "quota-exceeded/classes": lostWindows, "quota-exceeded/claims": nil, "quota-exceeded": nil,
	} {
		c := newTestCluster(t, cluster.Options{})
		applyGap := func(version int64, name string) []api.VersionRange {
			snapshot := newSnapshot("a", 0, version)
			snapshot.Body.(*action.Snapshot).Coverage = []action.CoverageGap{{Reason: "forbidden", Rules: []string{name}}}
			return c.applyActions(snapshot)[0].UncoveredWindows
		}
		require.Empty(t, applyGap(1, firstName))
		require.Equal(t, expected, applyGap(2, "quota-exceeded/claims"), firstName)
	}
}
