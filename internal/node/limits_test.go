package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/evaluator"
)

// nearlyFullDisk accepts writes, but reports less free space than the reserve.
type nearlyFullDisk struct{ vfs.FS }

func (nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 * DefaultDiskReserveBytes, AvailBytes: DefaultDiskReserveBytes - 1}, nil
}

// Pebble drops expired tables after a checkpoint has linked them, so only the next checkpoint frees their space.
func TestNodeThatRefusesEveryActionStillReplacesItsCheckpoint(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	c.appendActions("n1", time.Second)
	refusing := c.nodes["n1"]
	refusing.Disk = nearlyFullDisk{refusing.Disk}
	c.RunFor(2 * urgentCheckpointInterval)
	require.ErrorIs(t, c.submitActions("n1", buildHeartbeat(testCluster, 1)), ErrOverloaded)
	replaced := refusing.checkpoints.Newest()
	c.RunFor(DefaultCheckpointInterval + time.Second)
	require.Greater(t, refusing.checkpoints.List()[0].Sequence, replaced.Sequence)
}

func TestClusterBeyondTheLimitIsRefused(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.MaxClusters = 2 })
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.requireChecked(10)
	require.ErrorIs(t, c.submitActions("n2", buildHeartbeat("a", 0), buildHeartbeat("b", 0)), ErrTooManyClusters)
	require.NoError(t, c.submitActions("n2", buildHeartbeat("c", 0)), "the refused request admitted no cluster")
	c.RunFor(time.Second)
	require.ErrorIs(t, c.submitActions("n3", buildHeartbeat("a", 0)), ErrTooManyClusters)
	require.NoError(t, c.submitActions("n3", buildActions(11, 20)...), "a known cluster is accepted at the limit")
	c.requireChecked(20)
	require.Len(t, c.nodes["n1"].Status().Clusters, 2)
}

func TestQueriesDoNotDelayEvaluation(t *testing.T) {
	const queryCount = 64
	c := startCell(t, 1, useDefaults)
	resume, queried := c.suspendEvaluation("n1"), c.nodes["n1"].pipeline
	var cutNumbers []uint64
	for range queryCount {
		queried.WithEvaluator(func(state *evaluator.Evaluator) { cutNumbers = append(cutNumbers, state.CutNumber()) },
			func(err error) { require.NoError(t, err) })
	}
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.RunFor(100 * time.Millisecond)
	resume()
	c.waitUntil("every query has run", func() bool { return len(cutNumbers) == queryCount })
	require.Greater(t, cutNumbers[1], cutNumbers[0], "the cut waits for the first query only")
}
