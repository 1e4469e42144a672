package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// commitWithoutSuccessor commits object as the store's newest revision, and returns it.
func (f *fixture) commitWithoutSuccessor(object commit.Object) int64 {
	revision := f.store.CommitChange(watch.Modified, object).Revision
	f.store.RestoreBackup(revision)
	return revision
}

func TestChangedFlagsKeepVerdictOfNextCommit(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.startAgent()
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		time.Sleep(time.Millisecond) // No poll of the store is due now.
		f.commitWithoutSuccessor(kubetest.NewNode("node", "8"))
		require.NoError(t, first.stop())
		revision := f.store.CommitChange(watch.Modified, kubetest.BindPod(kubetest.NewPod("prod", "web", "9"), "node")).Revision
		// Only the former flags make that binding a violation, and only the new ones make the next one safe.
		f.store.CommitChange(watch.Modified, kubetest.NewPod("prod", "pending", "1"))
		f.store.CommitChange(watch.Modified, kubetest.BindPod(kubetest.NewPod("prod", "later", "9"), "node"))
		f.source.Options.IgnoredResources = []string{"cpu"}
		f.startAgent()
		record := f.requireCurrent(testCluster, 2, 0)
		require.Equal(t, expectedWindows, record.LostWindows)
		require.Len(t, record.alerts, 1)
		require.Equal(t, revision, record.alerts[0].Version)
	})
}

func TestSnapshotForChangedScopeHidesNoAction(t *testing.T) {
	for cpu, isAction := range map[string]bool{"8": false, "4": true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			first := f.startAgent()
			expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
			time.Sleep(time.Millisecond) // No poll of the store is due now.
			f.commitWithoutSuccessor(kubetest.NewNode("last", "8"))
			require.NoError(t, first.stop())
			revision := f.store.CommitChange(watch.Modified, kubetest.NewNode("last", cpu)).Revision
			if isAction {
				expectedWindows = append(expectedWindows, api.VersionRange{From: revision, To: revision})
			}
			f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1})
			f.startAgent()
			require.Equal(t, expectedWindows, f.requireCurrent(testCluster, 2, 0).LostWindows)
		})
	}
}

func TestChangedScopeWaitsForUnusedVersion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		time.Sleep(time.Millisecond) // No poll of the store is due now.
		f.commitWithoutSuccessor(kubetest.NewNode("node", "8"))
		f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1})
		time.Sleep(convergenceTime)
		revision := f.store.CommitChange(watch.Modified, kubetest.BindPod(kubetest.NewPod("prod", "web", "9"), "node")).Revision
		record := f.requireCurrent(testCluster, 2, 0)
		require.Equal(t, expectedWindows, record.LostWindows)
		require.Len(t, record.alerts, 1)
		require.Equal(t, revision, record.alerts[0].Version)
		require.EqualValues(t, "bind", record.alerts[0].Kind)
	})
}
