package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

func newTestSender(t *testing.T, options SenderOptions, nodes ...*fakeNode) *Sender {
	sender := newTestClient(t, Options{}, nodes...).NewSender(options)
	t.Cleanup(sender.Close)
	return sender
}

func TestSenderBatchesAndReportsEachActionOnce(t *testing.T) {
	first, second := startFakeNode(t), startFakeNode(t)
	var acknowledgedIDs []string
	sender := newTestSender(t, SenderOptions{MaxBatchBytes: 16 << 10, MaxBufferedBytes: 64 << 10, OnAcknowledged: func(ids []ActionID) {
		for _, id := range ids {
			acknowledgedIDs = append(acknowledgedIDs, action.FormatID(id.Cluster, id.Version))
		}
	}}, first, second)
	actions := slices.Concat(newActions("eu-1", 2500), newActions("eu-2", 2500))
	for _, a := range actions {
		require.NoError(t, sender.Add(t.Context(), a))
	}
	require.NoError(t, sender.Flush(t.Context()))

	slices.Sort(acknowledgedIDs)
	require.Equal(t, sortIDs(actions), acknowledgedIDs)
	require.Equal(t, sortIDs(actions), listIDs(false, first, second))
	require.Less(t, first.postCount.Load()+second.postCount.Load(), int64(len(actions)/2))
	require.Zero(t, sender.BufferedBytes())
}

func TestSenderBlocksAtBufferLimitAndRecovers(t *testing.T) {
	const limit = 4096
	n := startFakeNode(t).setHandler(refuseWithCode(http.StatusServiceUnavailable))
	sender := newTestSender(t, SenderOptions{MaxBufferedBytes: limit}, n)
	actions := newActions("eu-1", 500)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, sender.Add(ctx, actions...), context.DeadlineExceeded)
	require.InDelta(t, limit, sender.BufferedBytes(), 200)

	n.setHandler(nil)
	require.NoError(t, sender.Add(t.Context(), actions...))
	require.NoError(t, sender.Flush(t.Context()))
	require.Equal(t, sortIDs(actions), listIDs(false, n))
}

func TestSenderWindowStartsAtTheOldestUnacknowledgedBatch(t *testing.T) {
	n := startFakeNode(t)
	actions := newActions("eu-1", 500)
	n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if received := readActions(r); len(received) > 0 && received[0].Version == actions[0].Version {
			blockUntilCancelled(w, r)
		} else {
			n.acknowledgeActions(w, received)
		}
	})
	actionBytes := len(action.AppendBinary(nil, &actions[0]))
	sender := newTestSender(t, SenderOptions{MaxBatchBytes: 1, MaxInFlightBytes: 5 * actionBytes}, n)
	require.NoError(t, sender.Add(t.Context(), actions...))
	require.Eventually(t, func() bool { return len(listIDs(false, n)) >= 3 }, waitTimeout, pollInterval)
	require.Never(t, func() bool { return len(listIDs(false, n)) > 4 }, 200*time.Millisecond, pollInterval)
}

func TestSenderStopsAtPermanentRefusal(t *testing.T) {
	sender := newTestSender(t, SenderOptions{}, startFakeNode(t).setHandler(refuseWithCode(http.StatusForbidden)))
	require.NoError(t, sender.Add(t.Context(), newActions("eu-1", 1)...))
	require.Equal(t, http.StatusForbidden, GetStatusCode(sender.Flush(t.Context())))
	require.Equal(t, http.StatusForbidden, GetStatusCode(sender.Add(t.Context(), newActions("eu-1", 1)...)))
}

func TestSenderCloseEndsOpenRequests(t *testing.T) {
	sender := newTestSender(t, SenderOptions{}, startFakeNode(t).setHandler(blockUntilCancelled))
	require.NoError(t, sender.Add(t.Context(), newActions("eu-1", 1)...))
	sender.Close()
	require.ErrorIs(t, sender.Flush(t.Context()), ErrSenderClosed)
}

func TestSenderDeliversLaterBatchesWhileEarlierOnesAreStalled(t *testing.T) {
	n := startFakeNode(t)
	n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		n.acknowledgeActions(httptest.NewRecorder(), readActions(r))
		blockUntilCancelled(w, r)
	})
	sender := newTestSender(t, SenderOptions{}, n)
	for i, a := range newActions("eu-1", 50) {
		require.NoError(t, sender.Add(t.Context(), a))
		require.Eventually(t, func() bool { return len(listIDs(false, n)) == i+1 }, waitTimeout, pollInterval)
	}
}

