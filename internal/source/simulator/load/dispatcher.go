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
	// fleetWindowBytes bounds the unacknowledged requests, before compression. Clusters share it by weight,
	// unless Options.IsolateClusters is set.
	fleetWindowBytes = 64 << 20
	minWindowBytes   = 2 * maxBodyBytes
	// maxWindowBytes is the default window of a client.Sender.
	maxWindowBytes = 32 << 20
	// minRequestCost is the least part of a window that one request takes, which bounds the number of connections.
	minRequestCost    = 32 << 10
	heartbeatInterval = time.Second
	// As in a client.Sender, a request that is not full waits while congestedRequestCount are open, for at most
	// congestedInterval after the previous one.
	congestedRequestCount = 4
	congestedInterval     = 50 * time.Millisecond
)

// dispatcher sends each interval of one stream when it is due, and heartbeats while it is not behind.
type dispatcher struct {
	stream   *stream
	sender   Sender
	requests *errgroup.Group
	// window slides, as that of a client.Sender does: a request releases its part after all earlier ones have.
	window *semaphore.Weighted
	// released has a channel for each of the newest requests, newest first, or nil. It is closed once that request has
	// released its part.
	released     [congestedRequestCount]chan struct{}
	lastSendTime time.Time
	timer        *time.Timer
	// overdueBody collects the intervals that became due while the window was full.
	overdueBody    body
	lastVersion    int64
	generatorDelay time.Duration
	delays         *delayHistogram
}

func newDispatcher(s *stream, sender Sender, requests *errgroup.Group, delays *delayHistogram) *dispatcher {
	windowBytes := min(max(minWindowBytes, int64(fleetWindowBytes*s.cluster.Weight)), maxWindowBytes)
	if s.options.IsolateClusters {
		windowBytes = maxWindowBytes
	}
	return &dispatcher{
		stream: s, sender: sender, requests: requests, lastVersion: s.cluster.LastVersion(),
		window: semaphore.NewWeighted(windowBytes), timer: time.NewTimer(0), delays: delays,
	}
}

// dispatchRequests returns when the stream has ended. Once flush is closed, it sends without waiting.
func (d *dispatcher) dispatchRequests(ctx context.Context, flush <-chan struct{}, start time.Time) error {
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	if d.stream.options.SpreadHeartbeats {
		defer time.AfterFunc(d.stream.deriveHeartbeatPhase(), func() { heartbeats.Reset(heartbeatInterval) }).Stop()
	}
	receiveStart := time.Now()
	for next := range d.stream.intervals {
		dueTime := start.Add(next.offset)
		d.generatorDelay = max(0, min(time.Since(dueTime), d.generatorDelay+time.Since(receiveStart)))
		if time.Now().Before(dueTime) {
			if d.waitForBatchInterval(dueTime) && d.waitWhileCongested(dueTime) {
				d.sendOverdueBody(ctx)
			}
			waitStart := time.Now() // It is after dueTime if the window was full.
			d.waitUntil(ctx, dueTime, flush, heartbeats.C)
			d.generatorDelay = min(time.Since(dueTime), time.Since(waitStart))
		}
		d.delays.recordDelay(d.generatorDelay)
		for _, body := range next.bodies {
			d.addOverdueBody(ctx, body)
		}
		// A generator that is behind keeps the batch interval too. More requests would slow it further.
		if len(d.stream.intervals) == 0 && d.waitForBatchInterval(time.Now().Add(heartbeatInterval)) && len(d.stream.intervals) == 0 {
			d.sendOverdueBody(ctx)
		}
		d.lastVersion, receiveStart = next.lastVersion, time.Now()
	}
	return ctx.Err()
}

// waitForBatchInterval reports whether the interval that the cell asks for ends before deadline, and then waits for that.
func (d *dispatcher) waitForBatchInterval(deadline time.Time) bool {
	paced, isPaced := d.sender.(pacedSender)
	if !isPaced {
		return true
	}
	endTime := d.lastSendTime.Add(paced.GetBatchInterval(d.stream.cluster.Name))
	if !endTime.Before(deadline) {
		return false
	}
	time.Sleep(time.Until(endTime))
	return true
}

// waitWhileCongested reports whether the overdue body may be sent before deadline.
func (d *dispatcher) waitWhileCongested(deadline time.Time) bool {
	oldest, endTime := d.released[congestedRequestCount-1], d.lastSendTime.Add(congestedInterval)
	if oldest == nil {
		return true
	}
	select {
	case <-oldest:
		return true
	default:
	}
	d.timer.Reset(min(time.Until(deadline), time.Until(endTime)))
	select {
	case <-oldest:
		return true
	case <-d.timer.C:
		return endTime.Before(deadline)
	}
}

func (d *dispatcher) waitUntil(ctx context.Context, dueTime time.Time, flush <-chan struct{}, heartbeats <-chan time.Time) {
	d.timer.Reset(time.Until(dueTime))
	for {
		select {
		case <-d.timer.C:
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
		d.overdueBody.maxVersion = added.maxVersion
	}
}

// sendOverdueBody blocks while the window is full. It discards the body if ctx has ended.
func (d *dispatcher) sendOverdueBody(ctx context.Context) {
	batch := d.buildBatch(d.overdueBody.data)
	batch.Compressed = d.stream.options.Compress
	cost := int64(min(max(d.overdueBody.uncompressedBytes, minRequestCost), maxBodyBytes))
	maxVersion := d.overdueBody.maxVersion
	d.overdueBody = body{}
	if len(batch.Body) > 0 && d.window.Acquire(ctx, cost) == nil {
		previous, released := d.released[0], make(chan struct{})
		copy(d.released[1:], d.released[:])
		d.released[0] = released
		d.lastSendTime = time.Now()
		d.requests.Go(func() error {
			defer close(released)
			defer d.window.Release(cost)
			err := d.sendBatch(ctx, batch, maxVersion)
			if err == nil && previous != nil {
				<-previous
			}
			return err
		})
	}
}

func (d *dispatcher) sendBatch(ctx context.Context, batch client.Batch, maxVersion int64) error {
	report := d.stream.options.OnProgress
	if report == nil {
		return d.sender.SendBatch(ctx, batch)
	}
	report(batch.Cluster, maxVersion, false)
	err := d.sender.SendBatch(ctx, batch)
	if err == nil {
		report(batch.Cluster, maxVersion, true)
	}
	return err
}

func (d *dispatcher) sendHeartbeat(ctx context.Context) {
	heartbeat := action.Action{Cluster: d.stream.cluster.Name, Version: d.lastVersion, Body: &action.Heartbeat{}}
	batch := d.buildBatch(d.stream.options.Encoding.AppendAction(nil, &heartbeat))
	batch.HasOnlyHeartbeats = true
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
