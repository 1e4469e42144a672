package agent

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// unreachableSource fails every call while isUnreachable is set.
type unreachableSource struct {
	commit.Source
	isUnreachable atomic.Bool
}

func (s *unreachableSource) DiscoverScope(ctx context.Context, kinds []*commit.Kind) (commit.Scope, error) {
	if s.isUnreachable.Load() {
		return commit.Scope{}, errDisconnected
	}
	return s.Source.DiscoverScope(ctx, kinds)
}

func (s *unreachableSource) WatchCommits(ctx context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = pollUntil(ctx, callRetryInterval, func(context.Context) (bool, error) { return s.isUnreachable.Load(), nil })
		cancel()
	}()
	return s.Source.WatchCommits(ctx, kinds, receiver)
}

// commitOvercommitsDuringOutage commits violations for 150 s, compacts the store's history, and returns their revisions.
func (f *fixture) commitOvercommitsDuringOutage() (revisions []int64) {
	for range 30 {
		revisions = append(revisions, f.commitOvercommit())
		time.Sleep(5 * time.Second)
	}
	f.store.CompactHistory()
	return revisions
}

func TestAgentBuffersThroughOutageThatOverlapsOneOfItsCluster(t *testing.T) {
	for _, isCellFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isCellFirst=", isCellFirst), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				source := &unreachableSource{Source: f.store}
				f.source.Store = source
				holder := f.startAgent()
				expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
				holder.isDisconnected.Store(isCellFirst)
				source.isUnreachable.Store(true)
				time.Sleep(20 * time.Second)
				holder.isDisconnected.Store(true)
				source.isUnreachable.Store(false)
				expectedAlerts := f.commitOvercommitsDuringOutage()
				holder.isDisconnected.Store(false)
				time.Sleep(2 * convergenceTime)
				require.Equal(t, expectedAlerts, f.getRecord(testCluster).listAlertVersions())
				require.Equal(t, expectedWindows, f.requireCurrent(testCluster, 1, 0).LostWindows)
			})
		})
	}
}

func TestHolderKeepsBufferWhenMappingChangesDuringOutage(t *testing.T) {
	fullScope := commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion}
	for name, change := range map[string]struct{ before, after commit.Scope }{
		"granted permission": {scopeWithoutPolicies, fullScope},
		"revoked permission": {fullScope, scopeWithoutPolicies},
		"Kubernetes version": {fullScope, commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1}},
	} {
		for _, losesLease := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/losesLease=", losesLease), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					f.store.SetScope(change.before)
					holder := f.startAgent()
					expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
					holder.isDisconnected.Store(true)
					time.Sleep(leaseValidity)
					f.store.SetScope(change.after)
					expectedAlerts := f.commitOvercommitsDuringOutage()
					if losesLease {
						f.startAgent()
						f.commitNodes(15, time.Second)
					}
					holder.isDisconnected.Store(false)
					f.commitNodes(2, convergenceTime)
					first, second := f.getRecord(testCluster), f.getRecord(testCluster+"@2")
					require.Equal(t, expectedAlerts, append(first.listAlertVersions(), second.listAlertVersions()...))
					require.Equal(t, expectedWindows, first.LostWindows)
					require.Equal(t, 2, first.snapshotCount+second.snapshotCount)
					require.Empty(t, append(first.SourceFaults, second.SourceFaults...))
				})
			})
		}
	}
}

func TestStandbyBuffersThroughOutageThatBeginsDuringSnapshot(t *testing.T) {
	for _, isReproducible := range []bool{true, false} {
		t.Run(fmt.Sprint("isReproducible=", isReproducible), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.commitObjects(kubetest.NewNode("node", "8"))
				f.startAgent(func(a *testAgent) { a.disconnectsAfterSnapshot = true })
				time.Sleep(time.Second)
				if !isReproducible {
					f.store.SetScope(scopeWithoutPolicies)
				}
				standby := f.startAgent()
				standby.isDisconnected.Store(true)
				expectedAlerts := f.commitOvercommitsDuringOutage()
				standby.isDisconnected.Store(false)
				f.commitNodes(2, convergenceTime)
				first, second := f.getRecord(testCluster), f.getRecord(testCluster+"@2")
				require.Equal(t, expectedAlerts, append(first.listAlertVersions(), second.listAlertVersions()...))
				require.Equal(t, isReproducible, second.snapshotCount == 0)
				require.Empty(t, append(first.SourceFaults, second.SourceFaults...))
			})
		})
	}
}

func TestStandbyBuffersTheCommitsAfterARestoreDuringAnOutage(t *testing.T) {
	for _, doesHolderSurvive := range []bool{false, true} {
		t.Run(fmt.Sprint("doesHolderSurvive=", doesHolderSurvive), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				source := &unreachableSource{Source: f.store}
				f.source.Store = source
				holder, standby := f.startAgent(), f.startAgent()
				backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion
				// The restored history stays below the versions of the former epoch.
				f.store.CommitUnfollowed(10_000)
				f.requireCurrent(testCluster, 1, 0)
				standby.isDisconnected.Store(true)
				f.commitNodes(2, time.Second)
				holder.isDisconnected.Store(true)
				abandonedAlerts := []int64{f.commitOvercommit()}
				time.Sleep(convergenceTime)
				f.store.RestoreBackup(backupRevision)
				time.Sleep(2 * outageTimeout)
				f.committed = nil
				expectedAlerts := f.commitOvercommitsDuringOutage()
				holder.isDisconnected.Store(!doesHolderSurvive)
				standby.isDisconnected.Store(false)
				f.commitNodes(2, convergenceTime)
				require.Equal(t, abandonedAlerts, f.getRecord(testCluster).listAlertVersions())
				require.Equal(t, expectedAlerts, f.getRecord(testCluster+"@2").listAlertVersions())

				source.isUnreachable.Store(true)
				time.Sleep(retryInterval / 2)
				source.isUnreachable.Store(false)
				f.requireCurrent(testCluster+"@2", 1, 0)
			})
		})
	}
}

func TestStandbyStartsEpochAtTheRevisionAtWhichItDetectedTheRestore(t *testing.T) {
	for _, doesHolderSurvive := range []bool{false, true} {
		t.Run(fmt.Sprint("doesHolderSurvive=", doesHolderSurvive), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				holder, standby := f.startAgent(), f.startAgent()
				backupRevision := f.requireCurrent(testCluster, 1, 0).CheckedVersion
				f.store.CommitUnfollowed(10_000)
				f.requireCurrent(testCluster, 1, 0)
				holder.isDisconnected.Store(true)
				standby.isDisconnected.Store(true)
				f.store.RestoreBackup(backupRevision)
				// The first violation precedes the end of outageTimeout, before which the standby takes no snapshot.
				time.Sleep(outageTimeout / 2)
				f.committed = nil
				expectedAlerts := f.commitOvercommitsDuringOutage()
				standby.isDisconnected.Store(false)
				time.Sleep(2 * takeoverTimeout)
				holder.isDisconnected.Store(!doesHolderSurvive)
				f.commitNodes(2, convergenceTime)
				require.Equal(t, expectedAlerts, f.getRecord(testCluster+"@2").listAlertVersions())
			})
		})
	}
}
