package cluster

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

const blockStoreFormat = "plimsoll-blocks/1"

// BlockStore holds the spilled actions, parts, digests and staged transfers of all clusters. It is safe for concurrent use.
//
// Each cluster's file has its own position, and the store is newer than all of them. That is sound because a block
// that a file refers to never changes, and is deleted only once a newer file is durable.
type BlockStore struct {
	store *kv.Store

	mutex sync.Mutex
	// deletionCounts counts, by cluster name, the calls that deleted blocks.
	deletionCounts map[string]uint64
}

// OpenBlockStore restores the checkpoint that was written to checkpointDirectory, or starts empty if that is "".
func OpenBlockStore(checkpointDirectory string, options kv.Options) (*BlockStore, error) {
	store, err := kv.Open(checkpointDirectory, options, blockStoreFormat, func(*kv.Store, codec.StreamReader) error { return nil })
	if err != nil {
		return nil, fmt.Errorf("open block store: %w", err)
	}
	return &BlockStore{store: store, deletionCounts: map[string]uint64{}}, nil
}

// CheckBlockStoreFormat reads only the format of the checkpoint in checkpointDirectory.
func CheckBlockStoreFormat(fs vfs.FS, checkpointDirectory string) error {
	return kv.ReadState(fs, checkpointDirectory, blockStoreFormat, func(codec.StreamReader) error { return nil })
}

// Freeze returns a checkpoint that has the blocks of every cluster that was frozen before.
func (b *BlockStore) Freeze() (*kv.Checkpoint, error) {
	return b.store.Freeze(blockStoreFormat, func(codec.StreamWriter) error { return nil })
}

// GetKeyValues returns the underlying store, whose sealed entries a node fetches and serves.
func (b *BlockStore) GetKeyValues() *kv.Store { return b.store }

// Err returns the disk error that has stopped the store, if any.
func (b *BlockStore) Err() error { return b.store.Err() }

// DiskBytes returns the size of the store's scratch directory.
func (b *BlockStore) DiskBytes() int64 { return b.store.DiskBytes() }

// Close waits for running calls and releases the store.
func (b *BlockStore) Close() error { return b.store.Close() }

func (b *BlockStore) getDeletionCount(name string) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.deletionCounts[name]
}

// deleteSpans deletes blocks of the cluster name.
func (b *BlockStore) deleteSpans(name string, spans []kv.Span) error {
	if len(spans) == 0 {
		return nil
	}
	b.mutex.Lock()
	b.deletionCounts[name]++
	b.mutex.Unlock()
	return b.store.DeleteSpans(spans...)
}

// keySpace has the blocks of one incarnation of a cluster. A deletion or an adoption starts one with a
// higher number, so that it overwrites no block of an earlier file.
type keySpace struct {
	name   string
	number uint64
}

func (c *Cluster) getKeySpace() keySpace { return keySpace{c.name, c.state.KeySpace} }

func (k keySpace) getNext() keySpace { return keySpace{k.name, k.number + 1} }

// getPrefix sorts by number. No cluster name has a '#'. The keys of number 0 do not have it.
func (k keySpace) getPrefix() string { return fmt.Sprintf("%s#%016x", k.name, k.number) }

// getOwner returns the key-value owner of an epoch's chain.
func (k keySpace) getOwner(e *epoch) string {
	owner := e.Name
	if e.RestartCount > 0 {
		owner = fmt.Sprintf("%s@restart%d", e.Name, e.RestartCount)
	}
	if k.number == 0 {
		return owner
	}
	return k.getPrefix() + owner
}

func (k keySpace) listLowerSpans() []kv.Span {
	if k.number == 0 {
		return nil
	}
	return []kv.Span{
		kv.NewPrefixSpan(kv.OwnerPrefix(k.name)), kv.NewPrefixSpan(kv.Key(k.name + "@")),
		{Start: kv.Key(k.name + "#"), End: kv.Key(k.getPrefix())},
	}
}

// getSpanOnwards returns the keys of k, whose number is not 0, and of all higher key spaces.
func (k keySpace) getSpanOnwards() kv.Span {
	return kv.Span{Start: kv.Key(k.getPrefix()), End: kv.Key(k.name + "#").PrefixEnd()}
}

// listSpansExcept returns all keys of the cluster but those of epochs in k, and those of staged.
func (k keySpace) listSpansExcept(epochs []storedEpoch, staged stagingArea) (spans []kv.Span) {
	kept := staged.listPrefixes(k.name)
	for index := range epochs {
		kept = append(kept, kv.OwnerPrefix(k.getOwner(&epochs[index].epoch)))
	}
	slices.SortFunc(kept, func(a, b kv.Key) int { return bytes.Compare(a, b) })
	for _, prefix := range []kv.Key{kv.OwnerPrefix(k.name), kv.Key(k.name + "#"), getStagingPrefix(k.name), kv.Key(k.name + "@")} {
		start := prefix
		for ; len(kept) > 0 && bytes.HasPrefix(kept[0], prefix); kept = kept[1:] {
			spans = append(spans, kv.Span{Start: start, End: kept[0]})
			start = kept[0].PrefixEnd()
		}
		spans = append(spans, kv.Span{Start: start, End: prefix.PrefixEnd()})
	}
	return slices.DeleteFunc(spans, func(span kv.Span) bool { return bytes.Equal(span.Start, span.End) })
}

// garbageList has the keys that the cluster needs no more, but its newest durable file may. It is safe for concurrent use.
type garbageList struct {
	mutex sync.Mutex
	spans []kv.Span
	// deletedCount is the number of spans that preceded spans.
	deletedCount int
}

func (g *garbageList) add(spans ...kv.Span) {
	if len(spans) > 0 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.spans = append(g.spans, spans...)
	}
}

// list returns the current spans, and the argument with which take returns them.
func (g *garbageList) list() (spans []kv.Span, totalCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clip(g.spans), g.deletedCount + len(g.spans)
}

// take removes and returns those of the first totalCount spans that are left.
func (g *garbageList) take(totalCount int) []kv.Span {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	count := max(0, totalCount-g.deletedCount)
	taken := g.spans[:count]
	g.spans = slices.Clone(g.spans[count:])
	g.deletedCount += count
	return taken
}

// ReleaseBlocks deletes the blocks that the current state does not need. It is for a cluster that has no file.
func (c *Cluster) ReleaseBlocks() error {
	_, totalCount := c.garbage.list()
	return c.options.Blocks.deleteSpans(c.name, c.garbage.take(totalCount))
}
