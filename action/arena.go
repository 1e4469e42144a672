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

// reset frees every element, and ensures that one allocation has the capacity for as many.
func (s *slab[T]) reset() {
	if count := s.earlierCount + s.used; count > len(s.items) {
		*s = slab[T]{items: make([]T, count+count/4)}
		return
	}
	clear(s.items[:s.used])
	s.used, s.earlierCount = 0, 0
}

// allocateItems returns count elements, which is 1 or more.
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
	allocates   slab[Allocate]
	releases    slab[Release]
	binds       slab[Bind]
	unbinds     slab[Unbind]
	bodies      slab[Body]
	strings     slab[string]
	amounts     slab[Amount]
	labels      slab[Label]
	devices     slab[Device]
	entries     slab[Entry]
	selectors   slab[Selector]
	expressions slab[Expression]
	gaps        slab[CoverageGap]
}

// slabID names a slab of the frequent kinds of actions. A block states their lengths, so that none is oversized.
type slabID uint8

const (
	slabUncounted slabID = iota
	slabAllocates
	slabReleases
	slabBinds
	slabUnbinds
	slabStrings
	slabAmounts
	slabEntries
)

func findSlab(message any) slabID {
	switch message.(type) {
	case *Allocate:
		return slabAllocates
	case *Release:
		return slabReleases
	case *Bind:
		return slabBinds
	case *Unbind:
		return slabUnbinds
	case *Entry:
		return slabEntries
	default:
		return slabUncounted
	}
}

// slabCounts has a length for each slabID from slabAllocates on.
type slabCounts [slabEntries]int

func (c *slabCounts) add(id slabID, count int) {
	if id != slabUncounted {
		c[id-slabAllocates] += count
	}
}

type anySlab interface {
	grow(count int)
	reset()
}

// listSlabs starts with the slabs of slabCounts, in their order.
func (a *arena) listSlabs() [13]anySlab {
	return [...]anySlab{
		&a.allocates, &a.releases, &a.binds, &a.unbinds, &a.strings, &a.amounts, &a.entries,
		&a.bodies, &a.labels, &a.devices, &a.selectors, &a.expressions, &a.gaps,
	}
}

// reserve sizes the slabs of an empty arena.
func (a *arena) reserve(counts slabCounts) {
	slabs := a.listSlabs()
	for index, count := range counts {
		slabs[index].grow(count)
	}
}

func storeBody[T any, P interface {
	*T
	Body
}](body *Body, message P) unsafe.Pointer {
	*body = message
	return unsafe.Pointer(message)
}

// allocateBody stores a zero body of a valid kind in *body, and returns its address.
func (a *arena) allocateBody(body *Body, kind Kind) unsafe.Pointer {
	switch kind {
	case KindAllocate:
		return storeBody(body, a.allocates.allocateItem())
	case KindRelease:
		return storeBody(body, a.releases.allocateItem())
	case KindBind:
		return storeBody(body, a.binds.allocateItem())
	case KindUnbind:
		return storeBody(body, a.unbinds.allocateItem())
	case KindPutNamespace:
		return storeBody(body, new(PutNamespace))
	case KindPutNode:
		return storeBody(body, new(PutNode))
	case KindPutPool:
		return storeBody(body, new(PutPool))
	case KindPutPolicy:
		return storeBody(body, new(PutPolicy))
	case KindPutQuota:
		return storeBody(body, new(PutQuota))
	case KindDeleteNamespace:
		return storeBody(body, new(DeleteNamespace))
	case KindDeleteNode:
		return storeBody(body, new(DeleteNode))
	case KindDeletePool:
		return storeBody(body, new(DeletePool))
	case KindDeletePolicy:
		return storeBody(body, new(DeletePolicy))
	case KindSnapshot:
		return storeBody(body, new(Snapshot))
	default:
		return storeBody(body, new(Heartbeat))
	}
}

// aliasString returns data as a string without copying. data must not change afterwards.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
