package node

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

func (c *testCell) requireReason(expected api.Reason, cluster string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		status := c.getClusterStatus(name, cluster)
		require.Equal(c.t, expected, status.Reason, "on %s", name)
		require.Equal(c.t, expected == "", status.State == api.StateCurrent, "on %s", name)
	}
}

func (c *testCell) sendHeartbeats(version int64, clusters ...string) {
	c.t.Helper()
	for _, cluster := range clusters {
		require.NoError(c.t, c.submitActions("n1", c.buildTimedHeartbeat(cluster, version)))
		c.RunFor(100 * time.Millisecond)
		c.requireReason("", cluster, c.names...)
	}
}

// buildTimedHeartbeat returns a heartbeat that counts by itself, even after a silence.
func (c *testCell) buildTimedHeartbeat(cluster string, version int64) action.Action {
	heartbeat := buildHeartbeat(cluster, version)
	heartbeat.Time = c.nodes["n1"].GetCellTime().UnixNano()
	return heartbeat
}

func TestEveryNodeIsUncheckedWithoutQuorum(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.sendHeartbeats(0, testCluster)
	unblock := c.Block(c.names, c.names)
	c.RunFor(1010 * time.Millisecond)
	c.requireReason(api.ReasonNoQuorum, testCluster, c.names...)
	require.ErrorIs(t, c.submitActions("n1", buildActions(1, 1)...), ErrUnavailable)

	unblock()
	c.RunFor(5 * time.Second)
	c.requireReason(api.ReasonSourceSilent, testCluster, c.names...)
	c.sendHeartbeats(0, testCluster)
}

func TestPausedNodeNeverReportsStaleStateAsCurrent(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.sendHeartbeats(0, testCluster)
	paused, others := c.findRoles()
	c.machines[paused].Pause(3 * time.Second)
	require.NoError(t, c.submitActions(others[0], buildActions(1, 20)...))
	c.RunFor(time.Second)
	c.requireReason(api.ReasonNoQuorum, testCluster, paused)
	c.waitUntil("the cluster is current", func() bool { return c.getClusterStatus(paused, testCluster).State == api.StateCurrent })
	require.EqualValues(t, 20, c.getClusterStatus(paused, testCluster).CheckedVersion)
}

func TestAcknowledgedActionWithoutAVerdictIsNotCurrent(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.sendHeartbeats(0, testCluster)
	resume := c.pauseCluster(testCluster, c.names...)
	require.NoError(t, c.submitActions("n1", buildActions(1, 1)...))
	c.RunFor(1001 * time.Millisecond)
	c.requireReason(api.ReasonBehind, testCluster, c.names...)
	resume()
	c.sendHeartbeats(1, testCluster)
}

func TestStalledShardAffectsOnlyItsClusters(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	shard := testRouting.SelectShard(testCluster)
	unaffected := findName("cluster-", func(name string) bool { return testRouting.SelectShard(name) != shard })
	c.sendHeartbeats(0, testCluster, unaffected)
	for _, name := range c.names {
		c.nodes[name].log.SetStalled(shard, true)
	}
	c.nodes["n1"].SubmitAsync(ingest.NewRequest(buildActions(1, 30)), func(error) { t.Error("a request that uses the stalled shard has ended") })
	require.NoError(t, c.submitActions("n1", buildAction(unaffected, "tenant", 1)))
	c.RunFor(1010 * time.Millisecond)
	c.requireReason(api.ReasonBehind, testCluster, c.names...)
	c.sendHeartbeats(1, unaffected)
}

func TestGapTimerCountsOnlyWithQuorum(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.GapTimeout = 10 * time.Second })
	require.NoError(t, c.submitActions("n1", slices.Delete(buildActions(1, 5), 2, 3)...))
	c.RunFor(5 * time.Second)
	unblock := c.Block(c.names, c.names)
	c.RunFor(20 * time.Second)
	unblock()
	c.RunFor(2 * time.Second)
	c.requireReason(api.ReasonGap, testCluster, c.names...)

	leader, followers := c.findRoles()
	c.killNode(leader)
	c.RunFor(6 * time.Second)
	c.requireReason(api.ReasonNeedsSnapshot, testCluster, followers...)
}

func TestGapTimesOutWhileOneNodeIsShortOfDisk(t *testing.T) {
	c := startCell(t, 3, func(options *Options) { options.GapTimeout = 3 * time.Second })
	leader, followers := c.findRoles()
	c.nodes[leader].Disk = nearlyFullDisk{c.nodes[leader].Disk}
	require.NoError(t, c.submitActions(followers[0], buildActions(2, 2)...))
	for range 7 {
		c.RunFor(time.Second)
		require.ErrorIs(t, c.submitActions(leader, buildHeartbeat(testCluster, 2)), ErrOverloaded)
	}
	var lines []byte
	require.NoError(t, c.nodes[leader].store.Load().ScanVerdicts(testCluster, 2, 2, func(chunk []byte) error {
		lines = append(lines, chunk...)
		return nil
	}))
	require.Contains(t, string(lines), api.OutcomeUnchecked)
}

func TestRestartWithoutQuorumReportsEveryAcknowledgedVersion(t *testing.T) {
	// Without a result, no later write takes the commit index of the last actions to the disk.
	for name, hasResult := range map[string]bool{"checked": true, "only acknowledged": false} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, 3, useDefaults)
			require.NoError(t, c.submitActions("n1", buildActions(1, 100)...))
			c.requireChecked(100)
			resume := c.pauseCluster(testCluster, c.names...)
			require.NoError(t, c.submitActions("n1", buildActions(101, 200)...))
			c.RunFor(10 * time.Millisecond)
			if hasResult {
				resume()
				c.requireChecked(200)
			}
			for _, name := range c.names {
				c.machines[name].CutPower()
				delete(c.nodes, name)
			}
			c.startNodes("n1")
			c.RunFor(2 * time.Second)
			c.requireReason(api.ReasonNoQuorum, testCluster, "n1")
			require.EqualValues(t, 200, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
		})
	}
}

