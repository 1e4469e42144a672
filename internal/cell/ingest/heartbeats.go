package ingest

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	// heartbeatsPerPass heartbeats cost the loop about half a millisecond, up to the publication of their results.
	heartbeatsPerPass = 32
	// maxHeartbeatDelay ends the wait on a saturated loop, whose passes are too rare for all heartbeats. It is well below
	// the age at which a source counts as silent, and the second after which a client drops a heartbeat.
	maxHeartbeatDelay = 400 * time.Millisecond
)

// HeartbeatQueue admits the requests that have only heartbeats a few at a time, each time behind the callbacks that are
// queued on the loop. No alert waits for a heartbeat, but those of 10,000 agents that arrive together would occupy the loop
// for 150 ms, ahead of every action (journal/many-clusters.md). Its methods must be called on the loop.
//
// Invariant: a call of runPass is posted exactly while waiting is not empty.
type HeartbeatQueue struct {
	platform platform.Platform
	submit   func(*Request, func(error))
	waiting  []waitingHeartbeats
}

type waitingHeartbeats struct {
	request  *Request
	done     func(error)
	queuedAt time.Duration
}

// NewHeartbeatQueue returns an empty queue that passes its requests to submit, in order.
func NewHeartbeatQueue(environment platform.Platform, submit func(request *Request, done func(error))) *HeartbeatQueue {
	return &HeartbeatQueue{platform: environment, submit: submit}
}

// AddRequest queues a request that arrived at the monotonic time receivedAt.
func (q *HeartbeatQueue) AddRequest(request *Request, receivedAt time.Duration, done func(error)) {
	if len(q.waiting) == 0 {
		q.platform.Loop.Post(q.runPass)
	}
	q.waiting = append(q.waiting, waitingHeartbeats{request, done, receivedAt})
}

func (q *HeartbeatQueue) runPass() {
	now, takenCount := q.platform.Clock.Elapsed(), 0
	for count := 0; takenCount < len(q.waiting); takenCount++ {
		next := &q.waiting[takenCount]
		if count >= heartbeatsPerPass && now-next.queuedAt < maxHeartbeatDelay {
			break
		}
		count += next.request.actionCount
		q.submit(next.request, next.done)
	}
	clear(q.waiting[:takenCount])
	if q.waiting = q.waiting[takenCount:]; len(q.waiting) > 0 {
		q.platform.Loop.Post(q.runPass)
	}
}
