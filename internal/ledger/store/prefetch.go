package store

import "unsafe"

// maxPrefetchBytes bounds one prefetch. The processor detects longer sequential reads by itself.
const maxPrefetchBytes = 512

// Prefetch starts to load *value into the CPU cache and does not wait for it. value may be nil.
func Prefetch[T any](value *T) { prefetchBytes(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchSlice is Prefetch for the first elements of a slice.
func PrefetchSlice[T any](values []T) {
	if len(values) > 0 {
		prefetchBytes(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// PrefetchString is Prefetch for the bytes of a string.
func PrefetchString(text string) {
	if text != "" {
		prefetchBytes(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
	}
}

func prefetchBytes(start unsafe.Pointer, length uintptr) {
	prefetchLines(uintptr(start), uintptr(start)+min(length, maxPrefetchBytes))
}

// Prefetch prefetches the header and the first bytes of a record. handle may be zero.
func (a *Arena[H]) Prefetch(handle Handle) {
	if handle != 0 {
		prefetchBytes(unsafe.Pointer(a.Get(handle)), a.recentRecordBytes)
	}
}

// PrefetchFree prefetches the slot that the next Add reuses.
func (s *Slab[T]) PrefetchFree() {
	if s.firstFree != 0 {
		Prefetch(&s.slots[s.firstFree-1])
	}
}

// Prefetch prefetches the row at index.
func (t *Table[T]) Prefetch(index uint32) { Prefetch(&t.rows.slots[index]) }

// PrefetchRows prefetches the first rows of a table, which are all rows of a small one.
func (t *Table[T]) PrefetchRows() { PrefetchSlice(t.rows.slots) }

// PrefetchIndex prefetches what Find reads first for a name with hash.
func (t *Table[T]) PrefetchIndex(hash Hash) {
	if t.index == nil {
		t.PrefetchRows()
	} else {
		t.index.prefetch(hash)
	}
}

// PrefetchRow prefetches the row that Find probably returns, and returns its index. Call PrefetchIndex first.
func (t *Table[T]) PrefetchRow(hash Hash, name string) (index uint32, found bool) {
	if t.index == nil {
		return t.Find(name)
	}
	for index := range t.index.Lookup(hash) {
		t.Prefetch(index)
		return index, true
	}
	return 0, false
}

func (x *Index) prefetch(hash Hash) {
	if len(x.slots) > 0 {
		Prefetch(&x.slots[int(hash)&(len(x.slots)-1)])
	}
}

// KeyBatch collects keys that are about to be looked up. A lookup is a chain of dependent cache misses. PrefetchKeys
// takes each step of the chain for all keys before the next step, so that their misses overlap.
type KeyBatch struct {
	keys   []string
	hashes []Hash
	found  []uint32
}

// Add adds a key and prefetches its bytes.
func (b *KeyBatch) Add(key string) {
	PrefetchString(key)
	b.keys = append(b.keys, key)
}

func (b *KeyBatch) takeFound() []uint32 {
	found := b.found
	clear(b.keys)
	b.keys, b.hashes, b.found = b.keys[:0], b.hashes[:0], b.found[:0]
	return found
}

// PrefetchKeys empties batch, and returns the indexes of the rows that its keys probably have.
// The result is valid until the batch is used again.
func (t *Table[T]) PrefetchKeys(batch *KeyBatch) []uint32 {
	for position, key := range batch.keys {
		batch.hashes = append(batch.hashes, HashKey(key))
		t.PrefetchIndex(batch.hashes[position])
	}
	for position, hash := range batch.hashes {
		if index, found := t.PrefetchRow(hash, batch.keys[position]); found {
			batch.found = append(batch.found, index)
		}
	}
	for _, index := range batch.found {
		PrefetchString(t.Name(index))
	}
	return batch.takeFound()
}

// PrefetchKeys is Table.PrefetchKeys for a Dictionary. It returns handles.
func (d *Dictionary[H]) PrefetchKeys(batch *KeyBatch) []uint32 {
	for position, key := range batch.keys {
		batch.hashes = append(batch.hashes, HashKey(key))
		d.index.prefetch(batch.hashes[position])
	}
	for _, hash := range batch.hashes {
		for value := range d.index.Lookup(hash) {
			d.Prefetch(Handle(value))
			batch.found = append(batch.found, value)
		}
	}
	return batch.takeFound()
}
