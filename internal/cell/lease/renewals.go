package lease

import (
	"context"
	"sync"

	"github.com/to-harbor/plimsoll/api"
)

const (
	// maxOpenBatches is the number of uncommitted commands beyond which renewals share one.
	maxOpenBatches = 4
	// maxBatchBytes keeps a command within the limit of the control log even if JSON escapes every byte.
	maxBatchBytes = 128 << 10
	// renewalOverheadBytes is about the size of a renewal besides its strings.
	renewalOverheadBytes = 64
)

// renewalQueue commits the renewals of many clusters in one command. Each agent renews twice a second, and a command costs
// the event loop of every node as much as a few dozen actions do (journal/many-clusters.md).
//
// A renewal has a generation above 0, so it never adds a lease, and the order within a command does not matter.
type renewalQueue struct {
	// slots has a token for each uncommitted command.
	slots chan struct{}
	mutex sync.Mutex
	// filling is the batch that takes further renewals, or nil.
	filling *renewalBatch
}

// renewalBatch is proposed by the caller that has created it.
type renewalBatch struct {
	leases    map[string]api.Lease
	byteCount int
	// err and isAbandoned, which says that the context of the creator has ended first, are valid once done is closed.
	err         error
	isAbandoned bool
	done        chan struct{}
}

// commit returns once the local node has applied request. After an error request may still take effect.
func (q *renewalQueue) commit(ctx context.Context, proposer Proposer, cluster string, request api.Lease) error {
	batch, isCreated := q.addRenewal(cluster, request)
	if isCreated {
		batch.err = q.proposeBatch(ctx, proposer, batch)
		batch.isAbandoned = batch.err != nil && ctx.Err() != nil
		close(batch.done)
		return batch.err
	}
	select {
	case <-batch.done:
		if batch.isAbandoned && ctx.Err() == nil {
			// A repeated swap has no effect.
			return q.commit(ctx, proposer, cluster, request)
		}
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *renewalQueue) addRenewal(cluster string, request api.Lease) (batch *renewalBatch, isCreated bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if batch = q.filling; batch != nil {
		_, isCreated = batch.leases[cluster]
	}
	if isCreated = isCreated || batch == nil || batch.byteCount >= maxBatchBytes; isCreated {
		batch = &renewalBatch{leases: map[string]api.Lease{}, done: make(chan struct{})}
		q.filling = batch
	}
	batch.leases[cluster] = request
	batch.byteCount += renewalOverheadBytes + len(cluster) + len(request.Holder) + len(request.Cursor) + len(request.Note)
	return batch, isCreated
}

func (q *renewalQueue) proposeBatch(ctx context.Context, proposer Proposer, batch *renewalBatch) error {
	select {
	case q.slots <- struct{}{}:
		defer func() { <-q.slots }()
	case <-ctx.Done():
	}
	q.mutex.Lock()
	if q.filling == batch {
		q.filling = nil
	}
	q.mutex.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return proposer.Propose(ctx, MachineName, document{Leases: batch.leases}.encode())
}
