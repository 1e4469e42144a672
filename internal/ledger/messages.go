package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// maxRetainedMessages bounds the capacity that a queue keeps after a snapshot has grown it.
const maxRetainedMessages = 4 * maxSegmentSize

// position tags a message with its rank in version order: the index of its action in the batch, and an ordinal
// that counts the objects, entries and devices within that action.
type position struct{ actionIndex, ordinal uint32 }

func (p position) getSortKey() uint64 { return uint64(p.actionIndex)<<32 | uint64(p.ordinal) }

// operation is a message from the router to a tenant ledger.
type operation struct {
	position
	kind action.Kind
	// isListed reports that a live pod lists the claim of an allocate.
	isListed bool
	tenant   uint32
	// object is the pod or claim, and slot its index in tenant.records.
	object store.Handle
	slot   uint32
	// target is the node of a bind, or the offset of an allocate's pools in segment.entryPools.
	target uint32
	// body is set for bind, allocate and put_quota.
	body action.Body
}

// charge is a message to a counter owner. A tenant ledger sends one for each pod (bind, unbind) and each claim entry
// (allocate, release) that it adds or removes. The router sends the puts and deletes of nodes and pools.
type charge struct {
	position
	kind action.Kind
	// isRestated reports that the pod of a bind was on the node already.
	isRestated bool
	// isRemovalOnly is accountant.isRemovalOnly.
	isRemovalOnly bool
	// target is the node or pool.
	target uint32
	record recordRef
	// body is set for put_node and put_pool.
	body action.Body
}

// outbox holds one queue of messages for each worker of the next stage.
type outbox[M any] [][]M

// send queues message for the shard that owns the tenant, node or pool at index.
func (o outbox[M]) send(index uint32, message M) {
	queue := &o[getShard(index, len(o))]
	if len(*queue) == cap(*queue) {
		// append grows a large slice by a quarter, which would copy a snapshot's messages four times.
		*queue = slices.Grow(*queue, len(*queue)+1)
	}
	*queue = append(*queue, message)
}

// reset empties the queues and drops their references to the batch.
func (o outbox[M]) reset() {
	for shard := range o {
		clear(o[shard])
		truncateQueue(&o[shard])
	}
}

// truncateQueue empties a queue, and releases its memory if it is unusually large.
func truncateQueue[M any](queue *[]M) {
	if *queue = (*queue)[:0]; cap(*queue) > maxRetainedMessages {
		*queue = nil
	}
}

// getShard returns the shard that owns the tenant, node or pool at index.
func getShard(index uint32, shardCount int) uint32 { return index % uint32(shardCount) }

// segment holds the messages of consecutive actions on their way through the stages.
type segment struct {
	operations outbox[operation]
	// entryPools holds the pool of each entry of the allocates.
	entryPools []uint32
	// inventory holds the charges from the router, and charges[i] those from tenant ledger i.
	inventory outbox[charge]
	charges   []outbox[charge]
}

// newSegment returns a segment for workerCount tenant ledgers and as many counter owners.
func newSegment(workerCount int) *segment {
	created := &segment{operations: make(outbox[operation], workerCount), inventory: make(outbox[charge], workerCount)}
	for range workerCount {
		created.charges = append(created.charges, make(outbox[charge], workerCount))
	}
	return created
}

func (s *segment) reset() {
	s.operations.reset()
	s.inventory.reset()
	for _, charges := range s.charges {
		charges.reset()
	}
	truncateQueue(&s.entryPools)
}