func TestFirstHeartbeatAboveTheChainIsNeverCurrent(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	require.NoError(t, c.submitActions("n1", buildActions(1, 5)...))
	require.NoError(t, c.submitActions("n1", buildHeartbeat(testCluster, 9)))
	require.False(t, c.RunUntil(2*time.Second, func() bool { return c.getClusterStatus("n1", testCluster).State == api.StateCurrent }))
	c.requireReason(api.ReasonGap, testCluster, "n1")
}

func TestMetricsFollowTheStatus(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	c.appendActions("n1", time.Second)
	require.Equal(t, 7.0, testutil.ToFloat64(c.nodes["n1"].metrics.violations.WithLabelValues(string(api.RuleCrossTenantWrite))))
	require.Equal(t, 1, testutil.CollectAndCount(c.nodes["n1"].Collector(), "plimsoll_cluster_unchecked"))
	c.sendHeartbeats(c.lastVersion, testCluster)
	require.Zero(t, testutil.CollectAndCount(c.nodes["n1"].Collector(), "plimsoll_cluster_unchecked"))
}

func TestDrainingGapDoesNotHoldUpOtherClusters(t *testing.T) {
	const lastVersion = 100_000
	c := startCell(t, 1, useDefaults)
	actions := buildActions(1, lastVersion)
	for index := range actions {
		actions[index].Tenant = "" // Without a tenant, no action is a violation.
	}
	require.NoError(t, c.submitActions("n1", actions[1:]...))
	c.RunFor(time.Second)
	resume := c.pauseCluster(testCluster, "n1")
	require.NoError(t, c.submitActions("n1", actions[0]))

	require.NoError(t, c.submitActions("n1", buildAction(findNeighbour(), "tenant", 1)))
	c.waitUntil("the other cluster is checked", func() bool { return c.getClusterStatus("n1", findNeighbour()).CheckedVersion == 1 })
	require.Less(t, c.getClusterStatus("n1", testCluster).CheckedVersion, int64(lastVersion))
	resume()

	c.waitUntil("the gap starts to drain", func() bool { return c.getClusterStatus("n1", testCluster).CheckedVersion > 0 })
	require.Less(t, c.getClusterStatus("n1", testCluster).CheckedVersion, int64(lastVersion), "a drain is published in parts")
	c.waitUntil("the gap has drained", func() bool { return c.getClusterStatus("n1", testCluster).CheckedVersion == lastVersion })
}

func TestSnapshotDoesNotOvertakeAnAcknowledgedAction(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	resume := c.pauseCluster(testCluster, c.names...)
	require.NoError(t, c.submitActions("n1", buildActions(1, 5)...))
	require.NoError(t, c.submitActions("n2", buildActions(6, 10)...))
	snapshot := action.Action{Cluster: testCluster, Version: 21, Body: &action.Snapshot{Parts: 1}}
	require.NoError(t, c.submitActions("n3", append([]action.Action{snapshot}, buildActions(11, 20)...)...))
	resume()
	c.requireChecked(20)
}

func TestInputFromBeforeACheckpointStaysUnpublishedAfterARestart(t *testing.T) {
	c := startCell(t, 1, truncateEagerly)
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.RunFor(5 * time.Second)
	c.pauseCluster(testCluster, "n1")
	require.NoError(t, c.submitActions("n1", buildActions(11, 20)...))
	for version := range int64(10) {
		require.NoError(t, c.submitActions("n1", buildBinds(findNeighbour(), version+1, version+1)...))
		c.RunFor(time.Second)
	}
	c.killNode("n1")
	c.startNodes("n1")
	resume := c.pauseCluster(testCluster, "n1")
	c.waitUntilReady("n1")
	c.RunFor(2 * time.Second)
	c.requireReason(api.ReasonBehind, testCluster, "n1")
	require.EqualValues(t, 20, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
	resume()
	c.requireChecked(20)
}

func TestNodeThatIsKilledBeforeTheFirstResultListsItsClusters(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.pauseCluster(testCluster, c.names...)
	for first := int64(1); first < 30; first += 10 {
		require.NoError(t, c.submitActions("n1", buildActions(first, first+9)...))
		c.RunFor(time.Second)
	}
	require.NoError(t, c.submitActions("n1", buildAction(findNeighbour(), "tenant", 2)))
	for _, name := range c.names {
		c.killNode(name)
	}
	c.startNodes("n1")
	c.RunFor(2 * time.Second)
	c.requireReason(api.ReasonNoQuorum, testCluster, "n1")
	require.EqualValues(t, 30, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
}

func TestNodeListsTheClustersOfItsCheckpointBeforeItHasLoadedIt(t *testing.T) {
	c := startCell(t, 3, truncateEagerly)
	require.NoError(t, c.submitActions("n1", buildActions(1, 10)...))
	c.RunFor(5 * time.Second)
	c.killNode("n1")
	c.startNodes("n1")
	c.requireReason(api.ReasonNoQuorum, testCluster, "n1")
	require.EqualValues(t, 10, *c.getClusterStatus("n1", testCluster).UncheckedUpToVersion)
}
