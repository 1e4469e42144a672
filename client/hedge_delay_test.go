package client

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

func TestHedgeDelayFollowsTheIntervalOfTheLeader(t *testing.T) {
	const interval = fakeIntervalMilliseconds * time.Millisecond
	acknowledgeFrames := serveFrames(func(_ actionstream.Header, acknowledge func()) { acknowledge() })
	c := newTestClient(t, Options{}, startFakeLeader(t, acknowledgeFrames), startFakeLeader(t, acknowledgeFrames))
	pool, leader, follower := c.homePool, c.homePool.nodes[0], c.homePool.nodes[1]
	pool.recordAcknowledgement(leader, "true")
	sendFrame := func(target *node) {
		stream, err := target.streamSlot.waitForStream(t.Context(), c, target.url)
		require.NoError(t, err)
		_, err = stream.attemptBatch(t.Context(), pool, target, &request{method: http.MethodPost, streamableBatch: &Batch{}, timeout: waitTimeout})
		require.NoError(t, err)
	}
	sendFrame(follower)
	require.Equal(t, c.options.HedgeDelay, pool.computeHedgeDelay(0), "a follower's interval counts while the leader is healthy")
	sendFrame(leader)
	require.Equal(t, pacedHedgeFactor*interval, pool.computeHedgeDelay(0))

	pool.batchInterval.Store(0)
	leader.avoid()
	sendFrame(follower)
	require.Equal(t, interval, c.GetBatchInterval(""))
}

func TestOnlyABatchOfHeartbeatsIsHedgedLater(t *testing.T) {
	paused, healthy := startFakeNode(t).setHandler(blockUntilCancelled), startFakeNode(t)
	c := newTestClient(t, Options{}, paused, healthy)
	heartbeat, bind := action.Action{Cluster: "eu-1", Version: 1, Body: &action.Heartbeat{}}, newActions("eu-1", 1)[0]
	require.False(t, c.EncodeBatches([]action.Action{heartbeat, bind})[0].HasOnlyHeartbeats)
	require.False(t, c.EncodeBatches([]action.Action{bind, heartbeat})[0].HasOnlyHeartbeats)

	c.homePool.leadership.record(c.homePool.nodes[0], true)
	startTime := time.Now()
	require.NoError(t, c.Send(t.Context(), []action.Action{heartbeat, heartbeat}))
	require.GreaterOrEqual(t, time.Since(startTime), heartbeatHedgeDelay)
	require.Len(t, listIDs(true, healthy), 1)
}

func TestHeartbeatReachesTheLastOfFiveNodesWithinItsLifetime(t *testing.T) {
	newPausedNode := func() *fakeNode { return startFakeNode(t).setHandler(blockUntilCancelled) }
	nodes := []*fakeNode{newPausedNode(), newPausedNode(), newPausedNode(), newPausedNode(), startFakeNode(t)}
	// A stall of the machine can use up one lifetime, so each attempt has a new client.
	require.Eventually(t, func() bool {
		c := newTestClient(t, Options{}, nodes...)
		c.homePool.leadership.record(c.homePool.nodes[0], true)
		ctx, cancel := context.WithTimeout(t.Context(), heartbeatLifetime)
		defer cancel()
		return c.Send(ctx, []action.Action{{Cluster: "eu-1", Version: 1, Body: &action.Heartbeat{}}}) == nil
	}, waitTimeout, time.Millisecond)
}
