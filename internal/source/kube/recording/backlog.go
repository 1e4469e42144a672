package recording

import (
	"context"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/condition"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/merge"
)

// Backlog is a queue of batches between the watches and the mapper. The watch cache of a busy kind has only seconds of history,
// so the watches must go on while the mapper loads a large cluster or builds its snapshot. It is safe for concurrent use.
type Backlog struct {
	codec   codec
	mutex   sync.Mutex
	changed *sync.Cond
	batches []storedBatch
	// byteCount is the sum of storedBatch.byteCount.
	byteCount, maxBytes int
	// isAwaited reports that a call of RemoveBatch is blocked.
	isAwaited bool
	err       error
}

// storedBatch has its events in Batch.Events, or else compressed in log.
type storedBatch struct {
	merge.Batch
	log recordLog
	// kinds and listedFlags have the Kind and IsListed of each record of log.
	kinds       []*commit.Kind
	listedFlags []bool
	byteCount   int
}

const (
	// storedBatchBytes estimates the memory of a storedBatch without events.
	storedBatchBytes = 256
	// mergeInterval separates the batches while earlier ones wait, so that each has enough events to compress well.
	mergeInterval = 200 * time.Millisecond
)

// NewBacklog returns a Backlog that has space only for a batch that RemoveBatch waits for.
func NewBacklog() *Backlog {
	b := &Backlog{}
	b.changed = sync.NewCond(&b.mutex)
	return b
}

// SetMaxBytes sets the size from which WaitForSpace blocks.
func (b *Backlog) SetMaxBytes(maxBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.maxBytes = maxBytes
	b.changed.Broadcast()
}

// WaitForSpace blocks until the next batch should be added, or ctx ends.
func (b *Backlog) WaitForSpace(ctx context.Context) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.batches) > 0 {
		mergeContext, cancel := context.WithTimeout(ctx, mergeInterval)
		defer cancel()
		_ = condition.WaitUntil(mergeContext, b.changed, func() bool { return len(b.batches) == 0 })
	}
	_ = condition.WaitUntil(ctx, b.changed, func() bool { return b.byteCount < b.maxBytes || b.isAwaited && len(b.batches) == 0 })
}

// AddBatch compresses batch unless RemoveBatch waits for it. One goroutine at a time may call it.
func (b *Backlog) AddBatch(batch merge.Batch) {
	stored := storedBatch{Batch: batch, byteCount: storedBatchBytes}
	b.mutex.Lock()
	isAwaited := b.isAwaited && len(b.batches) == 0
	b.mutex.Unlock()
	if !isAwaited && len(batch.Events) > 0 {
		for _, event := range batch.Events {
			stored.byteCount += stored.log.appendRecord(&b.codec, encodeEvent(event))
			stored.kinds, stored.listedFlags = append(stored.kinds, event.Kind), append(stored.listedFlags, event.IsListed)
		}
		stored.byteCount += stored.log.compressOpenBlock(&b.codec)
		stored.Events = nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.batches, b.byteCount = append(b.batches, stored), b.byteCount+stored.byteCount
	b.changed.Broadcast()
}

// Close makes RemoveBatch return err after the last batch.
func (b *Backlog) Close(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.err = err
	b.changed.Broadcast()
}

// RemoveBatch blocks until there is a batch, the Backlog is closed or ctx ends.
func (b *Backlog) RemoveBatch(ctx context.Context) (merge.Batch, error) {
	stored, err := b.removeStoredBatch(ctx)
	for index, next := range stored.log.iterateRecords(&b.codec, stored.Revision) {
		event := next.decodeEvent(stored.kinds[index])
		event.IsListed = stored.listedFlags[index]
		stored.Events = append(stored.Events, event)
	}
	return stored.Batch, err
}

func (b *Backlog) removeStoredBatch(ctx context.Context) (first storedBatch, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isAwaited = true
	b.changed.Broadcast()
	err = condition.WaitUntil(ctx, b.changed, func() bool { return len(b.batches) > 0 || b.err != nil })
	if b.isAwaited = false; err != nil {
		return first, err
	}
	if len(b.batches) == 0 {
		return first, b.err
	}
	first, b.batches[0] = b.batches[0], storedBatch{}
	b.batches, b.byteCount = b.batches[1:], b.byteCount-first.byteCount
	b.changed.Broadcast()
	return first, nil
}
