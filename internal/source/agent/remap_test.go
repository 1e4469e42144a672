package agent

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube"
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
				f.committed = append(f.committed, revision)
			}
			f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1})
			second := f.startAgent()
			record := f.requireCurrent(testCluster, 2, 0)
			require.Equal(t, expectedWindows, record.LostWindows)
			// requireCurrent has committed one more node.
			require.Equal(t, isAction, testutil.ToFloat64(second.monitor.actionCount) == 2)
			require.True(t, !isAction || record.snapshotVersion > revision)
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

// commitOvercommit binds a pod that exceeds a new node, deletes it again, and returns the revision of the binding.
func (f *fixture) commitOvercommit() int64 {
	name := fmt.Sprint("small-", len(f.committed))
	f.committed = append(f.committed, f.store.CommitChange(watch.Modified, kubetest.NewNode(name, "8")).Revision)
	pod := kubetest.BindPod(kubetest.NewPod("prod", name, "9"), name)
	revision := f.store.CommitChange(watch.Modified, pod).Revision
	f.committed = append(f.committed, revision)
	f.store.CommitChange(watch.Deleted, pod)
	return revision
}

func (r clusterRecord) listAlertVersions() (versions []int64) {
	for _, alert := range r.alerts {
		versions = append(versions, alert.Version)
	}
	return versions
}

var scopeWithoutPolicies = commit.Scope{
	Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion, Unreadable: map[string]string{commit.NetworkPolicies.String(): "no policies"},
}

func TestSuccessorOfKilledAgentReproducesItsMapping(t *testing.T) {
	for name, changeMapping := range map[string]func(*fixture){
		"granted permission": func(f *fixture) {
			f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion})
		},
		"Kubernetes version": func(f *fixture) {
			scope := scopeWithoutPolicies
			scope.ServerMinorVersion++
			f.store.SetScope(scope)
		},
		"feature version": func(f *fixture) { f.featureVersion.Store(feature.Release030) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.store.SetScope(scopeWithoutPolicies)
				f.featureVersion.Store(feature.Release020)
				f.source.Cell = &kube.CellFeed{Cell: &testAgent{fixture: f}, Cluster: testCluster}
				killed := f.startAgent()
				expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
				killed.isDisconnected.Store(true)
				revision := f.commitOvercommit()
				changeMapping(f)
				f.startAgent()
				record := f.requireCurrent(testCluster, 2, 0)
				require.Equal(t, expectedWindows, record.LostWindows)
				require.Equal(t, []int64{revision}, record.listAlertVersions())
			})
		})
	}
}

func TestMappingThatCannotBeReproducedContinuesInNextEpoch(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		killed := f.startAgent()
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		// The cell evaluates this violation after the last renewal.
		killed.skipsRenewals.Store(true)
		evaluatedRevision := f.commitOvercommit()
		time.Sleep(time.Second)
		killed.isDisconnected.Store(true)
		f.store.SetScope(scopeWithoutPolicies)
		f.committed = f.committed[:0]
		unsentRevision := f.commitOvercommit()
		f.startAgent()
		require.Equal(t, []int64{unsentRevision}, f.requireCurrent(testCluster+"@2", 1, 0).listAlertVersions())
		former := f.getRecord(testCluster)
		require.Equal(t, []int64{evaluatedRevision}, former.listAlertVersions())
		require.Equal(t, expectedWindows, former.LostWindows)
		require.Equal(t, former.CheckedVersion, f.getRecord(testCluster+"@2").snapshotVersion)
	})
}

func TestSuccessorFinishesSnapshotOfKilledAgent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.commitObjects(kubetest.NewNode("node", "8"))
		f.startAgent(func(a *testAgent) { a.disconnectsAfterSnapshot = true })
		revision := f.commitOvercommit()
		f.startAgent()
		require.Equal(t, []int64{revision}, f.requireCurrent(testCluster, 1, 0).listAlertVersions())
	})
}

