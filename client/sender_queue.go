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
	// maxClusterQueues bounds the queues of single clusters in each route. An overloaded action log refuses thousands of
	// clusters, and a request for each would add to its load.
	maxClusterQueues = 64
)

// queuedBatch is a batch that is not acknowledged yet.
type queuedBatch struct {
	Batch
	// number orders the batches of a Sender, from 1.
	number    uint64
	createdAt time.Time
	actionIDs []ActionID
	ticket    *orderTicket
	// startOffset is sendQueue.sentBytes before this batch was sent.
	startOffset int64
}

// heartbeatBatch holds the newest heartbeat of each cluster.
type heartbeatBatch struct {
	number     uint64
	createdAt  time.Time
	heartbeats map[string]action.Action
}

// queueKey has a cluster only for the queue of a refused one.
type queueKey struct {
	route   cellmap.Route
	cluster *clusterOrder
}

// sendQueue holds the batches of one route, or those of one cluster that its cell has refused. Sender.mutex guards it.
type sendQueue struct {
	sender *Sender
	queueKey
	// shared is the queue of the route, which can be this one. It counts the bytes and queues of the whole route.
	shared            *sendQueue
	clusterQueueCount int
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

func (q *sendQueue) hasSpace() bool {
	return q.shared.bufferedBytes < q.sender.options.MaxBufferedBytes
}

func (q *sendQueue) isWindowOpen() bool {
	if q.cluster != nil && q.cluster.isRefused() {
		return len(q.inFlight) == 0 // A refused batch can wait in the cell for the oldest one of this queue.
	}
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

func (q *sendQueue) addAction(a *action.Action, order *clusterOrder, routes *cellmap.Index) {
	s := q.sender
	if lastIndex := len(q.waiting) - 1; lastIndex < 0 || q.isFull(q.waiting[lastIndex]) || !order.canJoin(q.waiting[lastIndex].ticket, a) {
		s.batchCount++
		q.waiting = append(q.waiting, &queuedBatch{number: s.batchCount, createdAt: time.Now(), ticket: newOrderTicket(), Batch: Batch{
			Body:     make([]byte, 0, q.lastBatchBytes+q.lastBatchBytes/16),
			Encoding: s.client.options.Encoding,
			Cluster:  strings.Clone(a.Cluster),
			routes:   routes,
		}})
	}
	batch := q.waiting[len(q.waiting)-1]
	order.addAction(batch.ticket, a)
	previousBytes := len(batch.Body)
	batch.appendAction(a)
	q.shared.bufferedBytes += len(batch.Body) - previousBytes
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
		isAwaited := func(cluster *clusterOrder) bool { return !cluster.isRefused() && !batch.ticket.isDurable(cluster) }
		return q.cluster == nil && !slices.ContainsFunc(batch.ticket.clusters, isAwaited) ||
			batch.routes != routes && slices.ContainsFunc(batch.ticket.clusters, isRerouted)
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

// recordRefusal holds back the further actions of each cluster in names until those in the batch of ticket are durable. A
// Sender of one cluster has no other to protect.
func (s *Sender) recordRefusal(ticket *orderTicket, names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		if cluster := s.order[name]; cluster != nil && len(s.order) > 1 {
			cluster.refusedTickets = append(cluster.refusedTickets, ticket)
		}
	}
	s.dispatchAll()
}

func (q *sendQueue) deliverBatch(batch *queuedBatch) {
	s := q.sender
	batch.ticket.onProgress = func(refusedNames []string) { s.recordRefusal(batch.ticket, refusedNames) }
	err := s.client.sendOrderedBatch(s.ctx, batch.Batch, batch.ticket)
	batch.ticket.onProgress = nil // The order keeps the ticket, but must not keep the body.
	s.requests.Done()             // OnAcknowledged may call Close, which waits for the requests.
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
	q.shared.bufferedBytes -= len(batch.Body)
	q.isTimerSet = false // The interval may have become shorter.
	s.dispatchAll()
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
