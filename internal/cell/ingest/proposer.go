package ingest

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/phasetrace"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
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
	// A turn is the part of an entry that one cluster has. It starts a step, which costs each node's loop about the same
	// whatever its size. So these bound the work that can precede a heartbeat of Raft on a loop, and turns grow with the load.
	maxEntryTurns       = 256
	maxUncommittedTurns = 512
	headroomDivisor     = 2
	// An entry starts a step, and large steps use more cores. So while a cluster has a backlog of gatheringBacklogBytes,
	// which its batches would wait behind anyway, they gather for maxGatheringDelay or until they fill an entry.
	gatheringBacklogBytes = 16 << 20
	maxGatheringDelay     = 50 * time.Millisecond
)

// proposer is the part of an Ingester that fills entries.
type proposer struct {
	// isPosted and isTimerSet say that a call of runRound is pending.
	isPosted, isTimerSet bool
	rounds               roundSchedule
	// turns and batches are reused by each entry.
	turns   []turn
	batches []cluster.Batch
}

// round is what the entries of one round have in common.
type round struct {
	now        time.Duration
	total      Load
	limits     Limits
	batchCount int
}

// turn is a cluster that takes part in an entry.
type turn struct {
	queue                *clusterQueue
	ledgerBudget, weight int64
	// overtaken is set in a cluster whose backlog is full. The turn then takes only the batches that it includes.
	overtaken *versionRange
}

// versionRange is the versions of epoch above after and below before.
type versionRange struct {
	epoch         string
	after, before int64
}

func (r *versionRange) includes(batch *cluster.Batch) bool {
	return batch.Cluster == r.epoch && batch.HighestVersion > r.after && batch.HighestVersion < r.before
}

// findOvertakenVersions returns the versions that committed actions wait for, if the first batch of q has some. Each node
// judges a backlog by itself, so another can have admitted later ones. Holding these back would only spill those to disk.
func (i *Ingester) findOvertakenVersions(q *clusterQueue, load *ClusterLoad) *versionRange {
	first := q.batches[0].Batch
	if load.BacklogBytes >= maxBacklogBytes || first.Cluster != load.HighestEpoch {
		return nil
	}
	chain, _ := i.cell.FindChain(first.Cluster)
	overtaken := versionRange{first.Cluster, chain.End, max(load.HighestVersion, chain.Highest)}
	if !chain.Gap || !overtaken.includes(first) {
		return nil
	}
	return new(overtaken)
}

// takenBatch is a batch of an uncommitted entry, without its block.
type takenBatch struct {
	request        *Request
	epoch          string
	highestVersion int64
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
	r := round{now: i.options.Platform.Clock.Elapsed()}
	if r.now-i.inspectedAt >= inspectionInterval {
		i.inspectQueues(r.now)
	}
	if !i.cell.IsStateLoaded() {
		return
	}
	r.total, r.limits = i.cell.GetLoad(), i.cell.GetLimits()
	for index := range i.logs {
		for isProposed := true; isProposed; {
			isProposed = i.proposeEntry(index+1, &r)
		}
	}
	if r.batchCount > 0 {
		i.rounds.recordRound(r.now, r.batchCount)
	}
}

// proposeEntry reports whether the log of shard had batches and capacity for an entry.
func (i *Ingester) proposeEntry(shard int, r *round) bool {
	log := &i.logs[shard-1]
	// The entries of a stalled log must not count against the others, so each log has a part of the headroom.
	headroomBytes := (r.total.getRunnableLimit()-r.total.RunnableBytes+r.total.DenseRunnableBytes)/headroomDivisor - log.uncommittedRunnableBytes
	if headroomBytes <= 0 || !log.hasCapacity(log.queuedWeight, maxFastUncommittedWeight) {
		return false
	}
	turns, readyWeight, uncommittedLimit := i.selectTurns(log, r)
	defer clear(turns)
	if len(turns) == 0 || !log.hasCapacity(readyWeight, uncommittedLimit) {
		for _, unused := range slices.Backward(turns) {
			log.waiting = slices.Insert(log.waiting, 0, unused.queue)
		}
		return false
	}
	taken, weight, runnableBytes := i.takeBatches(turns, max(headroomBytes, 2*MaxRunnableBytes))
	var unserved []*clusterQueue
	turnCount := 0
	for _, given := range turns {
		if given.weight == 0 {
			unserved = append(unserved, given.queue)
			continue
		}
		turnCount++
		log.pushQueue(given.queue)
	}
	log.waiting = slices.Insert(log.waiting, 0, unserved...)

	input := cluster.Input{Time: i.options.GetCellTime(), Batches: i.batches}
	data := input.Encode()
	clear(i.batches)
	r.batchCount += len(taken)
	addUncommitted := func(sign int) {
		log.uncommittedCount += sign
		log.uncommittedTurnCount += sign * turnCount
		log.uncommittedWeight += int64(sign) * weight
		log.uncommittedRunnableBytes += int64(sign) * runnableBytes
	}
	if log.uncommittedCount == 0 {
		log.progressedAt = r.now
	}
	addUncommitted(1)
	i.options.Log.Propose(shard, data, func(_ uint64, err error) {
		addUncommitted(-1)
		if err == nil {
			log.progressedAt = i.options.Platform.Clock.Elapsed()
		}
		for _, committed := range taken {
			if err != nil {
				i.finishRequest(committed.request, err)
			} else {
				phasetrace.Record(phasetrace.Committed, committed.epoch, committed.highestVersion)
			}
			i.finishBatch(committed.request)
		}
		i.Advance()
	})
	return true
}

