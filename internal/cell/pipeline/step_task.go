package pipeline

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// minParallelBytes is the weight of unevaluated input, about 3,500 actions, from which a cluster is behind.
const minParallelBytes = 1 << 20

const maxParallelDecoders = 4

// batchHeaderBytes is about what a batch takes in the log besides its block.
const batchHeaderBytes = 24

// A pipeline keeps up to maxIdleTasks for reuse, each with lists of up to maxReusedTaskInputs.
const (
	maxIdleTasks        = 4096
	maxReusedTaskInputs = 16
)

// stepTask adds input to a machine and runs its steps, on a worker.
//
// The steps of a cluster are serial, so the task of one that dominates the backlog is pipelined: other goroutines decode
// its input ahead of the steps, and then that of the next task (journal/backlog-speed.md).
type stepTask struct {
	submission submission
	runner     *runner
	worker     platform.Worker
	machine    *cluster.Cluster
	// upcoming follows inputs in the runner's queue. It is empty unless isPipelined. The task sets its decoded inputs.
	inputs, upcoming                                   []clusterInput
	resources                                          cluster.Resources
	isPipelined, isHeavy, allowsLargeStep, isMemoryLow bool

	// results is used only while the task runs, and then becomes steps.
	results []cluster.Result
	steps   []localStep
	summary machineSummary
}

// takeIdleTask returns a task whose lists are empty. Allocating one for each input would be a fifth of the loop's work.
func (p *Pipeline) takeIdleTask() *stepTask {
	if last := len(p.idleTasks) - 1; last >= 0 {
		task := p.idleTasks[last]
		p.idleTasks = p.idleTasks[:last]
		return task
	}
	task := &stepTask{}
	task.submission.prepare(p, task.run, task.complete)
	return task
}

func (p *Pipeline) recycleTask(task *stepTask) {
	if len(p.idleTasks) < maxIdleTasks && max(cap(task.inputs), cap(task.steps)) <= maxReusedTaskInputs {
		clear(task.inputs)
		clear(task.steps)
		task.machine, task.upcoming, task.inputs, task.steps = nil, nil, task.inputs[:0], task.steps[:0]
		p.idleTasks = append(p.idleTasks, task)
	}
}

// appendTaskInputs appends to inputs the leading inputs of queue that one task takes.
func appendTaskInputs(inputs, queue []clusterInput, maxWeight int64) []clusterInput {
	count := 0
	for weight := int64(0); count < len(queue) && weight < maxWeight; count++ {
		weight += queue[count].weight
	}
	return append(inputs, queue[:count]...)
}

// newStepTask decides what the runner's next task may use.
func (r *runner) newStepTask() *stepTask {
	p := r.pipeline
	coreCount := int64(p.options.Workers.CoreCount)
	isBehind := r.summary.hasWork || r.unevaluated.weight >= minParallelBytes
	// The others' tasks use the cores with less overhead. But a cluster with more than one core's share of the backlog
	// would end it alone.
	hasIdleCores := int64(p.taskCount) < coreCount/2
	isDominant := r.unevaluated.weight*coreCount >= p.load.BacklogBytes
	task := p.takeIdleTask()
	task.runner, task.machine = r, r.machine
	task.allowsLargeStep, task.isPipelined = r.summary.isLarge, isBehind && (hasIdleCores || isDominant)
	task.resources = cluster.Resources{
		IsParallel: isBehind && hasIdleCores, SpillBytes: r.computeSpillBytes(),
		IsGrowthLimited: p.options.TotalLedgerBytes > 0, GrowthBytes: r.summary.growthBytes,
	}
	task.isMemoryLow = p.isMemoryLow()
	task.isHeavy = !task.allowsLargeStep && r.unevaluated.weight >= minHeavyBytes
	return task
}

// computeSpillBytes returns an equal share of MaxPinnedBytes, and half of what the other clusters have left of it. So all
// together stay below twice that limit, but for the input of the running tasks.
func (r *runner) computeSpillBytes() int {
	p := r.pipeline
	if p.options.MaxPinnedBytes == 0 {
		return 0
	}
	unusedBytes := max(p.options.MaxPinnedBytes-(p.pinnedBytes-r.summary.pinnedBytes), 0)
	return int(min(p.options.MaxPinnedBytes/int64(len(p.runners))+1, cluster.DefaultSpillBytes) + unusedBytes/2)
}

