package action

import "unsafe"

// maxSlabLength bounds the elements that one allocation of a slab holds in reserve.
const maxSlabLength = 256

// slab hands out zeroed elements from allocations that double in size.
type slab[T any] struct {
	items []T
	used  int
	// earlierCount is the number of elements that were taken from earlier allocations.
	earlierCount int
}

func (s *slab[T]) grow(count int) {
	s.earlierCount += s.used
	s.items, s.used = make([]T, max(count, min(2*len(s.items), maxSlabLength))), 0
}

// reset frees every element. It ensures that one allocation has the capacity for as many, and for minCount.
func (s *slab[T]) reset(minCount int) {
	switch count := max(s.earlierCount+s.used, minCount); {
	case count <= len(s.items):
		clear(s.items[:s.used])
		s.used, s.earlierCount = 0, 0
	case len(s.items) == 0:
		s.items = make([]T, count)
	default: // A slab that is reused once will be reused again.
		*s = slab[T]{items: make([]T, count+count/4)}
	}
}

func (s *slab[T]) measureBytes() int {
	var item T
	return (s.earlierCount + len(s.items)) * int(unsafe.Sizeof(item))
}

// allocateItems returns count elements.
func (s *slab[T]) allocateItems(count int) []T {
	if s.used+count > len(s.items) {
		s.grow(count)
	}
	s.used += count
	return s.items[s.used-count : s.used : s.used]
}

func (s *slab[T]) allocateItem() *T { return &s.allocateItems(1)[0] }

// allocateItemsInto is allocateItems, and also stores the result in the slice at list.
func (s *slab[T]) allocateItemsInto(list unsafe.Pointer, count int) []T {
	*(*[]T)(list) = s.allocateItems(count)
	return *(*[]T)(list)
}

// extend appends a zero element to *list, without copying if the list ends the slab, and returns that element.
func (s *slab[T]) extend(list *[]T) *T {
	length := len(*list)
	switch {
	case length == 0:
		*list = s.allocateItems(1)
	case s.used < len(s.items) && &(*list)[length-1] == &s.items[s.used-1]:
		s.used++
		*list = s.items[s.used-length-1 : s.used : s.used]
	default:
		var zero T
		*list = append(*list, zero)
	}
	return &(*list)[length]
}

// arena allocates the bodies and lists of one decoded batch, so that an action costs no allocation of its own.
type arena struct {
	allocates     slab[Allocate]
	releases      slab[Release]
	binds         slab[Bind]
	unbinds       slab[Unbind]
	bodies        slab[Body]
	strings       slab[string]
	amounts       slab[Amount]
	labels        slab[Label]
	devices       slab[Device]
	entries       slab[Entry]
	selectors     slab[Selector]
	expressions   slab[Expression]
	gaps          slab[CoverageGap]
	charges       slab[Charge]
	putCharges    slab[PutCharges]
	deleteCharges slab[DeleteCharges]
	transactions  slab[Transaction]
}

type anySlab interface {
	reset(minCount int)
	measureBytes() int
}

func (a *arena) listSlabs() [17]anySlab {
	return [...]anySlab{
		&a.allocates, &a.releases, &a.binds, &a.unbinds, &a.strings, &a.amounts, &a.entries,
		&a.bodies, &a.labels, &a.devices, &a.selectors, &a.expressions, &a.gaps,
		&a.charges, &a.putCharges, &a.deleteCharges, &a.transactions,
	}
}

// resetSlabs frees every element.
func (a *arena) resetSlabs() {
	for _, reused := range a.listSlabs() {
		reused.reset(0)
	}
}

// allocateBody stores a zero body of a valid kind in *body, and returns its address.
func (a *arena) allocateBody(body *Body, kind Kind) (message unsafe.Pointer) {
	*body, message = kindTable[kind].allocate(a)
	return message
}

// aliasString returns data as a string without copying. data must not change afterwards.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
