package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// TestOpenBugs has expected failures. Each function ends an outage of the cell that has outlasted the store's history. Only
// the agents had the commits of its last 150 s.
func TestOpenBugs(t *testing.T) {
	for name, outage := range map[string]struct {
		missesCommits bool
		end           func(f *fixture, holder, standby *testAgent)
	}{
		"every agent dies": {end: func(f *fixture, _, _ *testAgent) { f.startAgent() }},
		"the survivor reconnects a minute after a new agent": {end: func(f *fixture, _, standby *testAgent) {
			f.startAgent()
			f.commitNodes(12, 5*time.Second)
			standby.isDisconnected.Store(false)
		}},
		"both agents miss earlier commits, and the standby reconnects first": {missesCommits: true, end: func(_ *fixture, holder, standby *testAgent) {
			standby.isDisconnected.Store(false)
			time.Sleep(10 * time.Second)
			holder.isDisconnected.Store(false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				source := &slowSource{Source: f.store}
				f.source.Store = source
				holder, standby := f.startAgent(), f.startAgent()
				f.requireCurrent(testCluster, 1, 0)
				holder.isDisconnected.Store(true)
				standby.isDisconnected.Store(true)
				source.isFrozen.Store(outage.missesCommits)
				f.commitDuringOutage()
				source.isFrozen.Store(false)
				f.commitDuringOutage()
				revision := f.committed[len(f.committed)-2]
				outage.end(f, holder, standby)
				f.commitNodes(20, time.Second)
				f.committed = nil
				require.False(t, slices.Contains(f.requireCurrent(testCluster, 2, 0).evaluated, revision), "the bug is fixed")
			})
			t.Skip("expected failure: the commit is in a lost window")
		})
	}
}

// TestOpenBugStandbyWithFewerPermissionsDiscardsBuffer is an expected failure. The standby starts the next epoch at a cursor
// that the holder has passed, so it loads the cluster again after the outage.
func TestOpenBugStandbyWithFewerPermissionsDiscardsBuffer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		permissions := kubetest.NewStore()
		permissions.SetScope(scopeWithoutPolicies)
		f.source.Store = scopedSource{f.store, permissions}
		standby := f.startAgent()
		f.commitNodes(5, time.Second)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		revisions := f.commitOvercommitsDuringOutage()
		standby.isDisconnected.Store(false)
		f.commitNodes(3, convergenceTime)
		first, second := f.getRecord(testCluster), f.getRecord(testCluster+"@2")
		require.Contains(t, append(first.evaluated, second.evaluated...), f.committed[len(f.committed)-1])
		require.NotContains(t, append(first.listAlertVersions(), second.listAlertVersions()...), revisions[0], "the bug is fixed")
	})
	t.Skip("expected failure: the commits of the outage are in a lost window")
}

// TestOpenBugStandbyThatMissedSnapshotDiscardsBuffer is an expected failure. The outage begins for the standby before it has
// seen the holder's snapshot, so its chain has another origin than the stored cursor.
func TestOpenBugStandbyThatMissedSnapshotDiscardsBuffer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder, standby := f.startAgentPair()
		standby.isDisconnected.Store(true)
		f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1})
		f.requireCurrent(testCluster, 2, 0)
		holder.isDisconnected.Store(true)
		revisions := f.commitOvercommitsDuringOutage()
		standby.isDisconnected.Store(false)
		f.commitNodes(4, convergenceTime)
		first, second := f.getRecord(testCluster), f.getRecord(testCluster+"@2")
		require.Contains(t, append(first.evaluated, second.evaluated...), f.committed[len(f.committed)-1])
		require.NotContains(t, append(first.listAlertVersions(), second.listAlertVersions()...), revisions[0], "the bug is fixed")
	})
	t.Skip("expected failure: the commits of the outage are in a lost window")
}
