package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestHeartbeatThatCommitsLateCountsFromItsArrival(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.sendHeartbeats(0, testCluster)
	c.RunFor(10 * time.Second)
	leader, followers := c.findRoles()
	unblock := c.Block(followers[:1], c.names)
	c.nodes[followers[0]].SubmitAsync(ingest.NewRequest([]action.Action{c.buildTimedHeartbeat(testCluster, 0)}), func(error) {})
	c.RunFor(2 * time.Second)
	unblock()
	c.RunFor(2 * time.Second)
	c.requireReason("", testCluster, leader)
	c.RunFor(1200 * time.Millisecond)
	c.requireReason(api.ReasonSourceSilent, testCluster, leader)
}

func TestSupersededEpochIsNotCurrent(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	require.NoError(t, c.submitActions("n1", buildActions(1, 1)...))
	c.sendHeartbeats(1, testCluster)
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster+"@2", 1, 1)...))
	require.NoError(t, c.submitActions("n1", buildActions(2, 10)...))
	c.RunFor(time.Second)
	status := c.getClusterStatus("n1", testCluster)
	require.Equal(t, api.StateUnchecked, status.State)
	require.Equal(t, []int64{1, 10}, []int64{status.CheckedVersion, *status.UncheckedUpToVersion})
}

func TestExplicitFirstEpochRetiresTheNameWithoutSuffix(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	c.sendHeartbeats(0, testCluster, testCluster+"@1")
	require.True(t, c.getClusterStatus("n1", testCluster).Retired)
}

func TestSourceWithAnotherIdentityIsRefusedUntilTheDeletion(t *testing.T) {
	c := startCell(t, 1, useDefaults)
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: testCluster, Body: &action.Heartbeat{Identity: "first"}}))
	c.RunFor(time.Second)
	other := action.Action{Cluster: testCluster + "@2", Version: 1, Body: &action.Snapshot{Parts: 1, Identity: "second"}}
	require.ErrorIs(t, c.submitActions("n1", other), ErrInvalid)
	c.proposeLifecycle("n1", cluster.Delete, 1)
	require.NoError(t, c.submitActions("n1", other))
}

func TestNodeThatHasMissedADeletionDoesNotAcknowledgeTheEpoch(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	c.sendHeartbeats(0, testCluster)
	leader, followers := c.findRoles()
	unblock := c.Block(c.names, followers[:1])
	c.proposeLifecycle(leader, cluster.Delete, 1)
	c.nodes[leader].Loop.PostAfter(deletionDelay, unblock)
	c.RunFor(600 * time.Millisecond) // The follower's proof of quorum is still valid.
	require.Error(t, c.submitActions(followers[0], buildActions(1, 1)...))
}

func TestEpochsOfOneNameDoNotUseUpTheClusterLimit(t *testing.T) {
	c := startCell(t, 1, func(options *Options) { options.MaxClusters = 100 })
	var err error
	for epoch := 2; err == nil; epoch++ {
		err = c.submitActions("n1", buildHeartbeat(fmt.Sprint("faulty@", epoch), 0))
	}
	require.ErrorIs(t, err, ErrTooManyClusters)
	c.sendHeartbeats(0, testCluster)
}

func TestRollingRestartDoesNotRewindGapTimer(t *testing.T) {
	const gapTimeout = time.Minute
	c := startCell(t, 3, func(options *Options) { options.GapTimeout = gapTimeout })
	require.NoError(t, c.submitActions("n1", buildActions(2, 2)...))
	for _, name := range c.names {
		c.killNode(name)
		c.RunFor(gapTimeout / 4)
		c.startNodes(name)
		c.RunFor(gapTimeout / 8)
	}
	c.requireReason(api.ReasonNeedsSnapshot, testCluster, c.names...)
}
