package pipeline

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

// A step builds all its alerts before the bounds on a cluster's output apply, and they can have many times the size of its
// input. So a task reserves memory for its output before it starts. Tasks of like size share a pool, so that none waits
// for the output of much larger ones.
const (
	// maxUnpooledWeight is about 30 actions. Their task starts at once.
	maxUnpooledWeight = 8 << 10
	// maxStepWeight is about that of the largest step.
	maxStepWeight = 4 << 20
	// outputFactor is the output for each unit of weight if every action has an alert that names 300 tenants.
	outputFactor = 16
	// waitingWeightFactor converts the size of waiting actions to their weight.
	waitingWeightFactor = 4
)

// The pools.
const (
	lightPool = iota
	heavyPool
	bulkPool
	poolCount
)

// poolDivisors has the part of Options.MemoryLimitBytes that each pool has.
var poolDivisors = [poolCount]int64{lightPool: 32, heavyPool: 8, bulkPool: 16}

// outputPool bounds the unpublished output of the runners whose last task it admitted, with what their running tasks may add.
// One runner counts with at most half of the limit, so that no single cluster stops the others.
type outputPool struct {
	limitBytes, usedBytes int64
	// reservedBytes is the part of usedBytes that stands for running tasks.
	reservedBytes int64
	// waiting has the runners in the order of their turns, and waitingLoad the sum of their loads.
	waiting     []*runner
	waitingLoad ingest.Load
	// isClosed is set while the output that waits for disk space leaves no memory for the pool.
	isClosed bool
}

// poolState is a runner's part of the pools.
type poolState struct {
	// pool has the runner's pooledBytes, of which reservedBytes stand for its running task. It can be nil.
	pool                       *outputPool
	pooledBytes, reservedBytes int64
	// heldBytes is the runner's output while that waits for disk space. No pool has it then.
	heldBytes int64
	// awaitedPool has the runner in its queue, unless it is nil. hasPoolTurn is set from then until a task starts.
	awaitedPool *outputPool
	hasPoolTurn bool
}

func (o *outputPool) isFull() bool { return o.isClosed || o.usedBytes >= o.limitBytes }

// getBlockedLoad returns the load of the waiting runners if they wait for publication rather than for cores.
func (o *outputPool) getBlockedLoad() ingest.Load {
	if o.isClosed || o.usedBytes-o.reservedBytes >= o.limitBytes/2 {
		return o.waitingLoad
	}
	return ingest.Load{}
}

// selectPool returns the pool of the runner's next task and what that reserves, or nil.
func (r *runner) selectPool() (*outputPool, int64) {
	pools := &r.pipeline.pools
	weight := min(r.unevaluated.weight+waitingWeightFactor*r.summary.waiting.ActionBytes+r.summary.growthBytes, maxStepWeight)
	reservedBytes := outputFactor * weight
	if r.pipeline.isMemoryLow() {
		// Each own rule can add about as much to the ledger, which hasRoomForFindings sees only after the task.
		reservedBytes *= int64(1 + r.summary.ownRuleCount)
	}
	switch {
	case weight <= maxUnpooledWeight || r.pipeline.options.MemoryLimitBytes == 0:
		return nil, 0
	case r.summary.isLarge:
		return &pools[bulkPool], reservedBytes
	case weight < minHeavyBytes && !r.isDense():
		return &pools[lightPool], reservedBytes
	default:
		return &pools[heavyPool], reservedBytes
	}
}

// admitRunner reports whether r may start a task in the pool, which may be nil. Otherwise r is scheduled again later.
func (o *outputPool) admitRunner(r *runner) bool {
	if o == nil || !o.isFull() && (len(o.waiting) == 0 || r.hasPoolTurn) {
		return true
	}
	if r.awaitedPool != o {
		r.leavePoolQueue()
		r.awaitedPool, o.waiting = o, append(o.waiting, r)
		o.waitingLoad.Replace(ingest.Load{}, r.load)
	}
	return false
}

func (r *runner) leavePoolQueue() {
	if o := r.awaitedPool; o != nil {
		index := slices.Index(o.waiting, r)
		o.waiting = slices.Delete(o.waiting, index, index+1)
		o.waitingLoad.Replace(r.load, ingest.Load{})
		r.awaitedPool = nil
	}
}

// reserveOutput moves the runner to pool, unless that is nil, and replaces its reservation.
func (r *runner) reserveOutput(pool *outputPool, reservedBytes int64) {
	if former := r.pool; former != nil {
		former.usedBytes -= r.pooledBytes
		former.reservedBytes -= r.reservedBytes
	}
	r.updateHeldBytes()
	if r.pool = cmp.Or(pool, r.pool); r.pool != nil {
		r.reservedBytes = min(reservedBytes, r.pool.limitBytes/2)
		r.pooledBytes = min(r.outputBytes-r.heldBytes+reservedBytes, r.pool.limitBytes/2)
		r.pool.usedBytes += r.pooledBytes
		r.pool.reservedBytes += r.reservedBytes
	}
}

// scheduleWaitingRunners must follow each fall of the pools' use.
func (p *Pipeline) scheduleWaitingRunners() {
	for index := range p.pools {
		for pool := &p.pools[index]; len(pool.waiting) > 0 && !pool.isFull(); {
			next := pool.waiting[0]
			next.leavePoolQueue()
			next.hasPoolTurn = true
			next.schedule()
		}
	}
}
