package host

import (
	"fmt"
	"runtime/debug"
	"sync"
	"time"
)

// maxDispatchDuration is how long the caller of dispatch goes on to run further callbacks.
const maxDispatchDuration = time.Millisecond

// callbackQueue runs callbacks one at a time and in order, on its own goroutine or on that of a caller of dispatch.
// Waking a thread costs more than most callbacks do (journal/latency.md).
//
// Invariant: if callbacks is not empty, isRunning is set or the queue's goroutine has been signalled.
type callbackQueue struct {
	mutex     sync.Mutex
	changed   sync.Cond
	callbacks []func()
	// isRunning is set while one goroutine has the right to run callbacks.
	isRunning bool
	isClosed  bool
	// threadID is the thread on which the running callback has started, or 0. It is set only while tracksThread is.
	threadID     int
	tracksThread bool
}

func newCallbackQueue() *callbackQueue {
	q := &callbackQueue{}
	q.changed.L = &q.mutex
	return q
}

// post never runs a callback.
func (q *callbackQueue) post(callbacks ...func()) {
	q.mutex.Lock()
	if !q.isClosed {
		q.callbacks = append(q.callbacks, callbacks...)
	}
	isIdle := !q.isRunning
	q.mutex.Unlock()
	if isIdle {
		q.changed.Signal()
	}
}

// dispatch is post, but runs the callbacks on the caller's goroutine if no other is running any. It leaves the rest
// to the queue's goroutine once isCallerNeeded, which may be nil, returns true.
func (q *callbackQueue) dispatch(isCallerNeeded func() bool, callbacks ...func()) {
	q.mutex.Lock()
	if !q.isClosed {
		q.callbacks = append(q.callbacks, callbacks...)
	}
	if q.isRunning || q.isClosed {
		q.mutex.Unlock()
		return
	}
	defer crashOnPanic()
	q.isRunning = true
	for startTime := time.Now(); len(q.callbacks) > 0 && time.Since(startTime) < maxDispatchDuration; {
		if isCallerNeeded != nil && isCallerNeeded() {
			break
		}
		q.runNext()
	}
	q.isRunning = false
	needsGoroutine := len(q.callbacks) > 0 || q.isClosed
	q.mutex.Unlock()
	if needsGoroutine {
		q.changed.Signal()
	}
}

func (q *callbackQueue) hasCallbacks() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.callbacks) > 0
}

// crashOnPanic keeps a caller of dispatch, such as an HTTP handler, from recovering from a callback's panic. The node
// would go on with a stopped loop.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

// runNext needs mutex, which it releases during the callback, and isRunning.
func (q *callbackQueue) runNext() {
	callback := q.callbacks[0]
	q.callbacks[0] = nil
	q.callbacks = q.callbacks[1:]
	if q.tracksThread {
		q.threadID = getThreadID()
	}
	q.mutex.Unlock()
	callback()
	q.mutex.Lock()
	q.threadID = 0
}

// trackThread sets tracksThread, and returns threadID.
func (q *callbackQueue) trackThread(tracksThread bool) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tracksThread = tracksThread
	return q.threadID
}

// run is the queue's goroutine. It returns once the queue is closed and no callback is running.
func (q *callbackQueue) run() {
	q.mutex.Lock()
	for q.isRunning || !q.isClosed {
		if q.isRunning || len(q.callbacks) == 0 {
			q.changed.Wait()
			continue
		}
		q.isRunning = true
		q.runNext()
		q.isRunning = false
	}
	q.mutex.Unlock()
}

// close discards the callbacks that have not started.
func (q *callbackQueue) close() {
	q.mutex.Lock()
	q.isClosed = true
	q.callbacks = nil
	q.mutex.Unlock()
	q.changed.Signal()
}
