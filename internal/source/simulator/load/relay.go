package load

import (
	"container/heap"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/client"
)

// maxRelayRequests bounds the unacknowledged requests of a relay, and so its connections.
const maxRelayRequests = 1024

// relay mixes the streams of several clusters in one request for each batch interval. It does not slow down with the
// cell until maxRelayRequests are open, and then sends what is overdue in bodies of maxBodyBytes.
type relay struct {
	options  *Options
	sender   Sender
	requests *errgroup.Group
	window   *semaphore.Weighted
	streams  []*stream
	// heads has the next interval of each stream that has not ended.
	heads  headHeap
	delays *delayHistogram
}

// relayedPart describes the actions of one cluster in a batch.
type relayedPart struct {
	cluster    string
	maxVersion int64
}

type head struct {
	interval
	stream *stream
}

func newRelay(options *Options, sender Sender, requests *errgroup.Group, delays *delayHistogram) *relay {
	return &relay{options: options, sender: sender, requests: requests, window: semaphore.NewWeighted(maxRelayRequests), delays: delays}
}

// dispatchRequests returns when every stream has ended. Once flush is closed, it sends without waiting.
func (r *relay) dispatchRequests(ctx context.Context, flush <-chan struct{}, start time.Time) error {
	for _, s := range r.streams {
		if next, isOpen := r.receiveInterval(s, start); isOpen {
			r.heads = append(r.heads, &head{next, s})
		}
	}
	heap.Init(&r.heads)
	timer := time.NewTimer(0)
	for len(r.heads) > 0 {
		dueOffset, waitStart := r.heads[0].offset, time.Now()
		timer.Reset(time.Until(start.Add(dueOffset)))
		select {
		case <-timer.C:
		case <-flush:
		}
		r.delays.recordDelay(min(time.Since(start)-dueOffset, time.Since(waitStart)))
		// After an error the streams are still drained, so that their generators end.
		hasCapacity := r.window.Acquire(ctx, 1) == nil
		batch, parts := r.takeBatch(max(dueOffset, time.Since(start)), start)
		if hasCapacity {
			r.requests.Go(func() error {
				defer r.window.Release(1)
				return r.sendBatch(ctx, batch, parts)
			})
		}
	}
	return ctx.Err()
}

func (r *relay) sendBatch(ctx context.Context, batch client.Batch, parts []relayedPart) error {
	if len(parts) == 0 {
		return nil
	}
	r.reportProgress(parts, false)
	err := r.sender.SendBatch(ctx, batch)
	if err == nil {
		r.reportProgress(parts, true)
	}
	return err
}

func (r *relay) reportProgress(parts []relayedPart, isAcknowledged bool) {
	for index := 0; r.options.OnProgress != nil && index < len(parts); index++ {
		r.options.OnProgress(parts[index].cluster, parts[index].maxVersion, isAcknowledged)
	}
}

// takeBatch removes the intervals that are due at offset, until the batch is full.
func (r *relay) takeBatch(offset time.Duration, start time.Time) (batch client.Batch, parts []relayedPart) {
	batch = client.Batch{Encoding: r.options.Encoding, Compressed: r.options.Compress, Cluster: r.heads[0].stream.cluster.Name}
	var bodies [][]byte
	for byteCount := 0; len(r.heads) > 0 && r.heads[0].offset <= offset && byteCount < maxBodyBytes; {
		first := r.heads[0]
		if len(first.bodies) > 0 {
			taken := first.bodies[0]
			bodies, byteCount = append(bodies, taken.data), byteCount+taken.uncompressedBytes
			parts = append(parts, relayedPart{first.stream.cluster.Name, taken.maxVersion})
			first.bodies = first.bodies[1:]
		} else if next, isOpen := r.receiveInterval(first.stream, start); isOpen {
			first.interval = next
			heap.Fix(&r.heads, 0)
		} else {
			heap.Pop(&r.heads)
		}
	}
	batch.Body = slices.Concat(bodies...)
	return batch, parts
}

func (r *relay) receiveInterval(s *stream, start time.Time) (next interval, isOpen bool) {
	select {
	case next, isOpen = <-s.intervals:
	default:
		receiveStart := time.Now()
		next, isOpen = <-s.intervals
		r.delays.recordDelay(min(time.Since(receiveStart), time.Since(start)))
	}
	return next, isOpen
}

type headHeap []*head

func (h headHeap) Len() int           { return len(h) }
func (h headHeap) Less(i, j int) bool { return h[i].offset < h[j].offset }
func (h headHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *headHeap) Push(x any)        { *h = append(*h, x.(*head)) }

func (h *headHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
