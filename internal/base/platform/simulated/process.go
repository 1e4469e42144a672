package simulated

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	// callbackDelay makes time advance even if callbacks keep posting each other.
	callbackDelay   = 5 * time.Microsecond
	maxTaskDuration = 500 * time.Microsecond
)

// process implements platform.Loop for one run of a node.
type process struct {
	machine  *Machine
	endpoint endpoint
	random   *rand.Rand

	pauseCount int
	backlog    []func()
	// A task's code runs at once, as runningTask. The task then stays in unfinishedTasks for its virtual duration,
	// during which a crash takes back a suffix of its disk operations.
	runningTask     *task
	unfinishedTasks []*task
}

type task struct {
	run, completion func()
	operations      []*operation
	// effects are the posts and sends of the task, which take place when it finishes.
	effects []func()
}

// run calls callback now, after the process has resumed, or never if it has ended.
func (p *process) run(callback func()) {
	switch {
	case p.machine.process != p:
	case p.pauseCount > 0:
		p.backlog = append(p.backlog, callback)
	default:
		if hook := p.machine.world.BeforeCallback; hook != nil {
			hook(p.machine.name)
		}
		callback()
	}
}

func (p *process) resume() {
	p.pauseCount--
	backlog := p.backlog
	p.backlog = nil
	for _, callback := range backlog {
		p.run(callback)
	}
}

func (p *process) runAfterTask(effect func()) {
	if p.runningTask == nil {
		effect()
		return
	}
	p.runningTask.effects = append(p.runningTask.effects, effect)
}

func (p *process) Post(callback func()) { p.PostAfter(0, callback) }

func (p *process) Dispatch(callback func()) { p.Post(callback) }

func (p *process) PostAfter(delay time.Duration, callback func()) {
	p.runAfterTask(func() { p.machine.world.Schedule(max(delay, 0)+callbackDelay, func() { p.run(callback) }) })
}

func (p *process) NewWorker(_ string, concurrency int) platform.Worker {
	return &worker{process: p, idleCount: concurrency}
}

// interruptTasks takes back the disk operations that the unfinished tasks had not reached.
func (p *process) interruptTasks() {
	for _, t := range p.unfinishedTasks {
		reachedCount := int(p.random.Float64() * float64(len(t.operations)+1))
		for _, unreached := range t.operations[reachedCount:] {
			unreached.isUndone = true
		}
	}
}

type worker struct {
	process   *process
	idleCount int
	queue     []*task
}

func (w *worker) Submit(run, completion func()) {
	w.process.Post(func() {
		w.queue = append(w.queue, &task{run: run, completion: completion})
		w.startTasks()
	})
}

func (*worker) Expedite() {}

func (w *worker) startTasks() {
	for ; w.idleCount > 0 && len(w.queue) > 0; w.idleCount-- {
		t := w.queue[0]
		w.queue = w.queue[1:]
		w.process.PostAfter(DrawDuration(w.process.random, 0, maxTaskDuration/5), func() { w.runTask(t) })
	}
}

func (w *worker) runTask(t *task) {
	p := w.process
	p.runningTask, p.unfinishedTasks = t, append(p.unfinishedTasks, t)
	t.run()
	p.runningTask = nil

	duration := DrawDuration(p.random, 0, maxTaskDuration)
	if len(t.operations) > 0 {
		duration += p.machine.drawDiskDelay(p.random)
	}
	p.PostAfter(duration, func() {
		p.unfinishedTasks = slices.DeleteFunc(p.unfinishedTasks, func(other *task) bool { return other == t })
		for _, effect := range t.effects {
			effect()
		}
		if t.completion != nil {
			p.Post(t.completion)
		}
		w.idleCount++
		w.startTasks()
	})
}
