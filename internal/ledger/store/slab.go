package store

import (
	"iter"
	"math"
	"slices"
)

// inUse is the link of an occupied slot.
const inUse = math.MaxUint32

// Slab stores values at stable indexes and reuses the indexes of removed values.
type Slab[T any] struct {
	slots []slabSlot[T]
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
	return int(index) < len(s.slots) && s.slots[index].link == inUse
}

// Get returns the value at index. The pointer is valid until the next Add.
func (s *Slab[T]) Get(index uint32) *T { return &s.slots[index].value }

// Add stores value and returns its index.
func (s *Slab[T]) Add(value T) uint32 {
	s.count++
	if s.firstFree == 0 {
		s.slots = append(s.slots, slabSlot[T]{inUse, value})
		return uint32(len(s.slots) - 1)
	}
	index := s.firstFree - 1
	s.firstFree = s.slots[index].link
	s.slots[index] = slabSlot[T]{inUse, value}
	return index
}

// Remove removes the value at index.
func (s *Slab[T]) Remove(index uint32) {
	s.slots[index] = slabSlot[T]{link: s.firstFree}
	s.firstFree = index + 1
	s.count--
}

// Reserve sets the capacity of a slab that has none yet.
func (s *Slab[T]) Reserve(capacity int) {
	if s.slots == nil && capacity > 0 {
		s.slots = make([]slabSlot[T], 0, capacity)
	}
}

// All iterates over the values in index order. The loop body may remove values.
func (s *Slab[T]) All() iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		for index := range s.slots {
			if slot := &s.slots[index]; slot.link == inUse && !yield(uint32(index), &slot.value) {
				return
			}
		}
	}
}

// Clone returns a slab with shallow copies of the values.
func (s *Slab[T]) Clone() Slab[T] { return Slab[T]{slices.Clone(s.slots), s.firstFree, s.count} }
