package exposure

import "slices"

// maxScannedElements is the size up to which a set is searched linearly and has no map.
const maxScannedElements = 32

// set is an unordered set that is cheap to iterate over, and cheap to create while it is small.
type set[T comparable] struct {
	elements  []T
	positions map[T]int
}

// find returns the index of element in elements, or -1.
func (s *set[T]) find(element T) int {
	if s.positions == nil {
		return slices.Index(s.elements, element)
	}
	if position, found := s.positions[element]; found {
		return position
	}
	return -1
}

// add reports whether element is new.
func (s *set[T]) add(element T) bool {
	if s.find(element) >= 0 {
		return false
	}
	if s.elements = append(s.elements, element); s.positions != nil {
		s.positions[element] = len(s.elements) - 1
	} else if len(s.elements) > maxScannedElements {
		s.positions = map[T]int{}
		for position, existing := range s.elements {
			s.positions[existing] = position
		}
	}
	return true
}

// remove reports whether element was in the set.
func (s *set[T]) remove(element T) bool {
	position, last := s.find(element), len(s.elements)-1
	if position < 0 {
		return false
	}
	if s.elements[position] = s.elements[last]; s.positions != nil {
		s.positions[s.elements[last]] = position
		delete(s.positions, element)
	}
	s.elements = slices.Delete(s.elements, last, last+1)
	return true
}
