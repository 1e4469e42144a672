package cluster_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

func newGapAction(version int64, names ...string) action.Action {
	return newAction("a", version, &action.PutCoverage{Gaps: []action.CoverageGap{{Reason: "forbidden", Rules: names}}})
}

func TestLossOfARuleIsReportedOnceAcrossReloads(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	var lossVersions []int64
	for index, name := range []string{"host-access", "quota-exceeded/claims", "quota-exceeded/claims", "quota-exceeded", "quota-exceeded/classes", "quota-exceeded/claims"} {
		lossVersions = append(lossVersions, c.applyActions(newGapAction(int64(index+1), name))[0].CoverageLossVersion)
		c.reload()
	}
	require.Equal(t, []int64{0, 2, 0, 4, 0, 6}, lossVersions)
}

func TestSplitStepReportsALossWithItsFirstPart(t *testing.T) {
	const lossVersion = 20
	actions := []action.Action{newGapAction(lossVersion, "volume-conflict")}
	for version := int64(1); version < lossVersion; version++ {
		actions = append(actions, newViolation("a", version-1, version))
	}
	results := newTestCluster(t, withLargeAlerts()).runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(actions)})
	require.EqualValues(t, lossVersion, results[0].Outcome.Epochs[0].CoverageLossVersion)
	require.Zero(t, results[len(results)-1].Outcome.Epochs[0].CoverageLossVersion)
	merged, _ := cluster.MergeResults(results, math.MaxInt)
	require.EqualValues(t, lossVersion, merged.Outcome.Epochs[0].CoverageLossVersion)
}