// takeInputs gives task the leading inputs of the runner's queue.
func (r *runner) takeInputs(task *stepTask) {
	// Input is added only to an idle machine, which bounds the decoded actions that it holds.
	if !r.summary.hasWork {
		task.inputs = appendTaskInputs(task.inputs, r.queue, task.getMaxWeight())
	}
	if task.isPipelined {
		task.upcoming = appendTaskInputs(nil, r.queue[len(task.inputs):], task.getMaxWeight())
	}
	r.takenCount = len(task.inputs)
	for _, taken := range task.inputs {
		r.inputBytes += taken.logBytes + batchHeaderBytes*int64(max(taken.batchCount, 1))
		r.waitingBytes -= taken.queuedBytes
		r.dispatcher.queuedBytes -= taken.queuedBytes
	}
}

func (t *stepTask) getMaxWeight() int64 {
	if t.isPipelined {
		return pipelinedTaskBytes
	}
	return taskBytes
}

// keepDecodedInputs stores what task has decoded ahead in the queue, unless the runner has dropped that input meanwhile.
func (r *runner) keepDecodedInputs(task *stepTask) {
	for index, ahead := range task.upcoming[:min(len(task.upcoming), len(r.queue))] {
		if r.queue[index].index == ahead.index {
			r.queue[index].decoded = ahead.decoded
		}
	}
}

// setSummary keeps the sums of the pipeline up to date.
func (r *runner) setSummary(summary machineSummary) {
	r.pipeline.pinnedBytes += summary.pinnedBytes - r.summary.pinnedBytes
	r.pipeline.memory.heapBytes += summary.heapBytes - r.summary.heapBytes
	r.summary = summary
}

// run is the task on its worker.
func (t *stepTask) run() error {
	err := t.evaluate()
	for _, result := range t.results {
		t.steps = append(t.steps, newLocalStep(result))
	}
	clear(t.results)
	t.results = t.results[:0]
	if slices.ContainsFunc(t.steps, func(step localStep) bool { return step.isAwaited }) {
		t.worker.Expedite()
	}
	return err
}

func (t *stepTask) evaluate() error {
	t.machine.SetResources(t.resources)
	if !t.isPipelined {
		return t.runSteps()
	}
	if err := decodeInParallel(t.inputs); err != nil {
		return err
	}
	var decoder errgroup.Group
	decoder.Go(func() error { return decodeInParallel(t.upcoming) })
	err := t.runSteps()
	return cmp.Or(err, decoder.Wait())
}

// decodeInParallel decodes the inputs that no earlier task has.
func decodeInParallel(inputs []clusterInput) error {
	var decoders errgroup.Group
	decoders.SetLimit(maxParallelDecoders)
	for index := range inputs {
		added := &inputs[index]
		if added.decoded != nil {
			continue
		}
		added.decoded = added.input.PrepareDecoding()
		for batchIndex := range added.input.Batches {
			decoders.Go(func() error { return added.describeError(added.decoded.DecodeBatch(batchIndex)) })
		}
	}
	return decoders.Wait()
}

func (i *clusterInput) describeError(err error) error {
	if err != nil {
		return fmt.Errorf("decode entry %d: %w", i.index, err)
	}
	return nil
}

// runSteps evaluates each input before it decodes the next, which thus reuses memory that is in the CPU cache. Once the
// task has used its budget, the remaining inputs are only added.
func (t *stepTask) runSteps() (err error) {
	remainingBytes := 2 * int(t.getMaxWeight())
	if len(t.inputs) == 0 {
		err = t.continueSteps(&remainingBytes)
	}
	for index := 0; err == nil && index < len(t.inputs); index++ {
		added, isIdle := &t.inputs[index], !t.machine.HasWork()
		if added.decoded == nil {
			added.decoded, err = added.input.Decode()
			if err != nil {
				return added.describeError(err)
			}
		}
		t.machine.AddInput(added.index, added.decoded)
		if isIdle {
			err = t.continueSteps(&remainingBytes)
		}
	}
	if err == nil {
		err = t.machine.CompactLedger(t.isMemoryLow)
	}
	if err == nil {
		t.summary = summarizeMachine(t.machine)
	}
	return err
}

// continueSteps runs the machine's next steps if the task may, and charges their output to remainingBytes.
func (t *stepTask) continueSteps(remainingBytes *int) (err error) {
	if *remainingBytes <= 0 || !t.machine.HasWork() || !t.allowsLargeStep && t.machine.IsNextStepLarge() {
		return nil
	}
	earlierCount := len(t.results)
	t.results, err = t.machine.AppendSteps(t.results, *remainingBytes)
	for index := earlierCount; index < len(t.results); index++ {
		*remainingBytes -= t.results[index].MeasureBytes()
	}
	return err
}
