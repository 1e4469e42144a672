package records

import (
	"cmp"
	"iter"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Table holds immutable records with unique keys.
type Table struct {
	rows Map[row]
	// sequence numbers each Put and Mark.
	sequence uint64
	// sweepSequence is the value of sequence at BeginSweep.
	sweepSequence uint64
}

type row struct {
	putSequence uint64
	// markSequence is 0 once the record is removed. No View reads it.
	markSequence uint64
}

// Len returns the number of records.
func (t *Table) Len() int { return t.rows.Len() }

// Find returns the record of key, or the zero Handle.
func (t *Table) Find(key string) Handle { return t.rows.Find(key) }

// GetKey returns the key of a record, which may have been removed since the last Reclaim.
func (t *Table) GetKey(handle Handle) string { return t.rows.GetKey(handle) }

// GetValue returns the value of a record, which may have been removed since the last Reclaim.
func (t *Table) GetValue(handle Handle) string { return t.rows.dictionary.Get(handle).Value() }

// Add stores a copy of a record whose key is not in the table.
func (t *Table) Add(key, value string) Handle {
	t.sequence++
	return t.rows.insert(store.HashKey(key), row{t.sequence, t.sequence}, key, value)
}

// Put stores a record in place of any other with that key. If that has the same value, it only marks it.
func (t *Table) Put(key, value string) (handle Handle, isChanged bool) {
	handle = t.Find(key)
	if handle != 0 {
		if t.GetValue(handle) == value {
			t.Mark(handle)
			return handle, false
		}
		t.Remove(handle)
	}
	return t.Add(key, value), true
}

// Remove removes a record.
func (t *Table) Remove(handle Handle) {
	t.rows.Get(handle).markSequence = 0
	t.rows.Remove(handle)
}

// RemoveKey removes the record of key, and reports whether there was one.
func (t *Table) RemoveKey(key string) bool {
	handle := t.Find(key)
	if handle != 0 {
		t.Remove(handle)
	}
	return handle != 0
}

// BeginSweep makes every record unmarked.
func (t *Table) BeginSweep() { t.sweepSequence = t.sequence }

// Mark keeps a record out of ListUnmarked.
func (t *Table) Mark(handle Handle) {
	t.sequence++
	t.rows.Get(handle).markSequence = t.sequence
}

// IsMarked reports whether a record was added or marked since BeginSweep.
func (t *Table) IsMarked(handle Handle) bool {
	return t.rows.Get(handle).markSequence > t.sweepSequence
}

// Rewrite replaces the value of a record, and keeps it marked or unmarked as it was.
func (t *Table) Rewrite(handle Handle, value string) Handle {
	markSequence := t.rows.Get(handle).markSequence
	t.Remove(handle)
	rewritten := t.Add(t.GetKey(handle), value)
	t.rows.Get(rewritten).markSequence = markSequence
	return rewritten
}

// ListUnmarked returns the keys of the records that were neither added nor marked since BeginSweep, oldest first.
func (t *Table) ListUnmarked() []string { return t.listKeys(t.sweepSequence) }

// ListKeys returns all keys, oldest first.
func (t *Table) ListKeys() []string { return t.listKeys(t.sequence) }

func (t *Table) listKeys(maxMarkSequence uint64) []string {
	if t.rows.dictionary == nil {
		return []string{}
	}
	var unmarked []*store.Record[row]
	for _, record := range t.rows.dictionary.All() {
		if mark := record.Header.markSequence; mark != 0 && mark <= maxMarkSequence {
			unmarked = append(unmarked, record)
		}
	}
	sortByAge(unmarked)
	keys := make([]string, len(unmarked))
	for index, record := range unmarked {
		keys[index] = record.Key()
	}
	return keys
}

func sortByAge(rows []*store.Record[row]) {
	slices.SortFunc(rows, func(a, b *store.Record[row]) int { return cmp.Compare(a.Header.putSequence, b.Header.putSequence) })
}

// SetHeap implements Container.
func (t *Table) SetHeap(heap *offheap.Heap) { t.rows.SetHeap(heap) }

// Free empties the table.
func (t *Table) Free() { t.rows.Free() }

// Reclaim implements Container.
func (t *Table) Reclaim(hasViews bool) { t.rows.reclaimRecords(hasViews) }

// CountBytes implements Container.
func (t *Table) CountBytes() int64 { return t.rows.CountBytes() }

// View is the records that a Table had at one time. It may be read while the table changes.
type View struct{ rows *store.View[row] }

// Freeze returns a view, which is valid for as long as every call of Reclaim has hasViews set. No record may have been
// removed since the last Reclaim.
func (t *Table) Freeze() View {
	if t.rows.dictionary == nil {
		return View{}
	}
	return View{t.rows.dictionary.Freeze()}
}

// All iterates over the keys and values, oldest first.
func (v View) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		if v.rows == nil {
			return
		}
		var rows []*store.Record[row]
		for _, record := range v.rows.All() {
			rows = append(rows, record)
		}
		sortByAge(rows)
		for _, record := range rows {
			if !yield(record.Key(), record.Value()) {
				return
			}
		}
	}
}

// StoredTable is a Table with the function that adds one of its stored records and derives what follows from it.
type StoredTable struct {
	*Table
	Restore func(key, value string) error
}
