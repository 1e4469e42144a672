package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// serveFeed writes the alerts after the requested seq, up to lastSeq, and then calls finish.
func serveFeed(lastSeq uint64, finish http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
		for seq := after + 1; seq <= lastSeq; seq++ {
			_ = json.NewEncoder(w).Encode(api.Alert{Seq: seq})
			_, _ = io.WriteString(w, "\n")
		}
		w.(http.Flusher).Flush()
		finish(w, r)
	}
}

func abortMidLine(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, `{"seq":4`)
	w.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

func TestFollowAlertsResumesOnAnotherNode(t *testing.T) {
	for name, fault := range map[string]http.HandlerFunc{"silent": blockUntilCancelled, "killed": abortMidLine} {
		t.Run(name, func(t *testing.T) {
			failing := startFakeNode(t).setHandler(serveFeed(3, fault))
			healthy := startFakeNode(t).setHandler(serveFeed(9, blockUntilCancelled))
			var seqs []uint64
			err := newTestClient(t, Options{}, failing, healthy).FollowAlerts(t.Context(), api.AlertQuery{After: 1, Limit: 5},
				func(alert api.Alert) error {
					seqs = append(seqs, alert.Seq)
					return nil
				})
			require.NoError(t, err)
			require.Equal(t, []uint64{2, 3, 4, 5, 6}, seqs)
		})
	}
}

func TestFollowAlertsDoesNotWaitForTheTimeoutOfASilentNode(t *testing.T) {
	silent := startFakeNode(t).setHandler(serveFeed(3, blockUntilCancelled))
	healthy := startFakeNode(t).setHandler(serveFeed(9, blockUntilCancelled))
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var seqs []uint64
	err := newTestClient(t, Options{FeedTimeout: time.Hour}, silent, healthy).FollowAlerts(ctx, api.AlertQuery{Limit: 6}, func(alert api.Alert) error {
		seqs = append(seqs, alert.Seq)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, seqs)
}

func TestFollowAlertsKeepsItsNodeWhileTheConsumerIsSlow(t *testing.T) {
	const feedTimeout = time.Second
	var connectionCount atomic.Int64
	consumed := make(chan struct{}, 2)
	n := startFakeNode(t).setHandler(serveFeed(1, func(w http.ResponseWriter, _ *http.Request) {
		connectionCount.Add(1)
		<-consumed
		_ = json.NewEncoder(w).Encode(api.Alert{Seq: 2})
	}))
	err := newTestClient(t, Options{FeedTimeout: feedTimeout}, n).FollowAlerts(t.Context(), api.AlertQuery{Limit: 2}, func(alert api.Alert) error {
		if alert.Seq == 1 {
			time.Sleep(feedTimeout * 3 / 2)
			close(consumed)
		}
		return nil
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, connectionCount.Load())
}

func TestFollowAlertsReturnsExpiredCursor(t *testing.T) {
	c := newTestClient(t, Options{}, startFakeNode(t).setHandler(refuseWithCode(http.StatusGone)))
	require.Equal(t, http.StatusGone, GetStatusCode(c.FollowAlerts(t.Context(), api.AlertQuery{After: 1}, nil)))
}

func TestScanReportsTruncatedReply(t *testing.T) {
	n := startFakeNode(t).setHandler(serveFeed(3, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	_, err := newTestClient(t, Options{}, n).Alerts(t.Context(), api.AlertQuery{})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestStatusPrefersReadyNode(t *testing.T) {
	startNode := func(status api.Status) *fakeNode {
		return startFakeNode(t).setHandler(func(w http.ResponseWriter, _ *http.Request) { writeReply(w, http.StatusOK, status) })
	}
	isolated, ready := startNode(api.Status{Node: "isolated"}), startNode(api.Status{Node: "ready", Ready: true})
	c := newTestClient(t, Options{}, isolated, ready)
	for _, expectedNode := range []string{"ready", "isolated"} {
		status, err := c.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedNode, status.Node)
		ready.setHandler(refuseWithCode(http.StatusBadGateway))
	}
}

func TestQueryNamesEveryFailedNode(t *testing.T) {
	refusal := refuseWithCode(http.StatusServiceUnavailable)
	first, second := startFakeNode(t).setHandler(refusal), startFakeNode(t).setHandler(refusal)
	_, err := newTestClient(t, Options{}, first, second).Window(t.Context(), "eu-1", 1, 2)
	require.ErrorContains(t, err, first.URL+" replied 503")
	require.ErrorContains(t, err, second.URL+" replied 503")
}
