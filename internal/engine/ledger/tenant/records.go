package tenant

import (
	"iter"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Records is the part of the stage's state that the counter owners may read, while no tenant ledger runs.
// A record that a charge refers to stays readable until Reclaim, even if a later operation has removed it.
type Records struct {
	directory *router.Directory
	shards    []shard
}

// entryRecord is one entry of a claim, with the device name as the key and the packed amounts as the value.
// Only next and ownerSlot are ever written.
type entryRecord struct {
	origin      batch.Origin
	claim, next store.Handle
	pool        uint32
	ownerSlot   uint32
}

// The flags of an entryRecord.
const (
	adminFlag uint8 = 1 << iota
	exclusiveFlag
)

func newEntryFlags(isAdmin, isExclusive bool) (flags uint8) {
	if isAdmin {
		flags |= adminFlag
	}
	if isExclusive {
		flags |= exclusiveFlag
	}
	return flags
}

// Entry is the read-only record of an entry.
type Entry struct{ record *store.Record[entryRecord] }

// GetClaim returns the handle of the entry's claim in the router.Directory.
func (e Entry) GetClaim() store.Handle { return e.record.Header.claim }

// GetPool returns the index of the entry's pool.
func (e Entry) GetPool() uint32 { return e.record.Header.pool }

// GetDevice returns the name of the device. It is valid until Reclaim.
func (e Entry) GetDevice() string { return e.record.Key() }

// GetStamp returns the action that added the entry.
func (e Entry) GetStamp() batch.Stamp { return e.record.Header.origin.GetStamp() }

// IsAdmin returns action.Entry.Admin.
func (e Entry) IsAdmin() bool { return e.record.Flags&adminFlag != 0 }

// IsExclusive returns action.Entry.Exclusive, as it was when the entry was added.
func (e Entry) IsExclusive() bool { return e.record.Flags&exclusiveFlag != 0 }

// GetOwnerSlot returns the one field that the counter owner of the pool owns.
func (e Entry) GetOwnerSlot() *uint32 { return &e.record.Header.ownerSlot }

// GetHolder returns the entry as the holder at slot, with its amounts.
func (e Entry) GetHolder(slot uint32) (counter.Holder, amount.Packed) {
	return counter.NewHolder(e.record.Header.origin, slot), amount.Packed(e.record.Value())
}

func (r *Records) getShard(tenantIndex uint32) uint32 {
	return batch.GetShard(tenantIndex, len(r.shards))
}

// GetEntry returns the record of an entry.
func (r *Records) GetEntry(ref batch.RecordRef) Entry {
	return Entry{r.shards[ref.Shard].entries.Get(ref.Handle)}
}

// PrefetchEntry queues the record of an entry.
func (r *Records) PrefetchEntry(p *store.Prefetcher, ref batch.RecordRef) {
	r.shards[ref.Shard].entries.Prefetch(p, ref.Handle)
}

// IterateEntries iterates over the entries of a live claim. Its tenant ledger changes that list as it goes, so a counter
// owner may call this only between batches.
func (r *Records) IterateEntries(claim store.Handle) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		entries := &r.shards[r.getShard(r.directory.GetTenant(router.Claim, claim))].entries
		for handle := *r.directory.GetFirstEntry(claim); handle != 0; handle = entries.Get(handle).Header.next {
			if !yield(Entry{entries.Get(handle)}) {
				return
			}
		}
	}
}
