package host

import (
	"context"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// Loop implements platform.Loop with one goroutine, and one more for each concurrent task of a worker.
type Loop struct {
	callbacks *callbackQueue

	mutex         sync.Mutex
	stopFunctions []func()
	queues        []*callbackQueue
	isStopped     bool
	goroutines    sync.WaitGroup
}

// StartLoop returns a running loop.
func StartLoop() *Loop {
	loop := &Loop{}
	loop.callbacks = loop.startQueue("loop")
	return loop
}

// Post implements platform.Loop.
func (l *Loop) Post(callback func()) { l.callbacks.post(callback) }

// Dispatch implements platform.Loop.
func (l *Loop) Dispatch(callback func()) { l.callbacks.dispatch(nil, callback) }

// PostAfter implements platform.Loop.
func (l *Loop) PostAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.Post(callback) })
}

// NewWorker implements platform.Loop. CPU profiles label the worker's samples with name.
func (l *Loop) NewWorker(name string, concurrency int) platform.Worker {
	if concurrency == 1 {
		return serialWorker{loop: l, tasks: l.startQueue(name)}
	}
	created := newPool(l, concurrency)
	l.startGoroutines(name, concurrency, created.runTasks, created.close)
	return created
}

// Stop discards the callbacks and tasks that have not started, and waits for those that have.
func (l *Loop) Stop() {
	l.mutex.Lock()
	l.isStopped = true
	for _, stop := range l.stopFunctions {
		stop()
	}
	l.mutex.Unlock()
	l.goroutines.Wait()
}

// startGoroutines calls run on count goroutines. stop must make those calls return.
func (l *Loop) startGoroutines(name string, count int, run, stop func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped {
		stop()
		return
	}
	l.stopFunctions = append(l.stopFunctions, stop)
	for range count {
		l.goroutines.Go(func() {
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("worker", name)))
			run()
		})
	}
}

func (l *Loop) startQueue(name string) *callbackQueue {
	started := newCallbackQueue()
	l.startGoroutines(name, 1, started.run, started.close)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queues = append(l.queues, started)
	return started
}

// listSerialThreads returns the threads that run the loop and the serial workers, if the previous call had isTracked.
func (l *Loop) listSerialThreads(isTracked bool) (ids []int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, q := range l.queues {
		if id := q.trackThread(isTracked); id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

type serialWorker struct {
	loop  *Loop
	tasks *callbackQueue
}

func (w serialWorker) Submit(task, completion func()) {
	w.tasks.post(func() {
		task()
		if completion != nil {
			w.loop.callbacks.dispatch(w.tasks.hasCallbacks, completion)
		}
	})
}

func (serialWorker) Expedite() {}
