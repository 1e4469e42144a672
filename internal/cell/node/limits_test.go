package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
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
	c.waitUntil("n2 counts the cluster", func() bool { return c.nodes["n2"].tracker.CountEpochs() == 1 })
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
	resume := c.pauseCluster(testCluster, "n1")
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.RunFor(100 * time.Millisecond)
	var steps []uint64
	for range queryCount {
		c.nodes["n1"].pipeline.WithCluster(testCluster, func(*cluster.Cluster) error { return nil }, func(info pipeline.ClusterInfo, err error) {
			require.NoError(t, err)
			steps = append(steps, info.Position.Step)
		})
	}
	require.NoError(t, c.submitActions("n1", buildActions(11, 20)...))
	c.RunFor(100 * time.Millisecond)
	resume()
	c.waitUntil("every query has run", func() bool { return len(steps) == queryCount })
	require.Greater(t, steps[1], steps[0], "the step waits for the first query only")
}

func buildBind(pod int64) *action.Bind {
	return &action.Bind{Pod: fmt.Sprint("pod-", pod), Namespace: "default", Node: "node-1"}
}

func buildBinds(clusterName string, first, last int64) (actions []action.Action) {
	for version := first; version <= last; version++ {
		actions = append(actions, action.Action{Cluster: clusterName, Version: version, PrevVersion: version - 1, Body: buildBind(version)})
	}
	return actions
}

func TestFullLedgerCanBeRestated(t *testing.T) {
	const partSize = 1000
	for name, ledgerBytes := range map[string]config.Quantity{"the node's limit": 1 << 30, "the cluster's limit": 4 << 20} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 16 << 20 })
			require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: ledgerBytes}}, 1))
			var last int64
			for ; c.submitActions("n1", buildBinds(testCluster, last+1, last+partSize)...) == nil; last += partSize {
				require.Less(t, last, int64(1_000_000), "nothing was refused")
				c.RunFor(100 * time.Millisecond)
			}
			for part := range last / partSize {
				snapshot := &action.Snapshot{Part: int(part), Parts: int(last / partSize)}
				for pod := range int64(partSize) {
					snapshot.Objects = append(snapshot.Objects, buildBind(part*partSize+pod+1))
				}
				require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: last + 1, Body: snapshot}), "part %d", part)
				c.RunFor(100 * time.Millisecond)
			}
			c.sendHeartbeats(last+1, testCluster)
		})
	}
}

func TestSnapshotEndsAGapThatHasUsedUpTheLimit(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: 4 << 20}}, 1))
	last := c.submitBehindGap(testCluster, 40_000, buildBinds)
	snapshot := &action.Snapshot{Parts: 1}
	for pod := range int64(200) {
		snapshot.Objects = append(snapshot.Objects, buildBind(pod))
	}
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: last + 1, Body: snapshot}))
	c.sendHeartbeats(last+1, testCluster)
}

func TestAbandonedSnapshotsDoNotKeepOutTheNextOne(t *testing.T) {
	const partCount = 4
	c := startCell(t, 1, useDefaults)
	buildPart := func(version int64, part int) action.Action {
		snapshot := &action.Snapshot{Part: part, Parts: partCount}
		for pod := range 1000 {
			snapshot.Objects = append(snapshot.Objects, buildBind(int64(10_000*(part+1)+pod)))
		}
		return action.Action{Cluster: testCluster, Version: version, Body: snapshot}
	}
	limit := (partCount + 1) * ledger.EstimateGrowth(new(buildPart(1, 0)))
	require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: config.Quantity(limit)}}, 1))
	// The source crashes before the last part of each of its first snapshots.
	for version := int64(1); version <= 3; version++ {
		for part := range partCount - 1 {
			require.NoError(t, c.submitActions("n1", buildPart(version, part)), "part %d of version %d", part, version)
			c.RunFor(100 * time.Millisecond)
		}
	}
	require.NoError(t, c.submitActions("n1", buildPart(3, partCount-1)))
	c.sendHeartbeats(3, testCluster)
}

