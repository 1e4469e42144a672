package client

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

const (
	// resendBytes is the most bytes of batches that are decoded and sent again at a time. A cell reserves memory for a whole request,
	// so it can refuse one that joins batches which each fit. The size then shrinks, and grows again with each acknowledgement.
	resendBytes         = 4 << 20
	resendShrinkDivisor = 4
	resendGrowthDivisor = 8
	resendTimeout       = time.Minute
	// partialResendInterval is the least time between two resends of the other clusters in a batch that has a refused one.
	partialResendInterval = time.Minute
)

// endsAtRefusalKey marks a context in which SendBatch returns a lastingRefusalError.
type endsAtRefusalKey struct{}

// resendChunk is the actions of some leading kept batches.
type resendChunk struct {
	actions               []action.Action
	batchCount, byteCount int
	// whole has the batches of which actions lacks nothing, and partial those that lack a refused cluster.
	whole, partial []*keptBatch
}

func (r *retention) takeChunk(batches []*keptBatch, maxBytes int, refusedNames map[string]bool) (chunk resendChunk) {
	isRefused := func(kept action.Action) bool {
		name, _ := action.SplitEpoch(kept.Cluster)
		return refusedNames[name]
	}
	for ; chunk.batchCount < len(batches) && (chunk.batchCount == 0 || chunk.byteCount < maxBytes); chunk.batchCount++ {
		kept := batches[chunk.batchCount]
		chunk.byteCount += len(kept.Body)
		decoded, _ := kept.decodeActions() // The cell has parsed the same bytes.
		// An old heartbeat would make its cluster read as current. An acknowledged action needs no lease.
		decoded = slices.DeleteFunc(decoded, func(kept action.Action) bool { return kept.IsHeartbeat() })
		r.mutex.Lock()
		isRecent := time.Since(kept.partlyResentAt) < partialResendInterval
		r.mutex.Unlock()
		switch {
		case !slices.ContainsFunc(decoded, isRefused):
			chunk.actions, chunk.whole = append(chunk.actions, decoded...), append(chunk.whole, kept)
		case !isRecent:
			chunk.actions, chunk.partial = append(chunk.actions, slices.DeleteFunc(decoded, isRefused)...), append(chunk.partial, kept)
		}
	}
	return chunk
}

// resendBatches sends batches in their order, and calls finish for each that is acknowledged or refused for good. It continues
// without a cluster whose single batch gets 429. After that or any other failure it leaves the rest to the next call, and reports false.
func (c *Client) resendBatches(ctx context.Context, batches []*keptBatch, finish func(*keptBatch)) bool {
	ctx, refusedNames := context.WithValue(ctx, endsAtRefusalKey{}, true), map[string]bool{}
	for maxBytes := resendBytes; len(batches) > 0; {
		chunk := c.retention.takeChunk(batches, maxBytes, refusedNames)
		sendContext, cancel := context.WithTimeout(ctx, resendTimeout)
		err := c.Send(sendContext, chunk.actions)
		cancel()
		refusal, isRefused := errors.AsType[*lastingRefusalError](err)
		switch refusedCount := len(refusedNames); {
		case isRefused && chunk.batchCount > 1:
			maxBytes = min(maxBytes, chunk.byteCount) / resendShrinkDivisor
			continue
		case isRefused:
			if maps.Copy(refusedNames, refusal.names); len(refusedNames) == refusedCount {
				return false
			}
			maxBytes = resendBytes
			continue
		case err != nil && (IsRetryable(err) || GetStatusCode(err) == http.StatusUnauthorized):
			return false
		case err != nil && chunk.batchCount > 1:
			maxBytes = 0 // One refused batch must not take others with it.
			continue
		case err != nil:
			c.options.Logger.Warn("the cell refuses actions that its predecessor has acknowledged", "error", err)
		}
		for _, kept := range chunk.whole {
			finish(kept)
		}
		c.retention.mutex.Lock()
		for _, kept := range chunk.partial {
			kept.partlyResentAt = time.Now()
		}
		c.retention.mutex.Unlock()
		batches, maxBytes = batches[chunk.batchCount:], min(maxBytes+maxBytes/resendGrowthDivisor, resendBytes)
	}
	return len(refusedNames) == 0
}
