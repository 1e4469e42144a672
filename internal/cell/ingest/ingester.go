package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// A refused request opens a gap behind which later actions must be spilled, and its retry is parsed again. A burst
// therefore waits for capacity, and only a lasting overload is refused (journal/overload.md).
const (
	// These bound the weight of the batches that wait, for one cluster and for all. A request can exceed them.
	maxQueueBytes      = 64 << 20
	maxTotalQueueBytes = 256 << 20
	// The last quarter of maxTotalQueueBytes is for the clusters that have less than shortQueueBytes waiting.
	sharedQueueBytes = maxTotalQueueBytes / 4 * 3
	shortQueueBytes  = 16 << 10
	// maxQueueDelay is the wait of a cluster's oldest batch at which its new requests are refused, if its backlog is full.
	maxQueueDelay = 500 * time.Millisecond
	// queueTimeout is the wait at which a queued request is refused. Later requests may depend on it, so it is long.
	queueTimeout = 2 * time.Second
	// minSaturatedBytes is the least weight of waiting batches at which the node counts as saturated.
	minSaturatedBytes = 8 << 20
	// It also does once at least minCrowdedCount clusters have waited crowdedDelay for their evaluation.
	minCrowdedCount = 3
	crowdedDelay    = 100 * time.Millisecond
	// inspectionInterval is the period at which all queues are checked for these delays.
	inspectionInterval = 50 * time.Millisecond
)

// Log commits entries. *replica.Set implements it.
type Log interface {
	// Propose calls done once data is synced on a majority or has timed out. It proposes again on a leader change.
	Propose(group int, data []byte, done func(index uint64, err error))
}

// Options configures an Ingester.
type Options struct {
	Platform platform.Platform
	Log      Log
	Routing  Routing
	Cell     Cell
	// GetCellTime returns the time of an entry.
	GetCellTime func() time.Time
	CoreCount   int
}

// Ingester has a queue for each cluster, from which it fills the entries of the cluster's log round-robin. A cluster
// whose backlog is full is skipped, so it delays no other. Its methods must be called on the loop.
type Ingester struct {
	options Options
	cell    Cell
	logs    []logQueue // logs[0] is shard 1
	// queues holds the clusters that have an unfinished request.
	queues map[string]*clusterQueue
	// queuedWeight and pendingGrowthBytes are sums over queues.
	queuedWeight, pendingGrowthBytes int64
	// newEpochs counts the unfinished requests of each epoch that the cell did not know when they arrived.
	newEpochs map[string]int
	// newEpochNames has the keys of newEpochs by cluster name.
	newEpochNames map[string][]string
	// phaseCount numbers the calls of continueRequest.
	phaseCount uint64
	// inspectedAt is the time of the last inspectQueues, and blockedWeight the weight that then waited because of
	// its own cluster's backlog or a stalled log.
	inspectedAt   time.Duration
	blockedWeight int64
	// isCrowded says that enough clusters to use all cores then had a full backlog, and batches that had waited for it.
	isCrowded bool
	proposer
}

// NewIngester returns an ingester with empty queues.
func NewIngester(options Options) *Ingester {
	return &Ingester{
		options: options, cell: options.Cell, logs: make([]logQueue, options.Routing.ShardCount),
		queues: map[string]*clusterQueue{}, newEpochs: map[string]int{}, newEpochNames: map[string][]string{},
	}
}

// CheckCapacity returns ErrOverloaded if Submit would refuse a request of any cluster.
func (i *Ingester) CheckCapacity() error {
	if i.queuedWeight >= maxTotalQueueBytes {
		return i.describeTotalOverload()
	}
	return nil
}

// IsSaturated reports whether more actions wait than the node as a whole takes soon. The backlog of a few clusters does
// not cause that.
func (i *Ingester) IsSaturated() bool {
	readyWeight := i.queuedWeight - i.blockedWeight
	return i.isCrowded && i.queuedWeight > 0 || readyWeight >= minSaturatedBytes && readyWeight >= i.cell.GetLoad().EvaluatedBytes
}

// Submit calls done once: with nil when all of request is durable, or with the reason why it may not be. That is a
// *PartialError if the actions of particular clusters have met an overload.
func (i *Ingester) Submit(request *Request, done func(error)) {
	if err := i.checkRequest(request); err != nil {
		done(err)
		return
	}
	i.reserve(request)
	request.done = done
	i.continueRequest(request)
}

// checkQueue returns ErrOverloaded if the queue of s takes no further request.
func (i *Ingester) checkQueue(s *share, now time.Duration) error {
	switch q := s.queue; {
	case q == nil || q.isEmpty():
	case q.weight >= maxQueueBytes || q.measureDelay(now) > maxQueueDelay && !i.isCrowded && i.isFull(q):
		return i.describeOverload(q)
	case q.weight >= shortQueueBytes && i.queuedWeight >= sharedQueueBytes:
		return i.describeTotalOverload()
	}
	return nil
}

func (i *Ingester) isFull(q *clusterQueue) bool {
	return i.cell.GetClusterLoad(q.name).isFull(i.cell.GetLoad())
}

func (i *Ingester) describeOverload(q *clusterQueue) error {
	return fmt.Errorf("%w: cluster %s has %s of actions that wait for admission, and %s that wait for evaluation",
		ErrOverloaded, q.name, formatBytes(q.weight), formatBytes(i.cell.GetClusterLoad(q.name).BacklogBytes))
}

func (i *Ingester) describeTotalOverload() error {
	return fmt.Errorf("%w: %s of actions wait for admission", ErrOverloaded, formatBytes(i.queuedWeight))
}

