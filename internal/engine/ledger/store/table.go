package store

import (
	"iter"

	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// maxScannedRows is the size up to which a Table is searched linearly and has no hash index.
const maxScannedRows = 8

// Table stores named values at stable indexes. An index is the interned form of its name.
type Table[T any] struct {
	rows  Slab[row[T]]
	index *offheap.Index[uint32]
}

type row[T any] struct {
	name  offheap.Text
	value T
}

// Len returns the number of values.
func (t *Table[T]) Len() int { return t.rows.Len() }

// Has reports whether index holds a value.
func (t *Table[T]) Has(index uint32) bool { return t.rows.Has(index) }

// HasFreeRow reports whether the next added value reuses the index of a removed one, so that no value moves.
func (t *Table[T]) HasFreeRow() bool { return t.rows.firstFree != 0 }

// Get returns the value at index. The pointer is valid until the next Ensure.
func (t *Table[T]) Get(index uint32) *T { return &t.rows.Get(index).value }

// Name returns the name of the value at index, which aliases the heap.
func (t *Table[T]) Name(index uint32) string { return t.GetText(index).String() }

// GetText returns the name of the value at index, without a new reference.
func (t *Table[T]) GetText(index uint32) offheap.Text { return t.rows.Get(index).name }

// Find returns the index of name.
func (t *Table[T]) Find(name string) (index uint32, found bool) {
	if t.index != nil {
		for index := range t.index.Lookup(HashKey(name)) {
			if t.Name(index) == name {
				return index, true
			}
		}
		return 0, false
	}
	slots := t.rows.slots.Elements()
	for index := range slots {
		if slot := &slots[index]; slot.value.name.String() == name && slot.link == inUse {
			return uint32(index), true
		}
	}
	return 0, false
}

// Ensure returns the index of name. If there is none, it adds a zero value under a copy of name.
func (t *Table[T]) Ensure(heap *offheap.Heap, name string) uint32 {
	if index, found := t.Find(name); found {
		return index
	}
	return t.add(heap, name)
}

// IsAt reports whether name is at index guess.
func (t *Table[T]) IsAt(guess uint32, name string) bool { return t.Has(guess) && t.Name(guess) == name }

func (t *Table[T]) add(heap *offheap.Heap, name string) uint32 {
	added := t.rows.Add(heap, row[T]{name: heap.Intern(name)})
	if t.index != nil {
		t.index.Insert(heap, HashKey(name), added)
	} else if t.Len() > maxScannedRows {
		t.index = offheap.New[offheap.Index[uint32]](heap)
		for index, row := range t.rows.All() {
			t.index.Insert(heap, HashKey(row.name.String()), index)
		}
	}
	return added
}

// Remove removes the value at index. It frees nothing that the value refers to.
func (t *Table[T]) Remove(heap *offheap.Heap, index uint32) {
	if t.index != nil {
		t.index.Remove(HashKey(t.Name(index)), index)
	}
	t.rows.Get(index).name.Release(heap)
	t.rows.Remove(index)
}

// Free frees the memory of an empty table.
func (t *Table[T]) Free(heap *offheap.Heap) {
	invariants.Assert(t.Len() == 0, "a freed table has rows")
	t.rows.Free(heap)
	if t.index != nil {
		t.index.Free(heap)
		offheap.Free(heap, t.index)
		t.index = nil
	}
}

// Reserve sets the capacity of a table that has none yet.
func (t *Table[T]) Reserve(heap *offheap.Heap, capacity int) { t.rows.Reserve(heap, capacity) }

// All iterates over the values in index order. The loop body may remove values.
func (t *Table[T]) All() iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for index, row := range t.rows.All() {
			if !yield(index, &row.value) {
				return
			}
		}
	}
}

// Freeze returns a read-only table with shallow copies of the values. Its Find takes linear time.
func (t *Table[T]) Freeze() Table[T] { return Table[T]{rows: t.rows.Freeze()} }

// Unshare moves the values to new memory. An earlier copy of the Table keeps the old values, but must not call Find.
func (t *Table[T]) Unshare(heap *offheap.Heap) { t.rows.Unshare(heap) }

// CountSlots returns a number that is above every index.
func (t *Table[T]) CountSlots() int { return t.rows.slots.Len() }
