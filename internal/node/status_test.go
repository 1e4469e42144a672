package node

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ingest"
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
		require.NoError(c.t, c.submitActions("n1", buildHeartbeat(cluster, version)))
		c.RunFor(100 * time.Millisecond)
		c.requireReason("", cluster, c.names...)
	}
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
	resume := c.suspendEvaluation(c.names...)
	require.NoError(t, c.submitActions("n1", buildActions(1, 1)...))
	c.RunFor(1001 * time.Millisecond)
	c.requireReason(api.ReasonBehind, testCluster, c.names...)
	resume()
	c.sendHeartbeats(1, testCluster)
}

func TestStalledShardAffectsOnlyItsClusters(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	shard := testRouting.ListShards(testCluster)[0]
	unaffected := findName("cluster-", func(name string) bool { return !slices.Contains(testRouting.ListShards(name), shard) })
	c.sendHeartbeats(0, testCluster, unaffected)
	for _, name := range c.names {
		c.nodes[name].log.SetStalled(shard, true)
	}
	c.nodes["n1"].SubmitAsync(ingest.NewRequest(buildActions(1, 30)), func(error) { t.Error("a request that uses the stalled shard has ended") })
	require.NoError(t, c.submitActions("n1", buildAction(unaffected, "tenant", 1)))
	c.RunFor(1010 * time.Millisecond)
	c.requireReason(api.ReasonGap, testCluster, c.names...)
	c.sendHeartbeats(1, unaffected)
}

func TestSnapshotDoesNotOvertakeAnAcknowledgedAction(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	isHidden := func(cluster, shardKey string) bool {
		return c.nodes[leader].Status().Shards[testRouting.SelectShard(cluster, shardKey)-1].Leader == followers[0]
	}
	tenant := findName("tenant-", func(name string) bool { return testRouting.SelectShard("", name) != testRouting.SelectShard("", "") })
	cluster := findName("cluster-", func(name string) bool { return isHidden(name, tenant) && !isHidden(name, "") })

	// The control leader sees the shard of the snapshot, but not the shard of the action before it.
	c.Partition([]string{leader}, followers[:1])
	require.NoError(t, c.submitActions(followers[1], buildAction(cluster, tenant, 1)))
	require.NoError(t, c.submitActions(followers[1], action.Action{Cluster: cluster, Version: 5, Body: &action.Snapshot{Parts: 1}}))
	c.RunFor(100 * time.Millisecond)
	require.Equal(t, new(int64(5)), c.getClusterStatus(leader, cluster).UncheckedUpToVersion)
	require.Zero(t, c.getClusterStatus(leader, cluster).CheckedVersion)

	c.waitUntil("the node that sees both peers leads", func() bool { return c.getClusterStatus(followers[1], cluster).CheckedVersion == 5 })
	require.Equal(t, []api.VersionRange{{From: 2, To: 4}}, c.getClusterStatus(followers[1], cluster).LostWindows)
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
	require.NoError(t, c.submitActions("n1", actions[0]))
	c.waitUntil("the gap starts to drain", func() bool { return c.getClusterStatus("n1", testCluster).CheckedVersion > 0 })

	require.NoError(t, c.submitActions("n1", buildAction("other", "tenant", 1)))
	c.waitUntil("the other cluster is checked", func() bool { return c.getClusterStatus("n1", "other").CheckedVersion == 1 })
	require.Less(t, c.getClusterStatus("n1", testCluster).CheckedVersion, int64(lastVersion))
	c.waitUntil("the gap has drained", func() bool { return c.getClusterStatus("n1", testCluster).CheckedVersion == lastVersion })
}
