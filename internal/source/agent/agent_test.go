package agent

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/recording"
)

const commitInterval = 70 * time.Millisecond

func TestStandbyContinuesChainOfCrashedAgent(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		active := f.startAgent()
		// Each round crashes at another offset from the last renewal, so that some acknowledged actions are sent again.
		for round := range 10 {
			standby := f.startAgent()
			f.commitNodes(20+round, commitInterval)
			active.isDisconnected.Store(true)
			f.commitNodes(5, commitInterval)
			f.requireCurrent(testCluster, 1, 0)
			active = standby
		}
	})
}

func TestAgentKeepsTheBatchIntervalThatTheCellAsksFor(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		paced := f.startAgent(func(a *testAgent) { a.batchInterval = 4 * time.Second })
		f.commitNodes(100, 200*time.Millisecond)
		require.InDelta(t, 5, paced.batchCount.Load(), 1)
		time.Sleep(paced.batchInterval)
		f.requireCurrent(testCluster, 1, 0)
	})
}

func TestReconnectedAgentStandsBy(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startAgent(), f.startAgent()
		f.commitNodes(30, commitInterval)
		first.isDisconnected.Store(true)
		f.commitNodes(20, time.Second)
		first.isDisconnected.Store(false)
		f.requireCurrent(testCluster, 1, 0)
		require.NoError(t, second.stop())
		f.commitNodes(1, 2*renewInterval)
		require.Subset(t, f.getRecord(testCluster).evaluated, f.committed, "a released lease is taken without a timeout")
	})
}

func TestCrashAfterUnacknowledgedSnapshotCausesNoConflict(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.startAgent().stop())
		// An unscheduled pod leaves a version unused, so the next agent's first request is its snapshot.
		f.commitObjects(kubetest.NewPod("prod", "pending", "1"))
		f.commitNodes(1, 0)
		originalSource := f.source
		f.source.Options.TenantLabels = []string{"team"}
		f.startAgent(func(a *testAgent) { a.disconnectsAfterSnapshot = true })
		// A successor sends its snapshot only after the store's next commit.
		f.commitNodes(1, time.Second)
		f.source = originalSource
		f.startAgent()
		time.Sleep(convergenceTime)
		f.commitNodes(1, 0)
		f.committed = nil
		f.requireCurrent(testCluster, 3, 0)
	})
}

// partitionedSource is a source that fails once partition is cancelled.
type partitionedSource struct {
	commit.Source
	partition context.Context
}

func (s partitionedSource) DiscoverScope(ctx context.Context, kinds []*commit.Kind) (commit.Scope, error) {
	scope, _ := s.Source.DiscoverScope(ctx, kinds)
	return scope, s.partition.Err()
}

func (s partitionedSource) WatchCommits(_ context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	return s.Source.WatchCommits(s.partition, kinds, receiver)
}

func TestAgentThatCannotReachClusterYieldsToStandby(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		partition, startPartition := context.WithCancel(t.Context())
		f.source.Store = partitionedSource{f.store, partition}
		f.startAgent()
		f.source.Store = f.store
		f.startAgent()
		f.commitNodes(30, commitInterval)
		startPartition()
		f.commitNodes(30, commitInterval)
		f.requireCurrent(testCluster, 1, 0)
	})
}

func TestLostLeaseRepliesKeepSession(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		a := f.startAgent()
		a.losesLeaseReplies.Store(true)
		f.commitNodes(10, time.Second)
		f.store.CompactHistory()
		a.losesLeaseReplies.Store(false)
		f.requireCurrent(testCluster, 1, 0)
		require.NoError(t, a.stop())
	})
}

func TestRestartInQuietClusterNeedsNoHistoryOfLastAction(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		a := f.startAgent()
		f.commitNodes(1, 0)
		require.NoError(t, a.stop())
		f.store.CompactHistory()
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
	})
}

func TestCellOutageOf20MinutesLosesNothing(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		active, standby := f.startAgent(), f.startAgent()
		f.commitNodes(3, time.Second)
		active.isDisconnected.Store(true)
		standby.isDisconnected.Store(true)
		for range 4 {
			f.commitNodes(30, 10*time.Second)
			f.store.CompactHistory()
		}
		standby.isDisconnected.Store(false)
		time.Sleep(3 * time.Second)
		active.isDisconnected.Store(false)
		f.requireCurrent(testCluster, 1, 0)
	})
}

func TestFullBufferEndsInLostWindowAfterBufferedActions(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.options.BufferBytes = 1000
		a := f.startAgent()
		a.isDisconnected.Store(true)
		f.commitNodes(20, time.Second)
		f.commitNodes(1, 0)
		f.store.StallKind(commit.Nodes)
		f.commitNodes(1, 0)
		f.store.CompactHistory()
		f.store.StallKind(nil)
		lostRevision := f.committed[21]
		f.committed = f.committed[:5]
		a.isDisconnected.Store(false)
		windows := f.requireCurrent(testCluster, 2, 0).LostWindows
		require.True(t, windows[len(windows)-1].From <= lostRevision && lostRevision <= windows[len(windows)-1].To, "%v", windows)
	})
}

func TestStopReportsUndeliveredActions(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		a := f.startAgent()
		a.isDisconnected.Store(true)
		f.commitNodes(1, time.Second)
		require.ErrorContains(t, a.stop(), "stopped before the last commits were delivered")
	})
}

