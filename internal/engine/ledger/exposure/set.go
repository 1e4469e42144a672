package exposure

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// maxScannedElements is the size up to which a set is searched linearly and has no index.
const maxScannedElements = 32

// set is an unordered set of pointers that is cheap to iterate over, and cheap to create while it is small. An empty one
// has no memory.
type set[T any] struct {
	list      offheap.List[*T]
	positions *offheap.Index[uint32]
}

func (s *set[T]) getElements() []*T { return s.list.Elements() }

func (s *set[T]) count() int { return s.list.Len() }

// find returns the index of element in getElements, or -1.
func (s *set[T]) find(element *T) int {
	if s.positions == nil {
		return slices.Index(s.getElements(), element)
	}
	for position := range s.positions.Lookup(offheap.HashPointer(element)) {
		if s.getElements()[position] == element {
			return int(position)
		}
	}
	return -1
}

// add reports whether element is new.
func (s *set[T]) add(heap *offheap.Heap, element *T) bool {
	if s.find(element) >= 0 {
		return false
	}
	s.list.Append(heap, element)
	if s.positions != nil {
		s.positions.Insert(heap, offheap.HashPointer(element), uint32(s.count()-1))
	} else if s.count() > maxScannedElements {
		s.positions = offheap.New[offheap.Index[uint32]](heap)
		for position, existing := range s.getElements() {
			s.positions.Insert(heap, offheap.HashPointer(existing), uint32(position))
		}
	}
	return true
}

// remove reports whether element was in the set.
func (s *set[T]) remove(heap *offheap.Heap, element *T) bool {
	position := s.find(element)
	if position < 0 {
		return false
	}
	last := s.list.Pop()
	if s.positions != nil {
		s.positions.Remove(offheap.HashPointer(last), uint32(s.count()))
	}
	if last != element {
		s.getElements()[position] = last
		if s.positions != nil {
			s.positions.Remove(offheap.HashPointer(element), uint32(position))
			s.positions.Insert(heap, offheap.HashPointer(last), uint32(position))
		}
	}
	if s.count() == 0 {
		s.free(heap)
	}
	return true
}

func (s *set[T]) free(heap *offheap.Heap) {
	s.list.Free(heap)
	if s.positions != nil {
		s.positions.Free(heap)
		offheap.Free(heap, s.positions)
		s.positions = nil
	}
}
