package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

const (
	maxInFlightBatches = 256
	// batchesPerInterval is the number of batches in flight above which the batch interval grows in
	// proportion. A stalled action log then slows the other clusters' batches instead of blocking them.
	batchesPerInterval = 8
	// While congestedBatchCount batches are in flight, the batch interval is at least congestedInterval. A batch costs
	// the cell as much as several actions, so sources that send fewer let a slow cell catch up.
	congestedBatchCount = 4
	congestedInterval   = 50 * time.Millisecond
	heartbeatLifetime   = time.Second
)

// queuedBatch is a batch that is not acknowledged yet.
type queuedBatch struct {
	Batch
	// number orders the batches of a Sender, from 1.
	number    uint64
	createdAt time.Time
	actionIDs []ActionID
	// startOffset is sendQueue.sentBytes before this batch was sent.
	startOffset int64
}

// heartbeatBatch holds the newest heartbeat version of each cluster.
type heartbeatBatch struct {
	number    uint64
	createdAt time.Time
	versions  map[string]int64
}

// sendQueue holds the batches of one route. Sender.mutex guards it.
type sendQueue struct {
	sender *Sender
	route  cellmap.Route
	// inFlight and waiting are in order of number. Actions are appended to the last waiting batch.
	inFlight, waiting []*queuedBatch
	bufferedBytes     int
	sentBytes         int64
	lastDispatchTime  time.Time
	lastBatchBytes    int
	// isTimerSet reports that timer will fire at the end of the current batch interval.
	isTimerSet bool
	timer      *time.Timer

	inFlightHeartbeats, waitingHeartbeats *heartbeatBatch
}

func (q *sendQueue) hasSpace() bool { return q.bufferedBytes < q.sender.options.MaxBufferedBytes }

func (q *sendQueue) isWindowOpen() bool {
	return len(q.inFlight) == 0 ||
		len(q.inFlight) < maxInFlightBatches && q.sentBytes-q.inFlight[0].startOffset < int64(q.sender.options.MaxInFlightBytes)
}

func (q *sendQueue) isFull(batch *queuedBatch) bool {
	return len(batch.Body) >= q.sender.options.MaxBatchBytes
}

func (q *sendQueue) findOldestBatch() *queuedBatch {
	switch {
	case len(q.inFlight) > 0:
		return q.inFlight[0]
	case len(q.waiting) > 0:
		return q.waiting[0]
	default:
		return nil
	}
}

func (q *sendQueue) isDoneThrough(number uint64) bool {
	oldest := q.findOldestBatch()
	return (oldest == nil || oldest.number > number) &&
		(q.inFlightHeartbeats == nil || q.inFlightHeartbeats.number > number) &&
		(q.waitingHeartbeats == nil || q.waitingHeartbeats.number > number)
}

func (q *sendQueue) addAction(a *action.Action) {
	s := q.sender
	if len(q.waiting) == 0 || q.isFull(q.waiting[len(q.waiting)-1]) {
		s.batchCount++
		q.waiting = append(q.waiting, &queuedBatch{number: s.batchCount, createdAt: time.Now(), Batch: Batch{
			Body:     make([]byte, 0, q.lastBatchBytes+q.lastBatchBytes/16),
			Encoding: s.client.options.Encoding,
			Cluster:  strings.Clone(a.Cluster),
		}})
	}
	batch := q.waiting[len(q.waiting)-1]
	previousBytes := len(batch.Body)
	batch.Body = batch.Encoding.AppendAction(batch.Body, a)
	q.bufferedBytes += len(batch.Body) - previousBytes
	if s.options.OnAcknowledged != nil {
		cluster := batch.Cluster
		if cluster != a.Cluster {
			cluster = strings.Clone(a.Cluster)
		}
		batch.actionIDs = append(batch.actionIDs, ActionID{cluster, a.Version})
	}
	if q.isFull(batch) {
		q.dispatchBatches()
	}
}