func TestStalledKindStopsActionsAndHeartbeats(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		checkedVersion := f.requireCurrent(testCluster, 1, 0).CheckedVersion
		f.store.StallKind(commit.ResourceClaims)
		stalledAt := time.Now()
		f.commitNodes(1, time.Minute)
		record := f.getRecord(testCluster)
		require.Equal(t, checkedVersion, record.CheckedVersion)
		require.WithinDuration(t, stalledAt, record.heartbeatAt, maxProofAge)
		f.store.StallKind(nil)
		f.requireCurrent(testCluster, 1, 0)
	})
}

func TestSnapshotRequestGetsOneSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		version := f.requireCurrent(testCluster, 1, 0).CheckedVersion
		require.NoError(t, f.applyActions(action.Action{Cluster: testCluster, Version: version, Body: &action.DeleteNode{Name: "conflict"}}))
		time.Sleep(convergenceTime)
		f.commitNodes(50, commitInterval)
		f.requireCurrent(testCluster, 2, 1)
	})
}

func TestChangedScopeIsStatedInSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		f.store.SetScope(commit.Scope{Identity: "store", Unreadable: map[string]string{commit.NetworkPolicies.String(): "no policies"}})
		gap := action.CoverageGap{Reason: "no policies, which limits the checks of: network policies", Rules: []string{"network-exposed", "network-unprotected"}}
		require.Contains(t, f.requireCurrent(testCluster, 2, 0).Coverage, gap)
	})
}

func TestChangedMappingLosesNoVersion(t *testing.T) {
	for name, changeMapping := range map[string]func(*fixture, *testAgent){
		"permissions": func(f *fixture, _ *testAgent) {
			f.store.SetScope(commit.Scope{Identity: "store", Unreadable: map[string]string{commit.NetworkPolicies.String(): "no policies"}})
		},
		"flags": func(f *fixture, former *testAgent) {
			f.source.Options.TenantLabels = []string{"team"}
			f.startAgent()
			go func() { assert.NoError(f.t, former.stop()) }()
		},
	} {
		for _, ignoredCount := range []int{0, 3} {
			t.Run(fmt.Sprint(name, "/", ignoredCount), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					former := f.startAgent()
					lostWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
					changeMapping(f, former)
					for range 300 {
						f.commitNodes(1, 0)
						// An unscheduled pod gives no action.
						for range ignoredCount {
							f.store.CommitChange(watch.Modified, kubetest.NewPod("prod", "pending", "1"))
						}
						time.Sleep(commitInterval)
					}
					require.Equal(t, lostWindows, f.requireCurrent(testCluster, 2, 0).LostWindows)
				})
			})
		}
	}
}

func TestChangedFlagsAfterCrashLoseNoVersion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		crashed := f.startAgent()
		lostWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		f.commitNodes(25, commitInterval)
		crashed.isDisconnected.Store(true)
		f.source.Options.TenantLabels = []string{"team"}
		f.startAgent()
		f.commitNodes(200, commitInterval)
		require.Equal(t, lostWindows, f.requireCurrent(testCluster, 2, 0).LostWindows)
	})
}

func TestChangedMappingAfterCrashCausesNoConflict(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		// The crashed agent takes over a released lease, whose UsedVersion must not outlast that.
		first := f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		require.NoError(t, first.stop())
		crashed := f.startAgent()
		lostWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
		f.commitNodes(20, commitInterval)
		crashed.isDisconnected.Store(true)
		f.store.SetScope(commit.Scope{Identity: "store", ServerMinorVersion: kubetest.ServerMinorVersion + 1})
		f.startAgent()
		for range 200 {
			f.store.CommitChange(watch.Modified, kubetest.NewPod("prod", "pending", "1"))
			time.Sleep(commitInterval)
		}
		require.Equal(t, lostWindows, f.requireCurrent(testCluster, 2, 0).LostWindows)
	})
}

func TestRestoredStoreStartsEpoch(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		a := f.startAgent()
		f.commitNodes(10, time.Second)
		f.store.RestoreBackup(5)
		f.committed = nil
		f.requireCurrent(testCluster+"@2", 1, 0)

		// This time the restored store passes its earlier revision before an agent reads it.
		require.NoError(t, a.stop())
		f.store.RestoreBackup(3)
		f.commitNodes(20, 0)
		f.committed = nil
		f.startAgent()
		f.requireCurrent(testCluster+"@3", 1, 0)
	})
}

func TestRecordingIncludesCommitJustBeforeStop(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "actions.jsonl")
		writer, err := actionfile.Create(path)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(1100*time.Millisecond, func() {
			f.commitNodes(1, 0)
			cancel()
		})
		f.options.Source = f.source
		require.NoError(t, RecordToFile(ctx, f.options, writer))
		require.NoError(t, writer.Close())
		actions, err := recording.ReadAll(t.Context(), path)
		require.NoError(t, err)
		require.Len(t, actions, 2)
		require.Equal(t, action.KindSnapshot, actions[0].Body.Kind())
		require.Equal(t, []int64{actions[0].Version, f.committed[0]}, []int64{actions[1].PrevVersion, actions[1].Version})
	})
}

func TestDeletedClusterContinuesInTheNextEpoch(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		f.commitNodes(10, time.Second)
		f.mutex.Lock()
		results, err := f.cell.Append(&cluster.Input{Lifecycle: &cluster.Lifecycle{Kind: cluster.Delete, Name: testCluster, Generation: 1}})
		clear(f.clusters)
		f.mutex.Unlock()
		require.NoError(t, err)
		f.leases.ApplyResult(results[0], time.Now())
		f.committed = nil
		f.requireCurrent(testCluster+"@2", 1, 0)
	})
}
