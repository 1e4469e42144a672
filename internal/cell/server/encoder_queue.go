package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

const (
	// Live actions and heartbeats of one cluster are below minBulkBodyBytes, and never wait behind a larger body.
	minBulkBodyBytes = 16 << 10
	// A body above maxQueuedBodyBytes would hold a slot for too long. The memory budget admits few.
	maxQueuedBodyBytes     = 2 << 20
	encodingTimeout        = 2 * time.Second
	saturationPollInterval = 2 * time.Millisecond
)

var errYielded = errors.New("the body waits for an identical one")

var errEncodersBusy = newHTTPError(http.StatusTooManyRequests, "the node is overloaded: the request has waited too long to be parsed")

// encoderQueue makes bodies take turns at being parsed and encoded. A goroutine for each would take the cores from the
// evaluation and from Raft, and would reorder them (journal/backlog-speed.md). While the node is saturated, bulk bodies
// wait here and in the uploadQueue, where they have cost nothing yet (journal/overload.md).
type encoderQueue struct {
	smallSlots, bulkSlots *semaphore.Weighted
	isSaturated           func() bool
}

func newEncoderQueue(coreCount int, isSaturated func() bool) *encoderQueue {
	return &encoderQueue{
		smallSlots: semaphore.NewWeighted(int64(max(2, coreCount/4))), bulkSlots: semaphore.NewWeighted(int64(max(2, coreCount*3/8))),
		isSaturated: isSaturated,
	}
}

// acquire returns once a body of bodyBytes may be encoded. The caller must then call release. A body that has to wait gets
// errYielded if open, which may be nil, turns out to be a copy.
func (q *encoderQueue) acquire(ctx context.Context, bodyBytes int, open *ingest.OpenBody) (release func(), err error) {
	slots, slotCount := q.smallSlots, int64(1)
	isBulk := bodyBytes >= minBulkBodyBytes
	if isBulk {
		slots = q.bulkSlots
	}
	if bodyBytes > maxQueuedBodyBytes {
		slotCount = 0
	}
	release = func() { slots.Release(slotCount) }
	isHeld := func() bool { return isBulk && q.isSaturated() || open != nil && open.IsAheadOfPeers() }
	if !isHeld() && (slotCount == 0 || slots.TryAcquire(slotCount)) {
		return release, nil
	}
	hasYielded := func() bool { return open != nil && open.YieldToOriginal() }
	if hasYielded() {
		return nil, errYielded
	}
	ctx, cancel := context.WithTimeout(ctx, encodingTimeout)
	defer cancel()
	if slots.Acquire(ctx, slotCount) != nil {
		release = func() {}
	}
	for ; ; time.Sleep(saturationPollInterval) {
		switch {
		case hasYielded():
			release()
			return nil, errYielded
		case ctx.Err() != nil:
			release()
			return nil, errEncodersBusy
		case !isHeld():
			return release, nil
		}
	}
}
