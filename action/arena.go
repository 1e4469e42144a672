package action

import (
	"fmt"
	"unsafe"
)

// maxSlabLength bounds the elements that one allocation of a slab holds in reserve.
const maxSlabLength = 256

// slab hands out zeroed elements from allocations that double in size.
type slab[T any] struct {
	items []T
	used  int
}

func (s *slab[T]) take(count int) []T {
	if count == 0 {
		return nil
	}
	if s.used+count > len(s.items) {
		s.items, s.used = make([]T, max(count, min(2*len(s.items), maxSlabLength))), 0
	}
	s.used += count
	return s.items[s.used-count : s.used : s.used]
}

// extend appends a zero element to *list, without copying if the list ends the slab, and returns that element.
func (s *slab[T]) extend(list *[]T) *T {
	length := len(*list)
	switch {
	case length == 0:
		*list = s.take(1)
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
	strings     slab[string]
	amounts     slab[Amount]
	labels      slab[Label]
	devices     slab[Device]
	entries     slab[Entry]
	selectors   slab[Selector]
	expressions slab[Expression]
	gaps        slab[CoverageGap]
}

// newBody returns a zero body of a valid kind.
func (a *arena) newBody(kind Kind) Body {
	switch kind {
	case KindAllocate:
		return &a.allocates.take(1)[0]
	case KindRelease:
		return &a.releases.take(1)[0]
	case KindBind:
		return &a.binds.take(1)[0]
	case KindUnbind:
		return &a.unbinds.take(1)[0]
	case KindPutNamespace:
		return new(PutNamespace)
	case KindPutNode:
		return new(PutNode)
	case KindPutPool:
		return new(PutPool)
	case KindPutPolicy:
		return new(PutPolicy)
	case KindPutQuota:
		return new(PutQuota)
	case KindDeleteNamespace:
		return new(DeleteNamespace)
	case KindDeleteNode:
		return new(DeleteNode)
	case KindDeletePool:
		return new(DeletePool)
	case KindDeletePolicy:
		return new(DeletePolicy)
	case KindSnapshot:
		return new(Snapshot)
	default:
		return new(Heartbeat)
	}
}

// aliasString returns data as a string without copying. data must not change afterwards.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// setBody stores a zero body of kind in *body, which belongs to a snapshot object if isObject is set.
func (a *arena) setBody(body *Body, kind Kind, isObject bool) error {
	if *body != nil {
		return fmt.Errorf("there is more than one body: %s and %s", (*body).Kind(), kind)
	}
	*body = a.newBody(kind)
	if isObject {
		return kind.checkObject()
	}
	return nil
}

// extendMessages appends a zero message to the list that pointer locates, and returns its schema and address.
func (a *arena) extendMessages(pointer any) (schema, any) {
	switch list := pointer.(type) {
	case *[]Entry:
		return entrySchema, a.entries.extend(list)
	case *[]Device:
		return deviceSchema, a.devices.extend(list)
	case *[]Selector:
		return selectorSchema, a.selectors.extend(list)
	case *[]Expression:
		return expressionSchema, a.expressions.extend(list)
	default:
		return coverageGapSchema, a.gaps.extend(pointer.(*[]CoverageGap))
	}
}
