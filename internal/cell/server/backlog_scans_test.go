package server

import (
	"context"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// stalledResponse blocks each write until its deadline is set to the present, or ctx ends.
type stalledResponse struct {
	http.ResponseWriter
	ctx    context.Context
	cancel context.CancelFunc
}

func (r stalledResponse) Write([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, os.ErrDeadlineExceeded
}

func (r stalledResponse) SetWriteDeadline(deadline time.Time) error {
	if !deadline.After(time.Now()) {
		r.cancel()
	}
	return nil
}

func TestStalledFollowersHoldBoundedScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scans := &backlogScans{slots: semaphore.NewWeighted(maxBacklogScans)}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var openCount atomic.Int64
		var followers sync.WaitGroup
		for range maxFollowers {
			var response stalledResponse
			response.ctx, response.cancel = context.WithCancel(ctx)
			stream := &lineStream{writer: response, controller: http.NewResponseController(response), checkAccess: func() error { return nil }}
			followers.Go(func() {
				_ = scans.runScan(ctx, stream, true, func(output io.Writer) error {
					openCount.Add(1)
					defer openCount.Add(-1)
					_, err := output.Write([]byte("{}\n"))
					return err
				})
			})
		}
		synctest.Wait()
		require.EqualValues(t, maxBacklogScans, openCount.Load())
		require.NoError(t, scans.runScan(ctx, nil, false, func(io.Writer) error { return nil }), "a follower without a backlog needs no slot")

		time.Sleep(maxFollowers / maxBacklogScans * slowReaderDelay)
		synctest.Wait()
		require.EqualValues(t, maxSlowBacklogScans, openCount.Load())

		cancel()
		followers.Wait()
		require.Zero(t, scans.slowCount.Load())
		require.True(t, scans.slots.TryAcquire(maxBacklogScans))
	})
}
