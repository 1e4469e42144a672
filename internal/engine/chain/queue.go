package chain

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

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
	// ActionBytes is the sum of measureAction over the actions.
	ActionBytes int64 `json:"action_bytes,omitempty"`

	store  *kv.Store
	prefix kv.Key
	// recent[poppedCount:] has the actions that are not spilled, all of which arrived after the spilled ones.
	recent      []entry
	poppedCount int
	// minPrev is a lower bound of every PrevVersion that can still link. It makes the search for a linked action free during a gap.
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
	// MinPrev is a lower bound of every PrevVersion that can still link.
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
		q.LedgerBytes, q.ActionBytes = 0, 0 // Another release may have estimated the popped actions differently.
	}
	for index := range arrivals {
		q.LedgerBytes += arrivals[index].growthBytes
		q.ActionBytes += int64(arrivals[index].sizeBytes)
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
		if next.prevVersion != end || count+1 < len(waiting) && waiting[count+1].version == next.version || !accept(next) {
			break
		}
		end = next.version
		q.LedgerBytes -= next.growthBytes
		q.ActionBytes -= int64(next.sizeBytes)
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

// mayBeLinked is false if the queue is empty, or if the description of its spilled head shows that this does not follow end.
// So a chain that waits at a gap loads no block.
func (q *queue) mayBeLinked(end int64) bool {
	if q.isHeadSpilled() {
		return q.Blocks[0].MinPrev <= end || q.Blocks[0].First-1 == end
	}
	return !q.isEmpty()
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
	q.ActionBytes -= int64(head.sizeBytes)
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

// findLinked returns the lowest version whose first copy has a PrevVersion from lowestPrev to end, or 0 if there is none.
// Neither argument may be lower than in an earlier call. It reads each block at most twice.
func (q *queue) findLinked(lowestPrev, end int64) (int64, error) {
	if q.minPrev > end {
		return 0, nil
	}
	var candidates []int64
	collect := func(entries []entry) int64 {
		minPrev := int64(math.MaxInt64)
		for index := range entries {
			if e := &entries[index]; e.prevVersion >= lowestPrev {
				minPrev = min(minPrev, e.prevVersion)
				if e.prevVersion <= end {
					candidates = append(candidates, e.version)
				}
			}
		}
		return minPrev
	}
	minPrev := collect(q.recent[q.poppedCount:])
	for index := range q.Blocks {
		spilled := &q.Blocks[index]
		if spilled.MinPrev <= end {
			entries, err := q.readBlock(spilled)
			if err != nil {
				return 0, err
			}
			spilled.MinPrev = collect(entries)
		}
		minPrev = min(minPrev, spilled.MinPrev)
	}
	slices.Sort(candidates)
	firstPrevs, err := q.readFirstPrevVersions(candidates)
	if err != nil {
		return 0, err
	}
	for _, version := range candidates {
		if prevVersion := firstPrevs[version]; lowestPrev <= prevVersion && prevVersion <= end {
			return version, nil
		}
	}
	q.minPrev = max(minPrev, end+1)
	return 0, nil
}

// readFirstPrevVersions returns the PrevVersion of the earliest arrival of each of the sorted versions.
func (q *queue) readFirstPrevVersions(versions []int64) (prevVersions map[int64]int64, _ error) {
	if len(versions) == 0 {
		return prevVersions, nil
	}
	prevVersions = map[int64]int64{}
	collect := func(entries []entry) {
		for _, e := range entries {
			_, hasEarlierCopy := prevVersions[e.version]
			if _, isListed := slices.BinarySearch(versions, e.version); isListed && !hasEarlierCopy {
				prevVersions[e.version] = e.prevVersion
			}
		}
	}
	overlapping := slices.DeleteFunc(slices.Clone(q.Blocks), func(spilled block) bool {
		index, _ := slices.BinarySearch(versions, spilled.First)
		return index == len(versions) || versions[index] > spilled.Last
	})
	slices.SortFunc(overlapping, func(a, b block) int { return cmp.Compare(a.ID, b.ID) })
	for index := range overlapping {
		entries, err := q.readBlock(&overlapping[index])
		if err != nil {
			return nil, err
		}
		collect(entries)
	}
	collect(q.recent[q.poppedCount:])
	return prevVersions, nil
}
