// Package records has the pointer-free containers of the trackers.
//
// A tracker's stored state is its Tables, whose records are immutable. All else is derived, lives in Maps, Links and
// Multimaps, and is rebuilt by restoring the records in the order in which they were put. So every list that is in
// the order of insertion has the same order after a restore.
//
// A string that a container returns aliases its memory, and is valid until Reclaim. The zero value of each is empty,
// and needs SetHeap.
package records

import (
	"iter"
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Handle locates a record. The zero Handle refers to none.
type Handle = store.Handle

// MaxKeyBytes bounds a key.
const MaxKeyBytes = 1<<16 - 1

// Container is what a tracker does to each of its containers.
type Container interface {
	// SetHeap must precede the first change.
	SetHeap(heap *offheap.Heap)
	// Reclaim frees the removed records, but keeps those that a View may read if hasViews is set.
	Reclaim(hasViews bool)
	// CountBytes returns about the memory in use. It depends only on the contents.
	CountBytes() int64
}

// recordOverheadBytes stands for a record's lengths, its padding and its share of the hash index.
const recordOverheadBytes = 32

// Map maps string keys to values of H, which must not contain pointers. Values never move.
type Map[H any] struct {
	// dictionary is nil until the first record. Most maps of a small cluster stay empty, and the garbage collector would
	// scan 27 KB of them for each ledger (journal/many-clusters.md).
	dictionary *store.Dictionary[H]
	heap       *offheap.Heap
	count      int
	textBytes  int64
}

// Len returns the number of keys.
func (m *Map[H]) Len() int { return m.count }

// Find returns the record of key, or the zero Handle.
func (m *Map[H]) Find(key string) Handle {
	if m.count == 0 {
		return 0
	}
	return m.dictionary.Find(store.HashKey(key), key)
}

// Ensure returns the record of key, after adding one with the value initial if there is none.
func (m *Map[H]) Ensure(key string, initial H) Handle {
	hash := store.HashKey(key)
	if m.count > 0 {
		if handle := m.dictionary.Find(hash, key); handle != 0 {
			return handle
		}
	}
	return m.insert(hash, initial, key, "")
}

func (m *Map[H]) insert(hash store.Hash, header H, key, value string) Handle {
	if m.dictionary == nil {
		m.dictionary = &store.Dictionary[H]{}
		m.dictionary.Heap = m.heap
	}
	m.count++
	m.textBytes += int64(len(key) + len(value))
	return m.dictionary.Insert(hash, header, key, value)
}

// Get returns the value of a record, which may have been removed since the last Reclaim.
func (m *Map[H]) Get(handle Handle) *H { return &m.dictionary.Get(handle).Header }

// GetKey returns the key of a record, which may have been removed since the last Reclaim.
func (m *Map[H]) GetKey(handle Handle) string { return m.dictionary.Get(handle).Key() }

// Remove removes a record.
func (m *Map[H]) Remove(handle Handle) {
	record := m.dictionary.Get(handle)
	m.count--
	m.textBytes -= int64(len(record.Key()) + len(record.Value()))
	m.dictionary.Remove(store.HashKey(record.Key()), handle)
}

// All iterates, in no particular order, over the records. None may have been removed since the last Reclaim.
func (m *Map[H]) All() iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		if m.dictionary == nil {
			return
		}
		for handle := range m.dictionary.All() {
			if !yield(handle) {
				return
			}
		}
	}
}

// SetHeap implements Container.
func (m *Map[H]) SetHeap(heap *offheap.Heap) { m.heap = heap }

// Free empties the map.
func (m *Map[H]) Free() {
	if m.dictionary != nil {
		m.dictionary.Free()
	}
	m.count = 0
	m.textBytes = 0
}

// Reclaim implements Container. A Map has no views.
func (m *Map[H]) Reclaim(bool) { m.reclaimRecords(false) }

func (m *Map[H]) reclaimRecords(hasViews bool) {
	if m.dictionary != nil {
		m.dictionary.Reclaim(hasViews)
	}
}

// CountBytes implements Container.
func (m *Map[H]) CountBytes() int64 {
	var header H
	return m.textBytes + int64(m.count)*(recordOverheadBytes+int64(unsafe.Sizeof(header)))
}
