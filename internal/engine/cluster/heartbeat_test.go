package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

// deliverHeartbeat reports whether heartbeat counts, if it arrives at arrivalSecond.
func (c *testCluster) deliverHeartbeat(heartbeat action.Action, arrivalSecond int64) bool {
	input := clustertest.NewInput(startTime.Add(time.Duration(arrivalSecond)*time.Second), heartbeat)
	input.Batches[0].HeartbeatTime = startTime.UnixMilli() + 1000*arrivalSecond
	results, err := clustertest.Evaluate(c.Cluster, c.AddedIndex()+1, input)
	require.NoError(c.t, err)
	c.reload()
	epochs := results[0].Outcome.Epochs
	return len(epochs) > 0 && epochs[0].Heartbeat && epochs[0].HeartbeatTime == input.Batches[0].HeartbeatTime
}

func TestHeartbeatBelowAnOldChainEndDoesNotCount(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newSafeActions("a", 0, 10)...)
	require.True(t, c.deliverHeartbeat(newHeartbeat("a", 8), 0), "actions can overtake a heartbeat")
	require.False(t, c.deliverHeartbeat(newHeartbeat("a", 8), 2))
	require.True(t, c.deliverHeartbeat(newHeartbeat("a", 10), 3))
}

func TestDelayedHeartbeatDoesNotCountWhateverTheSourceClock(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	for _, step := range []struct {
		sourceSecond, arrivalSecond int64
		expected                    bool
	}{
		{100, 0, true}, {101, 2, true},
		{102, 20, false}, {103, 20, false}, {104, 22, false}, // A partition has healed.
		{123, 23, true},
		{24, 24, false}, {25, 25, false}, {26, 26, true}, {27, 27, true}, // The source's clock has stepped back.
	} {
		heartbeat := newHeartbeat("a", 0)
		heartbeat.Time = step.sourceSecond * int64(time.Second)
		require.Equal(t, step.expected, c.deliverHeartbeat(heartbeat, step.arrivalSecond), "%+v", step)
	}
}

func TestOldHeartbeatAfterBacklogDoesNotCount(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 0))
	c.applyActions(newSafeActions("a", 0, 10)...)
	require.False(t, c.deliverHeartbeat(newHeartbeat("a", 0), 8))
}

func TestDelayedHeartbeatRetractsNothing(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newSafeAction("a", 1, 2))
	newer, older := newHeartbeat("a", 2), newHeartbeat("a", 0)
	newer.Time, older.Time = int64(10*time.Second), int64(time.Second)
	c.deliverHeartbeat(newer, 0)
	c.deliverHeartbeat(older, 0)
	c.applyTimeout("a", 0, 0)
	require.NotEmpty(t, c.applyTimeout("a", 0, 1)[0].LostWindows)
}

func TestHeartbeatWithoutTimeEndsASilenceOnlyWithASuccessor(t *testing.T) {
	for version, isFirstCounted := range map[uint64]bool{feature.Release020: true, 0: false} {
		c := newTestCluster(t, cluster.Options{})
		c.applyConfigure(cluster.Configure{FeatureVersion: version})
		require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 0))
		require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 4))
		for range 3 {
			require.Equal(t, isFirstCounted, c.deliverHeartbeat(newHeartbeat("a", 0), 20), "the network has held back a burst")
		}
		require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 21))
		require.True(t, c.deliverHeartbeat(newHeartbeat("a", 7), 40))
	}
}

func TestLateHeartbeatOfASkippedVersionIsAFault(t *testing.T) {
	c := newPublishedCluster(t)
	c.sendActions(newSafeAction("a", 2, 9), newSnapshot("a", 9, 20))
	c.sendActions(newHeartbeat("a", 0), newHeartbeat("a", 2), newHeartbeat("a", 9), newHeartbeat("a", 15), newHeartbeat("a", 20))
	require.Empty(t, c.getState().SourceFaults, "each version has an action, or is in a lost window")
	c.requireWindow(1, 9, api.WindowClear)
	for range 2 {
		c.sendActions(newHeartbeat("a", 5))
		require.Equal(t, []api.SourceFault{{Version: 5, Kind: api.FaultSkippedVersion}}, c.getState().SourceFaults)
	}
	c.requireWindow(1, 9, api.WindowUnchecked)
	require.True(t, c.getState().NeedsSnapshot)
}

func TestHeartbeatsWithoutTimeCountAfterTheCellsTimeHasSteppedBack(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 0))
	require.False(t, c.deliverHeartbeat(newHeartbeat("a", 0), 7200))
	require.True(t, c.deliverHeartbeat(newHeartbeat("a", 0), 2))
}
