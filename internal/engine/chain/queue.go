package chain

import (
	"cmp"
	"container/heap"
	"math"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// queue holds the waiting actions other than parts, duplicates included, ordered by version and then by
// arrival. It merges a sorted list in memory with sorted blocks in the key-value store. No method's result depends
// on which actions are spilled.
type queue struct {
	Blocks      blockHeap `json:"blocks,omitempty"`
	NextBlockID uint64    `json:"next_block_id,omitempty"`
	// LedgerBytes is the sum of ledger.EstimateGrowth over the actions.
	LedgerBytes int64 `json:"ledger_bytes,omitempty"`

	store  *kv.Store
	prefix kv.Key
	// recent[poppedCount:] has the actions that are not spilled, all of which arrived after the spilled ones.
	recent      []entry
	poppedCount int
	// minPrev is a lower bound of every PrevVersion. It makes the search for a linked action free during a gap.
	minPrev int64
	// loadedBytes is the sum of block.loadedBytes.
	loadedBytes int
	// unusedIDs has the blocks that were drained or merged since the last call of Chain.TakeGarbage.
	unusedIDs []uint64
}

// block describes the spilled actions under one key. A higher ID means a later arrival.
type block struct {
	ID uint64 `json:"id"`
	// First is the lowest version that is not popped yet.
	First int64 `json:"first"`
	Last  int64 `json:"last"`
	// MinPrev is a lower bound of every PrevVersion.
	MinPrev int64 `json:"min_prev"`
	// UnmergedBytes is the uncompressed size until the block is merged with those of other spills, and then 0.
	UnmergedBytes int `json:"unmerged_bytes,omitempty"`

	// entries is nil unless the block is loaded. loadedBytes is then its uncompressed size.
	entries     []entry
	loadedBytes int
}

// blockHeap is a min-heap by First and ID.
type blockHeap []block

func (h blockHeap) Len() int      { return len(h) }
func (h blockHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h blockHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].First, h[j].First), cmp.Compare(h[i].ID, h[j].ID)) < 0
}
func (h *blockHeap) Push(added any) { *h = append(*h, added.(block)) }

// Pop discards the block, which no caller uses.
func (h *blockHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = block{}, (*h)[:last]
	return nil
}

func (q *queue) isEmpty() bool { return len(q.Blocks) == 0 && q.poppedCount == len(q.recent) }

// push adds the sorted arrivals buffer[first:], and returns an empty buffer that replaces buffer.
func (q *queue) push(buffer []entry, first int) []entry {
	arrivals := buffer[first:]
	if q.isEmpty() {
		q.minPrev = 0
		q.LedgerBytes = 0 // Another release may have estimated the popped actions differently.
	}
	for index := range arrivals {
		q.LedgerBytes += arrivals[index].growthBytes
	}
	for index := 0; index < len(arrivals) && q.minPrev > 0; index++ {
		q.minPrev = min(q.minPrev, arrivals[index].prevVersion)
	}
	if len(q.recent) == 0 && first == 0 {
		q.recent, buffer = buffer, q.recent
		return buffer
	}
	q.recent = mergeEntries(q.recent, arrivals)
	return entryBuffers.reset(buffer)
}

// popLinked pops the leading actions in memory for as long as each follows the one before, has no duplicate and is
// accepted, while nothing is spilled. end is the version that the first must follow.
func (q *queue) popLinked(end int64, accept func(*entry) bool) []entry {
	if len(q.Blocks) > 0 {
		return nil
	}
	waiting, count := q.recent[q.poppedCount:], 0
	for ; count < len(waiting); count++ {
		next := &waiting[count]
		if next.prevVersion > end || count+1 < len(waiting) && waiting[count+1].version == next.version || !accept(next) {
			break
		}
		end = next.version
		q.LedgerBytes -= next.growthBytes
	}
	q.poppedCount += count
	return waiting[:count]
}

// dropPopped releases the popped actions. It must be called between pop and the next push or spill.
func (q *queue) dropPopped() {
	if q.poppedCount == len(q.recent) {
		q.recent = entryBuffers.reset(q.recent)
	} else if q.poppedCount > 0 {
		keptCount := copy(q.recent, q.recent[q.poppedCount:])
		clear(q.recent[keptCount:])
		q.recent = q.recent[:keptCount]
	}
	q.poppedCount = 0
}

func (q *queue) isHeadSpilled() bool {
	return len(q.Blocks) > 0 && (q.poppedCount == len(q.recent) || q.Blocks[0].First <= q.recent[q.poppedCount].version)
}

// peekVersion returns the lowest version, or 0 if the queue is empty.
func (q *queue) peekVersion() int64 {
	switch {
	case q.isHeadSpilled():
		return q.Blocks[0].First
	case q.poppedCount < len(q.recent):
		return q.recent[q.poppedCount].version
	}
	return 0
}