func (l *logQueue) hasCapacity(readyWeight, uncommittedLimit int64) bool {
	return l.uncommittedWeight < uncommittedLimit && l.uncommittedTurnCount < maxUncommittedTurns &&
		(l.uncommittedCount < maxSmallEntries || readyWeight >= fullEntryWeight)
}

// selectTurns pops the first queues that may propose, and sums their weight. The others go to the end.
func (i *Ingester) selectTurns(log *logQueue, r *round) (turns []turn, readyWeight, uncommittedLimit int64) {
	turns, uncommittedLimit = i.turns[:0], maxUncommittedWeight
	for remaining := len(log.waiting); remaining > 0 && len(turns) < maxEntryTurns; remaining-- {
		q := log.popQueue()
		i.dropExpiredBatches(q, r.now)
		if q.isEmpty() {
			log.pushQueue(q)
			continue
		}
		load := i.cell.GetClusterLoad(q.name)
		isGathering := q.weight < maxEntryWeight && load.BacklogBytes >= gatheringBacklogBytes && q.measureDelay(r.now) < maxGatheringDelay
		isFull := load.isFull(r.total)
		var overtaken *versionRange
		if isFull {
			overtaken = i.findOvertakenVersions(q, &load)
		}
		awaitsCore := load.IsDense && r.total.DenseRunnableBytes >= r.total.getRunnableLimit()
		if isGathering || awaitsCore || isFull && overtaken == nil {
			log.pushQueue(q)
			continue
		}
		turns = append(turns, turn{queue: q, overtaken: overtaken, ledgerBudget: computeLedgerBudget(load.Load, r.total, r.limits, q.growthBytes)})
		readyWeight += q.weight
		if q.weight >= fullEntryWeight {
			uncommittedLimit = max(uncommittedLimit, min(load.RefillBytes/2, maxFastUncommittedWeight))
		}
	}
	i.turns = turns
	return turns, readyWeight, uncommittedLimit
}

// takeBatches fills i.batches round-robin.
func (i *Ingester) takeBatches(turns []turn, maxRunnableBytes int64) (taken []takenBatch, weight, runnableBytes int64) {
	i.batches, taken = i.batches[:0], make([]takenBatch, 0, len(turns))
	active := make([]*turn, 0, maxEntryTurns)
	for index := range turns {
		active = append(active, &turns[index])
	}
	for len(active) > 0 {
		remaining := active[:0]
		for _, given := range active {
			if weight >= maxEntryWeight || runnableBytes >= maxRunnableBytes {
				return taken, weight, runnableBytes
			}
			batch := i.dequeue(given.queue)
			batch.LedgerBudget = given.ledgerBudget
			i.batches, taken = append(i.batches, *batch.Batch), append(taken, takenBatch{batch.request, batch.Cluster, batch.HighestVersion})
			phasetrace.Record(phasetrace.Admitted, batch.Cluster, batch.HighestVersion)
			weight += batch.weight
			runnableBytes += min(given.weight+batch.weight, MaxRunnableBytes) - min(given.weight, MaxRunnableBytes)
			given.weight += batch.weight
			if !given.queue.isEmpty() && (given.overtaken == nil || given.overtaken.includes(given.queue.batches[0].Batch)) {
				remaining = append(remaining, given)
			}
		}
		active = remaining
	}
	return taken, weight, runnableBytes
}
