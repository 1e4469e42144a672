package client

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/actionstream"
	"github.com/to-harbor/plimsoll/internal/base/condition"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// ErrSenderClosed is returned by a Sender after Close.
var ErrSenderClosed = errors.New("sender is closed")

// SenderOptions configures a Sender. The zero value is valid. The limits apply to each cell separately.
type SenderOptions struct {
	// BatchInterval is the least time between two requests that are not full. An action that is added after
	// a longer idle time is sent at once. The default is 5 ms. A busy cell can ask for more.
	BatchInterval time.Duration
	// MaxBatchBytes is the encoded size at which a batch is sent without delay. The default is 512 KiB.
	MaxBatchBytes int
	// MaxInFlightBytes bounds the batches that are sent, from the oldest unacknowledged one on, and so the actions that
	// wait behind a gap in the cell. The default is 32 MiB.
	MaxInFlightBytes int
	// MaxBufferedBytes bounds all unacknowledged actions; Add blocks above it. The default is 64 MiB.
	MaxBufferedBytes int
	// OnAcknowledged, if set, gets the actions of each acknowledged batch, a snapshot once for each part. Calls
	// are serial, but not in the order of Add. It must not call Add or Flush.
	OnAcknowledged func([]ActionID)
}

// ActionID identifies an action.
type ActionID struct {
	Cluster string
	Version int64
}

// Sender batches a stream of actions and delivers the batches concurrently, retrying each until it is
// acknowledged. If a node refuses a batch for good, the sender stops and every later call returns that error.
// It is safe for concurrent use.
type Sender struct {
	client  *Client
	options SenderOptions
	// ctx ends when the sender stops. Its cause is the sender's error.
	ctx           context.Context
	stop          context.CancelCauseFunc
	requests      sync.WaitGroup
	callbackMutex sync.Mutex

	hasDeliveredHeartbeat atomic.Bool

	mutex sync.Mutex
	// progress is signalled when a request ends.
	progress   *sync.Cond
	queues     map[queueKey]*sendQueue
	order      batchOrder
	batchCount uint64
}

// NewSender returns a sender, which the caller must close.
func (c *Client) NewSender(options SenderOptions) *Sender {
	options.BatchInterval = cmp.Or(options.BatchInterval, actionstream.DefaultBatchInterval)
	options.MaxBatchBytes = min(cmp.Or(options.MaxBatchBytes, defaultBatchBytes), action.MaxRequestBytes/2)
	options.MaxInFlightBytes = cmp.Or(options.MaxInFlightBytes, 32<<20)
	options.MaxBufferedBytes = cmp.Or(options.MaxBufferedBytes, 64<<20)
	s := &Sender{client: c, options: options, queues: map[queueKey]*sendQueue{}, order: batchOrder{}}
	s.progress = sync.NewCond(&s.mutex)
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	context.AfterFunc(s.ctx, s.wakeWaiters)
	return s
}

// Add encodes actions into the buffer and keeps no reference to them. They must be valid and in canonical
// form. It blocks while the buffer is full. A heartbeat among them is handled as by Heartbeat, and keeps its time
// and identity.
func (s *Sender) Add(ctx context.Context, actions ...action.Action) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.dispatchAll()
	routes := s.client.routes.Load()
	var shared *sendQueue
	for i := range actions {
		a := &actions[i]
		if route := routes.FindRoute(a.Cluster); shared == nil || shared.route != route {
			shared = s.findQueue(route)
		}
		if heartbeat, isHeartbeat := a.Body.(*action.Heartbeat); isHeartbeat {
			s.addHeartbeat(shared, action.Action{
				Cluster: strings.Clone(a.Cluster), Version: a.Version, Time: a.Time, Body: &action.Heartbeat{Identity: strings.Clone(heartbeat.Identity)},
			})
			continue
		}
		if !shared.hasSpace() {
			s.dispatchAll()
			if err := s.waitUntil(ctx, shared.hasSpace); err != nil {
				return err
			}
		}
		cluster := s.order.findCluster(a.Cluster)
		if a.Version < cluster.highestVersion && a.Cluster == cluster.lastEpoch {
			shared.addAction(a, cluster, routes) // It can fill the gap because of which the cell refuses the later ones.
		} else {
			s.selectQueue(shared, cluster).addAction(a, cluster, routes)
		}
	}
	return s.Err()
}

