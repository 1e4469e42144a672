package load

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
)

const (
	// fleetWindowBytes bounds the unacknowledged requests, before compression. Clusters share it by weight.
	fleetWindowBytes = 64 << 20
	minWindowBytes   = 2 * maxBodyBytes
	// maxWindowBytes is the default window of a client.Sender.
	maxWindowBytes = 32 << 20
	// minRequestCost is the least part of a window that one request takes, which bounds the number of connections.
	minRequestCost    = 32 << 10
	heartbeatInterval = time.Second
)

// dispatcher sends each interval of one stream when it is due, and heartbeats while it is not behind.
type dispatcher struct {
	stream   *stream
	sender   Sender
	requests *errgroup.Group
	// window slides, as that of a client.Sender does: a request releases its part after all earlier ones have.
	window *semaphore.Weighted
	// lastReleased is closed once the newest request has released its part. It is nil before the first request.
	lastReleased chan struct{}
	// overdueBody collects the intervals that became due while the window was full.
	overdueBody       body
	lastVersion       int64
	generatorDelay    time.Duration
	maxGeneratorDelay time.Duration
}

func newDispatcher(s *stream, sender Sender, requests *errgroup.Group) *dispatcher {
	windowBytes := min(max(minWindowBytes, int64(fleetWindowBytes*s.cluster.Weight)), maxWindowBytes)
	return &dispatcher{
		stream: s, sender: sender, requests: requests, lastVersion: s.cluster.LastVersion(),
		window: semaphore.NewWeighted(windowBytes),
	}
}

// dispatchRequests returns when the stream has ended. Once flush is closed, it sends without waiting.
func (d *dispatcher) dispatchRequests(ctx context.Context, flush <-chan struct{}, start time.Time) error {
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	receiveStart := time.Now()
	for next := range d.stream.intervals {
		dueTime := start.Add(next.offset)
		d.generatorDelay = max(0, min(time.Since(dueTime), d.generatorDelay+time.Since(receiveStart)))
		d.maxGeneratorDelay = max(d.maxGeneratorDelay, d.generatorDelay)
		if time.Now().Before(dueTime) {
			d.sendOverdueBody(ctx)
			d.waitUntil(ctx, dueTime, flush, heartbeats.C)
		}
		for _, body := range next.bodies {
			d.addOverdueBody(ctx, body)
		}
		if len(d.stream.intervals) == 0 {
			d.sendOverdueBody(ctx)
		}
		d.lastVersion, receiveStart = next.lastVersion, time.Now()
	}
	return ctx.Err()
}

func (d *dispatcher) waitUntil(ctx context.Context, dueTime time.Time, flush <-chan struct{}, heartbeats <-chan time.Time) {
	due := time.After(time.Until(dueTime))
	for {
		select {
		case <-due:
			return
		case <-flush:
			return
		case <-heartbeats:
			d.sendHeartbeat(ctx)
		}
	}
}

func (d *dispatcher) addOverdueBody(ctx context.Context, added body) {
	if d.overdueBody.uncompressedBytes+added.uncompressedBytes > maxBodyBytes {
		d.sendOverdueBody(ctx)
	}
	if d.overdueBody.data == nil {
		d.overdueBody = added
	} else {
		d.overdueBody.data = append(d.overdueBody.data, added.data...)
		d.overdueBody.uncompressedBytes += added.uncompressedBytes
	}
}

// sendOverdueBody blocks while the window is full. It discards the body if ctx has ended.
func (d *dispatcher) sendOverdueBody(ctx context.Context) {
	batch := d.buildBatch(d.overdueBody.data)
	batch.Compressed = d.stream.options.Compress
	cost := int64(min(max(d.overdueBody.uncompressedBytes, minRequestCost), maxBodyBytes))
	d.overdueBody = body{}
	if len(batch.Body) > 0 && d.window.Acquire(ctx, cost) == nil {
		previous, released := d.lastReleased, make(chan struct{})
		d.lastReleased = released
		d.requests.Go(func() error {
			defer close(released)
			defer d.window.Release(cost)
			err := d.sender.SendBatch(ctx, batch)
			if err == nil && previous != nil {
				<-previous
			}
			return err
		})
	}
}

func (d *dispatcher) sendHeartbeat(ctx context.Context) {
	heartbeat := action.Action{Cluster: d.stream.cluster.Name, Version: d.lastVersion, Body: &action.Heartbeat{}}
	batch := d.buildBatch(d.stream.options.Encoding.AppendAction(nil, &heartbeat))
	d.requests.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
		defer cancel()
		if err := d.sender.SendBatch(ctx, batch); ctx.Err() == nil {
			return err
		}
		return nil // a stale heartbeat is dropped
	})
}

func (d *dispatcher) buildBatch(body []byte) client.Batch {
	return client.Batch{Body: body, Encoding: d.stream.options.Encoding, Cluster: d.stream.cluster.Name}
}
