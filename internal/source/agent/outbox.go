package agent

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/condition"
)

// chunkBytes is the size at which a chunk stops growing.
const chunkBytes = 512 << 10

// progress is a cursor with the newest freshness proof (see stream.Receiver) at or before it.
type progress struct {
	cursor     cursor
	completeAt time.Time
}

// chunk is the unit of delivery: consecutive actions, possibly none, and the progress that their delivery makes.
type chunk struct {
	progress
	// body holds the actions in the binary encoding.
	body []byte
	// isSnapshot reports that body is one part of a snapshot.
	isSnapshot bool
}

// outbox is the bounded queue between the follower and the destination. Chunks are delivered one at a time and in
// order, so a crash leaves no gap in the chain beyond the chunk in flight.
type outbox struct {
	maxBytes    int
	logger      *slog.Logger
	fullWarning rate.Sometimes

	mutex       sync.Mutex
	changed     *sync.Cond
	chunks      []*chunk
	queuedBytes int
	delivered   progress
}

func newOutbox(maxBytes int, logger *slog.Logger) *outbox {
	o := &outbox{maxBytes: maxBytes, logger: logger, fullWarning: rate.Sometimes{Interval: warningInterval}}
	o.changed = sync.NewCond(&o.mutex)
	return o
}

// addAction appends next, after which the position is after. It blocks while the outbox is full.
func (o *outbox) addAction(ctx context.Context, next *action.Action, after cursor) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queuedBytes >= o.maxBytes {
		o.fullWarning.Do(func() { o.logger.Warn("the buffer is full; reading is suspended", "buffer_bytes", o.queuedBytes) })
	}
	if err := condition.WaitUntil(ctx, o.changed, func() bool { return o.queuedBytes < o.maxBytes }); err != nil {
		return err
	}
	last := o.openChunk(next.Body.Kind() == action.KindSnapshot)
	previousBytes := len(last.body)
	last.body, last.cursor = action.AppendBinary(last.body, next), after
	o.queuedBytes += len(last.body) - previousBytes
	return nil
}

// addProgress records progress that is reached once everything added so far is delivered.
func (o *outbox) addProgress(reached progress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.openChunk(false).progress = reached
}

// openChunk returns the chunk to which the next addition belongs.
func (o *outbox) openChunk(isSnapshot bool) *chunk {
	if count := len(o.chunks); count == 0 || isSnapshot || o.chunks[count-1].isSnapshot || len(o.chunks[count-1].body) >= chunkBytes {
		o.chunks = append(o.chunks, &chunk{isSnapshot: isSnapshot})
		o.changed.Broadcast()
	}
	return o.chunks[len(o.chunks)-1]
}

// deliverChunks passes each chunk to deliver, until ctx ends or deliver fails.
func (o *outbox) deliverChunks(ctx context.Context, deliver func(context.Context, chunk) error) error {
	for {
		next, err := o.removeChunk(ctx)
		if err != nil {
			return err
		}
		if err := deliver(ctx, next); err != nil {
			return err
		}
		o.recordDelivery(next)
	}
}

func (o *outbox) removeChunk(ctx context.Context) (chunk, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err := condition.WaitUntil(ctx, o.changed, func() bool { return len(o.chunks) > 0 }); err != nil {
		return chunk{}, err
	}
	first := *o.chunks[0]
	o.chunks[0], o.chunks = nil, o.chunks[1:]
	return first, nil
}

func (o *outbox) recordDelivery(delivered chunk) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.queuedBytes -= len(delivered.body)
	o.delivered.cursor = delivered.cursor
	if !delivered.completeAt.IsZero() {
		o.delivered.completeAt = delivered.completeAt
	}
	o.changed.Broadcast()
}

func (o *outbox) getQueuedBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queuedBytes
}

func (o *outbox) getDeliveredProgress() progress {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.delivered
}

// waitForDelivery blocks until every commit that preceded commitTime is delivered.
func (o *outbox) waitForDelivery(ctx context.Context, commitTime time.Time) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return condition.WaitUntil(ctx, o.changed, func() bool { return o.delivered.completeAt.After(commitTime) })
}

// waitUntilEmpty blocks until every action is delivered.
func (o *outbox) waitUntilEmpty(ctx context.Context) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return condition.WaitUntil(ctx, o.changed, func() bool { return len(o.chunks) == 0 && o.queuedBytes == 0 })
}