func TestUnfinishedSnapshotThatCannotBeReproducedContinuesInNextEpoch(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.startAgent()
		expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		require.NoError(t, first.stop())
		f.source.Options.TenantLabels = []string{"team"}
		f.startAgent(func(a *testAgent) { a.disconnectsAfterSnapshot = true })
		time.Sleep(convergenceTime)
		require.Equal(t, 2, f.getRecord(testCluster).snapshotCount)
		f.store.SetScope(scopeWithoutPolicies)
		f.committed = f.committed[:0]
		revision := f.commitOvercommit()
		f.startAgent()
		require.Equal(t, []int64{revision}, f.requireCurrent(testCluster+"@2", 1, 0).listAlertVersions())
		require.Equal(t, expectedWindows, f.getRecord(testCluster).LostWindows)
	})
}

func TestNextEpochHidesNoLostWindowOfUnsentSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first := f.startAgent()
		windowCount := len(f.requireCurrent(testCluster, 1, 0).LostWindows)
		require.NoError(t, first.stop())
		f.commitDuringOutage()
		f.startAgent(func(a *testAgent) { a.disconnectsBeforeSend = true })
		time.Sleep(convergenceTime)
		f.store.SetScope(scopeWithoutPolicies)
		f.startAgent()
		f.commitNodes(2, convergenceTime)
		f.committed = nil
		require.Len(t, f.requireCurrent(testCluster, 2, 0).LostWindows, windowCount+1)
	})
}

func TestChangedMappingsDoNotUseUpEpochs(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		lastEpoch := fmt.Sprint(testCluster, "@", maxRemapEpoch)
		_, err := f.leases.SwapLease(t.Context(), f, testCluster, api.Lease{Cursor: fmt.Sprintf(`{"cluster":%q}`, lastEpoch)})
		require.NoError(t, err)
		killed := f.startAgent()
		f.commitObjects(kubetest.NewNode("node", "8"))
		windowCount := len(f.requireCurrent(lastEpoch, 1, 0).LostWindows)
		killed.isDisconnected.Store(true)
		f.store.SetScope(scopeWithoutPolicies)
		f.commitObjects(kubetest.NewNode("lost", "8"))
		f.startAgent()
		time.Sleep(convergenceTime)
		f.commitObjects(kubetest.NewNode("later", "8"))
		require.Len(t, f.requireCurrent(lastEpoch, 2, 0).LostWindows, windowCount+1)
	})
}

func TestStandbyWithOtherFlagsLoadsClusterOnce(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		f.source.Store = &slowSource{Source: f.store, loadDuration: 12 * time.Second}
		f.source.Options.TenantLabels = []string{"team"}
		standby := f.startAgent()
		time.Sleep(15 * time.Second)
		for range 60 {
			f.commitNodes(1, time.Second)
			require.Equal(t, http.StatusOK, standby.sendProbe("/readyz").Code)
		}
	})
}

func TestCoverageGapIncludesEveryUnreadCommit(t *testing.T) {
	for name, scenario := range map[string]struct{ isNewestCommit, killsAgent bool }{
		"a later commit follows":                            {},
		"the unread commit is the newest":                   {isNewestCommit: true},
		"the agent dies after the snapshot's first request": {killsAgent: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.store.SetScope(scopeWithoutPolicies)
				first := f.startAgent()
				expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
				time.Sleep(time.Millisecond) // No poll of the store is due now.
				f.store.CommitChange(watch.Added, kubetest.NewPolicy("prod", "short-lived"))
				unreadRevision := f.store.CommitChange(watch.Deleted, kubetest.NewPolicy("prod", "short-lived")).Revision
				if scenario.isNewestCommit {
					f.store.RestoreBackup(unreadRevision)
				}
				time.Sleep(convergenceTime)
				first.disconnectsAfterBatch.Store(scenario.killsAgent)
				f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion})
				time.Sleep(time.Minute)
				if scenario.killsAgent {
					require.Equal(t, 1, f.getRecord(testCluster).snapshotCount)
					f.startAgent()
				}
				record := f.requireCurrent(testCluster, 2, 0)
				require.Equal(t, expectedWindows, record.LostWindows)
				require.Greater(t, record.snapshotVersion, unreadRevision)
			})
		})
	}
}
