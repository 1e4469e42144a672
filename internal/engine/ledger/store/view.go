package store

import (
	"cmp"
	"iter"
	"math"
	"slices"
)

// View is the set of records that an Arena had at one time. It shares their memory, and reads no space that was unused
// then, so it may be read while the arena changes.
type View[H any] struct {
	arena  Arena[H]
	unused []extent
}

// Freeze returns a view, which is valid for as long as every call of Reclaim has hasViews set.
func (a *Arena[H]) Freeze() *View[H] {
	if a.generation == math.MaxUint8 {
		a.generation = 0
		for _, record := range a.All() {
			record.generation = a.generation
		}
	}
	a.generation++
	return a.newView()
}

func (a *Arena[H]) newView() *View[H] {
	unusedCount := len(a.retained) + len(a.unallocated) + 1
	for _, handles := range a.freeByWords {
		unusedCount += len(handles)
	}
	unused := append(append(make([]extent, 0, unusedCount), a.retained...), a.unallocated...)
	for wordCount, handles := range a.freeByWords {
		for _, handle := range handles {
			unused = append(unused, extent{handle, uint32(wordCount)})
		}
	}
	if a.remainingWords > 0 {
		unused = append(unused, extent{a.next, uint32(a.remainingWords)})
	}
	return &View[H]{Arena[H]{pages: slices.Clone(a.pages)}, unused}
}

// Get returns a record of the view.
func (v *View[H]) Get(handle Handle) *Record[H] { return v.arena.Get(handle) }

// All iterates over the records in address order.
func (v *View[H]) All() iter.Seq2[Handle, *Record[H]] {
	slices.SortFunc(v.unused, func(a, b extent) int { return cmp.Compare(a.handle, b.handle) })
	return func(yield func(Handle, *Record[H]) bool) {
		unused := v.unused
		for pageIndex, current := range v.arena.pages {
			for offset := 0; current != nil && offset < pageWords; {
				handle := Handle(pageIndex*pageWords + offset)
				if len(unused) > 0 && unused[0].handle == handle {
					offset, unused = offset+int(unused[0].wordCount), unused[1:]
					continue
				}
				record := v.Get(handle)
				offset += record.countWords()
				if !yield(handle, record) {
					return
				}
			}
		}
	}
}
