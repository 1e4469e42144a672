package pipeline

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// taskBytes bounds the input and the output of one task, so that the clusters take turns on the workers.
	taskBytes = 2 << 20
	// pipelinedTaskBytes amortizes the wait for the loop between two tasks of a cluster that is behind.
	pipelinedTaskBytes = 6 << 20
	// A cluster stops at maxOutputBytes of unpublished steps. While all together have maxTotalOutputBytes, it stops at
	// minOutputBytes, which holds the safe steps of one result interval, so that storms stop no other cluster.
	minOutputBytes      = 8 << 10
	maxOutputBytes      = 8 << 20
	maxTotalOutputBytes = 64 << 20
	// maxDenseOutputBytes replaces maxTotalOutputBytes for a dense cluster, which leaves the rest to the others.
	maxDenseOutputBytes = maxTotalOutputBytes / 2
)

// runner drives the state machine of one cluster.
//
// Invariants:
//   - Each input of the cluster up to queuedIndex is in machine or in queue. Unless the runner is detached, so is each
//     up to dispatcher.readIndex.
//   - queue[:takenCount] belongs to the running task, and waitingBytes measures the rest.
//   - While isBusy, only the task may use machine.
//   - machine is nil until the dispatcher has seen the cluster's first input, and from a failure until ReplaceCluster.
type runner struct {
	pipeline   *Pipeline
	dispatcher *dispatcher
	name       string
	// origin is nil for a cluster that was loaded from a file.
	origin    *Origin
	machine   *cluster.Cluster
	loadCount int
	// failedMachine is set from a failure until no task uses the machine.
	failedMachine *cluster.Cluster
	// summary describes machine as of its last task.
	summary machineSummary
	// inputBytes counts the log bytes of the input that was added since machine was loaded.
	inputBytes int64

	queue        []clusterInput
	takenCount   int
	waitingBytes int64
	queuedIndex  uint64
	// lastInputIndex bounds the indexes that a detached runner has to read.
	lastInputIndex uint64
	// visits alternate with steps, so that neither starves the other.
	visits     []visit
	wasVisited bool

	isDetached, isReading, isBusy, isChanged, awaitsGrowth bool

	// visibleIndex is the index of the last result that the publisher has applied.
	visibleIndex uint64
	// visibleState is that of the last such result, if there was one since the checkpoint.
	visibleState             cluster.State
	hasVisibleState          bool
	unpublished, unevaluated backlog
	// acknowledged has the highest version of each epoch in unpublished.
	acknowledged []status.EpochVersion
	// load is the runner's share of Pipeline.load.
	load         ingest.Load
	statusHandle status.Handle
	density      alertDensity

	verification
	proposalState
	poolState
	buffers runnerBuffers
}

// runnerBuffers has the first arrays of a runner's lists. Most clusters are small and need no others, and their runners
// are not in the CPU cache, so each separate allocation would cost the loop a cache miss for every input.
type runnerBuffers struct {
	queue        [1]clusterInput
	unevaluated  [1]backlogSpan
	unpublished  [2]backlogSpan
	acknowledged [1]status.EpochVersion
	targets      [1]cluster.Position
	steps        [2]localStep
}

func newRunner(p *Pipeline, name string) *runner {
	r := &runner{pipeline: p, name: name, dispatcher: p.dispatchers[p.options.Routing.SelectShard(name)-1]}
	b := &r.buffers
	r.queue, r.acknowledged, r.targets.positions = b.queue[:0], b.acknowledged[:0], b.targets[:0]
	r.unevaluated.spans, r.unpublished.spans = b.unevaluated[:0], b.unpublished[:0]
	r.steps, r.stepBuffer = b.steps[:0], b.steps[:0]
	return r
}

type machineSummary struct {
	position    cluster.Position
	addedIndex  uint64
	state       cluster.State
	waiting     cluster.Waiting
	pinnedBytes int64
	// heapBytes is the memory of the ledger, and growthBytes what the configuration of the next step adds to it.
	heapBytes, growthBytes int64
	ownRuleCount           int
	hasWork, isLarge       bool
}

