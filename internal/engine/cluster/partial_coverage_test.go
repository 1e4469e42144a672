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

func TestPartialGapWithinAScopeThatWasNeverCoveredIsNoLoss(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	for index, name := range []string{"quota-exceeded/definitions", "quota-exceeded/definitions/tenants", "quota-exceeded/definitions"} {
		snapshot := newSnapshot("a", 0, int64(index+1))
		snapshot.Body.(*action.Snapshot).Coverage = []action.CoverageGap{{Reason: "forbidden", Rules: []string{name}}}
		require.Equal(t, index == 2, len(c.applyActions(snapshot)[0].UncoveredWindows) > 0, index)
	}
}
