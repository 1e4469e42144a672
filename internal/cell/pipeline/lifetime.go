package pipeline

import (
	"errors"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// ErrStopped reports a request to a pipeline that has failed or was closed.
var ErrStopped = errors.New("evaluation has stopped")

// ErrPublisherWaits reports that publication waits for verdicts that the node has yet to fetch.
var ErrPublisherWaits = errors.New("publication waits for older verdicts from a peer")

// Workers are shared by the successive pipelines of a node.
type Workers struct {
	// Step runs short tasks of clusters, and Bulk long ones, such as snapshots. Pipelined runs those of the few
	// clusters that dominate a backlog, so that they wait behind no others. All three run tasks in parallel.
	Step, Bulk, Pipelined platform.Worker
	// Storm runs the other tasks of the clusters whose work is mostly alerts, in parallel on half of the cores.
	Storm platform.Worker
	// The others are serial. Split takes the entries of many clusters off the loop, and Encode and Decode large control entries.
	// Publish and Observe are the two stages of publication.
	Split, Encode, Decode, Publish, Observe, Checkpoint platform.Worker
	CoreCount                                           int
}

// NewWorkers creates the workers on loop, for a machine with coreCount cores.
func NewWorkers(loop platform.Loop, coreCount int) Workers {
	return Workers{
		// On a small machine more steps than cores may run, so that a few that are blocked or slow leave the others to the Go scheduler.
		Step:       loop.NewWorker("step", max(8, coreCount)),
		Pipelined:  loop.NewWorker("pipelined", max(8, coreCount)),
		Bulk:       loop.NewWorker("bulk", max(2, coreCount/2)),
		Storm:      loop.NewWorker("storm", max(2, coreCount/2)),
		Split:      loop.NewWorker("split", 1),
		Encode:     loop.NewWorker("encode", 1),
		Decode:     loop.NewWorker("decode", 1),
		Publish:    loop.NewWorker("publish", 1),
		Observe:    loop.NewWorker("observe", 1),
		Checkpoint: loop.NewWorker("checkpoint", 1),
		CoreCount:  coreCount,
	}
}

// submission is a task with its completion. It can be started again once that has begun.
type submission struct {
	err           error
	run, complete func()
}

// prepare makes s run task unless the pipeline has stopped by then, and afterwards completion on the loop. The error of
// completion is that of task, or ErrStopped.
func (s *submission) prepare(p *Pipeline, task func() error, completion func(error)) {
	s.run = func() {
		if !p.isStopped.Load() {
			s.err = task()
		}
	}
	s.complete = func() {
		if s.err == nil && p.isStopped.Load() {
			s.err = ErrStopped
		}
		completion(s.err)
		p.taskCount--
		p.finishClose()
	}
}

func (p *Pipeline) start(worker platform.Worker, prepared *submission) {
	p.taskCount++
	prepared.err = ErrStopped
	worker.Submit(prepared.run, prepared.complete)
}

// submit prepares a submission and starts it on worker.
func (p *Pipeline) submit(worker platform.Worker, task func() error, completion func(error)) {
	started := &submission{}
	started.prepare(p, task, completion)
	p.start(worker, started)
}

// fail stops the whole pipeline, and reports err unless it is a consequence of an earlier stop.
func (p *Pipeline) fail(err error) {
	p.isStopped.Store(true)
	if p.output.Failure == nil && !errors.Is(err, ErrStopped) {
		p.output.Failure = err
		p.notify()
	}
}

// Close stops the pipeline, releases its memory and storage once its running tasks have ended, and calls done.
func (p *Pipeline) Close(done func(error)) {
	p.isStopped.Store(true)
	p.onClosed = done
	for _, r := range p.listRunners() {
		r.failVisits(ErrStopped)
	}
	p.finishClose()
}

func (p *Pipeline) finishClose() {
	done := p.onClosed
	if done == nil || p.taskCount > 0 {
		return
	}
	p.onClosed = nil
	var machines []*cluster.Cluster
	for _, r := range p.listRunners() {
		if r.machine != nil {
			machines = append(machines, r.machine)
		}
	}
	var err error
	p.options.Workers.Checkpoint.Submit(func() {
		// The next pipeline's ledgers take this memory.
		for _, machine := range machines {
			machine.Close()
		}
		err = p.CloseStorage()
	}, func() { done(err) })
}

// CloseStorage releases the storage of a pipeline whose workers no longer run its tasks.
func (p *Pipeline) CloseStorage() error {
	return errors.Join(p.options.Cluster.Blocks.Close(), p.publisher.store.Close())
}
