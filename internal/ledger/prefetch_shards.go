package ledger

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

func (t *tenantLedger) prefetchOperations(operations []operation) {
	if len(operations) < minPrefetchCount {
		return
	}
	for index := range operations {
		switch current := &operations[index]; body := current.body.(type) {
		case *action.Bind:
			store.Prefetch(&body.Requests)
		case *action.Allocate:
			store.Prefetch(&body.Devices)
		}
		t.tenants.Prefetch(operations[index].tenant)
	}
	for index := range operations {
		current := &operations[index]
		switch body := current.body.(type) {
		case *action.Bind:
			store.PrefetchSlice(body.Requests)
		case *action.Allocate:
			store.PrefetchSlice(body.Devices)
		}
		switch current.kind {
		case action.KindBind, action.KindUnbind:
			store.Prefetch(t.getSlot(podKind, current))
			t.tenants.Get(current.tenant).counters.PrefetchRows()
		case action.KindAllocate, action.KindRelease:
			store.Prefetch(t.getSlot(claimKind, current))
		}
	}
	for index := range operations {
		current := &operations[index]
		switch t.selectTenant(current.tenant); current.kind {
		case action.KindUnbind:
			t.pods.Prefetch(*t.getSlot(podKind, current))
		case action.KindRelease:
			t.entries.Prefetch(*t.getSlot(claimKind, current))
		case action.KindAllocate:
			if entries := current.body.(*action.Allocate).Devices; len(entries) > 0 {
				store.PrefetchString(entries[0].Device)
				store.PrefetchSlice(entries[0].Amounts)
			}
		}
	}
}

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
	for index := range charges {
		switch current := &charges[index]; current.kind {
		case action.KindBind, action.KindUnbind:
			o.nodes.Prefetch(current.target)
			o.records[current.record.shard].pods.Prefetch(current.record.handle)
		case action.KindAllocate, action.KindRelease:
			o.pools.Prefetch(current.target)
			o.records[current.record.shard].entries.Prefetch(current.record.handle)
		}
	}
	devices := o.prefetchedDevices[:0]
	for index := range charges {
		switch current := &charges[index]; current.kind {
		case action.KindBind, action.KindUnbind:
			target := o.nodes.Get(current.target)
			target.counters.PrefetchRows()
			prefetchSlot(&target.pods, current.kind == action.KindBind, o.getPod(current.record).Header.ownerSlot)
		case action.KindAllocate, action.KindRelease:
			record, target := o.getEntry(current.record), o.pools.Get(current.target)
			next := prefetchedDevice{pool: target, name: record.Key(), hash: store.HashKey(record.Key())}
			next.entry = prefetchSlot(&target.entries, current.kind == action.KindAllocate, record.Header.ownerSlot)
			target.devices.PrefetchIndex(next.hash)
			devices = append(devices, next)
		}
	}
	prefetchDevices(devices)
	clear(devices)
	o.prefetchedDevices = devices
}

// prefetchSlot prefetches the slot that a charge takes, or prefetches and returns the one that it frees.
// slot is not valid yet if the same window adds the record.
func prefetchSlot[T any](slab *store.Slab[T], isAdded bool, slot uint32) *T {
	if isAdded || slab.Len() == 0 {
		slab.PrefetchFree()
		return nil
	}
	store.Prefetch(slab.Get(slot))
	return slab.Get(slot)
}

func prefetchDevices(devices []prefetchedDevice) {
	for index := range devices {
		current := &devices[index]
		if row, found := current.pool.devices.PrefetchRow(current.hash, current.name); found {
			current.device = current.pool.devices.Get(row)
		}
		if current.entry != nil {
			store.Prefetch(current.pool.entries.Get(current.entry.previous))
			store.Prefetch(current.pool.entries.Get(current.entry.next))
		}
	}
	for index := range devices {
		if current := &devices[index]; current.device != nil {
			current.device.counters.PrefetchRows()
			for name := range current.device.consumes.all() {
				current.pool.counters.PrefetchIndex(store.HashKey(name))
			}
		}
	}
	for index := range devices {
		if current := &devices[index]; current.device != nil {
			for name := range current.device.consumes.all() {
				current.pool.counters.PrefetchRow(store.HashKey(name), name)
			}
		}
	}
}
