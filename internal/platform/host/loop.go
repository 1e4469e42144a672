package host

import (
	"context"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/platform"
)

// Loop implements platform.Loop with one goroutine, and one more for each concurrent task of a worker.
type Loop struct {
	callbacks *queue

	mutex      sync.Mutex
	queues     []*queue
	isStopped  bool
	goroutines sync.WaitGroup
}

// StartLoop returns a running loop.
func StartLoop() *Loop {
	loop := &Loop{}
	loop.callbacks = loop.startQueue("loop", 1)
	return loop
}

// Post implements platform.Loop.
func (l *Loop) Post(callback func()) { l.callbacks.push(callback) }

// PostAfter implements platform.Loop.
func (l *Loop) PostAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.Post(callback) })
}

// NewWorker implements platform.Loop. CPU profiles label the worker's samples with name.
func (l *Loop) NewWorker(name string, concurrency int) platform.Worker {
	return worker{loop: l, tasks: l.startQueue(name, concurrency)}
}

// Stop discards the callbacks and tasks that have not started, and waits for those that have.
func (l *Loop) Stop() {
	l.mutex.Lock()
	l.isStopped = true
	for _, functions := range l.queues {
		functions.close()
	}
	l.mutex.Unlock()
	l.goroutines.Wait()
}

func (l *Loop) startQueue(name string, concurrency int) *queue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	functions := &queue{isClosed: l.isStopped}
	functions.changed.L = &functions.mutex
	l.queues = append(l.queues, functions)
	for range concurrency {
		l.goroutines.Go(func() {
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("worker", name)))
			for function := functions.pop(); function != nil; function = functions.pop() {
				function()
			}
		})
	}
	return functions
}

type worker struct {
	loop  *Loop
	tasks *queue
}

func (w worker) Submit(task, completion func()) {
	w.tasks.push(func() {
		task()
		if completion != nil {
			w.loop.Post(completion)
		}
	})
}

// queue is a FIFO whose push never blocks, which a channel cannot offer. Its producers bound its length.
type queue struct {
	mutex     sync.Mutex
	changed   sync.Cond
	functions []func()
	isClosed  bool
}

func (q *queue) push(function func()) {
	q.mutex.Lock()
	if !q.isClosed {
		q.functions = append(q.functions, function)
	}
	q.mutex.Unlock()
	q.changed.Signal()
}

// pop waits for a function, and returns nil once the queue is closed.
func (q *queue) pop() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.functions) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	if q.isClosed {
		return nil
	}
	function := q.functions[0]
	q.functions[0] = nil
	q.functions = q.functions[1:]
	return function
}

func (q *queue) close() {
	q.mutex.Lock()
	q.isClosed, q.functions = true, nil
	q.mutex.Unlock()
	q.changed.Broadcast()
}
