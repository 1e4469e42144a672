package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// TestOpenBugs has expected failures. Each function ends an outage of the cell that has outlasted the store's history. Only
// the agents had the commits of its last 150 s.
func TestOpenBugs(t *testing.T) {
	for name, endOutage := range map[string]func(f *fixture, standby *testAgent){
		"every agent dies with its state directory": func(f *fixture, _ *testAgent) { f.startAgent() },
		"the survivor reconnects a minute after a new agent": func(f *fixture, standby *testAgent) {
			f.startAgent()
			f.commitNodes(12, 5*time.Second)
			standby.isDisconnected.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				holder, standby := f.startAgent(), f.startAgent()
				f.requireCurrent(testCluster, 1, 0)
				holder.isDisconnected.Store(true)
				standby.isDisconnected.Store(true)
				f.commitDuringOutage()
				f.commitDuringOutage()
				revision := f.committed[len(f.committed)-2]
				endOutage(f, standby)
				f.commitNodes(20, time.Second)
				f.committed = nil
				require.False(t, slices.Contains(f.requireCurrent(testCluster, 2, 0).evaluated, revision), "the bug is fixed")
			})
			t.Skip("expected failure: the commit is in a lost window")
		})
	}
}

// TestOpenBugRestoreWithCompactedDifferenceIsMissed is an expected failure. Only the restored history has a short-lived pod, and
// the agent cannot read Leases.
func TestOpenBugRestoreWithCompactedDifferenceIsMissed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.startAgent()
		backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion
		f.commitShortLivedPod("")
		time.Sleep(convergenceTime)
		require.NoError(t, first.stop())
		f.store.RestoreBackup(backupRevision + 1)
		f.commitShortLivedPod("restored")
		f.store.CompactHistory()
		f.startAgent()
		f.commitNodes(2, convergenceTime)
		require.Zero(t, f.getRecord(testCluster+"@2").snapshotCount, "the bug is fixed")
		f.requireCurrent(testCluster, 1, 0)
	})
	t.Skip("expected failure: the commits of the new history have no action, lost window or epoch")
}

// TestOpenBugChangedMappingLosesCommitsFromEpoch32 is an expected failure for the first commit. Every later one has its verdict.
func TestOpenBugChangedMappingLosesCommitsFromEpoch32(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		lastEpoch := fmt.Sprint(testCluster, "@", maxRemapEpoch)
		_, err := f.leases.SwapLease(t.Context(), f, testCluster, api.Lease{Cursor: fmt.Sprintf(`{"cluster":%q}`, lastEpoch)})
		require.NoError(t, err)
		killed := f.startAgent()
		f.commitObjects(kubetest.NewNode("node", "8"))
		f.requireCurrent(lastEpoch, 1, 0)
		killed.isDisconnected.Store(true)
		f.store.SetScope(scopeWithoutPolicies)
		firstRevision := f.store.CommitChange(watch.Modified, kubetest.NewNode("first", "8")).Revision
		violationRevision := f.commitOvercommit()
		f.startAgent()
		f.commitNodes(2, convergenceTime)
		require.Equal(t, []int64{violationRevision}, f.listAlertVersions())
		require.Empty(t, f.getRecord(lastEpoch).SourceFaults)
		require.NotContains(t, f.getRecord(lastEpoch).evaluated, firstRevision, "the bug is fixed")
	})
	t.Skip("expected failure: the first commit is in a lost window")
}

// TestOpenBugLateStandbyReplacesTheEpochOfARestore is an expected failure. The standby reaches the restored store after the holder,
// and the cell before it.
func TestOpenBugLateStandbyReplacesTheEpochOfARestore(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion
		source := &unreachableSource{Source: f.store}
		f.source.Store = source
		standby := f.startAgent()
		f.store.CommitUnfollowed(10_000)
		f.requireCurrent(testCluster, 1, 0)
		holder.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		source.isUnreachable.Store(true)
		time.Sleep(retryInterval)
		f.store.RestoreBackup(backupRevision)
		time.Sleep(outageTimeout)
		f.committed = nil
		f.commitOvercommit()
		source.isUnreachable.Store(false)
		time.Sleep(outageTimeout)
		laterAlerts := []int64{f.commitOvercommit()}
		standby.isDisconnected.Store(false)
		time.Sleep(2 * takeoverTimeout)
		holder.isDisconnected.Store(false)
		f.commitNodes(2, convergenceTime)
		require.Equal(t, laterAlerts, f.getRecord(testCluster+"@2").listAlertVersions(), "the bug is fixed")
	})
	t.Skip("expected failure: the first commit is in a lost window")
}
