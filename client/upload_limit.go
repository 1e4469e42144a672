package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// slowUploadLimit is the limit below which the link to a node counts as slow.
const slowUploadLimit = 16

// uploadLimiter bounds the bulk batches that are being posted to one node. On a slow link, too many share the bandwidth,
// so that each times out and starts again. The limit falls to 1 when an attempt times out, and rises by 1 with each
// acknowledgement within reservationTimeout.
type uploadLimiter struct {
	slots *semaphore.Weighted
	limit atomic.Int64
}

// uploadSlotCount is large, so that every limit has a weight of its own.
const uploadSlotCount = maxSendsPerNode * maxSendsPerNode

func newUploadLimiter() *uploadLimiter {
	limiter := &uploadLimiter{slots: semaphore.NewWeighted(uploadSlotCount)}
	limiter.limit.Store(maxSendsPerNode)
	return limiter
}

func (l *uploadLimiter) isSlow() bool { return l.limit.Load() < slowUploadLimit }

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
	case err != nil && elapsed >= sendTimeout && ctx.Err() == nil && (GetStatusCode(err) == 0 || GetStatusCode(err) == http.StatusRequestTimeout):
		l.limit.Store(1)
	}
	return body, err
}
