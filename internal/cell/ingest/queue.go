package ingest

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// maxOvertakingDelay bounds how long a batch can be overtaken.
const maxOvertakingDelay = 200 * time.Millisecond

// logQueue has the clusters of one log that wait for a turn, and its uncommitted entries.
type logQueue struct {
	// waiting is in the order of the turns. It has each queue with isListed.
	waiting []*clusterQueue
	// queuedWeight is the sum over the queues.
	queuedWeight int64

	uncommittedCount, uncommittedTurnCount int
	uncommittedWeight                      int64
	// uncommittedRunnableBytes is what those entries will add to Load.RunnableBytes.
	uncommittedRunnableBytes int64
	// progressedAt is the time of the last commit, or of the first proposal after none was open.
	progressedAt time.Duration
}

// popQueue removes the first waiting queue. pushQueue must follow.
func (l *logQueue) popQueue() *clusterQueue {
	first := l.waiting[0]
	l.waiting[0] = nil
	l.waiting = l.waiting[1:]
	return first
}

// pushQueue gives q the last turn, if it has a batch.
func (l *logQueue) pushQueue(q *clusterQueue) {
	if q.isListed = !q.isEmpty(); q.isListed {
		l.waiting = append(l.waiting, q)
	}
}

// isStalled distinguishes a log that commits nothing from one that is overloaded.
func (l *logQueue) isStalled(now time.Duration) bool {
	return l.uncommittedCount > 0 && now-l.progressedAt > maxQueueDelay
}

type clusterQueue struct {
	name    string
	log     *logQueue
	batches []queuedBatch
	// firstBatch saves a quiet cluster an allocation.
	firstBatch [1]queuedBatch
	// weight measures batches.
	weight int64
	// requestCount and growthBytes describe the shares of the unfinished requests.
	requestCount int
	growthBytes  int64
	// isListed is set while the queue is in log.waiting, or between popQueue and pushQueue.
	isListed bool
	// lastPhase is Ingester.phaseCount at the last enqueue.
	lastPhase uint64
}

type queuedBatch struct {
	*cluster.Batch
	request  *Request
	share    *share
	weight   int64
	queuedAt time.Duration
}

func (b *queuedBatch) isAbandoned() bool { return b.request.done == nil || b.share.isRefused }

func (q *clusterQueue) isEmpty() bool { return len(q.batches) == 0 }

// measureDelay returns the wait of the first batch of a queue that is not empty.
func (q *clusterQueue) measureDelay(now time.Duration) time.Duration {
	return now - q.batches[0].queuedAt
}

// getGrowthBytes accepts the nil queue of a cluster without an unfinished request.
func (q *clusterQueue) getGrowthBytes() int64 {
	if q == nil {
		return 0
	}
	return q.growthBytes
}

func (i *Ingester) enqueue(request *Request, s *share, batches []cluster.Batch, now time.Duration) {
	q := s.queue
	for index := range batches {
		queued := queuedBatch{Batch: &batches[index], request: request, share: s, weight: WeighBlock(batches[index].Block), queuedAt: now}
		q.batches = slices.Insert(q.batches, q.findInsertionIndex(queued), queued)
		i.addWeight(q, queued.weight)
		request.remainingBatches++
	}
	if !q.isListed {
		q.log.pushQueue(q)
	}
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
	i.addWeight(q, -taken.weight)
	return taken
}

func (i *Ingester) addWeight(q *clusterQueue, weight int64) {
	q.weight += weight
	q.log.queuedWeight += weight
	i.queuedWeight += weight
}