// reserve counts the admitted shares of request against the limits, until it is finished.
func (i *Ingester) reserve(request *Request) {
	for _, s := range request.shares {
		if s.isRefused {
			s.queue = nil
			continue
		}
		if s.queue == nil {
			s.queue = i.ensureQueue(s.name)
		}
		s.queue.requestCount++
		s.queue.growthBytes += s.growthBytes + s.snapshotBytes
		i.pendingGrowthBytes += s.growthBytes + s.snapshotBytes
		if s.isNewEpoch {
			if i.newEpochs[s.epoch]++; i.newEpochs[s.epoch] == 1 {
				i.newEpochNames[s.name] = append(i.newEpochNames[s.name], s.epoch)
			}
		}
	}
}

func (i *Ingester) ensureQueue(name string) *clusterQueue {
	q := i.queues[name]
	if q == nil {
		q = &clusterQueue{name: name, log: &i.logs[i.options.Routing.SelectShard(name)-1]}
		q.batches = q.firstBatch[:0]
		i.queues[name] = q
	}
	return q
}

// finishRequest undoes reserve, and reports err unless the request is finished already.
func (i *Ingester) finishRequest(request *Request, err error) {
	done := request.done
	if done == nil {
		return
	}
	request.done = nil
	var newEpochs []string
	for _, s := range request.shares {
		q := s.queue
		if q == nil {
			continue
		}
		q.requestCount--
		q.growthBytes -= s.growthBytes + s.snapshotBytes
		i.pendingGrowthBytes -= s.growthBytes + s.snapshotBytes
		if q.requestCount == 0 {
			delete(i.queues, s.name)
		}
		if s.isNewEpoch {
			newEpochs = append(newEpochs, s.epoch)
		}
	}
	// The node may not have read the entry yet, so the epochs stay counted for a while.
	if len(newEpochs) > 0 {
		i.options.Platform.Loop.PostAfter(maxQueueDelay, func() { i.releaseEpochs(newEpochs) })
	}
	done(err)
}

func (i *Ingester) releaseEpochs(epochs []string) {
	for _, epoch := range epochs {
		i.newEpochs[epoch]--
		if i.newEpochs[epoch] > 0 {
			continue
		}
		delete(i.newEpochs, epoch)
		name, _ := action.SplitEpoch(epoch)
		if i.newEpochNames[name] = slices.DeleteFunc(i.newEpochNames[name], func(listed string) bool { return listed == epoch }); len(i.newEpochNames[name]) == 0 {
			delete(i.newEpochNames, name)
		}
	}
}

// continueRequest queues the next batches of a request whose earlier ones have committed, or else finishes it. Each
// cluster's epochs commit in order, because a later one takes the ledger, and each epoch's snapshot parts commit last.
func (i *Ingester) continueRequest(request *Request) {
	if request.remainingBatches > 0 || request.done == nil {
		return
	}
	i.phaseCount++
	now := i.options.Platform.Clock.Elapsed()
	for _, s := range request.shares {
		next := &s.batches
		if len(s.batches) == 0 {
			next = &s.snapshotBatches
		}
		if len(*next) > 0 && !s.isRefused && s.queue.lastPhase != i.phaseCount {
			s.queue.lastPhase = i.phaseCount
			i.enqueue(request, s, *next, now)
			*next = nil
		}
	}
	if request.remainingBatches == 0 {
		i.finishRequest(request, request.describeRefusal())
		return
	}
	i.Advance()
}

// finishBatch takes a batch that has committed or was dropped.
func (i *Ingester) finishBatch(request *Request) {
	request.remainingBatches--
	i.continueRequest(request)
}

// inspectQueues drops the batches that have waited for queueTimeout, and sets blockedWeight and isCrowded.
func (i *Ingester) inspectQueues(now time.Duration) {
	i.inspectedAt, i.blockedWeight = now, 0
	busyCount := 0
	for index := range i.logs {
		log := &i.logs[index]
		for range len(log.waiting) {
			q := log.popQueue()
			i.dropExpiredBatches(q, now)
			if log.isStalled(now) {
				i.blockedWeight += q.weight
			} else if q.weight >= shortQueueBytes && i.isFull(q) {
				i.blockedWeight += q.weight
				if q.measureDelay(now) > crowdedDelay && i.cell.GetClusterLoad(q.name).RunnableBytes > 0 {
					busyCount++
				}
			}
			log.pushQueue(q)
		}
	}
	i.isCrowded = busyCount >= max(i.options.CoreCount/2, minCrowdedCount)
}

// dropExpiredBatches removes the leading batches that no request waits for, or that have waited for queueTimeout.
func (i *Ingester) dropExpiredBatches(q *clusterQueue, now time.Duration) {
	for !q.isEmpty() && (q.batches[0].isAbandoned() || q.measureDelay(now) > queueTimeout) {
		switch expired := q.batches[0]; {
		case expired.isAbandoned():
		case i.isFull(q) || !q.log.isStalled(now) && i.cell.IsStateLoaded():
			expired.request.refuseCluster(expired.share, i.describeOverload(q))
			if expired.request.isWhollyRefused() {
				i.finishRequest(expired.request, expired.request.describeRefusal())
			}
		default:
			i.finishRequest(expired.request, fmt.Errorf("%w: the log of cluster %s has not taken the actions within %s", ErrNotAccepting, q.name, queueTimeout))
		}
		i.finishBatch(i.dequeue(q).request)
	}
}
