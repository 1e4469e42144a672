package host

import (
	"runtime"
	"sync"
	"time"
)

// maxPoolDelay is how long a task or a completion may wait behind other tasks while a pool has idle goroutines.
const maxPoolDelay = time.Millisecond

// eagerDuration is how long a pool delays nothing after a task that took a multiple of maxPoolDelay.
const eagerDuration = 10 * time.Millisecond

// pool is a worker that runs tasks in parallel, but a burst of short ones on one goroutine. Waking a thread, on a core
// with cold caches, takes longer than a short task does (journal/latency.md).
//
// Invariant: while tasks or completions is not empty, the timer is set.
type pool struct {
	loop *Loop
	// wakeups has a token for each goroutine that is counted in activeCount but still waits. It never blocks a sender.
	wakeups chan struct{}
	timer   *time.Timer

	mutex       sync.Mutex
	tasks       []poolTask
	completions []func()
	activeCount int
	eagerUntil  time.Time
	// isExpedited makes the next task that ends post the completions.
	isExpedited bool
	isTimerSet  bool
	isClosed    bool
}

type poolTask struct{ run, completion func() }

func newPool(loop *Loop, concurrency int) *pool {
	p := &pool{loop: loop, wakeups: make(chan struct{}, concurrency)}
	p.timer = time.AfterFunc(time.Hour, p.handleTimer)
	p.timer.Stop()
	return p
}

// Submit implements platform.Worker.
func (p *pool) Submit(task, completion func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return
	}
	p.tasks = append(p.tasks, poolTask{task, completion})
	if p.activeCount == 0 || time.Now().Before(p.eagerUntil) {
		p.wakeGoroutines(1)
	}
	p.updateTimer()
}

// Expedite implements platform.Worker.
func (p *pool) Expedite() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isExpedited = true
}

func (p *pool) wakeGoroutines(count int) {
	for range min(count, cap(p.wakeups)-p.activeCount) {
		p.activeCount++
		p.wakeups <- struct{}{}
	}
}

func (p *pool) updateTimer() {
	isNeeded := len(p.tasks)+len(p.completions) > 0
	if isNeeded && !p.isTimerSet {
		p.timer.Reset(maxPoolDelay)
	} else if !isNeeded && p.isTimerSet {
		p.timer.Stop()
	}
	p.isTimerSet = isNeeded
}

func (p *pool) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTimerSet = false
	p.postCompletions()
	p.wakeGoroutines(len(p.tasks))
	p.updateTimer()
}

func (p *pool) postCompletions() {
	if len(p.completions) > 0 {
		p.loop.callbacks.post(p.completions...)
		clear(p.completions)
		p.completions = p.completions[:0]
	}
}

// runTasks is the body of each goroutine. It returns after close.
func (p *pool) runTasks() {
	for range p.wakeups {
		yieldedAt := time.Now()
		task, completions := p.takeTask(nil, yieldedAt)
		for task.run != nil {
			// Go has no priorities. Busy workers would hold every core for 10 ms at a time, while the loop and the log wait.
			if time.Since(yieldedAt) > maxPoolDelay {
				runtime.Gosched()
				yieldedAt = time.Now()
			}
			startTime := time.Now()
			task.run()
			task, completions = p.takeTask(task.completion, startTime)
		}
		p.loop.callbacks.dispatch(nil, completions...)
	}
}

// takeTask records the completion, unless it is nil, of the caller's task that began at startTime. If no task waits, it
// returns the zero value and the completions that the caller must pass to the loop, and the caller becomes idle.
func (p *pool) takeTask(completion func(), startTime time.Time) (task poolTask, completions []func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if completion != nil {
		p.completions = append(p.completions, completion)
	}
	if now := time.Now(); now.Sub(startTime) > 3*maxPoolDelay {
		p.eagerUntil = now.Add(eagerDuration)
		p.postCompletions()
	}
	if len(p.tasks) == 0 {
		p.activeCount--
		completions = p.completions
		p.completions = nil
	} else {
		if p.isExpedited {
			p.postCompletions()
		}
		task = p.tasks[0]
		p.tasks[0] = poolTask{}
		p.tasks = p.tasks[1:]
	}
	p.isExpedited = false
	p.updateTimer()
	return task, completions
}

func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		p.isClosed = true
		p.tasks = nil
		close(p.wakeups)
	}
}
