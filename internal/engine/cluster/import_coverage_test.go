package cluster_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestImportedClusterNoticesALossOfCoverageInItsFirstAction(t *testing.T) {
	formerGap := action.CoverageGap{Reason: "no kind", Rules: []string{"quota-exceeded"}}
	newRuleGap := action.CoverageGap{Reason: formerGap.Reason, Rules: []string{"foreign-role-binding"}}
	for _, gap := range []action.CoverageGap{formerGap, newRuleGap, {Reason: "no permission", Rules: []string{"device-conflict"}}} {
		c := newTestCluster(t, cluster.Options{})
		imported := ledger.New("a", ledger.Options{})
		imported.Apply([]*action.Action{{Version: 1, Body: &action.PutCoverage{Gaps: []action.CoverageGap{formerGap}}}}, c.now)
		var err error
		c.Cluster, err = cluster.Import("a", &cluster.Configure{FeatureVersion: cluster.MaxFeatureVersion}, cluster.Imported{Epochs: []cluster.ImportedEpoch{
			{Name: "a", Chain: &chain.State{}, Reported: cluster.ChainState{End: 1}, Ledger: imported},
		}}, c.options)
		require.NoError(t, err)
		if gap.Rules[0] == newRuleGap.Rules[0] {
			c.applyActions(newSafeAction("a", 0, 1))
		}
		snapshot := newSnapshot("a", 0, 2)
		snapshot.Body.(*action.Snapshot).Coverage = []action.CoverageGap{gap}
		var expected []api.VersionRange
		if gap.Reason != formerGap.Reason {
			expected = []api.VersionRange{{From: 2, To: math.MaxInt64}}
		}
		require.Equal(t, expected, c.applyActions(snapshot)[0].UncoveredWindows)
	}
}
