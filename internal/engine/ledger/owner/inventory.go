package owner

import (
	"cmp"
	"iter"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Sizes for the ledger's byte count, besides names and amounts. A republish includes its share of the drift index.
const (
	deviceBytes    = 128
	republishBytes = 320
	unitBytes      = 32
)

// node is a node that is known, or that a live pod names.
type node struct {
	counters counter.Table
	pods     store.Slots[store.Handle]
	tenant   offheap.Text
	// isDeleted implies isKnown. definition is zero unless isKnown is set.
	isKnown, isDeleted bool
	// awaitsLimits is set if a request has been unchecked since the newest put_node.
	awaitsLimits bool
	// lastStaleStamp is the newest stamp that a pod of the node's predecessor can have, or 0 if it got its UID without pods.
	lastStaleStamp batch.Stamp
	definition     nodeDefinition
}

// nodeDefinition is the newest put_node. Its tenant is node.tenant.
type nodeDefinition struct {
	uid      offheap.Text
	capacity packedText
	// withdrawn has the last limits of the resources without a unit that were in use when a put_node omitted them.
	withdrawn packedText
	// retained is empty, or a list that records.Writer has written.
	retained      offheap.Text
	labels, units store.Labels
	byteCount     int64
}

// packedText is an interned amount.Packed.
type packedText struct{ offheap.Text }

func (t packedText) get() amount.Packed { return amount.Packed(t.String()) }

// pool is a pool that is known, or that a live entry names.
type pool struct {
	counters counter.Table
	devices  store.Table[device]
	entries  store.Slab[poolEntry]
	// adminCount is the number of admin entries.
	adminCount int
	// inferredDeviceCount is the number of devices whose inference is not rules.NoRename.
	inferredDeviceCount int
	// freezeCount equals batch.Context.FreezeCount unless a frozen view may share the pool's tables.
	freezeCount        uint64
	isKnown, isDeleted bool
	// isAwaited reports that the pool is known, but only from incomplete put_pools.
	isAwaited bool
	// isProvisional is that of the newest put_pool with an inventory.
	isProvisional bool
	// republishes holds, by device index, what republishes have done to held devices. The slices are immutable, and an
	// api.EffectDropped is the last element.
	republishes offheap.PinnedMap[uint32, []deviceRepublish]
	// convertedShares holds, by slot, the amounts of the shares whose counters have changed name or unit since they were stated.
	convertedShares offheap.PinnedMap[uint32, amount.Packed]
	// capacityRenames holds, by index, the renames of each held device that its shares have followed. A change replaces the slice.
	capacityRenames offheap.PinnedMap[uint32, []counter.Rename]
	// formerCosts holds, by name, what each omitted device consumed of the charged counters for which the last put_pool had no limit or no device.
	formerCosts offheap.PinnedMap[string, amount.Packed]
	// formerCostCounts holds, by counter, the number of formerCosts that name it. No frozen view reads it.
	formerCostCounts offheap.PinnedMap[string, int]
	// pendingRenames holds the new name of each charged counter that devices have replaced while it was still listed.
	pendingRenames offheap.PinnedMap[string, pendingRename]
	tenant, node   offheap.Text
	units          store.Labels
	// drifts indexes the republishes by counter. No frozen view reads it.
	drifts offheap.PinnedMap[string, *drift]
}

// device is a device that is listed, held, or named by a pending entry.
type device struct {
	// consumes is the newest published cost. While the device is held, frozen is the cost that it is charged.
	consumes, frozen packedText
	// heldStamp and heldOrdinal are the position at which the device gained its first hold.
	heldStamp   batch.Stamp
	heldOrdinal uint32
	// firstEntry is the oldest of the entryCount non-admin entries. Between changes they are all holds or all pending.
	firstEntry, entryCount    uint32
	holdCount, exclusiveCount uint32
	// firstCounter is the probable index in pool.counters of the first counter of consumes.
	firstCounter uint32
	mask         rules.Mask
	// isListed reports that the newest put_pool lists the device.
	isListed, isShareable bool
	// isTouched reports that the device is in Worker.touchedDevices.
	isTouched bool
	// inference is rules.NoRename unless the device is held and not listed. Only Worker.setInference writes it.
	inference rules.RenameInference
	// counters is nil until the device has a capacity or a share, which most never have.
	counters *counter.Table
}

// noCounters is never written.
var noCounters counter.Table

// getCounters returns a table to which no counter may be added.
func (d *device) getCounters() *counter.Table { return cmp.Or(d.counters, &noCounters) }

func (d *device) ensureCounters(heap *offheap.Heap) *counter.Table {
	if d.counters == nil {
		d.counters = offheap.New[counter.Table](heap)
	}
	return d.counters
}

// isAvailable reports whether a new entry becomes a hold. A held device counts as still listed.
func (d *device) isAvailable() bool { return d.isListed || d.holdCount > 0 }

// getHolder returns a held device, which is at index, as the holder of its pool's counters.
func (d *device) getHolder(index uint32) counter.Holder {
	return counter.Holder{Stamp: d.heldStamp, Ordinal: d.heldOrdinal, Slot: index}
}

// entryState is the effect of an entry on its device. The values are stored.
type entryState uint8

const (
	entryPending entryState = iota
	entryExclusive
	entryShare
	entryAdmin
)

// poolEntry is the counter owner's side of an entry. The non-admin entries of a device form a circular list.
type poolEntry struct {
	record                 batch.RecordRef
	device, previous, next uint32
	mask                   rules.Mask
	state                  entryState
}

// deviceRepublish is a republish that dropped a held device, changed its sharing, or repriced it on one counter.
// Its Version is a batch.Stamp.
type deviceRepublish struct {
	api.Republish
	counter string
}

func countHeaderBytes(nodeName string, units action.Units) int64 {
	count := len(nodeName)
	for _, unit := range units {
		count += unitBytes + len(unit.Key)
	}
	return int64(count)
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

// getNewestEntry returns the index of the last entry of a device that has one.
func (p *pool) getNewestEntry(listed *device) uint32 {
	return p.entries.Get(listed.firstEntry).previous
}

// linkEntry adds a pending entry to the end of a device's list and returns its index.
func (p *pool) linkEntry(heap *offheap.Heap, record batch.RecordRef, deviceIndex uint32) uint32 {
	slot := p.entries.Add(heap, poolEntry{record: record, device: deviceIndex})
	added, target := p.entries.Get(slot), p.devices.Get(deviceIndex)
	target.entryCount++
	if target.entryCount == 1 {
		target.firstEntry = slot
		added.previous = slot
	}
	first := p.entries.Get(target.firstEntry)
	added.previous = first.previous
	added.next = target.firstEntry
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
	target.entryCount--
	if target.firstEntry == slot {
		target.firstEntry = removed.next
	}
	p.entries.Remove(slot)
}
