package batch

import (
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// NoAction is an action index that no action has.
const NoAction = math.MaxUint32

// Position tags a message with its rank in version order: the index of its action in the batch, and an ordinal that
// counts the objects, entries and devices within that action.
type Position struct{ ActionIndex, Ordinal uint32 }

// GetSortKey returns a number that rises with the position.
func (p Position) GetSortKey() uint64 { return uint64(p.ActionIndex)<<32 | uint64(p.Ordinal) }

// Origin is the action and the ordinal that added a charge. The stamp is split, because the alignment of an int64 would add
// padding to a record.
type Origin struct{ stampHigh, stampLow, Ordinal uint32 }

// NewOrigin returns the origin of a charge that the action at stamp adds.
func NewOrigin(stamp Stamp, ordinal uint32) Origin {
	return Origin{uint32(stamp >> 32), uint32(stamp), ordinal}
}

// GetStamp returns the action.
func (o Origin) GetStamp() Stamp { return int64(o.stampHigh)<<32 | int64(o.stampLow) }

// Kind is the type of a message. The frequent kinds come first.
type Kind uint8

// The kinds. As a Charge, the first four add or remove one pod or one entry.
const (
	Bind Kind = iota
	Unbind
	Allocate
	Release
	// PutQuota and FinishClaim go to a tenant ledger. FinishClaim evaluates a claim that a transaction allocated.
	PutQuota
	FinishClaim
	// AdoptPod and AdoptClaim move an object to its new tenant. As a Charge, AdoptClaim replaces the record of an entry.
	AdoptPod
	AdoptClaim
	// StartResize and FinishResize are consecutive charges, with the old and the new record of an entry whose amounts change.
	StartResize
	FinishResize
	// These go to a counter owner.
	PutNode
	DeleteNode
	PutPool
	DeletePool
	Reject
	kindCount
)

// Flags qualifies a message.
type Flags uint8

// The flags.
const (
	// Compound marks a message of a snapshot or transaction, whose later changes can undo earlier ones.
	// Any other action adds its charges after its removals and new limits, which allows shortcuts.
	Compound Flags = 1 << iota
	// RemovalOnly marks a message of an unbind or release that is an action by itself.
	RemovalOnly
	// Restated marks the charge of a pod that was on its node before the action.
	Restated
	// Admitted and Existing are the fields of the same names in action.Bind.
	Admitted
	Existing
	// Unchanged marks the charges of a pod whose record is replaced only because its traits or tenant changed.
	Unchanged
	// Deferred marks a change that a tracker has held back, such as the deletion of a retained pool.
	Deferred
)

// Has reports whether f includes flag.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// PodTraits is what the rules need to know of a pod besides its node and requests. The values are stored.
type PodTraits uint8

// The traits. A pod has at most one of the first two.
const (
	IngressOpen PodTraits = 1 << iota
	IngressClosed
	// Untrusted marks a pod of an adoptable namespace that has no tenant and is not infrastructure.
	Untrusted
	AllPodTraits = 1<<iota - 1
)

// Operation is a message from the router to a tenant ledger.
type Operation struct {
	Position
	Kind   Kind
	Flags  Flags
	Tenant uint32
	// Object is the pod or claim.
	Object store.Handle
	// Target is the offset of an Allocate's pools in Segment.EntryPools, or the record that Object replaces, if any.
	Target uint32
	// Body is set for Allocate and PutQuota.
	Body action.Body
}

// RecordRef locates the record of an entry in the tenant ledgers. That of a pod is the router's, and has no Shard.
type RecordRef struct {
	Shard  uint32
	Handle store.Handle
}

// Charge is a message to a counter owner. A tenant ledger sends one for each pod and each entry that it adds or
// removes. The router sends those on nodes and pools.
type Charge struct {
	Position
	Kind  Kind
	Flags Flags
	// Target is the node or pool.
	Target uint32
	Record RecordRef
	// Body is set for PutNode, PutPool and Reject.
	Body action.Body
}

// Segment holds the router's messages for a run of consecutive changes.
type Segment struct {
	Operations Outbox[Operation]
	Charges    Outbox[Charge]
	// EntryPools holds the pool of each entry of the segment's allocates.
	EntryPools []uint32
	// OpenAction is the index of the last action if later segments continue it, and otherwise NoAction.
	OpenAction uint32
}

// CountMessages returns the number of operations and charges.
func (s *Segment) CountMessages() (count int) {
	for worker := range s.Operations {
		count += len(s.Operations[worker]) + len(s.Charges[worker])
	}
	return count
}

// Outbox holds one queue of messages for each worker of the next stage.
type Outbox[M any] [][]M

// Send queues message for the worker that serves the tenant, node or pool at index.
func (o Outbox[M]) Send(index uint32, message M) {
	queue := &o[GetShard(index, len(o))]
	if len(*queue) == cap(*queue) {
		// append grows a large slice by a quarter, which would copy its messages four times.
		*queue = slices.Grow(*queue, len(*queue)+1)
	}
	*queue = append(*queue, message)
}

// Reset empties a queue and drops its references to the batch.
func (o Outbox[M]) Reset(worker int) {
	clear(o[worker])
	store.Truncate(&o[worker])
}

// GetShard returns the shard that owns the tenant, node or pool at index.
func GetShard(index uint32, shardCount int) uint32 { return index % uint32(shardCount) }

// WindowSize is the number of messages that a stage prefetches together.
//
// With a large state, an action's time goes to dependent cache misses. So each stage works in windows, and first
// prefetches what the window will read, one level of pointers at a time for all its messages. The prefetch code only
// reads, and no result depends on it. journal/ledger-speed.md has the measurements.
const WindowSize = 128

// Groups holds the indexes of a window's messages by kind, so that no prefetch pass branches on the kind.
type Groups struct {
	counts  [kindCount]uint8
	indexes [kindCount][WindowSize]uint8
}

// Reset empties the groups.
func (g *Groups) Reset() { clear(g.counts[:]) }

// Add adds the message at index.
func (g *Groups) Add(kind Kind, index int) {
	g.indexes[kind][g.counts[kind]] = uint8(index)
	g.counts[kind]++
}

// ListIndexes returns the indexes of the messages of one kind.
func (g *Groups) ListIndexes(kind Kind) []uint8 { return g.indexes[kind][:g.counts[kind]] }
