package chain

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const (
	maxBlockActionCount = 256
	maxBlockBytes       = 1 << 20 // before compression
	// defaultMergeBytes is the size at which the blocks of separate spills are sorted into one run. Draining loads
	// one block of each run that overlaps the head, so without long runs shuffled input would load all blocks.
	defaultMergeBytes = 4 << 20
	// maxLoadedBytes bounds the blocks that stay decoded while runs that overlap are drained.
	maxLoadedBytes = 32 << 20
	// decodedSizeFactor is about the memory of a decoded block, relative to its uncompressed size.
	decodedSizeFactor = 4
)

// Spill moves the waiting actions to the key-value store, so that the chain refers to no added action.
func (c *Chain) Spill() error { return c.state.Waiting.spill(c.mergeBytes) }

// CountUnspilled returns the number of waiting actions in memory.
func (c *Chain) CountUnspilled() int { return len(c.state.Waiting.recent) }

// MeasureLoadedBytes returns about the memory of the spilled blocks that are decoded.
func (c *Chain) MeasureLoadedBytes() int { return decodedSizeFactor * c.state.Waiting.loadedBytes }

// UnloadBlocks frees that memory.
func (c *Chain) UnloadBlocks() { c.state.Waiting.unloadBlocks() }

// EstimateQueueGrowth returns the most that the waiting actions without parts can add to a ledger.
func (c *Chain) EstimateQueueGrowth() int64 { return max(0, c.state.Waiting.LedgerBytes) }

// HasWaitingActions reports whether any action or part waits.
func (c *Chain) HasWaitingActions() bool {
	return !c.state.Waiting.isEmpty() || len(c.state.Assemblies) > 0
}

// ListAssemblies returns the waiting actions in parts. The caller must not modify or keep the list.
func (c *Chain) ListAssemblies() []Assembly { return c.state.Assemblies }

func (q *queue) spill(mergeBytes int) error {
	if len(q.recent) == 0 {
		return nil
	}
	size, err := q.writeRun(q.recent)
	if err != nil {
		return err
	}
	q.recent = entryBuffers.reset(q.recent)
	unmergedBytes := 0
	for index := range q.Blocks {
		unmergedBytes += q.Blocks[index].UnmergedBytes
	}
	if unmergedBytes < mergeBytes {
		return nil
	}
	if unmergedBytes > size {
		err = q.mergeRuns()
	}
	for index := range q.Blocks {
		q.Blocks[index].UnmergedBytes = 0
	}
	return err
}

// mergeRuns rewrites the unmerged blocks, which are the newest, as one run.
func (q *queue) mergeRuns() error {
	slices.SortFunc(q.Blocks, func(a, b block) int { return cmp.Compare(a.ID, b.ID) })
	start := slices.IndexFunc(q.Blocks, func(spilled block) bool { return spilled.UnmergedBytes > 0 })
	var merged []entry
	for _, spilled := range q.Blocks[start:] {
		entries, err := q.readBlock(&spilled)
		if err != nil {
			return err
		}
		merged = append(merged, entries...)
		q.releaseBlock(&spilled)
	}
	q.Blocks = slices.Delete(q.Blocks, start, len(q.Blocks))
	heap.Init(&q.Blocks)
	merged, _ = sortEntries(merged, nil)
	_, err := q.writeRun(merged)
	return err
}

// writeRun spills sorted entries, and returns their uncompressed size.
func (q *queue) writeRun(entries []entry) (int, error) {
	if len(entries) <= maxBlockActionCount {
		spilled, data := encodeBlock(entries)
		if spilled.UnmergedBytes <= maxBlockBytes || len(entries) == 1 {
			spilled.ID = q.NextBlockID
			q.NextBlockID++
			heap.Push(&q.Blocks, spilled)
			return spilled.UnmergedBytes, q.store.Write(kv.Entry{Key: q.prefix.WithNumber(spilled.ID), Value: data})
		}
	}
	lowerSize, err := q.writeRun(entries[:len(entries)/2])
	if err != nil {
		return 0, err
	}
	upperSize, err := q.writeRun(entries[len(entries)/2:])
	return lowerSize + upperSize, err
}

func encodeBlock(entries []entry) (block, []byte) {
	spilled := block{First: entries[0].version, Last: entries[len(entries)-1].version, MinPrev: math.MaxInt64}
	actions := make([]*action.Action, len(entries))
	for index, e := range entries {
		actions[index] = e.action
		spilled.MinPrev = min(spilled.MinPrev, e.prevVersion)
	}
	data := action.AppendBlock(nil, actions)
	_, spilled.UnmergedBytes = action.MeasureBlock(data)
	return spilled, data
}

// readBlock returns the entries of spilled that are not popped yet. The chain pops all copies of a version together.
func (q *queue) readBlock(spilled *block) ([]entry, error) {
	if spilled.entries != nil {
		return spilled.entries, nil
	}
	actions, _, err := readActions(q.store, q.prefix.WithNumber(spilled.ID))
	return seekEntries(newEntries(actions), spilled.First), err
}

// loadBlock keeps the entries of spilled in memory.
func (q *queue) loadBlock(spilled *block) error {
	actions, size, err := readActions(q.store, q.prefix.WithNumber(spilled.ID))
	if err != nil {
		return err
	}
	if q.loadedBytes+size > maxLoadedBytes {
		q.unloadBlocks()
	}
	spilled.entries = seekEntries(newEntries(actions), spilled.First)
	spilled.loadedBytes = size
	q.loadedBytes += size
	return nil
}

func (q *queue) unloadBlocks() {
	for index := 0; q.loadedBytes > 0 && index < len(q.Blocks); index++ {
		q.loadedBytes -= q.Blocks[index].loadedBytes
		q.Blocks[index].entries, q.Blocks[index].loadedBytes = nil, 0
	}
}

// readActions returns the action block under key, and its uncompressed size.
func readActions(store *kv.Store, key kv.Key) ([]action.Action, int, error) {
	data, err := store.Get(key)
	if err != nil {
		return nil, 0, err
	}
	if data == nil {
		return nil, 0, fmt.Errorf("spilled actions with key %q are missing", key)
	}
	_, size := action.MeasureBlock(data)
	actions, err := action.DecodeBlock(data)
	return actions, size, err
}
