package records

import (
	"encoding/binary"
	"iter"
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// List is the head of a list of handles, whose elements are in Links. It is part of the record that owns the list.
type List struct {
	newest Handle
	count  uint32
}

// Len returns the number of members.
func (l List) Len() int { return int(l.count) }

// Links holds the elements of Lists. A list is identified by the handle of its owner.
type Links struct {
	elements Map[element]
	key      [8]byte
}

type element struct{ member, newer, older Handle }

// encodeKey returns a key that is valid until the next call.
func (l *Links) encodeKey(owner, member Handle) string {
	binary.LittleEndian.PutUint64(l.key[:], uint64(owner)<<32|uint64(member))
	return unsafe.String(&l.key[0], len(l.key))
}

// Add adds member to the list of owner, which must not have it.
func (l *Links) Add(list *List, owner, member Handle) {
	countBefore := l.elements.Len()
	added := l.elements.Ensure(l.encodeKey(owner, member), element{member: member, older: list.newest})
	if l.elements.Len() == countBefore {
		panic("records: the added member is already in the list")
	}
	if list.newest != 0 {
		l.elements.Get(list.newest).newer = added
	}
	list.newest = added
	list.count++
}

// Remove removes member from the list of owner, which must have it.
func (l *Links) Remove(list *List, owner, member Handle) {
	handle := l.elements.Find(l.encodeKey(owner, member))
	if handle == 0 {
		panic("records: the removed member is not in the list")
	}
	removed := l.elements.Get(handle)
	if removed.older != 0 {
		l.elements.Get(removed.older).newer = removed.newer
	}
	if removed.newer != 0 {
		l.elements.Get(removed.newer).older = removed.older
	} else {
		list.newest = removed.older
	}
	list.count--
	l.elements.Remove(handle)
}

// GetNewest returns the newest member of a list, or the zero Handle.
func (l *Links) GetNewest(list List) Handle {
	if list.newest == 0 {
		return 0
	}
	return l.elements.Get(list.newest).member
}

// All iterates over the members of a list, newest first. The loop body may remove the current member, and add others,
// which are not visited.
func (l *Links) All(list List) iter.Seq[Handle] {
	return func(yield func(Handle) bool) {
		for handle := list.newest; handle != 0; {
			current := l.elements.Get(handle)
			handle = current.older
			if !yield(current.member) {
				return
			}
		}
	}
}

// SetHeap implements Container.
func (l *Links) SetHeap(heap *offheap.Heap) { l.elements.SetHeap(heap) }

// Reclaim implements Container.
func (l *Links) Reclaim(bool) { l.elements.Reclaim(false) }

// CountBytes implements Container.
func (l *Links) CountBytes() int64 { return l.elements.CountBytes() }

// Multimap maps string keys to lists of handles.
type Multimap struct {
	lists Map[List]
	links Links
}

// Add adds member under key, which must not have it.
func (m *Multimap) Add(key string, member Handle) {
	owner := m.lists.Ensure(key, List{})
	m.links.Add(m.lists.Get(owner), owner, member)
}

// Remove removes member, which must be under key.
func (m *Multimap) Remove(key string, member Handle) {
	owner := m.lists.Find(key)
	if owner == 0 {
		panic("records: the removed member's key has no list")
	}
	list := m.lists.Get(owner)
	m.links.Remove(list, owner, member)
	if list.count == 0 {
		m.lists.Remove(owner)
	}
}

func (m *Multimap) getList(key string) List {
	if owner := m.lists.Find(key); owner != 0 {
		return *m.lists.Get(owner)
	}
	return List{}
}

// Count returns the number of members under key.
func (m *Multimap) Count(key string) int { return m.getList(key).Len() }

// All is Links.All for the members under key.
func (m *Multimap) All(key string) iter.Seq[Handle] { return m.links.All(m.getList(key)) }

// SetHeap implements Container.
func (m *Multimap) SetHeap(heap *offheap.Heap) {
	m.lists.SetHeap(heap)
	m.links.SetHeap(heap)
}

// Free empties the multimap.
func (m *Multimap) Free() {
	m.lists.Free()
	m.links.elements.Free()
}

// Reclaim implements Container.
func (m *Multimap) Reclaim(bool) {
	m.lists.Reclaim(false)
	m.links.Reclaim(false)
}

// CountBytes implements Container.
func (m *Multimap) CountBytes() int64 { return m.lists.CountBytes() + m.links.CountBytes() }

// Counts maps string keys to counts, which are 0 unless they were raised.
type Counts struct{ Map[int64] }

// Add adds delta to the count of key, and returns the result.
func (c *Counts) Add(key string, delta int64) int64 {
	handle := c.Ensure(key, 0)
	count := c.Get(handle)
	*count += delta
	if *count == 0 {
		c.Remove(handle)
	}
	return *count
}

// Count returns the count of key.
func (c *Counts) Count(key string) int64 {
	if handle := c.Find(key); handle != 0 {
		return *c.Get(handle)
	}
	return 0
}
