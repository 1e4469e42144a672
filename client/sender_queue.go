package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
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
	// refusalDelay is the age from which a batch that the cell refuses for some of its clusters stops holding back the others.
	refusalDelay = 500 * time.Millisecond
)

// queuedBatch is a batch that is not acknowledged yet.
type queuedBatch struct {
	Batch
	// number orders the batches of a Sender, from 1.
	number    uint64
	createdAt time.Time
	actionIDs []ActionID
	ticket    *orderTicket
	// routes is the cell map by which the batch was started.
	routes *cellmap.Index
	// startOffset is sendQueue.sentBytes before this batch was sent.
	startOffset int64
	// isRefused is set once the cell has refused some of its clusters for refusalDelay.
	isRefused bool
}

// heartbeatBatch holds the newest heartbeat of each cluster.
type heartbeatBatch struct {
	number     uint64
	createdAt  time.Time
	heartbeats map[string]action.Action
}

// sendQueue holds the batches of one route. Sender.mutex guards it.
type sendQueue struct {
	sender *Sender
	route  cellmap.Route
	// inFlight and waiting are in order of number. Actions are appended to the last waiting batch.
	inFlight, waiting []*queuedBatch
	// rerouted has left inFlight, in order of number, because of a cluster that has another route now or is refused.
	rerouted         []*queuedBatch
	bufferedBytes    int
	sentBytes        int64
	lastDispatchTime time.Time
	lastBatchBytes   int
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
		(len(q.rerouted) == 0 || q.rerouted[0].number > number) &&
		(q.inFlightHeartbeats == nil || q.inFlightHeartbeats.number > number) &&
		(q.waitingHeartbeats == nil || q.waitingHeartbeats.number > number)
}

func (q *sendQueue) addAction(a *action.Action, routes *cellmap.Index) {
	s := q.sender
	order := s.order.findCluster(a.Cluster)
	if lastIndex := len(q.waiting) - 1; lastIndex < 0 || q.isFull(q.waiting[lastIndex]) || !order.canJoin(q.waiting[lastIndex].ticket, a) {
		s.batchCount++
		q.waiting = append(q.waiting, &queuedBatch{number: s.batchCount, createdAt: time.Now(), ticket: newOrderTicket(), routes: routes, Batch: Batch{
			Body:     make([]byte, 0, q.lastBatchBytes+q.lastBatchBytes/16),
			Encoding: s.client.options.Encoding,
			Cluster:  strings.Clone(a.Cluster),
		}})
	}
	batch := q.waiting[len(q.waiting)-1]
	order.addAction(batch.ticket, a)
	previousBytes := len(batch.Body)
	batch.appendAction(a)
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

// skipReroutedBatches keeps a batch that waits for the move or the overload of one cluster from stopping the queue's other clusters.
func (q *sendQueue) skipReroutedBatches() {
	routes := q.sender.client.routes.Load()
	isRerouted := func(cluster *clusterOrder) bool { return routes.FindRoute(cluster.lastEpoch) != q.route }
	isSkipped := func(batch *queuedBatch) bool {
		return batch.isRefused && len(q.sender.order) > 1 || batch.routes != routes && slices.ContainsFunc(batch.ticket.clusters, isRerouted)
	}
	for len(q.inFlight) > 0 && isSkipped(q.inFlight[0]) {
		q.rerouted = append(q.rerouted, q.inFlight[0])
		q.inFlight = slices.Delete(q.inFlight, 0, 1)
	}
}

// dispatchBatches starts a request for each waiting batch that is due and within the in-flight limits.
func (q *sendQueue) dispatchBatches() {
	s := q.sender
	q.skipReroutedBatches()
	for len(q.waiting) > 0 && q.isWindowOpen() {
		batch := q.waiting[0]
		if len(q.waiting) == 1 && !q.isFull(batch) && q.deferUntilInterval() || s.Err() != nil {
			return
		}
		q.waiting[0] = nil
		q.waiting = q.waiting[1:]
		q.inFlight = append(q.inFlight, batch)
		batch.startOffset, q.sentBytes = q.sentBytes, q.sentBytes+int64(len(batch.Body))
		q.lastDispatchTime, q.lastBatchBytes = time.Now(), min(len(batch.Body), s.options.MaxBatchBytes)
		s.requests.Add(1)
		go q.deliverBatch(batch)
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

// clusterRefusalKey has a function that is called for each reply with api.Error.RefusedClusters.
type clusterRefusalKey struct{}

func reportClusterRefusal(ctx context.Context, err error) {
	refusal, isReply := errors.AsType[*StatusError](err)
	if report, isSet := ctx.Value(clusterRefusalKey{}).(func()); isSet && isReply && len(refusal.Reply.RefusedClusters) > 0 {
		report()
	}
}

func (q *sendQueue) deliverBatch(batch *queuedBatch) {
	s := q.sender
	ctx := context.WithValue(s.ctx, clusterRefusalKey{}, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		batch.isRefused = time.Since(batch.createdAt) >= refusalDelay
		q.dispatchBatches()
	})
	err := s.client.sendOrderedBatch(ctx, batch.Batch, batch.ticket)
	s.requests.Done() // OnAcknowledged may call Close, which waits for the requests.
	if err != nil {
		s.stop(err)
		return
	}
	if s.options.OnAcknowledged != nil {
		s.callbackMutex.Lock()
		if !errors.Is(s.Err(), ErrSenderClosed) {
			s.options.OnAcknowledged(batch.actionIDs)
		}
		s.callbackMutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDelivered := func(other *queuedBatch) bool { return other == batch }
	q.inFlight, q.rerouted = slices.DeleteFunc(q.inFlight, isDelivered), slices.DeleteFunc(q.rerouted, isDelivered)
	q.bufferedBytes -= len(batch.Body)
	q.isTimerSet = false // The interval may have become shorter.
	q.dispatchBatches()
	s.progress.Broadcast()
}

func (q *sendQueue) addHeartbeat(heartbeat action.Action) {
	s := q.sender
	q.dispatchBatches() // The routes may have changed.
	oldest := q.findOldestBatch()
	if oldest != nil && time.Since(oldest.createdAt) > heartbeatLifetime || s.Err() != nil {
		return
	}
	if q.waitingHeartbeats == nil {
		s.batchCount++
		q.waitingHeartbeats = &heartbeatBatch{s.batchCount, time.Now(), map[string]action.Action{}}
		if q.inFlightHeartbeats == nil {
			s.requests.Go(q.deliverHeartbeats)
		}
	}
	if batch := q.waitingHeartbeats; heartbeat.Version >= batch.heartbeats[heartbeat.Cluster].Version {
		heartbeat.Time = cmp.Or(heartbeat.Time, batch.createdAt.UnixNano())
		batch.heartbeats[heartbeat.Cluster] = heartbeat
	}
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
		ctx, cancel := context.WithDeadline(s.ctx, batch.createdAt.Add(heartbeatLifetime))
		if err := s.client.Send(ctx, slices.Collect(maps.Values(batch.heartbeats))); err == nil {
			s.hasDeliveredHeartbeat.Store(true)
		} else if ctx.Err() == nil {
			s.stop(err)
		}
		cancel()
	}
}