func summarizeMachine(machine *cluster.Cluster) machineSummary {
	growthBytes, configure := machine.GetAwaitedGrowth()
	return machineSummary{
		heapBytes: machine.MeasureLedgerHeap(), growthBytes: growthBytes, ownRuleCount: configure.CountOwnRules(),
		position: machine.Position(), addedIndex: machine.AddedIndex(), state: machine.State(), waiting: machine.MeasureWaiting(),
		hasWork: machine.HasWork(), isLarge: growthBytes > 0 || machine.HasWork() && machine.IsNextStepLarge(), pinnedBytes: int64(machine.MeasurePinnedBytes()),
	}
}

func (r *runner) isCreated() bool { return r.loadCount > 0 }

func (r *runner) buildFromOrigin() LoadedCluster {
	return LoadedCluster{Cluster: cluster.New(r.name, r.origin.Configure, r.pipeline.options.Cluster), CoveredIndex: r.origin.Index - 1}
}

// install starts from loaded. The runner must have no machine and no task.
func (r *runner) install(loaded LoadedCluster) {
	r.machine = loaded.Cluster
	r.setSummary(summarizeMachine(r.machine))
	r.loadCount++
	r.inputBytes = 0
	r.queuedIndex = max(loaded.CoveredIndex, r.summary.addedIndex)
	r.lastInputIndex = r.dispatcher.readIndex
	r.isDetached = r.queuedIndex < r.lastInputIndex
	if last := r.summary.addedIndex; last > r.visibleIndex && len(r.unpublished.spans) == 0 {
		// The file carries input, which the dispatcher will not report.
		r.unpublished.add(backlogSpan{firstIndex: r.visibleIndex + 1, lastIndex: last, addedAt: r.pipeline.getElapsed()})
	}
	r.restartVerification()
	r.markChanged()
}

// addInput takes the cluster's next input from the dispatcher, and reports whether the runner has new work.
func (r *runner) addInput(added clusterInput, now time.Duration) bool {
	span := backlogSpan{firstIndex: added.index, lastIndex: added.index, weight: added.weight, actionCount: added.actionCount, addedAt: now}
	if spans := r.unpublished.spans; added.index > r.visibleIndex && (len(spans) == 0 || spans[len(spans)-1].lastIndex < added.index) {
		r.unpublished.add(span)
		r.recordAcknowledged(added.input.Batches)
		r.addToOutput()
	}
	defer r.updateLoad()
	if added.index <= r.queuedIndex {
		return false
	}
	r.unevaluated.add(span)
	r.lastInputIndex = added.index
	if !r.isDetached {
		r.enqueue(added)
	}
	return true
}

func (r *runner) recordAcknowledged(batches []cluster.Batch) {
	for _, batch := range batches {
		index := slices.IndexFunc(r.acknowledged, func(known status.EpochVersion) bool { return known.Cluster == batch.Cluster })
		if index < 0 {
			r.acknowledged = append(r.acknowledged, status.EpochVersion{Cluster: batch.Cluster, Version: batch.HighestVersion})
		} else {
			r.acknowledged[index].Version = max(r.acknowledged[index].Version, batch.HighestVersion)
		}
	}
}

func (r *runner) enqueue(added clusterInput) {
	isGrowing := len(r.queue) == cap(r.queue)
	r.queue = append(r.queue, added)
	if isGrowing {
		clear(r.buffers.queue[:]) // It would keep an input allocated.
	}
	r.queuedIndex = added.index
	r.waitingBytes += added.queuedBytes
	r.dispatcher.queuedBytes += added.queuedBytes
}

// detach drops the input that waits. The runner reads it from the log again when it can use it.
func (r *runner) detach() {
	if len(r.queue) > r.takenCount {
		r.queuedIndex = r.queue[r.takenCount].index - 1
	}
	r.queue = slices.Delete(r.queue, r.takenCount, len(r.queue))
	r.dispatcher.queuedBytes -= r.waitingBytes
	r.waitingBytes = 0
	r.isDetached = true
}

