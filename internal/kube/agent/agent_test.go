package agent

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/actionfile"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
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
		f.commitNodes(1, 0)
		originalOptions := f.options
		f.options.Mapping.TenantLabels = []string{"team"}
		f.startAgent(func(a *testAgent) { a.disconnectsAfterSend = true })
		// A successor sends its snapshot only after the store's next commit.
		f.commitNodes(1, time.Second)
		f.options = originalOptions
		f.startAgent()
		time.Sleep(settleTime)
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

func (s partitionedSource) DiscoverScope(ctx context.Context) (commit.Scope, error) {
	scope, _ := s.Source.DiscoverScope(ctx)
	return scope, s.partition.Err()
}

func (s partitionedSource) WatchCommits(_ context.Context, kinds []*commit.Kind, receiver commit.Receiver) error {
	return s.Source.WatchCommits(s.partition, kinds, receiver)
}

func TestAgentThatCannotReachClusterYieldsToStandby(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		partition, startPartition := context.WithCancel(t.Context())
		f.options.Source = partitionedSource{f.store, partition}
		f.startAgent()
		f.options.Source = f.store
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
		time.Sleep(settleTime)
		f.commitNodes(50, commitInterval)
		f.requireCurrent(testCluster, 2, 1)
	})
}

func TestChangedScopeIsStatedInSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		f.requireCurrent(testCluster, 1, 0)
		gap := action.CoverageGap{Reason: "no policies", Rules: []string{"network-unprotected"}}
		f.store.SetScope(commit.Scope{Kinds: commit.AllKinds[:3], Coverage: []action.CoverageGap{gap}})
		require.Contains(t, f.requireCurrent(testCluster, 2, 0).Coverage, gap)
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
		require.NoError(t, RecordToFile(ctx, f.options, writer))
		require.NoError(t, writer.Close())
		actions, err := recording.ReadAll(t.Context(), path)
		require.NoError(t, err)
		require.Len(t, actions, 2)
		require.Equal(t, action.KindSnapshot, actions[0].Body.Kind())
		require.Equal(t, []int64{actions[0].Version, f.committed[0]}, []int64{actions[1].PrevVersion, actions[1].Version})
	})
}
