package trackers

import (
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
)

// Frozen is an immutable view of a Set.
type Frozen struct{ tables []records.View }

// Freeze returns a view, which is valid while batch.Context.HasViews is set.
func (s *Set) Freeze() *Frozen {
	s.Reclaim()
	frozen := new(Frozen)
	for _, table := range s.tables {
		frozen.tables = append(frozen.tables, table.Freeze())
	}
	return frozen
}

// WriteRecords writes the records, in the order in which ReadRecord needs them.
func (f *Frozen) WriteRecords(w *format.Writer) {
	for index, table := range f.tables {
		for key, value := range table.All() {
			w.StartRecord(format.TagTracker)
			w.WriteIntegers(int64(index))
			w.WriteStrings(key, value)
		}
	}
}

// ReadRecord restores a format.TagTracker record, in a batch.Restore. FinishAction must follow the last.
func (s *Set) ReadRecord(r *format.Reader) {
	index, key, value := r.ReadBounded(uint64(len(s.tables)-1)), r.ReadLongString(), r.ReadLongString()
	if r.GetError() != nil {
		return
	}
	s.isTouched = true
	if table := s.tables[index]; len(key) > records.MaxKeyBytes || table.Find(key) != 0 {
		r.Fail("a key of tracker table %d is repeated or too long", index)
	} else if err := table.Restore(key, value); err != nil {
		r.Fail("tracker table %d, key %q: %w", index, key, err)
	}
}
