package owner

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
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

func (w *Worker) prefetchCharges(window []batch.Charge) {
	p, groups := &w.prefetcher, &w.groups
	groups.Reset()
	for index := range window {
		groups.Add(window[index].Kind, index)
	}
	for _, kind := range [...]batch.Kind{batch.Allocate, batch.Release} {
		for _, index := range groups.ListIndexes(kind) {
			current := &window[index]
			p.AddRange(unsafe.Pointer(&w.pools[current.Target]), unsafe.Offsetof(pool{}.node))
			w.records.PrefetchEntry(p, current.Record)
		}
	}
	for _, kind := range [...]batch.Kind{batch.Bind, batch.Unbind} {
		for _, index := range groups.ListIndexes(kind) {
			current := &window[index]
			p.AddRange(unsafe.Pointer(&w.nodes[current.Target]), unsafe.Offsetof(node{}.definition))
			w.directory.PrefetchPod(p, current.Record.Handle)
		}
	}
	p.Flush()
	added, removed := w.prefetchPoolTables(window)
	w.prefetchNodeTables(window)
	p.Flush()
	for _, index := range groups.ListIndexes(batch.Bind) {
		w.nodes[window[index].Target].pods.PrefetchFree(p)
	}
	prefetchDevices(p, added, removed)
	for _, current := range w.prefetchedDevices {
		if current.device != nil {
			current.device.getCounters().PrefetchRows(p)
			if !current.device.consumes.IsEmpty() {
				current.pool.counters.PrefetchPair(p, current.device.firstCounter)
				store.PrefetchText(p, current.device.consumes.Text)
			}
		}
	}
	p.Flush()
	clear(w.prefetchedDevices)
}

func (w *Worker) prefetchNodeTables(window []batch.Charge) {
	p := &w.prefetcher
	for _, index := range w.groups.ListIndexes(batch.Bind) {
		target := &w.nodes[window[index].Target]
		target.counters.PrefetchRows(p)
		target.pods.PrefetchFreeIndex(p)
	}
	for _, index := range w.groups.ListIndexes(batch.Unbind) {
		target := &w.nodes[window[index].Target]
		target.counters.PrefetchRows(p)
		target.pods.PrefetchFreeIndex(p)
		target.pods.Prefetch(p, *w.directory.GetPod(window[index].Record.Handle).GetOwnerSlot())
	}
}

// prefetchPoolTables fills prefetchedDevices, and returns its two parts.
func (w *Worker) prefetchPoolTables(window []batch.Charge) (added, removed []prefetchedDevice) {
	p, devices := &w.prefetcher, w.prefetchedDevices[:0]
	for _, index := range w.groups.ListIndexes(batch.Allocate) {
		target, name := &w.pools[window[index].Target], w.records.GetEntry(window[index].Record).GetDevice()
		target.entries.PrefetchFree(p)
		target.devices.PrefetchIndexHeader(p)
		devices = append(devices, prefetchedDevice{pool: target, name: name, hash: store.HashKey(name)})
	}
	addedCount := len(devices)
	for _, index := range w.groups.ListIndexes(batch.Release) {
		if target := &w.pools[window[index].Target]; target.entries.Len() > 0 {
			entry := target.entries.Get(*w.records.GetEntry(window[index].Record).GetOwnerSlot())
			store.Prefetch(p, entry)
			devices = append(devices, prefetchedDevice{pool: target, entry: entry})
		}
	}
	w.prefetchedDevices = devices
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

// PrefetchShards queues the fields of the first shards.
func (s *State) PrefetchShards(p *store.Prefetcher) { store.PrefetchSlice(p, s.shards) }