// readDetached reads the next part of the log for a detached runner whose queue is empty.
func (r *runner) readDetached() {
	p := r.pipeline
	if r.queuedIndex >= r.lastInputIndex {
		r.isDetached = false
		return
	}
	r.isReading = true
	first, loadCount := r.queuedIndex+1, r.loadCount
	p.options.Log.Read(r.dispatcher.group, first, r.lastInputIndex, readBytes, func(entries []replica.Entry, err error) {
		r.isReading = false
		isCurrent := r.machine != nil && r.loadCount == loadCount && r.queuedIndex+1 == first
		for offset := 0; isCurrent && err == nil && offset < len(entries); offset++ {
			err = r.enqueueEntry(first+uint64(offset), entries[offset].Data)
		}
		if err != nil {
			p.fail(fmt.Errorf("read action log %d for cluster %s: %w", r.dispatcher.group, r.name, err))
		}
		r.schedule()
	})
}

func (r *runner) enqueueEntry(index uint64, data []byte) error {
	selected, err := selectInput(r.name, index, data)
	if err != nil {
		return err
	}
	if selected != nil {
		r.enqueue(*selected)
	}
	r.queuedIndex = index
	return nil
}

// isBlocked reports whether the runner's steps wait for the publication of earlier ones.
func (r *runner) isBlocked() bool {
	totalLimit := int64(maxTotalOutputBytes)
	if r.isDense() {
		totalLimit = maxDenseOutputBytes
	}
	return r.heldBytes > 0 || r.outputBytes >= maxOutputBytes || r.outputBytes >= minOutputBytes && r.pipeline.outputBytes-r.pipeline.heldBytes >= totalLimit
}

// schedule starts the runner's next task or read, if it has one and may run it.
func (r *runner) schedule() {
	p := r.pipeline
	if r.isBusy || r.machine == nil || p.isStopped.Load() {
		return
	}
	isBlocked := r.isBlocked()
	if !isBlocked && (r.summary.hasWork || len(r.queue) > 0) && (len(r.visits) == 0 || r.wasVisited) {
		r.startSteps()
	}
	if !r.isBusy && len(r.visits) > 0 {
		r.startVisit()
	}
	if r.isDetached && !isBlocked && !r.isReading && r.waitingBytes == 0 {
		r.readDetached()
	}
}

func (r *runner) startSteps() {
	p := r.pipeline
	pool, reservedBytes := r.selectPool()
	if !r.admitGrowth(pool == nil) || !pool.admitRunner(r) {
		return
	}
	task := r.newStepTask()
	if !p.scheduler.admitTask(r, task) {
		p.recycleTask(task)
		return
	}
	r.leavePoolQueue()
	r.hasPoolTurn = false
	r.reserveOutput(pool, reservedBytes)
	p.memory.growthBytes += task.resources.GrowthBytes
	r.takeInputs(task)
	switch workers := &p.options.Workers; {
	case r.summary.isLarge:
		task.worker = workers.Bulk
	case task.isPipelined:
		task.worker = workers.Pipelined
	case r.isDense():
		task.worker = workers.Storm
	default:
		task.worker = workers.Step
	}
	r.isBusy = true
	r.wasVisited = false
	if !p.grouper.addTask(task) {
		p.start(task.worker, &task.submission)
	}
	r.dispatcher.readLog()
}

// complete runs on the loop, after run.
func (t *stepTask) complete(err error) {
	p := t.runner.pipeline
	// A pipelined task is usually followed by another, which must not lose its cores in between.
	if !t.isPipelined {
		p.scheduler.releaseTask(t, p.options.Workers.CoreCount)
	}
	t.runner.finishSteps(t, err)
	if t.isPipelined {
		p.scheduler.releaseTask(t, p.options.Workers.CoreCount)
	}
	p.recycleTask(t)
	p.scheduleWaitingRunners()
}

