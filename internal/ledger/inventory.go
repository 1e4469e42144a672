package ledger

import (
	"iter"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// node is a node that is known, or that a live pod names.
type node struct {
	counters counterTable
	pods     store.Slab[recordRef]
	tenant   string
	// definition is nil while the node is unknown.
	definition *action.PutNode
	isDeleted  bool
}

// pool is a pool that is known, or that a live entry names.
type pool struct {
	counters counterTable
	devices  store.Table[device]
	entries  store.Slab[poolEntry]
	// adminCount is the number of admin entries.
	adminCount int
	// freezeCount equals state.freezeCount unless a frozen view may share the pool's tables.
	freezeCount uint64
	// changeIndex is the index in owner.poolChanges plus 1, or 0 if the current action has not touched the pool.
	changeIndex        uint32
	isKnown, isDeleted bool
	// republishes holds, by device index, what republishes have done to held devices. The slices are immutable.
	republishes  map[uint32][]deviceRepublish
	tenant, node string
	units        action.Units
}

// device is a device that is listed, held, or named by a pending entry.
type device struct {
	// consumes is the newest published cost. While the device is held, frozen is the cost that it is charged.
	consumes, frozen packedAmounts
	// heldVersion and heldOrdinal are the position at which the device gained its first hold.
	heldVersion int64
	heldOrdinal uint32
	// firstEntry is the oldest of the entryCount non-admin entries. They are all holds or all pending.
	firstEntry, entryCount    uint32
	holdCount, exclusiveCount uint32
	// changeIndex is the index in owner.deviceChanges plus 1, or 0 if the current action has not touched the device.
	changeIndex uint32
	// firstCounter is the probable index in pool.counters of the first counter of consumes.
	firstCounter uint32
	// isListed reports that the newest put_pool lists the device.
	isListed, isShareable bool
	counters              counterTable
}

// isAvailable reports whether a new entry becomes a hold. A held device counts as still listed.
func (d *device) isAvailable() bool { return d.isListed || d.holdCount > 0 }

func (d *device) hasConflict() bool { return d.holdCount >= 2 && d.exclusiveCount >= 1 }

// entryState is the effect of an entry on its device. The values are stored in checkpoints.
type entryState uint8

const (
	entryPending entryState = iota
	entryExclusive
	entryShare
	entryAdmin
)

// poolEntry is the counter owner's side of an entryRecord. The entries of a device form a circular list.
type poolEntry struct {
	record                 recordRef
	device, previous, next uint32
	state                  entryState
}

// deviceRepublish is a republish that dropped a held device, changed its sharing, or repriced it on one counter.
type deviceRepublish struct {
	api.Republish
	counter string
}

// setConsumes sets the published cost of a device.
func (p *pool) setConsumes(target *device, consumes packedAmounts) {
	target.consumes = store.Intern(consumes)
	for name := range consumes.all() {
		target.firstCounter, _ = p.counters.Find(name)
		break
	}
}

// iterateEntries iterates over the indexes of a device's entries, oldest first.
func (p *pool) iterateEntries(listed *device) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		slot := listed.firstEntry
		for range listed.entryCount {
			if !yield(slot) {
				return
			}
			slot = p.entries.Get(slot).next
		}
	}
}

// linkEntry adds a pending entry to the end of a device's list and returns its index.
func (p *pool) linkEntry(record recordRef, deviceIndex uint32) uint32 {
	slot := p.entries.Add(poolEntry{record: record, device: deviceIndex})
	added, target := p.entries.Get(slot), p.devices.Get(deviceIndex)
	if target.entryCount++; target.entryCount == 1 {
		target.firstEntry, added.previous, added.next = slot, slot, slot
		return slot
	}
	first := p.entries.Get(target.firstEntry)
	added.previous, added.next = first.previous, target.firstEntry
	p.entries.Get(first.previous).next = slot
	first.previous = slot
	return slot
}

// unlinkEntry removes a non-admin entry.
func (p *pool) unlinkEntry(slot uint32) {
	removed := p.entries.Get(slot)
	target := p.devices.Get(removed.device)
	p.entries.Get(removed.previous).next = removed.next
	p.entries.Get(removed.next).previous = removed.previous
	if target.entryCount--; target.firstEntry == slot {
		target.firstEntry = removed.next
	}
	p.entries.Remove(slot)
}
