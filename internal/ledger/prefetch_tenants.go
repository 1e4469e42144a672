package ledger

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// messageGroups holds the indexes of a window's messages by kind, so that no prefetch pass branches on the kind.
type messageGroups struct {
	counts  [action.KindSnapshot]uint8
	indexes [action.KindSnapshot][prefetchWindow]uint8
}

func (g *messageGroups) add(kind action.Kind, index int) {
	g.indexes[kind][g.counts[kind]] = uint8(index)
	g.counts[kind]++
}

func (g *messageGroups) listIndexes(kind action.Kind) []uint8 {
	return g.indexes[kind][:g.counts[kind]]
}

func (t *tenantLedger) prefetchOperations(window []operation) {
	p, groups := &t.prefetcher, &t.groups
	clear(groups.counts[:])
	for index := range window {
		groups.add(window[index].kind, index)
	}
	for _, kind := range [...]action.Kind{action.KindBind, action.KindUnbind} {
		for _, index := range groups.listIndexes(kind) {
			store.Prefetch(p, t.getRecordHandle(podKind, &window[index]))
			p.AddRange(unsafe.Pointer(t.tenants.Get(window[index].tenant)), unsafe.Offsetof(tenant{}.quota))
		}
	}
	for _, kind := range [...]action.Kind{action.KindAllocate, action.KindRelease} {
		for _, index := range groups.listIndexes(kind) {
			store.Prefetch(p, t.getRecordHandle(claimKind, &window[index]))
		}
	}
	for _, index := range groups.listIndexes(action.KindBind) {
		store.Prefetch(p, &window[index].body.(*action.Bind).Requests)
		store.Prefetch(p, &t.batch[window[index].actionIndex].Version)
	}
	for _, index := range groups.listIndexes(action.KindAllocate) {
		store.Prefetch(p, &window[index].body.(*action.Allocate).Devices)
		store.Prefetch(p, &t.batch[window[index].actionIndex].Version)
	}
	p.Flush()
	t.prefetchRecords(window)
	t.prefetchSlots(window)
}

func (t *tenantLedger) prefetchRecords(window []operation) {
	p, groups := &t.prefetcher, &t.groups
	for _, index := range groups.listIndexes(action.KindUnbind) {
		t.selectTenant(window[index].tenant)
		t.pods.Prefetch(p, *t.getRecordHandle(podKind, &window[index]))
	}
	for _, index := range groups.listIndexes(action.KindRelease) {
		t.selectTenant(window[index].tenant)
		t.entries.Prefetch(p, *t.getRecordHandle(claimKind, &window[index]))
	}
	for _, index := range groups.listIndexes(action.KindBind) {
		store.PrefetchSlice(p, window[index].body.(*action.Bind).Requests)
	}
	for _, index := range groups.listIndexes(action.KindAllocate) {
		store.PrefetchSlice(p, window[index].body.(*action.Allocate).Devices)
	}
	for _, kind := range [...]action.Kind{action.KindBind, action.KindUnbind} {
		for _, index := range groups.listIndexes(kind) {
			target := t.tenants.Get(window[index].tenant)
			target.counters.PrefetchRows(p)
			store.PrefetchSlice(p, target.pods.free[max(len(target.pods.free)-1, 0):])
		}
	}
	p.Flush()
}

// prefetchSlots loads the space that the window takes and frees.
func (t *tenantLedger) prefetchSlots(window []operation) {
	p, groups := &t.prefetcher, &t.groups
	// A worker serves one shard, or all of them. Beyond DefaultShards, shared counts only waste some prefetches.
	var podAdditions, entryAdditions [DefaultShards]store.Additions
	for _, index := range groups.listIndexes(action.KindUnbind) {
		t.selectTenant(window[index].tenant)
		if handle := *t.getRecordHandle(podKind, &window[index]); handle != 0 && window[index].tenant != noTenant {
			store.Prefetch(p, &t.tenants.Get(window[index].tenant).pods.records[t.pods.Get(handle).Header.tenantSlot])
		}
	}
	for _, index := range groups.listIndexes(action.KindBind) {
		t.selectTenant(window[index].tenant)
		t.pods.PrefetchAddition(p, &podAdditions[t.shard%DefaultShards], countPackedBytes(window[index].body.(*action.Bind).Requests))
		if slots := &t.tenants.Get(window[index].tenant).pods; len(slots.free) > 0 {
			store.Prefetch(p, &slots.records[slots.free[len(slots.free)-1]])
		}
	}
	for _, index := range groups.listIndexes(action.KindAllocate) {
		if entries := window[index].body.(*action.Allocate).Devices; len(entries) > 0 {
			t.selectTenant(window[index].tenant)
			store.PrefetchName(p, entries[0].Device)
			t.entries.PrefetchAddition(p, &entryAdditions[t.shard%DefaultShards], len(entries[0].Device)+countPackedBytes(entries[0].Amounts))
		}
	}
	p.Flush()
}
