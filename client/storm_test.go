package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

func startSends(ctx context.Context, c *Client, batchCount int) *errgroup.Group {
	var group errgroup.Group
	batch := c.EncodeBatches(newActions("eu-1", 1))[0]
	for range batchCount {
		group.Go(func() error { return c.SendBatch(ctx, batch) })
	}
	return &group
}

func TestStallOfAllNodesReusesConnections(t *testing.T) {
	var peerAddresses sync.Map
	var connectionCount atomic.Int64
	resumed := make(chan struct{})
	nodes := []*fakeNode{startFakeNode(t), startFakeNode(t), startFakeNode(t)}
	for _, n := range nodes {
		n.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if _, isKnown := peerAddresses.LoadOrStore(r.Host+r.RemoteAddr, true); !isKnown {
				connectionCount.Add(1)
			}
			actions := readActions(r)
			<-resumed
			n.acknowledgeActions(w, actions)
		})
	}
	sends := startSends(t.Context(), newTestClient(t, Options{}, nodes...), 4000)
	require.Eventually(t, func() bool { return connectionCount.Load() >= maxSendsPerNode }, waitTimeout, pollInterval)
	time.Sleep(500 * time.Millisecond)
	close(resumed)
	require.NoError(t, sends.Wait())
	// A hedge that is cancelled while it is written closes its connection.
	require.LessOrEqual(t, connectionCount.Load(), int64(len(nodes)+1)*maxSendsPerNode)
}

func TestRetriesOfManyBatchesShareABudget(t *testing.T) {
	const batchCount = 2000
	n := startFakeNode(t).setHandler(refuseWithCode(http.StatusTooManyRequests))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	startTime := time.Now()
	require.ErrorIs(t, startSends(ctx, newTestClient(t, Options{}, n), batchCount).Wait(), context.DeadlineExceeded)
	require.LessOrEqual(t, n.postCount.Load(), batchCount+retryBudgetBurst+int64(time.Since(startTime)/retryBudgetInterval))
}

func TestConcurrentCallersDoNotExceedABudget(t *testing.T) {
	const burst, interval = 10_000, time.Microsecond
	var pool nodePool
	var tokenCount atomic.Int64
	var callers sync.WaitGroup
	startTime, budget := time.Now(), rate.NewLimiter(rate.Every(interval), burst)
	for range 200 {
		callers.Go(func() {
			for range 2000 {
				if pool.takeToken(budget) {
					tokenCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	require.LessOrEqual(t, tokenCount.Load(), burst+int64(time.Since(startTime)/interval))
}