func (r *runner) finishSteps(task *stepTask, err error) {
	r.queue = slices.Delete(r.queue, 0, r.takenCount)
	r.takenCount = 0
	r.pipeline.memory.growthBytes -= task.resources.GrowthBytes
	r.reserveOutput(nil, 0)
	if !r.finishTask(err) {
		return
	}
	switch {
	case errors.Is(err, codec.ErrUnsupportedFormat):
		r.pipeline.fail(err)
		return
	case err != nil:
		r.fail(err, false)
		return
	}
	if task.summary.state.DeletedEpoch != r.summary.state.DeletedEpoch || !r.hasVisibleState {
		r.addToOutput()
	}
	r.setSummary(task.summary)
	r.keepDecodedInputs(task)
	now, previousWeight := r.pipeline.getElapsed(), r.unevaluated.weight
	r.unevaluated.removeThrough(r.summary.position.Index, now)
	r.pipeline.evaluated.add(previousWeight-r.unevaluated.weight, now)
	r.density.addTask(task.steps, previousWeight-r.unevaluated.weight)
	r.addSteps(task.steps, now)
	r.updateLoad()
	r.pipeline.notify()
	r.pipeline.proposer.advanceAt(now)
	r.schedule()
}

// finishTask reports whether the runner goes on with the machine that the task has used.
func (r *runner) finishTask(err error) bool {
	r.isBusy = false
	if errors.Is(err, ErrStopped) || r.pipeline.isStopped.Load() {
		return false
	}
	if r.failure != nil {
		r.reportFailure()
		return false
	}
	return true
}

// observePublication takes a result that has become visible.
func (r *runner) observePublication(result *cluster.Result, now time.Duration) {
	r.visibleIndex = result.To.Index
	r.visibleState, r.hasVisibleState = result.Outcome.State, true
	r.unpublished.removeThrough(r.visibleIndex, now)
	if len(r.unpublished.spans) == 0 {
		r.acknowledged = r.acknowledged[:0]
	}
	r.markChanged()
}

func (r *runner) getVisibleState() *cluster.State {
	if r.hasVisibleState {
		return &r.visibleState
	}
	return &r.summary.state
}

// getPublishedCoverage returns the index up to which each input that the dispatcher has read has a visible result.
func (r *runner) getPublishedCoverage() uint64 {
	if len(r.unpublished.spans) == 0 {
		return status.AllIndexes
	}
	return r.unpublished.spans[0].firstIndex - 1
}

// markChanged updates the load, and includes the runner in the next output.
func (r *runner) markChanged() {
	r.updateLoad()
	r.addToOutput()
}

func (r *runner) updateLoad() {
	load := ingest.Load{
		BacklogBytes: max(r.unpublished.weight, r.unevaluated.weight), LagBytes: max(0, r.unevaluated.weight-r.unpublished.weight),
		BacklogActions: max(r.unpublished.actionCount, r.unevaluated.actionCount),
		LedgerBytes:    r.summary.state.LedgerBytes, WaitingBytes: r.summary.state.WaitingBytes,
	}
	if r.machine != nil && !r.summary.isLarge && !r.isBlocked() && !r.awaitsGrowth {
		load.RunnableBytes = min(r.unevaluated.weight, ingest.MaxRunnableBytes)
	}
	if r.isDense() {
		load.DenseRunnableBytes = load.RunnableBytes
	}
	load.SetQueuedBytes(r.summary.waiting.QueuedBytes)
	if r.awaitedPool != nil {
		r.awaitedPool.waitingLoad.Replace(r.load, load)
	}
	r.pipeline.load.Replace(r.load, load)
	r.load = load
}

func (r *runner) addToOutput() {
	if p := r.pipeline; !r.isChanged {
		r.isChanged = true
		p.changed = append(p.changed, r)
		p.notify()
	}
}
