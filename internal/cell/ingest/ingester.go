package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// A refused request opens a gap behind which later actions must be spilled, and its retry is parsed again. A burst
// therefore waits for capacity, and only a lasting overload is refused (journal/overload.md).
const (
	// These bound the weight of the batches that wait, for one cluster and for all. A request can exceed them.
	maxQueueBytes      = 64 << 20
	maxTotalQueueBytes = 256 << 20
	// maxQueueDelay is the wait of a cluster's oldest batch at which its new requests are refused.
	maxQueueDelay = 500 * time.Millisecond
	// queueTimeout is the wait at which a queued request is refused. Later requests may depend on it, so it is long.
	queueTimeout = 2 * time.Second
	// maxOvertakingDelay bounds how long a batch can be overtaken.
	maxOvertakingDelay = 200 * time.Millisecond
)

// A node's CPU time follows its messages and syncs, not its actions (journal/latency.md). So all logs propose together,
// in rounds that share one message and one sync. A request that finds the node idle starts a round at once.
const (
	// A log has at most maxSmallEntries uncommitted entries unless it has a full one to add, so its entries grow with
	// its commit latency.
	maxSmallEntries = 4
	fullEntryWeight = 256 << 10
	// maxUncommittedWeight is about 2 MiB of blocks. The rest waits in the queues, where the clusters take turns.
	maxUncommittedWeight = 8 << 20
	// A commit of that much takes 40 ms. So a log takes half of the RefillBytes of a cluster that is evaluated faster, up to
	// maxFastUncommittedWeight.
	maxFastUncommittedWeight = 24 << 20
	// maxEntryWeight bounds the delay that one entry causes the clusters whose input follows it.
	maxEntryWeight = 4 << 20
	// An entry starts a step, and large steps use more cores. So while a cluster has a backlog of gatheringBacklogBytes,
	// which its batches would wait behind anyway, they gather for maxGatheringDelay or until they fill an entry.
	gatheringBacklogBytes = 16 << 20
	maxGatheringDelay     = 50 * time.Millisecond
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
	// isPosted and isTimerSet say that a call of runRound is pending.
	isPosted, isTimerSet bool
	rounds               roundSchedule
	// proposedCount counts the batches of the running round.
	proposedCount int
}

type logQueue struct {
	// waiting holds the queues that have a batch, in the order of their turns.
	waiting           []*clusterQueue
	uncommittedCount  int
	uncommittedWeight int64
}

type clusterQueue struct {
	name    string
	batches []queuedBatch
	// weight measures batches.
	weight int64
	// requestCount and growthBytes describe the shares of the unfinished requests.
	requestCount int
	growthBytes  int64
}

type queuedBatch struct {
	cluster.Batch
	request  *Request
	weight   int64
	queuedAt time.Duration
}

// NewIngester returns an ingester with empty queues.
func NewIngester(options Options) *Ingester {
	return &Ingester{
		options: options, cell: options.Cell, logs: make([]logQueue, options.Routing.ShardCount),
		queues: map[string]*clusterQueue{}, newEpochs: map[string]int{},
	}
}

// CheckCapacity returns ErrOverloaded if Submit would refuse a request of any cluster.
func (i *Ingester) CheckCapacity() error {
	if i.queuedWeight >= maxTotalQueueBytes {
		return fmt.Errorf("%w: %s of actions wait for admission", ErrOverloaded, formatBytes(i.queuedWeight))
	}
	return nil
}

// Submit calls done once: with nil when all of request is durable, or with the reason why it may not be.
func (i *Ingester) Submit(request *Request, done func(error)) {
	err := i.checkQueues(request)
	if err == nil {
		err = i.checkRequest(request)
	}
	if err != nil {
		done(err)
		return
	}
	release := i.reserve(request)
	request.done = func(err error) {
		release()
		done(err)
	}
	i.continueRequest(request)
}

func (i *Ingester) checkQueues(request *Request) error {
	now := i.options.Platform.Clock.Elapsed()
	for _, s := range request.shares {
		q := i.queues[s.name]
		if q != nil && len(q.batches) > 0 && (q.weight >= maxQueueBytes || now-q.batches[0].queuedAt > maxQueueDelay && i.isFull(q)) {
			return i.describeOverload(q)
		}
	}
	return i.CheckCapacity()
}

func (i *Ingester) isFull(q *clusterQueue) bool {
	return i.cell.GetClusterLoad(q.name).isFull(i.cell.GetLoad())
}

