package pipeline

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// readBytes bounds one read of a log, and with it the time for which its entries occupy the loop.
const readBytes = 1 << 20

// followerReadInterval adds to followerDelay when the leader evaluates slowly.
const followerReadInterval = 40 * time.Millisecond

// Log is the replicated logs. *replica.Set implements it.
type Log interface {
	Read(group int, first, last uint64, maxBytes int64, done func([]replica.Entry, error))
	GetCommitIndex(group int) uint64
	GetLeadership(group int) replica.Leadership
	Propose(group int, data []byte, done func(index uint64, err error))
}

// Options configures a Pipeline.
type Options struct {
	Platform platform.Platform
	Workers  Workers
	Log      Log
	Routing  ingest.Routing
	// Cluster gets its Blocks from Initial.
	Cluster       cluster.Options
	StateMachines map[string]StateMachine
	// InitialMachines holds the snapshots of the state machines from before the first control entry.
	InitialMachines map[string][]byte
	// FeatureVersion is the highest format and rule version that this node supports.
	FeatureVersion uint64
	// MaxQueuedBytes bounds the input that waits in memory, for each action log. 0 selects the default.
	MaxQueuedBytes int64
	// ManyClusterCount is the number of clusters from which entries are split on a worker, and small clusters share tasks.
	// 0 selects the default.
	ManyClusterCount int
	// MaxPinnedBytes is what the clusters share for actions that wait in memory. If it is 0, each has Cluster.SpillBytes.
	MaxPinnedBytes int64
	// MemoryLimitBytes sizes the pools for the output of steps. TotalLedgerBytes is that of ingest.Limits. 0 sets no bound.
	MemoryLimitBytes, TotalLedgerBytes int64
	// GetCellTime returns the wall time for a control entry.
	GetCellTime func() time.Time
	// IsCellTimeKnown is false while GetCellTime could be one node's wrong clock. No result is due until it is true.
	IsCellTimeKnown func() bool
	// Notify is called on the loop, never inside a method of the pipeline, when TakeOutput has something to return.
	Notify func()
}

// Pipeline evaluates the action logs and publishes the control log.
type Pipeline struct {
	options     Options
	dispatchers []*dispatcher // dispatchers[0] reads group 1
	// runners is only added to, on the loop and under runnersMutex, which only other goroutines need for reading.
	runners      map[string]*runner
	runnersMutex sync.RWMutex
	prefetcher   store.Prefetcher
	// sortedRunners is the result of listRunners, or nil.
	sortedRunners []*runner
	// contested holds the runners for which any node has a mismatch.
	contested map[string]*runner
	control   controlReader
	publisher *publisher
	proposer  proposer
	scheduler taskScheduler
	grouper   taskGrouper
	pools     [poolCount]outputPool
	memory    ledgerMemory
	// evaluated measures the input of all clusters.
	evaluated throughputMeter
	gapTimer  control.GapTimer
	volume    Volume
	// load, outputBytes and pinnedBytes are sums over the runners.
	pinnedBytes int64
	load        ingest.Load
	outputBytes int64
	// heldBytes is the part of outputBytes that waits for disk space.
	heldBytes int64

	// dispatchedAt is when scheduleDispatch last read the logs.
	dispatchedAt       time.Duration
	isDispatchTimerSet bool

	output Output
	// changed holds the runners whose progress TakeOutput has yet to report.
	changed    []*runner
	isNotified bool

	isStopped atomic.Bool
	taskCount int
	idleTasks []*stepTask
	onClosed  func(error)
}

// Start publishes the state of the checkpoint, and begins to read the logs.
func (p *Pipeline) Start() {
	p.publish(nil, 0)
	for _, r := range p.listRunners() {
		r.markChanged()
		r.schedule()
	}
	p.readControlLog()
	p.scheduleDispatch()
}

// ObserveCommit must be called when the commit index of group has risen.
func (p *Pipeline) ObserveCommit(group int) {
	if group == replica.ControlGroup {
		p.readControlLog()
	} else {
		p.scheduleDispatch()
	}
}