// dispatchBatches starts a request for each waiting batch that is due and within the in-flight limits.
func (q *sendQueue) dispatchBatches() {
	s := q.sender
	for len(q.waiting) > 0 && q.isWindowOpen() {
		batch := q.waiting[0]
		if !q.isFull(batch) && q.deferUntilInterval() || s.Err() != nil {
			return
		}
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		q.inFlight = append(q.inFlight, batch)
		batch.startOffset, q.sentBytes = q.sentBytes, q.sentBytes+int64(len(batch.Body))
		q.lastDispatchTime, q.lastBatchBytes = time.Now(), min(len(batch.Body), s.options.MaxBatchBytes)
		s.requests.Go(func() { q.deliverBatch(batch) })
	}
}

// deferUntilInterval reports whether the batch interval is still running, and sets a timer for its end.
func (q *sendQueue) deferUntilInterval() bool {
	if q.isTimerSet {
		return true
	}
	interval := max(q.sender.options.BatchInterval, q.sender.client.GetBatchInterval(q.waiting[0].Cluster))
	interval = max(interval, interval*time.Duration(len(q.inFlight))/batchesPerInterval)
	if len(q.inFlight) >= congestedBatchCount {
		interval = max(interval, congestedInterval)
	}
	remaining := interval - time.Since(q.lastDispatchTime)
	if remaining <= 0 {
		return false
	}
	q.isTimerSet = true
	if q.timer != nil {
		q.timer.Reset(remaining)
		return true
	}
	q.timer = time.AfterFunc(remaining, func() {
		q.sender.mutex.Lock()
		defer q.sender.mutex.Unlock()
		q.isTimerSet = false
		q.dispatchBatches()
	})
	return true
}

func (q *sendQueue) deliverBatch(batch *queuedBatch) {
	s := q.sender
	if err := s.client.SendBatch(s.ctx, batch.Batch); err != nil {
		s.stop(err)
		return
	}
	if s.options.OnAcknowledged != nil {
		s.callbackMutex.Lock()
		s.options.OnAcknowledged(batch.actionIDs)
		s.callbackMutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(q.inFlight, batch)
	q.inFlight = slices.Delete(q.inFlight, index, index+1)
	q.bufferedBytes -= len(batch.Body)
	q.isTimerSet = false // The interval may have become shorter.
	q.dispatchBatches()
	s.progress.Broadcast()
}

func (q *sendQueue) addHeartbeat(cluster string, version int64) {
	s := q.sender
	oldest := q.findOldestBatch()
	if oldest != nil && time.Since(oldest.createdAt) > heartbeatLifetime || s.Err() != nil {
		return
	}
	if q.waitingHeartbeats == nil {
		s.batchCount++
		q.waitingHeartbeats = &heartbeatBatch{s.batchCount, time.Now(), map[string]int64{}}
		if q.inFlightHeartbeats == nil {
			s.requests.Go(q.deliverHeartbeats)
		}
	}
	q.waitingHeartbeats.versions[cluster] = max(q.waitingHeartbeats.versions[cluster], version)
}

// deliverHeartbeats sends the waiting heartbeats, one request at a time, until there are none.
func (q *sendQueue) deliverHeartbeats() {
	s := q.sender
	for {
		s.mutex.Lock()
		batch := q.waitingHeartbeats
		q.inFlightHeartbeats, q.waitingHeartbeats = batch, nil
		s.progress.Broadcast()
		s.mutex.Unlock()
		if batch == nil {
			return
		}
		heartbeats := make([]action.Action, 0, len(batch.versions))
		for cluster, version := range batch.versions {
			heartbeats = append(heartbeats, action.Action{Cluster: cluster, Version: version, Body: &action.Heartbeat{}})
		}
		ctx, cancel := context.WithDeadline(s.ctx, batch.createdAt.Add(heartbeatLifetime))
		if err := s.client.Send(ctx, heartbeats); err != nil && ctx.Err() == nil {
			s.stop(err)
		}
		cancel()
	}
}