func (i *Ingester) describeOverload(q *clusterQueue) error {
	return fmt.Errorf("%w: cluster %s has %s of actions that wait for admission, and %s that wait for evaluation",
		ErrOverloaded, q.name, formatBytes(q.weight), formatBytes(i.cell.GetClusterLoad(q.name).BacklogBytes))
}

// reserve counts request against the limits until release is called.
func (i *Ingester) reserve(request *Request) (release func()) {
	var newEpochs []string
	for _, s := range request.shares {
		q := i.queues[s.name]
		if q == nil {
			q = &clusterQueue{name: s.name}
			i.queues[s.name] = q
		}
		q.requestCount++
		q.growthBytes += s.growthBytes + s.snapshotBytes
		i.pendingGrowthBytes += s.growthBytes + s.snapshotBytes
		if _, isKnown := i.cell.FindChain(s.epoch); !isKnown {
			i.newEpochs[s.epoch]++
			newEpochs = append(newEpochs, s.epoch)
		}
	}
	return func() {
		for _, s := range request.shares {
			q := i.queues[s.name]
			q.requestCount--
			q.growthBytes -= s.growthBytes + s.snapshotBytes
			i.pendingGrowthBytes -= s.growthBytes + s.snapshotBytes
			if q.requestCount == 0 {
				delete(i.queues, s.name)
			}
		}
		// The node may not have read the entry yet, so the epochs stay counted for a while.
		if len(newEpochs) > 0 {
			i.options.Platform.Loop.PostAfter(maxQueueDelay, func() { i.releaseEpochs(newEpochs) })
		}
	}
}

func (i *Ingester) releaseEpochs(epochs []string) {
	for _, epoch := range epochs {
		i.newEpochs[epoch]--
		if i.newEpochs[epoch] == 0 {
			delete(i.newEpochs, epoch)
		}
	}
}

func (i *Ingester) getPendingGrowth(name string) int64 {
	if q := i.queues[name]; q != nil {
		return q.growthBytes
	}
	return 0
}

func (i *Ingester) enqueue(request *Request, name string, batches []cluster.Batch) {
	q, now := i.queues[name], i.options.Platform.Clock.Elapsed()
	if len(q.batches) == 0 && len(batches) > 0 {
		log := &i.logs[i.options.Routing.SelectShard(name)-1]
		log.waiting = append(log.waiting, q)
	}
	for _, batch := range batches {
		queued := queuedBatch{Batch: batch, request: request, weight: WeighBlock(batch.Block), queuedAt: now}
		q.batches = slices.Insert(q.batches, q.findInsertionIndex(queued), queued)
		q.weight += queued.weight
		i.queuedWeight += queued.weight
		request.remainingBatches++
	}
	i.Advance()
}

// findInsertionIndex undoes the reordering of concurrent requests, which would make the chain sort and hold their actions.
// A batch overtakes only those of its epoch that have higher versions and arrived just before it.
func (q *clusterQueue) findInsertionIndex(added queuedBatch) int {
	index := len(q.batches)
	for ; index > 0; index-- {
		ahead := &q.batches[index-1]
		if ahead.request == added.request || ahead.Cluster != added.Cluster || ahead.HighestVersion <= added.HighestVersion || added.queuedAt-ahead.queuedAt > maxOvertakingDelay {
			break
		}
	}
	return index
}

func (i *Ingester) dequeue(q *clusterQueue) queuedBatch {
	taken := q.batches[0]
	q.batches[0] = queuedBatch{}
	q.batches = q.batches[1:]
	q.weight -= taken.weight
	i.queuedWeight -= taken.weight
	return taken
}

// continueRequest queues the next batches of a request whose earlier ones have committed, or else finishes it. Each
// cluster's epochs commit in order, because a later one takes the ledger, and each epoch's snapshot parts commit last.
func (i *Ingester) continueRequest(request *Request) {
	if request.remainingBatches > 0 || request.done == nil {
		return
	}
	isQueued := map[string]bool{}
	for _, s := range request.shares {
		next := &s.batches
		if len(s.batches) == 0 {
			next = &s.snapshotBatches
		}
		if len(*next) > 0 && !isQueued[s.name] {
			isQueued[s.name] = true
			i.enqueue(request, s.name, *next)
			*next = nil
		}
	}
	if request.remainingBatches == 0 {
		request.finish(nil)
	}
}

func (r *Request) finish(err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(err)
	}
}

