package agent

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// backUpCell returns a function that restores the present state of the cell.
func (f *fixture) backUpCell() (restore func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batches, leases := slices.Clone(f.batches), f.leases.Freeze()()
	return func() {
		f.mutex.Lock()
		f.cell, f.clusters, f.batches = clustertest.NewCell(cluster.Options{}), map[string]clusterRecord{}, nil
		f.mutex.Unlock()
		for _, batch := range batches {
			require.NoError(f.t, f.applyActions(batch...))
		}
		require.NoError(f.t, f.leases.Restore(leases))
	}
}

// listAlertVersions returns those of every epoch.
func (f *fixture) listAlertVersions() []int64 {
	versions := f.getRecord(testCluster).listAlertVersions()
	for epoch := 2; epoch <= maxRemapEpoch; epoch++ {
		versions = append(versions, f.getRecord(fmt.Sprint(testCluster, "@", epoch)).listAlertVersions()...)
	}
	return versions
}

func TestCellThatIsRestoredFromBeforeTheEpochGetsEveryCommit(t *testing.T) {
	for _, hasArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("hasArchive=", hasArchive), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				first := f.startAgent(func(a *testAgent) { a.canResend = hasArchive })
				f.requireCurrent(testCluster, 1, 0)
				expectedAlerts := []int64{f.commitOvercommit()}
				time.Sleep(5 * time.Second)
				restoreCell := f.backUpCell()
				// The mapping changes during a short outage, which starts an epoch.
				first.isDisconnected.Store(true)
				f.store.SetScope(scopeWithoutPolicies)
				time.Sleep(convergenceTime)
				first.isDisconnected.Store(false)
				f.committed = nil
				f.requireCurrent(testCluster+"@2", 1, 0)

				first.isDisconnected.Store(true)
				f.commitNodes(1, 0)
				expectedAlerts = append(expectedAlerts, f.commitOvercommit())
				time.Sleep(2 * time.Second)
				restoreCell()
				// The batch in flight arrives before a renewal does.
				require.NoError(t, f.applyActions(action.Action{Cluster: testCluster + "@2", Version: f.committed[0], Body: &action.Heartbeat{}}))
				first.isDisconnected.Store(false)
				f.commitNodes(4, convergenceTime)
				require.Equal(t, expectedAlerts, f.listAlertVersions())
				f.requireCurrent(testCluster+"@3", 1, 0)
			})
		})
	}
}

func TestEpochOfStandbyRepeatsNoAlertOfHolder(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		holder := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		f.source.Store = fixedScopeSource{f.store, scopeWithoutPolicies}
		standby := f.startAgent()
		time.Sleep(convergenceTime)
		holder.skipsRenewals.Store(true)
		standby.isDisconnected.Store(true)
		expectedAlerts := []int64{f.commitOvercommit()}
		time.Sleep(time.Second)
		holder.isDisconnected.Store(true)
		require.Equal(t, expectedAlerts, f.listAlertVersions())
		expectedAlerts = append(expectedAlerts, f.commitOvercommitsDuringOutage()...)
		standby.isDisconnected.Store(false)
		f.commitNodes(2, convergenceTime)
		require.Equal(t, expectedAlerts, f.listAlertVersions())
	})
}

// fixedScopeSource has other permissions than its store.
type fixedScopeSource struct {
	commit.Source
	scope commit.Scope
}

func (s fixedScopeSource) DiscoverScope(context.Context, []*commit.Kind) (commit.Scope, error) {
	return s.scope, nil
}

// olderSource is an API server from before the kind DeviceTaintRules.
type olderSource struct{ fixedScopeSource }

func (s olderSource) ListObjects(ctx context.Context, kind *commit.Kind, revision int64, visit func(commit.Object)) error {
	if kind == commit.DeviceTaintRules {
		return fmt.Errorf("list %s: status 404", kind)
	}
	return s.Source.ListObjects(ctx, kind, revision, visit)
}

func TestChainOfNewerAPIServerContinuesOnOlderOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		killed := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		killed.isDisconnected.Store(true)
		revision := f.commitOvercommit()
		f.source.Store = olderSource{fixedScopeSource{f.store, commit.Scope{Identity: "store", ServerMinorVersion: commit.DeviceTaintRules.MinimumMinorVersion - 1}}}
		f.startAgent()
		time.Sleep(convergenceTime)
		require.Equal(t, []int64{revision}, f.listAlertVersions())
	})
}

func TestOnlyEpochWithoutMissedCommitsIsMarkedAsContinuation(t *testing.T) {
	for _, isStoreRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("isStoreRestored=", isStoreRestored), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				killed := f.startAgent()
				backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion
				f.commitNodes(3, time.Second)
				killed.isDisconnected.Store(true)
				if f.store.SetScope(scopeWithoutPolicies); isStoreRestored {
					f.store.RestoreBackup(backupRevision)
				}
				f.committed = nil
				f.commitObjects(kubetest.NewNode("next", "8"))
				// Its successor must repeat the mark.
				f.startAgent(func(a *testAgent) { a.disconnectsBeforeSend = true })
				time.Sleep(convergenceTime)
				f.startAgent()
				record := f.requireCurrent(testCluster+"@2", 1, 0)
				require.Len(t, record.LostWindows, 1)
				require.Equal(t, !isStoreRestored, slices.Contains(record.replayedWindows, record.LostWindows[0]))
			})
		})
	}
}

// reconnectingSource continues its watches across a change of connectionCount, as the etcd client does.
type reconnectingSource struct {
	commit.Source
	connectionCount atomic.Int64
}

func (s *reconnectingSource) CountConnections() int64 { return s.connectionCount.Load() }

func TestHistoryIsVerifiedAtEachReconnection(t *testing.T) {
	for name, history := range map[string]struct {
		commitRestored  func(*fixture)
		expectedCluster string
	}{
		"equal history":      {func(f *fixture) { f.commitShortLivedPod("former") }, testCluster},
		"short-lived object": {func(f *fixture) { f.commitShortLivedPod("restored") }, testCluster + "@2"},
		"live object, compacted": {func(f *fixture) {
			f.commitObjects(kubetest.NewNode("first", "8"), kubetest.NewNode("second", "8"))
			f.store.CompactHistory()
		}, testCluster + "@2"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				source := &reconnectingSource{Source: f.store}
				f.source.Store = source
				f.commitObjects(kubetest.NewNode("node", "8"))
				f.startAgent()
				backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion + 1
				f.commitShortLivedPod("former")
				time.Sleep(convergenceTime + time.Millisecond) // No poll of the store is due now.
				source.connectionCount.Add(1)
				f.store.RestoreBackup(backupRevision)
				history.commitRestored(f)
				f.committed = nil
				require.Len(t, f.requireCurrent(history.expectedCluster, 1, 0).LostWindows, 1)
			})
		})
	}
}
