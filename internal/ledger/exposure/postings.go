package exposure

import (
	"iter"
	"slices"
	"sort"
)

// maxChunkLength bounds the postings that one insertion or removal moves.
const maxChunkLength = 64

// posting is an element of a feature's member list, which is sorted by tenant. It holds indexes in Index.tenantsByID and
// Index.membersByID instead of pointers, so that moving it needs no write barrier.
type posting struct {
	tenantHash     uint64
	tenant, member uint32
}

func (m *member) getPosting() posting { return posting{m.tenant.hash, m.tenant.id, m.id} }

// postingList is a B+ tree of two levels. journal/ledger-exposure.md compares it with a general B-tree.
type postingList struct {
	chunks []chunk
	count  int
}

// chunk is a non-empty run of postings. last is the last of them.
type chunk struct {
	last     posting
	postings []posting
}

func (x *Index) isPostingLess(a, b posting) bool {
	if a.tenantHash != b.tenantHash {
		return a.tenantHash < b.tenantHash
	}
	if a.tenant == b.tenant {
		return a.member < b.member
	}
	return (*x.tenantsByID.Get(a.tenant)).name < (*x.tenantsByID.Get(b.tenant)).name
}

// findPosting returns the position in a non-empty list at which target is or would be inserted.
func (x *Index) findPosting(list *postingList, target posting) (chunkIndex, offset int) {
	chunkIndex = sort.Search(len(list.chunks)-1, func(index int) bool { return !x.isPostingLess(list.chunks[index].last, target) })
	postings := list.chunks[chunkIndex].postings
	// A linear scan reads memory in order, which is faster than a binary search of a chunk that is not in the cache.
	for offset < len(postings) && x.isPostingLess(postings[offset], target) {
		offset++
	}
	return chunkIndex, offset
}

func newChunk(postings []posting) chunk { return chunk{postings[len(postings)-1], postings} }

func (x *Index) insertPosting(list *postingList, added posting) {
	if list.count++; list.count == 1 {
		list.chunks = append(list.chunks, newChunk([]posting{added}))
		return
	}
	chunkIndex, offset := x.findPosting(list, added)
	postings := slices.Insert(list.chunks[chunkIndex].postings, offset, added)
	if len(postings) == maxChunkLength {
		list.chunks = slices.Insert(list.chunks, chunkIndex+1, newChunk(slices.Clone(postings[maxChunkLength/2:])))
		postings = postings[:maxChunkLength/2]
	}
	list.chunks[chunkIndex] = newChunk(postings)
}

// removePosting requires that list holds removed.
func (x *Index) removePosting(list *postingList, removed posting) {
	list.count--
	chunkIndex, offset := x.findPosting(list, removed)
	if postings := slices.Delete(list.chunks[chunkIndex].postings, offset, offset+1); len(postings) > 0 {
		list.chunks[chunkIndex] = newChunk(postings)
	} else {
		list.chunks = slices.Delete(list.chunks, chunkIndex, chunkIndex+1)
	}
}

// iterateMembers iterates over the members of a feature from start on, or over all of them if start is nil.
func (x *Index) iterateMembers(id featureID, start *posting) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		list, chunkIndex, offset := &x.features.Get(id).members, 0, 0
		if start != nil && list.count > 0 {
			chunkIndex, offset = x.findPosting(list, *start)
		}
		for ; chunkIndex < len(list.chunks); chunkIndex, offset = chunkIndex+1, 0 {
			for _, next := range list.chunks[chunkIndex].postings[offset:] {
				if !yield(*x.membersByID.Get(next.member)) {
					return
				}
			}
		}
	}
}