// Advance must be called when the load may have fallen, and periodically. It proposes after the callbacks that are
// already queued on the loop, so that their requests share an entry.
func (i *Ingester) Advance() {
	if i.isPosted || i.queuedWeight == 0 {
		return
	}
	delay := i.rounds.nextAt - i.options.Platform.Clock.Elapsed()
	switch {
	case delay <= 0 || i.queuedWeight >= fullEntryWeight:
		i.isPosted = true
		i.options.Platform.Loop.Post(func() {
			i.isPosted = false
			i.runRound()
		})
	case !i.isTimerSet:
		i.isTimerSet = true
		i.options.Platform.Loop.PostAfter(delay, func() {
			i.isTimerSet = false
			i.Advance()
		})
	}
}

func (i *Ingester) runRound() {
	i.proposedCount = 0
	for index := range i.logs {
		i.flushLog(index + 1)
	}
	if i.proposedCount > 0 {
		i.rounds.recordRound(i.options.Platform.Clock.Elapsed(), i.proposedCount)
	}
}

func (i *Ingester) flushLog(shard int) {
	log := &i.logs[shard-1]
	var admitted, skipped []*clusterQueue
	var admittedWeight int64
	uncommittedLimit := int64(maxUncommittedWeight)
	for _, q := range log.waiting {
		isFull := i.isFull(q)
		i.dropExpiredBatches(q, isFull)
		switch {
		case len(q.batches) == 0:
		case isFull || i.isGathering(q) || !i.cell.IsStateLoaded():
			skipped = append(skipped, q)
		default:
			admitted = append(admitted, q)
			admittedWeight += q.weight
			if q.weight >= fullEntryWeight {
				uncommittedLimit = max(uncommittedLimit, min(i.cell.GetClusterLoad(q.name).RefillBytes/2, maxFastUncommittedWeight))
			}
		}
	}
	for len(admitted) > 0 && log.uncommittedWeight < uncommittedLimit &&
		(log.uncommittedCount < maxSmallEntries || admittedWeight >= fullEntryWeight) {
		var taken []queuedBatch
		var weight int64
		for len(admitted) > 0 && weight < maxEntryWeight {
			q := admitted[0]
			admitted = admitted[1:]
			batch := i.dequeue(q)
			batch.LedgerBudget = i.computeLedgerBudget(q.name)
			taken = append(taken, batch)
			weight += batch.weight
			if len(q.batches) > 0 {
				admitted = append(admitted, q)
			}
		}
		admittedWeight -= weight
		i.proposeEntry(shard, taken, weight)
	}
	log.waiting = slices.Concat(admitted, skipped)
}

func (i *Ingester) isGathering(q *clusterQueue) bool {
	return q.weight < maxEntryWeight && i.cell.GetClusterLoad(q.name).BacklogBytes >= gatheringBacklogBytes &&
		i.options.Platform.Clock.Elapsed()-q.batches[0].queuedAt < maxGatheringDelay
}

// dropExpiredBatches removes the leading batches whose requests have failed or have waited for queueTimeout.
func (i *Ingester) dropExpiredBatches(q *clusterQueue, isFull bool) {
	now := i.options.Platform.Clock.Elapsed()
	for len(q.batches) > 0 && (q.batches[0].request.done == nil || now-q.batches[0].queuedAt > queueTimeout) {
		err := fmt.Errorf("%w: the log of cluster %s has not taken the actions within %s", ErrNotAccepting, q.name, queueTimeout)
		if isFull {
			err = i.describeOverload(q)
		}
		i.dequeue(q).request.finish(err)
	}
}

func (i *Ingester) proposeEntry(shard int, taken []queuedBatch, weight int64) {
	input := cluster.Input{Time: i.options.GetCellTime(), Batches: make([]cluster.Batch, len(taken))}
	for index := range taken {
		input.Batches[index] = taken[index].Batch
		phasetrace.Record(phasetrace.Admitted, taken[index].Cluster, taken[index].HighestVersion)
	}
	log := &i.logs[shard-1]
	i.proposedCount += len(taken)
	log.uncommittedCount++
	log.uncommittedWeight += weight
	i.options.Log.Propose(shard, input.Encode(), func(_ uint64, err error) {
		log.uncommittedCount--
		log.uncommittedWeight -= weight
		for _, committed := range taken {
			committed.request.remainingBatches--
			if err != nil {
				committed.request.finish(err)
			} else {
				phasetrace.Record(phasetrace.Committed, committed.Cluster, committed.HighestVersion)
			}
			i.continueRequest(committed.request)
		}
		i.Advance()
	})
}