// peek returns the first entry of a queue that is not empty.
func (q *queue) peek() (entry, error) {
	if !q.isHeadSpilled() {
		return q.recent[q.poppedCount], nil
	}
	top := &q.Blocks[0]
	if top.entries == nil {
		if err := q.loadBlock(top); err != nil {
			return entry{}, err
		}
	}
	return top.entries[0], nil
}

// pop removes and returns the first entry of a queue that is not empty.
func (q *queue) pop() (entry, error) {
	head, err := q.peek()
	if err != nil {
		return entry{}, err
	}
	q.LedgerBytes -= head.growthBytes
	if !q.isHeadSpilled() {
		q.poppedCount++
		return head, nil
	}
	top := &q.Blocks[0]
	top.entries = top.entries[1:]
	if len(top.entries) > 0 {
		top.First = top.entries[0].version
		heap.Fix(&q.Blocks, 0)
		return head, nil
	}
	q.releaseBlock(top)
	heap.Pop(&q.Blocks)
	return head, nil
}

// releaseBlock accounts for a block that is about to leave Blocks.
func (q *queue) releaseBlock(released *block) {
	q.loadedBytes -= released.loadedBytes
	q.unusedIDs = append(q.unusedIDs, released.ID)
}

// takeUnusedBlocks returns the keys of unusedIDs, and empties that.
func (q *queue) takeUnusedBlocks() (keys []kv.Span) {
	for _, id := range q.unusedIDs {
		keys = append(keys, kv.Span{Start: q.prefix.WithNumber(id)})
	}
	q.unusedIDs = nil
	return keys
}

// findFirstCopy returns the earliest arrival with version. Its action is nil if there is none.
func (q *queue) findFirstCopy(version int64) (entry, error) {
	var first entry
	firstID := uint64(math.MaxUint64)
	search := func(entries []entry, id uint64) {
		entries = seekEntries(entries, version)
		if len(entries) > 0 && entries[0].version == version {
			first, firstID = entries[0], id
		}
	}
	search(q.recent[q.poppedCount:], firstID)
	for index := range q.Blocks {
		if spilled := &q.Blocks[index]; spilled.First <= version && version <= spilled.Last && spilled.ID < firstID {
			entries, err := q.readBlock(spilled)
			if err != nil {
				return entry{}, err
			}
			search(entries, spilled.ID)
		}
	}
	return first, nil
}

// findLinked returns the lowest version whose first copy has PrevVersion <= end, or 0 if there is none.
func (q *queue) findLinked(end int64) (int64, error) {
	if q.minPrev > end {
		return 0, nil
	}
	for after := int64(0); ; {
		search := linkSearch{queue: q, end: end, after: after, minPrev: math.MaxInt64}
		search.minPrev = search.scanEntries(q.recent[q.poppedCount:])
		if err := search.scanSubtree(0); err != nil {
			return 0, err
		}
		if search.lowest == 0 {
			q.minPrev = search.minPrev
			return 0, nil
		}
		first, err := q.findFirstCopy(search.lowest)
		if err != nil || first.prevVersion <= end {
			return first.version, err
		}
		after = search.lowest
	}
}

// linkSearch finds the lowest version above after of which any copy has PrevVersion <= end.
type linkSearch struct {
	queue      *queue
	end, after int64
	lowest     int64
	// minPrev is a lower bound of every PrevVersion if the search finds nothing.
	minPrev int64
}

func (s *linkSearch) excludes(version int64) bool { return s.lowest != 0 && version >= s.lowest }

// scanEntries returns a lower bound of the entries' PrevVersion.
func (s *linkSearch) scanEntries(entries []entry) int64 {
	minPrev := int64(math.MaxInt64)
	for _, e := range entries {
		if s.excludes(e.version) {
			return 0
		}
		if e.prevVersion <= s.end && e.version > s.after {
			s.lowest = e.version
		}
		minPrev = min(minPrev, e.prevVersion)
	}
	return minPrev
}

func (s *linkSearch) scanSubtree(index int) error {
	if index >= len(s.queue.Blocks) || s.excludes(s.queue.Blocks[index].First) {
		return nil
	}
	spilled := &s.queue.Blocks[index]
	if spilled.MinPrev <= s.end {
		entries, err := s.queue.readBlock(spilled)
		if err != nil {
			return err
		}
		spilled.MinPrev = max(spilled.MinPrev, s.scanEntries(entries))
	}
	s.minPrev = min(s.minPrev, spilled.MinPrev)
	if err := s.scanSubtree(2*index + 1); err != nil {
		return err
	}
	return s.scanSubtree(2*index + 2)
}
