package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// prefetchedDevice is the device of an entry that a window adds or removes.
type prefetchedDevice struct {
	pool   *pool
	name   string
	hash   store.Hash
	device *device
	// entry is set if the window removes the entry.
	entry *poolEntry
}

func (o *owner) prefetchCharges(charges []charge) {
	if len(charges) < minPrefetchCount {
		return
	}
	p := &o.prefetcher
	for index := range charges {
		switch current := &charges[index]; current.kind {
		case action.KindBind, action.KindUnbind:
			o.nodes.Prefetch(p, current.target)
			o.records[current.record.shard].pods.Prefetch(p, current.record.handle)
		case action.KindAllocate, action.KindRelease:
			o.pools.Prefetch(p, current.target)
			o.records[current.record.shard].entries.Prefetch(p, current.record.handle)
		}
	}
	p.Flush()
	devices := o.prefetchedDevices[:0]
	for index := range charges {
		switch current := &charges[index]; current.kind {
		case action.KindBind, action.KindUnbind:
			target := o.nodes.Get(current.target)
			target.counters.PrefetchRows(p)
			prefetchSlot(p, &target.pods, current.kind == action.KindBind, o.getPod(current.record).Header.ownerSlot)
		case action.KindAllocate, action.KindRelease:
			record, target := o.getEntry(current.record), o.pools.Get(current.target)
			next := prefetchedDevice{pool: target, name: record.Key(), hash: store.HashKey(record.Key())}
			next.entry = prefetchSlot(p, &target.entries, current.kind == action.KindAllocate, record.Header.ownerSlot)
			target.devices.PrefetchIndexHeader(p)
			target.counters.PrefetchIndexHeader(p)
			devices = append(devices, next)
		}
	}
	p.Flush()
	prefetchDevices(p, devices)
	clear(devices)
	o.prefetchedDevices = devices
}

// prefetchSlot prefetches the slot that a charge takes, or prefetches and returns the one that it frees.
// slot is not valid yet if the same window adds the record.
func prefetchSlot[T any](p *store.Prefetcher, slab *store.Slab[T], isAdded bool, slot uint32) *T {
	if isAdded || slab.Len() == 0 {
		slab.PrefetchFree(p)
		return nil
	}
	store.Prefetch(p, slab.Get(slot))
	return slab.Get(slot)
}

func prefetchDevices(p *store.Prefetcher, devices []prefetchedDevice) {
	for index := range devices {
		devices[index].pool.devices.PrefetchIndex(p, devices[index].hash)
	}
	p.Flush()
	for index := range devices {
		current := &devices[index]
		if row, found := current.pool.devices.PrefetchRow(p, current.hash, current.name); found {
			current.device = current.pool.devices.Get(row)
		}
		if current.entry != nil {
			store.Prefetch(p, current.pool.entries.Get(current.entry.previous))
			store.Prefetch(p, current.pool.entries.Get(current.entry.next))
		}
	}
	p.Flush()
	for index := range devices {
		if current := &devices[index]; current.device != nil {
			current.device.counters.PrefetchRows(p)
			for name := range current.device.consumes.all() {
				current.pool.counters.PrefetchIndex(p, store.HashKey(name))
			}
		}
	}
	p.Flush()
	for index := range devices {
		if current := &devices[index]; current.device != nil {
			for name := range current.device.consumes.all() {
				current.pool.counters.PrefetchRow(p, store.HashKey(name), name)
			}
		}
	}
	p.Flush()
}