// scheduleDispatch reads the action logs at once on the leader. No alert waits for a follower, which therefore reads
// once in followerReadInterval: a burst of steps runs with warm caches, in half the CPU time (journal/latency.md).
func (p *Pipeline) scheduleDispatch() {
	delay := p.dispatchedAt + followerReadInterval - p.getElapsed()
	switch {
	case delay <= 0 || p.proposer.isLeader():
		p.dispatchedAt = p.getElapsed()
		for _, d := range p.dispatchers {
			d.readLog()
		}
	case !p.isDispatchTimerSet:
		p.isDispatchTimerSet = true
		p.options.Platform.Loop.PostAfter(delay, func() {
			p.isDispatchTimerSet = false
			p.scheduleDispatch()
		})
	}
}

// ObserveLeadership must be called when the leadership of the control group has changed.
func (p *Pipeline) ObserveLeadership() {
	p.scheduleDispatch()
	p.proposer.reschedule()
}

// RunTick must be called about ten times a second.
func (p *Pipeline) RunTick() {
	for _, d := range p.dispatchers {
		d.runTick()
	}
	p.scheduleGrowingRunners()
	p.scheduleWaitingRunners()
}

// AdvanceGapTimer counts elapsed against each open gap, and returns those that have reached timeout.
func (p *Pipeline) AdvanceGapTimer(open []control.OpenGap, elapsed, timeout time.Duration) (expired []cluster.GapTimeout) {
	p.gapTimer, expired = p.gapTimer.Advance(open, elapsed, timeout)
	return expired
}

// GetGapTimer returns the ages of the open gaps, which are immutable.
func (p *Pipeline) GetGapTimer() control.GapTimer { return p.gapTimer }

// MergeGapTimer takes over the time that a peer has counted while this node was down.
func (p *Pipeline) MergeGapTimer(peer control.GapTimer) { p.gapTimer = p.gapTimer.Merge(peer) }

// GetStore returns the verdict store, whose queries are safe for concurrent use.
func (p *Pipeline) GetStore() *verdict.Store { return p.publisher.store }

// GetState returns the control state at GetAppliedIndex. The caller must not modify it.
func (p *Pipeline) GetState() *control.State { return &p.control.state }

// GetAppliedIndex returns the index of the last control entry that the state includes. The publisher may trail it.
func (p *Pipeline) GetAppliedIndex() uint64 { return p.control.appliedIndex }

// GetLoad returns the unfinished work and the memory of all clusters.
func (p *Pipeline) GetLoad() ingest.Load {
	load := p.load
	load.EvaluatedBytes = p.evaluated.measure(p.getElapsed())
	load.FreeSpaceBytes = p.measureFreeSpace()
	for index := range p.pools {
		blocked := p.pools[index].getBlockedLoad()
		load.RunnableBytes -= blocked.RunnableBytes
		load.DenseRunnableBytes -= blocked.DenseRunnableBytes
	}
	return load
}

// HasLastingLag reports a lag that takes a second or more to evaluate. At top load, any node has a shorter one at times.
func (p *Pipeline) HasLastingLag() bool {
	return p.load.IsLagging() && p.load.LagBytes >= p.evaluated.measure(p.getElapsed())*int64(time.Second/ingest.RefillDuration)
}

// GetClusterLoad returns the unfinished work and the memory of the cluster name.
func (p *Pipeline) GetClusterLoad(name string) ingest.ClusterLoad {
	r := p.runners[name]
	if r == nil {
		return ingest.ClusterLoad{}
	}
	now := p.getElapsed()
	var highest status.EpochVersion
	if len(r.acknowledged) > 0 {
		highest = r.acknowledged[len(r.acknowledged)-1]
	}
	return ingest.ClusterLoad{
		HighestEpoch: highest.Cluster, HighestVersion: highest.Version,
		IsDense: r.isDense(), Load: r.load, Waiting: r.summary.waiting, BacklogAge: max(r.unpublished.measureAge(now), r.unevaluated.measureAge(now)),
		RefillBytes: min(r.unpublished.removed.measure(now), r.unevaluated.removed.measure(now)),
	}
}

func (p *Pipeline) getElapsed() time.Duration { return p.options.Platform.Clock.Elapsed() }