func TestSenderMergesBatchesWhileSeveralAreUnacknowledged(t *testing.T) {
	sender := newTestSender(t, SenderOptions{BatchInterval: time.Nanosecond}, startFakeNode(t).setHandler(blockUntilCancelled))
	startTime := time.Now()
	for _, a := range newActions("eu-1", 100) {
		require.NoError(t, sender.Add(t.Context(), a))
	}
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	// At most one further batch waits.
	require.LessOrEqual(t, sender.batchCount, uint64(congestedBatchCount+time.Since(startTime)/congestedInterval+1))
}

func TestSenderDropsHeartbeatsDuringBacklog(t *testing.T) {
	n := startFakeNode(t)
	n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if actions := readActions(r); len(actions) > 0 && actions[0].IsHeartbeat() {
			n.acknowledgeActions(w, actions)
			return
		}
		refuseWithCode(http.StatusTooManyRequests)(w, r)
	})
	sender := newTestSender(t, SenderOptions{}, n)
	require.NoError(t, sender.Add(t.Context(), newActions("eu-1", 1)...))
	time.Sleep(heartbeatLifetime + pollInterval)
	sender.Heartbeat("eu-1", 1)
	n.setHandler(nil)
	require.NoError(t, sender.Flush(t.Context()))
	require.Empty(t, listIDs(true, n))

	require.Eventually(t, func() bool {
		sender.Heartbeat("eu-1", 1)
		return slices.Equal(listIDs(true, n), []string{"eu-1:1"})
	}, waitTimeout, pollInterval)
}

func TestSenderDoesNotRetryExpiredHeartbeat(t *testing.T) {
	n := startFakeNode(t).setHandler(refuseWithCode(http.StatusServiceUnavailable))
	sender := newTestSender(t, SenderOptions{}, n)
	sender.Heartbeat("eu-1", 7)
	require.NoError(t, sender.Flush(t.Context()))
	require.Positive(t, n.postCount.Load())
	require.Empty(t, listIDs(true, n))
}

func TestSenderKeepsCellsIndependent(t *testing.T) {
	europe, america := startFakeCells(t)
	sender := newTestSender(t, SenderOptions{MaxInFlightBytes: 1}, europe)
	require.NoError(t, sender.Add(t.Context(), newActions("us-1", 1)...))
	require.NoError(t, sender.Flush(t.Context()))

	america.setHandler(blockUntilCancelled)
	require.NoError(t, sender.Add(t.Context(), slices.Concat(newActions("us-1", 9), newActions("eu-1", 9))...))
	require.Eventually(t, func() bool { return len(listIDs(false, europe)) == 9 }, waitTimeout, pollInterval)
}

// BenchmarkSender measures one goroutine that adds actions for a server that discards them.
func startDiscardingServer(b *testing.B) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		writeReply(w, http.StatusOK, api.Acknowledgement{})
	}))
	b.Cleanup(server.Close)
	return server.URL
}

func BenchmarkSender(b *testing.B) {
	url, actions := startDiscardingServer(b), newActions("eu-1", 1000)
	for name, options := range map[string]Options{"binary": {}, "json": {Encoding: EncodingJSON}, "binary-zstd": {Compress: true}} {
		b.Run(name, func(b *testing.B) {
			options.Servers = []string{url}
			c, err := New(options)
			require.NoError(b, err)
			sender := c.NewSender(SenderOptions{})
			defer sender.Close()
			for range b.N {
				require.NoError(b, sender.Add(b.Context(), actions...))
			}
			require.NoError(b, sender.Flush(b.Context()))
			b.ReportMetric(float64(b.N*len(actions))/b.Elapsed().Seconds(), "actions/s")
		})
	}
}

func TestRefusedClusterDoesNotStopTheOtherClustersOfASender(t *testing.T) {
	n := startFakeNode(t)
	n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		received := readActions(r)
		if slices.ContainsFunc(received, func(a action.Action) bool { return a.Cluster == "full" }) {
			writeReply(w, http.StatusTooManyRequests, api.Error{Message: "overloaded", RefusedClusters: []string{"full"}})
		} else {
			n.acknowledgeActions(w, received)
		}
	})
	sender := newTestSender(t, SenderOptions{MaxBatchBytes: 1, MaxInFlightBytes: 1}, n)
	refused, others := newActions("full", 2), newActions("eu-1", 20)
	require.NoError(t, sender.Add(t.Context(), slices.Concat(refused, others)...))
	require.Eventually(t, func() bool { return len(listIDs(false, n)) == len(others) }, waitTimeout, pollInterval)

	n.setHandler(nil)
	require.NoError(t, sender.Flush(t.Context()))
	require.Equal(t, sortIDs(slices.Concat(refused, others)), listIDs(false, n))
}
