package fleet

import (
	"context"
	"sync"
	"time"
)

const assignmentTimeout = 10 * time.Second

// AssignmentQueue runs one assignment at a time, so that each sees the load that the previous one has added. The requests
// that arrive meanwhile share the next. It is safe for concurrent use.
type AssignmentQueue struct {
	mover *Mover

	mutex sync.Mutex
	// last is the newest batch, or nil.
	last *assignmentBatch
}

type assignmentBatch struct {
	// clusters and isStarted are guarded by the mutex of the queue.
	clusters  []string
	isStarted bool
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// NewAssignmentQueue returns an empty queue.
func NewAssignmentQueue(mover *Mover) *AssignmentQueue { return &AssignmentQueue{mover: mover} }

// AssignClusters is Mover.AssignClusters. The assignment goes on if ctx ends: a hedged request is cancelled as soon as
// another node answers, which would leave the directory without the record.
func (q *AssignmentQueue) AssignClusters(ctx context.Context, clusters []string) error {
	batch := q.joinBatch(clusters)
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinBatch gives a request that exceeds maxBatchMoves a batch of its own, so that its refusal affects no other.
func (q *AssignmentQueue) joinBatch(clusters []string) *assignmentBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous := q.last; previous == nil || previous.isStarted || len(previous.clusters)+len(clusters) > maxBatchMoves {
		q.last = &assignmentBatch{done: make(chan struct{})}
		go q.runBatch(q.last, previous)
	}
	q.last.clusters = append(q.last.clusters, clusters...)
	return q.last
}

func (q *AssignmentQueue) runBatch(batch, previous *assignmentBatch) {
	defer close(batch.done)
	// The timeout includes the wait, so that the queue stays short while the cell has no quorum.
	ctx, cancel := context.WithTimeout(context.Background(), assignmentTimeout)
	defer cancel()
	if previous != nil {
		<-previous.done
	}
	q.mutex.Lock()
	batch.isStarted = true
	q.mutex.Unlock()
	batch.err = q.mover.AssignClusters(ctx, batch.clusters)
}