// Heartbeat announces that the source of cluster is caught up with its store now, and that its newest action
// is version. Call it once a second while that is true. It does not block.
//
// A stale heartbeat would make the cluster read as current, so a heartbeat is dropped while an action has
// waited more than a second for its acknowledgement, and is not retried for more than a second.
func (s *Sender) Heartbeat(cluster string, version int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addHeartbeat(s.findQueue(s.client.routes.Load().FindRoute(cluster)), action.Action{Cluster: cluster, Version: version, Body: &action.Heartbeat{}})
}

// addHeartbeat drops the heartbeat of a refused cluster, whose cell would wait for the actions up to its version and then skip them.
func (s *Sender) addHeartbeat(shared *sendQueue, heartbeat action.Action) {
	name, _ := action.SplitEpoch(heartbeat.Cluster)
	if cluster := s.order[name]; cluster == nil {
		shared.addHeartbeat(heartbeat)
	} else if !cluster.isRefused() {
		s.selectQueue(shared, cluster).addHeartbeat(heartbeat)
	}
}

// HasDeliveredHeartbeat reports whether a cell has acknowledged any heartbeat of the sender.
func (s *Sender) HasDeliveredHeartbeat() bool { return s.hasDeliveredHeartbeat.Load() }

// Flush waits until every action that was added before the call is acknowledged, and every heartbeat is
// delivered or dropped.
func (s *Sender) Flush(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastBatchNumber := s.batchCount
	return s.waitUntil(ctx, func() bool {
		for _, queue := range s.queues {
			if !queue.isDoneThrough(lastBatchNumber) {
				return false
			}
		}
		return true
	})
}

// BufferedBytes returns the encoded size of the unacknowledged actions.
func (s *Sender) BufferedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := 0
	for _, queue := range s.queues {
		total += queue.bufferedBytes
	}
	return total
}

// Err returns the error that stopped the sender, or nil while it runs.
func (s *Sender) Err() error { return context.Cause(s.ctx) }

// Close stops the sender and discards the unacknowledged actions. Call Flush first to deliver them.
// It does not wait for a call of OnAcknowledged that has begun.
func (s *Sender) Close() {
	s.mutex.Lock()
	s.stop(ErrSenderClosed)
	s.mutex.Unlock()
	s.requests.Wait()
}

func (s *Sender) findQueue(route cellmap.Route) *sendQueue {
	key := queueKey{route: route}
	if s.queues[key] == nil {
		queue := &sendQueue{sender: s, queueKey: key}
		s.queues[key], queue.shared = queue, queue
	}
	return s.queues[key]
}

// selectQueue returns shared, unless cluster is refused or still has the backlog of a refusal.
func (s *Sender) selectQueue(shared *sendQueue, cluster *clusterOrder) *sendQueue {
	if cluster.refusedTickets == nil {
		return shared
	}
	key := queueKey{shared.route, cluster}
	if s.queues[key] == nil && cluster.isRefused() && shared.clusterQueueCount < maxClusterQueues {
		s.queues[key] = &sendQueue{sender: s, queueKey: key, shared: shared}
		shared.clusterQueueCount++
	}
	return cmp.Or(s.queues[key], shared)
}

func (s *Sender) dispatchAll() {
	for key, queue := range s.queues {
		queue.dispatchBatches()
		if key.cluster != nil && queue.isDoneThrough(s.batchCount) {
			delete(s.queues, key)
			queue.shared.clusterQueueCount--
		}
	}
}

// waitUntil releases the mutex until isSatisfied returns true, ctx ends or the sender stops.
func (s *Sender) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	err := condition.WaitUntil(ctx, s.progress, func() bool { return s.Err() != nil || isSatisfied() })
	return cmp.Or(s.Err(), err)
}

func (s *Sender) wakeWaiters() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.Broadcast()
}
