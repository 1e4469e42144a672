package ledger

import (
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// workspace holds the workers and the queues of one call of Apply. It keeps nothing of a ledger between calls, so all
// ledgers share a few, which stay in the CPU cache.
type workspace struct {
	// These have one element for each worker of the current batch. Their capacity keeps the unused ones.
	resolvers     []*resolver
	tenantLedgers []*tenantLedger
	owners        []*owner
	// operations and charges hold the router's messages.
	operations outbox[operation]
	charges    outbox[charge]
	// lookups holds one element for each action of the batch, or for each body of a snapshot's current window.
	lookups []lookup
	// entryPools holds the pool of each entry of the batch's allocates.
	entryPools []uint32
	// claimsBefore and claimsAfter are buffers of setListings.
	claimsBefore, claimsAfter []store.Handle
	// prefetchedNamespaces and prefetchedListings are buffers of prefetchReferences.
	prefetchedNamespaces []uint32
	prefetchedListings   []store.Handle
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// resizeSlice sets the length of a slice, and keeps the elements in its capacity.
func resizeSlice[S ~[]E, E any](slice *S, length int) {
	*slice = slices.Grow((*slice)[:0], length)[:length]
}

// bindWorkers gives each stage workerCount workers on shared.
func (w *workspace) bindWorkers(shared *state, workerCount int) {
	resizeSlice(&w.resolvers, workerCount)
	resizeSlice(&w.tenantLedgers, workerCount)
	resizeSlice(&w.owners, workerCount)
	resizeSlice(&w.operations, workerCount)
	resizeSlice(&w.charges, workerCount)
	for index := range workerCount {
		if w.owners[index] == nil {
			w.resolvers[index], w.tenantLedgers[index], w.owners[index] = new(resolver), new(tenantLedger), new(owner)
			// Each send writes a queue's length. This capacity fills whole cache lines, which no other worker shares.
			w.tenantLedgers[index].charges = make(outbox[charge], 16)
		}
		w.resolvers[index].state, w.tenantLedgers[index].state, w.owners[index].state = shared, shared, shared
		resizeSlice(&w.tenantLedgers[index].charges, workerCount)
	}
}

// unbindWorkers drops the references to a ledger, so that the pool does not keep it alive.
func (w *workspace) unbindWorkers() {
	for index, sender := range w.tenantLedgers {
		w.resolvers[index].state, sender.state, sender.tenantRecords, w.owners[index].state = nil, nil, nil, nil
	}
}
