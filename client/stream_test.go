package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

// startFakeLeader returns a node that acknowledges as the leader, and passes an upgrade to handleStream.
func startFakeLeader(t *testing.T, handleStream http.HandlerFunc) *fakeNode {
	n := startFakeNode(t)
	return n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == actionstream.Path {
			handleStream(w, r)
			return
		}
		w.Header().Set(api.HeaderLeader, "true")
		n.acknowledgeActions(w, readActions(r))
	})
}

func TestSmallBatchesArePostedToALeaderBehindAProxyWithoutUpgrades(t *testing.T) {
	follower, leader := startFakeNode(t), startFakeLeader(t, http.NotFound)
	c := newTestClient(t, Options{HedgeDelay: waitTimeout}, follower, leader)
	for range 20 {
		require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
	}
	require.LessOrEqual(t, follower.postCount.Load(), int64(1))

	leader.setHandler(nil)
	for range 20 {
		require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
	}
	require.GreaterOrEqual(t, follower.postCount.Load(), int64(9), "a former leader is no longer preferred")
}

func TestSlowStartOpensFewConnections(t *testing.T) {
	var upgradeCount atomic.Int64
	leader := startFakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		upgradeCount.Add(1)
		blockUntilCancelled(w, r)
	})
	c := newTestClient(t, Options{}, leader)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, sendConcurrently(ctx, c, newActions("eu-1", 200)), context.DeadlineExceeded)
	require.EqualValues(t, 1, upgradeCount.Load())
	require.Less(t, leader.postCount.Load(), int64(100))
}

const fakeIntervalMilliseconds = 40

// serveFrames returns a handler of upgrades that passes each frame to handle, with a function that acknowledges it.
func serveFrames(handle func(header actionstream.Header, acknowledge func())) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		connection, reader, _ := http.NewResponseController(w).Hijack()
		defer connection.Close()
		_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+actionstream.Protocol+"\r\n\r\n")
		for {
			header, err := actionstream.ReadHeader(reader)
			if err != nil {
				return
			}
			_, _ = reader.Discard(int(header.PayloadBytes))
			handle(header, func() {
				reply := actionstream.Header{ID: header.ID, Code: http.StatusOK, IntervalMilliseconds: fakeIntervalMilliseconds, Flags: actionstream.FlagLeader}
				_, _ = connection.Write(actionstream.AppendHeader(nil, reply))
			})
		}
	}
}

func TestSenderKeepsTheBatchIntervalThatTheCellAsksFor(t *testing.T) {
	const interval = fakeIntervalMilliseconds * time.Millisecond
	var frameCount atomic.Int64
	c := newTestClient(t, Options{}, startFakeLeader(t, serveFrames(func(_ actionstream.Header, acknowledge func()) {
		frameCount.Add(1)
		acknowledge()
	})))
	c.homePool.recordAcknowledgement(c.homePool.nodes[0], "true")
	require.NoError(t, c.Send(t.Context(), newActions("eu-1", 1)))
	require.Equal(t, interval, c.GetBatchInterval("eu-1"))

	sender, startTime := c.NewSender(SenderOptions{}), time.Now()
	defer sender.Close()
	for _, added := range newActions("eu-1", 5) {
		require.NoError(t, sender.Add(t.Context(), added))
		require.NoError(t, sender.Flush(t.Context()))
	}
	require.EqualValues(t, 6, frameCount.Load())
	require.GreaterOrEqual(t, time.Since(startTime), 4*interval)
}

func TestBatchesFollowANewLeaderWithoutHedgeBudget(t *testing.T) {
	const batchCount = 10
	received, elections := make(chan struct{}, batchCount), make(chan func(), 1)
	paused := startFakeLeader(t, serveFrames(func(header actionstream.Header, _ func()) {
		if header.Flags == 0 {
			received <- struct{}{}
		}
	}))
	var resentCount atomic.Int64
	successor := startFakeLeader(t, serveFrames(func(header actionstream.Header, acknowledge func()) {
		if header.Flags == actionstream.FlagLeader {
			elections <- acknowledge
			return
		}
		resentCount.Add(1)
		acknowledge()
	}))
	c := newTestClient(t, Options{}, paused, successor)
	c.homePool.hedgeBudget = rate.NewLimiter(0, 0)
	c.homePool.retryBudget = rate.NewLimiter(0, 0)
	c.homePool.recordAcknowledgement(c.homePool.nodes[0], "true")
	result := make(chan error, 1)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	go func() { result <- sendConcurrently(ctx, c, newActions("eu-1", batchCount)) }()
	for range batchCount {
		<-received
	}
	elect := <-elections
	require.Zero(t, resentCount.Load())
	elect()
	require.NoError(t, <-result)
	require.EqualValues(t, batchCount, resentCount.Load())
	require.Same(t, c.homePool.nodes[1], c.homePool.leadership.getLeader())
}

func TestBatchOnASilentOrBrokenStreamReachesAnotherNode(t *testing.T) {
	for _, readLimit := range []int64{actionstream.HeaderBytes, 1 << 30} {
		var hasFrame atomic.Bool
		follower := startFakeNode(t)
		leader := startFakeLeader(t, func(w http.ResponseWriter, _ *http.Request) {
			connection, _, _ := http.NewResponseController(w).Hijack()
			defer connection.Close()
			_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+actionstream.Protocol+"\r\n\r\n")
			_, err := connection.Read(make([]byte, 1))
			hasFrame.Store(err == nil)
			_, _ = io.CopyN(io.Discard, connection, readLimit)
		})
		c := newTestClient(t, Options{}, leader, follower)
		c.homePool.recordAcknowledgement(c.homePool.nodes[0], "true")
		require.Eventually(t, func() bool { return c.Send(t.Context(), newActions("eu-1", 1)) == nil && hasFrame.Load() }, waitTimeout, pollInterval)
		require.Positive(t, follower.postCount.Load())
	}
}
