package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// uploadLimiter bounds the bulk batches that are being posted to one node. On a slow link, too many share the bandwidth,
// so that each times out and starts again. The limit falls to 1 when an attempt times out, and rises by 1 with each
// acknowledgement within reservationTimeout.
type uploadLimiter struct {
	slots *semaphore.Weighted
	limit atomic.Int64
	// isLinkSlow is shared by the nodes of a cell. A timeout sets it, and an acknowledgement within targetLatency clears it.
	isLinkSlow *atomic.Bool
}

// uploadSlotCount is large, so that every limit has a weight of its own.
const uploadSlotCount = maxSendsPerNode * maxSendsPerNode

func newUploadLimiter(isLinkSlow *atomic.Bool) *uploadLimiter {
	limiter := &uploadLimiter{slots: semaphore.NewWeighted(uploadSlotCount), isLinkSlow: isLinkSlow}
	limiter.limit.Store(maxSendsPerNode)
	return limiter
}

// runUpload calls upload once the limit allows it, in call order.
func (l *uploadLimiter) runUpload(ctx context.Context, upload func() (*replyBody, error)) (*replyBody, error) {
	weight := uploadSlotCount / l.limit.Load()
	if err := l.slots.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer l.slots.Release(weight)
	startTime := time.Now()
	body, err := upload()
	switch elapsed, limit := time.Since(startTime), l.limit.Load(); {
	case err == nil && elapsed < reservationTimeout:
		l.limit.CompareAndSwap(limit, min(limit+1, maxSendsPerNode))
		if elapsed < targetLatency {
			l.isLinkSlow.Store(false)
		}
	case err != nil && elapsed >= sendTimeout && ctx.Err() == nil && (GetStatusCode(err) == 0 || GetStatusCode(err) == http.StatusRequestTimeout):
		l.limit.Store(1)
		l.isLinkSlow.Store(true)
	}
	return body, err
}
