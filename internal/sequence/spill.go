package sequence

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kv"
)

const (
	maxBlockActionCount = 256
	maxBlockBytes       = 1 << 20 // before compression
	// defaultMergeBytes is the size at which the blocks of separate spills are sorted into one run. Draining loads
	// one block of each run that overlaps the head, so without long runs shuffled input would load all blocks.
	defaultMergeBytes = 1 << 20
)

// Spill moves the waiting actions to the key-value store, so that the chain refers to no added action.
func (c *Chain) Spill() error { return c.state.Waiting.spill(c.mergeBytes) }

// CountUnspilled returns the number of waiting actions in memory.
func (c *Chain) CountUnspilled() int { return len(c.state.Waiting.recent) }

// SpillAged calls Spill if an action in memory may have waited since before the preceding call of SpillAged.
// Actions that wait only briefly for a slower log are thus never encoded.
func (c *Chain) SpillAged() error {
	recent := c.state.Waiting.recent
	isAged := len(recent) > 0 && recent[0].version <= c.agedVersion
	c.agedVersion = c.state.HighestAction
	if !isAged {
		return nil
	}
	return c.Spill()
}

func (q *queue) spill(mergeBytes int) error {
	if len(q.recent) == 0 {
		return nil
	}
	size, err := q.writeRun(q.recent)
	if err != nil {
		return err
	}
	q.recent = resetEntries(q.recent)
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
	var deletions []kv.Entry
	for _, spilled := range q.Blocks[start:] {
		entries, err := q.readBlock(&spilled)
		if err != nil {
			return err
		}
		merged = append(merged, entries...)
		deletions = append(deletions, kv.Entry{Key: q.prefix.WithNumber(spilled.ID)})
	}
	q.Blocks = slices.Delete(q.Blocks, start, len(q.Blocks))
	heap.Init(&q.Blocks)
	if err := q.store.Write(deletions...); err != nil {
		return err
	}
	merged, _ = sortEntries(merged, nil)
	_, err := q.writeRun(merged)
	return err
}

// writeRun spills sorted entries, and returns their encoded size.
func (q *queue) writeRun(entries []entry) (int, error) {
	if len(entries) <= maxBlockActionCount {
		spilled, data := encodeBlock(entries)
		if _, size := action.MeasureBlock(data); size <= maxBlockBytes || len(entries) == 1 {
			spilled.ID = q.NextBlockID
			q.NextBlockID++
			heap.Push(&q.Blocks, spilled)
			return len(data), q.store.Write(kv.Entry{Key: q.prefix.WithNumber(spilled.ID), Value: data})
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
		spilled.MinPrev = min(spilled.MinPrev, e.action.PrevVersion)
	}
	data := action.AppendBlock(nil, actions)
	spilled.UnmergedBytes = len(data)
	return spilled, data
}

// readBlock returns the entries of spilled that are not popped yet. The chain pops all copies of a version together.
func (q *queue) readBlock(spilled *block) ([]entry, error) {
	if spilled.entries != nil {
		return spilled.entries, nil
	}
	actions, err := readActions(q.store, q.prefix.WithNumber(spilled.ID))
	return seekEntries(newEntries(actions), spilled.First), err
}

func readActions(store *kv.Store, key kv.Key) ([]action.Action, error) {
	data, err := store.Get(key)
	if err != nil {
		return nil, err
	}
	if data == nil {
		return nil, fmt.Errorf("spilled actions with key %q are missing", key)
	}
	return action.DecodeBlock(data)
}
