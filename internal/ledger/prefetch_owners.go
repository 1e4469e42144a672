package ledger

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// prefetchedDevice is the device of an entry that a window adds or removes.
type prefetchedDevice struct {
	pool   *pool
	device *device
	// entry is set if the window removes the entry, and otherwise name and hash are.
	entry *poolEntry
	name  string
	hash  store.Hash
}

func (o *owner) prefetchCharges(window []charge) {
	p, groups := &o.prefetcher, &o.groups
	clear(groups.counts[:])
	for index := range window {
		groups.add(window[index].kind, index)
	}
	for _, kind := range [...]action.Kind{action.KindAllocate, action.KindRelease} {
		for _, index := range groups.listIndexes(kind) {
			current := &window[index]
			p.AddRange(unsafe.Pointer(o.pools.Get(current.target)), unsafe.Offsetof(pool{}.node))
			o.records[current.record.shard].entries.Prefetch(p, current.record.handle)
		}
	}
	for _, kind := range [...]action.Kind{action.KindBind, action.KindUnbind} {
		for _, index := range groups.listIndexes(kind) {
			current := &window[index]
			p.AddRange(unsafe.Pointer(o.nodes.Get(current.target)), unsafe.Offsetof(node{}.definition))
			o.records[current.record.shard].pods.Prefetch(p, current.record.handle)
		}
	}
	p.Flush()
	added, removed := o.prefetchPoolTables(window)
	o.prefetchNodeTables(window)
	p.Flush()
	prefetchDevices(p, added, removed)
	for _, current := range o.prefetchedDevices {
		if current.device != nil {
			current.device.counters.PrefetchRows(p)
			if current.device.consumes != "" {
				current.pool.counters.PrefetchPair(p, current.device.firstCounter)
				store.PrefetchName(p, string(current.device.consumes))
			}
		}
	}
	p.Flush()
	clear(o.prefetchedDevices)
}

func (o *owner) prefetchNodeTables(window []charge) {
	p := &o.prefetcher
	for _, index := range o.groups.listIndexes(action.KindBind) {
		target := o.nodes.Get(window[index].target)
		target.counters.PrefetchRows(p)
		target.pods.PrefetchFree(p)
	}
	for _, index := range o.groups.listIndexes(action.KindUnbind) {
		target := o.nodes.Get(window[index].target)
		// ownerSlot is still 0 if the same window adds the record.
		if target.counters.PrefetchRows(p); target.pods.Len() > 0 {
			store.Prefetch(p, target.pods.Get(o.getPod(window[index].record).Header.ownerSlot))
		}
	}
}

// prefetchPoolTables fills prefetchedDevices, and returns its two parts.
func (o *owner) prefetchPoolTables(window []charge) (added, removed []prefetchedDevice) {
	p, devices := &o.prefetcher, o.prefetchedDevices[:0]
	for _, index := range o.groups.listIndexes(action.KindAllocate) {
		target, name := o.pools.Get(window[index].target), o.getEntry(window[index].record).Key()
		target.entries.PrefetchFree(p)
		target.devices.PrefetchIndexHeader(p)
		devices = append(devices, prefetchedDevice{pool: target, name: name, hash: store.HashKey(name)})
	}
	addedCount := len(devices)
	for _, index := range o.groups.listIndexes(action.KindRelease) {
		if target := o.pools.Get(window[index].target); target.entries.Len() > 0 {
			entry := target.entries.Get(o.getEntry(window[index].record).Header.ownerSlot)
			store.Prefetch(p, entry)
			devices = append(devices, prefetchedDevice{pool: target, entry: entry})
		}
	}
	o.prefetchedDevices = devices
	return devices[:addedCount], devices[addedCount:]
}

func prefetchDevices(p *store.Prefetcher, added, removed []prefetchedDevice) {
	for index := range added {
		added[index].pool.devices.PrefetchIndex(p, added[index].hash)
	}
	for index := range removed {
		if current := &removed[index]; current.pool.devices.Len() > 0 {
			current.device = current.pool.devices.Get(current.entry.device)
			store.Prefetch(p, current.device)
			store.Prefetch(p, &current.pool.entries.Get(current.entry.previous).next)
			store.Prefetch(p, &current.pool.entries.Get(current.entry.next).previous)
		}
	}
	p.Flush()
	for index := range added {
		current := &added[index]
		if row, found := current.pool.devices.PrefetchRow(p, current.hash, current.name); found {
			current.device = current.pool.devices.Get(row)
		}
	}
	p.Flush()
}
