package store

import (
	"iter"
	"math"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// inUse is the link of an occupied slot.
const inUse = math.MaxUint32

// Slab stores values at stable indexes and reuses the indexes of removed values.
type Slab[T any] struct {
	slots offheap.List[slabSlot[T]]
	// firstFree and the link of a free slot hold the index of the next free slot plus 1, or 0 if there is none.
	firstFree uint32
	count     uint32
}

type slabSlot[T any] struct {
	link  uint32
	value T
}

// Len returns the number of values.
func (s *Slab[T]) Len() int { return int(s.count) }

// Has reports whether index holds a value.
func (s *Slab[T]) Has(index uint32) bool {
	return int(index) < s.slots.Len() && s.slots.Elements()[index].link == inUse
}

// Get returns the value at index. The pointer is valid until the next Add.
func (s *Slab[T]) Get(index uint32) *T { return &s.slots.Elements()[index].value }

// Add stores value and returns its index.
func (s *Slab[T]) Add(heap *offheap.Heap, value T) uint32 {
	s.count++
	if s.firstFree == 0 {
		s.slots.Append(heap, slabSlot[T]{inUse, value})
		return uint32(s.slots.Len() - 1)
	}
	index := s.firstFree - 1
	slot := &s.slots.Elements()[index]
	s.firstFree = slot.link
	*slot = slabSlot[T]{inUse, value}
	return index
}

// Remove removes the value at index. It frees nothing that the value refers to.
func (s *Slab[T]) Remove(index uint32) {
	s.slots.Elements()[index] = slabSlot[T]{link: s.firstFree}
	s.firstFree = index + 1
	s.count--
}

// Reserve sets the capacity of a slab that has none yet.
func (s *Slab[T]) Reserve(heap *offheap.Heap, capacity int) {
	if s.slots.Len() == 0 {
		s.slots.Reserve(heap, capacity)
	}
}

// All iterates over the values in index order. The loop body may remove values.
func (s *Slab[T]) All() iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for index := range s.slots.Len() {
			if slot := &s.slots.Elements()[index]; slot.link == inUse && !yield(uint32(index), &slot.value) {
				return
			}
		}
	}
}

// Freeze returns a read-only slab with shallow copies of the values.
func (s *Slab[T]) Freeze() Slab[T] { return Slab[T]{s.slots.Freeze(), s.firstFree, s.count} }

// Unshare moves the values to new memory. An earlier copy of the slab keeps the old ones until offheap.Heap.Reclaim.
func (s *Slab[T]) Unshare(heap *offheap.Heap) { s.slots.Unshare(heap) }

// Free empties the slab. It frees nothing that the values refer to.
func (s *Slab[T]) Free(heap *offheap.Heap) {
	s.slots.Free(heap)
	*s = Slab[T]{}
}
