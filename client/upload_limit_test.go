package client

import (
	"context"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// sharedLink acknowledges a request once it has had its share of bytesPerSecond for long enough.
type sharedLink struct {
	bytesPerSecond int64
	uploadCount    atomic.Int64
	// silentCount is the number of further batches that get no reply.
	silentCount atomic.Int64
}

func (l *sharedLink) RoundTrip(r *http.Request) (*http.Response, error) {
	const stepsPerSecond = 20
	if r.ContentLength > 0 && l.silentCount.Add(-1) >= 0 {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	}
	l.uploadCount.Add(1)
	defer l.uploadCount.Add(-1)
	for remaining := r.ContentLength; remaining > 0; remaining -= l.bytesPerSecond / stepsPerSecond / l.uploadCount.Load() {
		select {
		case <-time.After(time.Second / stepsPerSecond):
		case <-r.Context().Done():
			return nil, context.Cause(r.Context())
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"acknowledged":1}`))}, nil
}

func TestBacklogCrossesASlowLink(t *testing.T) {
	// The race detector of Go 1.26 can crash when several threads run the timers of one bubble.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, bytesPerSecond := range []int64{250_000, 1_250_000} {
		synctest.Test(t, func(t *testing.T) {
			const batchCount = 64
			c := newTestClient(t, Options{Servers: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}})
			c.httpClient.Transport = &sharedLink{bytesPerSecond: bytesPerSecond}
			transferTime := time.Duration(batchCount*defaultBatchBytes/bytesPerSecond) * time.Second
			ctx, cancel := context.WithTimeout(t.Context(), 2*transferTime+time.Minute)
			defer cancel()
			startTime, batch := time.Now(), Batch{Body: make([]byte, defaultBatchBytes), Cluster: "eu-1"}
			var requests errgroup.Group
			for range batchCount {
				requests.Go(func() error { return c.SendBatch(ctx, batch) })
			}
			require.NoError(t, requests.Wait())
			t.Logf("a transfer of %s took %s", transferTime, time.Since(startTime))
		})
	}
}

func TestBulkBatchIsHedgedAgainAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestClient(t, Options{Servers: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}})
		link, batch := &sharedLink{bytesPerSecond: 1 << 30}, Batch{Body: make([]byte, minBulkBytes), Cluster: "eu-1"}
		c.httpClient.Transport = link
		link.silentCount.Store(6)
		require.NoError(t, c.SendBatch(t.Context(), batch))

		link.silentCount.Store(1)
		startTime := time.Now()
		require.NoError(t, c.SendBatch(t.Context(), batch))
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}
