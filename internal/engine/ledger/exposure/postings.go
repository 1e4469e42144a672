package exposure

import (
	"iter"
	"sort"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// maxChunkLength bounds the postings that one insertion or removal moves.
const maxChunkLength = 64

// posting is an element of a feature's member list, which is sorted by tenant. It holds indexes in Index.tenantsByID and
// Index.membersByID, which take half the space of pointers.
type posting struct {
	tenantHash     uint64
	tenant, member uint32
}

func (m *Member) getPosting() posting { return posting{m.tenant.hash, m.tenant.id, m.id} }

// postingList is a B+ tree of two levels. journal/ledger-exposure.md compares it with a general B-tree.
type postingList struct {
	chunks offheap.List[chunk]
	count  int
}

// chunk is a non-empty run of postings. last is the last of them.
type chunk struct {
	last     posting
	postings offheap.List[posting]
}

func (x *Index) isPostingLess(a, b posting) bool {
	if a.tenantHash != b.tenantHash {
		return a.tenantHash < b.tenantHash
	}
	if a.tenant == b.tenant {
		return a.member < b.member
	}
	return (*x.tenantsByID.Get(a.tenant)).name.String() < (*x.tenantsByID.Get(b.tenant)).name.String()
}

// findPosting returns the position in a non-empty list at which target is or would be inserted.
func (x *Index) findPosting(list *postingList, target posting) (chunkIndex, offset int) {
	chunks := list.chunks.Elements()
	chunkIndex = sort.Search(len(chunks)-1, func(index int) bool { return !x.isPostingLess(chunks[index].last, target) })
	postings := chunks[chunkIndex].postings.Elements()
	// A linear scan reads memory in order, which is faster than a binary search of a chunk that is not in the cache.
	for offset < len(postings) && x.isPostingLess(postings[offset], target) {
		offset++
	}
	return chunkIndex, offset
}

func newChunk(postings offheap.List[posting]) chunk {
	return chunk{postings.Elements()[postings.Len()-1], postings}
}

func (x *Index) insertPosting(list *postingList, added posting) {
	list.count++
	if list.count == 1 {
		list.chunks.Append(x.heap, newChunk(offheap.NewList(x.heap, added)))
		return
	}
	chunkIndex, offset := x.findPosting(list, added)
	postings := list.chunks.Elements()[chunkIndex].postings
	postings.Insert(x.heap, offset, added)
	if full := postings.Elements(); len(full) == maxChunkLength {
		list.chunks.Insert(x.heap, chunkIndex+1, newChunk(offheap.NewList(x.heap, full[maxChunkLength/2:]...)))
		postings.Free(x.heap)
		postings = offheap.NewList(x.heap, full[:maxChunkLength/2]...)
	}
	list.chunks.Elements()[chunkIndex] = newChunk(postings)
}

// removePosting requires that list holds removed.
func (x *Index) removePosting(list *postingList, removed posting) {
	list.count--
	chunkIndex, offset := x.findPosting(list, removed)
	changed := &list.chunks.Elements()[chunkIndex]
	changed.postings.Delete(offset)
	if changed.postings.Len() > 0 {
		*changed = newChunk(changed.postings)
		return
	}
	changed.postings.Free(x.heap)
	list.chunks.Delete(chunkIndex)
	if list.count == 0 {
		list.chunks.Free(x.heap)
	}
}

// iterateMembers iterates over the members of a feature from start on, or over all of them if start is nil.
func (x *Index) iterateMembers(id featureID, start *posting) iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		list, chunkIndex, offset := &x.features.Get(id).members, 0, 0
		if start != nil && list.count > 0 {
			chunkIndex, offset = x.findPosting(list, *start)
		}
		for ; chunkIndex < list.chunks.Len(); chunkIndex, offset = chunkIndex+1, 0 {
			for _, next := range list.chunks.Elements()[chunkIndex].postings.Elements()[offset:] {
				if !yield(*x.membersByID.Get(next.member)) {
					return
				}
			}
		}
	}
}