func TestSnapshotThatCannotFitIsRefused(t *testing.T) {
	const partCount, partSize = 100, 1000
	c := startCell(t, 1, useDefaults)
	require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: 4 << 20}}, 1))
	var err error
	for part := 0; err == nil; part++ {
		require.Less(t, part, partCount-1, "nothing was refused")
		snapshot := &action.Snapshot{Part: part, Parts: partCount}
		for pod := range partSize {
			snapshot.Objects = append(snapshot.Objects, buildBind(int64(part*partSize+pod)))
		}
		err = c.submitActions("n1", action.Action{Cluster: testCluster, Version: 1, Body: snapshot})
		c.RunFor(100 * time.Millisecond)
	}
	require.ErrorIs(t, err, ErrTooLarge)
	require.ErrorContains(t, err, "4.0 MiB for one ledger (limits.ledger_bytes)")
	require.Contains(t, c.nodes["n1"].Status().Warnings[0], "limits.ledger_bytes")

	smaller := &action.Snapshot{Parts: 1}
	for pod := range int64(2 * partSize) {
		smaller.Objects = append(smaller.Objects, buildBind(pod))
	}
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Version: 2, Body: smaller}), "the refused snapshot's parts do not count")
	c.sendHeartbeats(2, testCluster)
}

func TestLedgerAboveALoweredLimitStopsUntilItIsRaised(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 1, 20_000)...))
	c.RunFor(time.Second)
	limit := config.Quantity(c.nodes["n1"].Status().Memory.LedgerBytes / 2)
	require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: limit}}, 1))
	c.RunFor(time.Second)
	require.ErrorContains(t, c.submitActions("n1", buildBinds(testCluster, 20_001, 20_001)...), "limits.ledger_bytes")
	c.requireReason(api.ReasonLedgerLimit, testCluster, c.names...)

	require.NoError(t, c.applyConfig("n1", &config.Config{}, 2))
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 20_001, 20_001)...))
	c.sendHeartbeats(20_001, testCluster)
}

func TestIdleClustersHaveNoTask(t *testing.T) {
	const clusterCount = 1000
	c := startCell(t, 3, useDefaults)
	var heartbeats []action.Action
	for index := range clusterCount {
		heartbeats = append(heartbeats, buildHeartbeat(fmt.Sprint("cluster-", index), 0))
	}
	require.NoError(t, c.submitActions("n1", heartbeats...))
	c.RunFor(time.Second)
	_, followers := c.findRoles()
	paused := c.pauses[followers[0]]
	paused.stepCount = 0
	c.machines[followers[0]].Pause(5 * time.Second)
	c.appendActions(followers[1], 5*time.Second)
	c.requireChecked(c.lastVersion)
	require.LessOrEqual(t, paused.stepCount, 50, "at most one task for each entry")
}

func TestStuckClusterIsDetachedAndReadsItsLogAgain(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.MaxQueuedBytes = 4 << 10 })
	resume := c.pauseCluster(testCluster, c.names...)
	for version := int64(1); version <= 50; version++ {
		c.nodes["n1"].SubmitAsync(ingest.NewRequest(buildActions(10*version-9, 10*version)), func(err error) { require.NoError(t, err) })
		require.NoError(t, c.submitActions("n2", buildBinds(findNeighbour(), version, version)...))
		c.RunFor(70 * time.Millisecond)
		require.Equal(t, version, c.getClusterStatus("n3", findNeighbour()).CheckedVersion)
	}
	status := c.getClusterStatus("n3", testCluster)
	require.Equal(t, api.ReasonBehind, status.Reason)
	require.EqualValues(t, 500, *status.UncheckedUpToVersion)
	resume()
	c.waitUntil("the cluster has caught up", func() bool { return c.getClusterStatus("n3", testCluster).CheckedVersion == 500 })
	require.Equal(t, 50, countAlerts(c.readAlerts("n3"), testCluster))
}

func countAlerts(alerts []api.Alert, clusterName string) (count int) {
	for _, alert := range alerts {
		if alert.Cluster == clusterName {
			count++
		}
	}
	return count
}
