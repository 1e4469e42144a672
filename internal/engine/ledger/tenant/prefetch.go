package tenant

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// prefetchedShards is the number of shards whose additions a worker that serves them all counts separately.
// Beyond it, shared counts only waste some prefetches.
const prefetchedShards = 4

func (w *Worker) prefetchOperations(window []batch.Operation) {
	p, groups := &w.prefetcher, &w.groups
	groups.Reset()
	for index := range window {
		groups.Add(window[index].Kind, index)
	}
	for _, kind := range [...]batch.Kind{batch.Bind, batch.Unbind} {
		for _, index := range groups.ListIndexes(kind) {
			w.directory.PrefetchPod(p, window[index].Object)
			p.AddRange(unsafe.Pointer(&w.state.tenants[window[index].Tenant]), unsafe.Offsetof(tenant{}.quota))
		}
	}
	for _, kind := range [...]batch.Kind{batch.Allocate, batch.Release} {
		for _, index := range groups.ListIndexes(kind) {
			store.Prefetch(p, w.directory.GetFirstEntry(window[index].Object))
		}
	}
	for _, index := range groups.ListIndexes(batch.Allocate) {
		store.Prefetch(p, &window[index].Body.(*action.Allocate).Devices)
		store.Prefetch(p, &w.Reporter.Actions[window[index].ActionIndex].Version)
	}
	p.Flush()
	w.prefetchRecords(window)
	w.prefetchSlots(window)
}

func (w *Worker) prefetchRecords(window []batch.Operation) {
	p, groups := &w.prefetcher, &w.groups
	for _, index := range groups.ListIndexes(batch.Release) {
		w.selectTenant(window[index].Tenant)
		w.shard.entries.Prefetch(p, *w.directory.GetFirstEntry(window[index].Object))
	}
	for _, index := range groups.ListIndexes(batch.Allocate) {
		store.PrefetchSlice(p, window[index].Body.(*action.Allocate).Devices)
	}
	for _, index := range groups.ListIndexes(batch.Unbind) {
		w.state.tenants[window[index].Tenant].pods.Prefetch(p, *w.directory.GetPod(window[index].Object).GetTenantSlot())
	}
	for _, kind := range [...]batch.Kind{batch.Bind, batch.Unbind} {
		for _, index := range groups.ListIndexes(kind) {
			target := &w.state.tenants[window[index].Tenant]
			target.counters.PrefetchRows(p)
			target.pods.PrefetchFreeIndex(p)
		}
	}
	p.Flush()
}

// prefetchSlots loads the space that the window takes.
func (w *Worker) prefetchSlots(window []batch.Operation) {
	p, groups := &w.prefetcher, &w.groups
	var entryAdditions [prefetchedShards]store.Additions
	for _, index := range groups.ListIndexes(batch.Bind) {
		w.state.tenants[window[index].Tenant].pods.PrefetchFree(p)
	}
	for _, index := range groups.ListIndexes(batch.Allocate) {
		if entries := window[index].Body.(*action.Allocate).Devices; len(entries) > 0 {
			w.selectTenant(window[index].Tenant)
			store.PrefetchName(p, entries[0].Device)
			w.shard.entries.PrefetchAddition(p, &entryAdditions[w.shardIndex%prefetchedShards], len(entries[0].Device)+amount.CountPackedBytes(entries[0].Amounts))
		}
	}
	p.Flush()
}

// PrefetchShards queues the fields of all shards.
func (s *State) PrefetchShards(p *store.Prefetcher) {
	for index := range s.records.shards {
		store.Prefetch(p, &s.records.shards[index])
	}
}
