package store

import (
	"iter"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// Slots stores small values, none of which is zero, at stable indexes. Unlike a Slab it has no overhead for each value, and
// reads no slot to add or remove one.
type Slots[T comparable] struct {
	values offheap.List[T]
	free   offheap.List[uint32]
}

// Len returns the number of values.
func (s *Slots[T]) Len() int { return s.values.Len() - s.free.Len() }

// Get returns the value at an index that Add has returned, or zero if it has been removed.
func (s *Slots[T]) Get(index uint32) T { return s.values.Elements()[index] }

// Add stores value and returns its index.
func (s *Slots[T]) Add(heap *offheap.Heap, value T) uint32 {
	if s.free.Len() == 0 {
		s.values.AppendExclusive(heap, value)
		return uint32(s.values.Len() - 1)
	}
	index := s.free.Pop()
	s.values.Elements()[index] = value
	return index
}

// Remove removes the value at index.
func (s *Slots[T]) Remove(heap *offheap.Heap, index uint32) {
	var zero T
	s.values.Elements()[index] = zero
	s.free.AppendExclusive(heap, index)
}

// All iterates over the values in index order.
func (s *Slots[T]) All() iter.Seq2[uint32, T] {
	return func(yield func(uint32, T) bool) {
		var zero T
		for index := range uint32(s.values.Len()) {
			if value := s.Get(index); value != zero && !yield(index, value) {
				return
			}
		}
	}
}

// Free empties the slots.
func (s *Slots[T]) Free(heap *offheap.Heap) {
	s.values.Free(heap)
	s.free.Free(heap)
}
