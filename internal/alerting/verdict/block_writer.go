package verdict

import (
	"sync"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// Compressing and indexing a full block of the feed takes several times as long as appending its alerts. Both are pure
// functions of the block, so they run on other goroutines while readers get its alerts from the tail. The block is
// written at a point that depends only on the calls of the Store, never on the timing of those goroutines.
const maxUnwrittenBlocks = 8

// unwrittenBlock is a full block of the feed on its way to the key-value store.
type unwrittenBlock struct {
	number  uint64
	entries []feedEntry
	copies  []copiedBlock
	// hasAnyTenantIndex is that of the store when the block became full.
	hasAnyTenantIndex bool
	// hasRuns selects the form of a storm.
	hasRuns bool
	// writes is valid after ensureEncoded.
	writes   []kv.Entry
	encoding sync.Once
}

// copiedBlock is the alerts of one cluster in a block.
type copiedBlock struct {
	key kv.Key
	// span is sealed by the write.
	span    kv.Span
	entries []feedEntry
}

// blockEncoder has the buffers that encoding a block reuses.
type blockEncoder struct {
	linesCompressor
	indexer blockIndexer
}

var blockEncoders = sync.Pool{New: func() any { return new(blockEncoder) }}

// ensureEncoded returns once writes is valid. It does the work itself if no other goroutine has begun it.
func (b *unwrittenBlock) ensureEncoded() { b.encoding.Do(b.encode) }

func (b *unwrittenBlock) encode() {
	encoder := blockEncoders.Get().(*blockEncoder)
	defer blockEncoders.Put(encoder)
	compress := encoder.compressFrame
	if b.hasRuns {
		compress = encoder.compressRuns
	}
	block := compress(b.entries)
	b.writes = append(make([]kv.Entry, 0, 2+bucketCount+len(b.copies)), kv.Entry{Key: blockPrefix.WithNumber(b.number), Value: block})
	b.writes = encoder.indexer.appendIndexEntries(b.writes, b)
	for _, copied := range b.copies {
		write := kv.Entry{Key: copied.key}
		switch {
		case len(copied.entries) == len(b.entries):
			write.Value = block
		case b.hasRuns:
			write.Value = encoder.selectRuns(copied.entries[0].clusterName)
		default:
			write.Value = encoder.compressFrame(copied.entries)
		}
		b.writes = append(b.writes, write)
	}
}

// appendEntries adds entries to the feed, and starts to encode each block that they complete. The caller holds mutex.
func (s *Store) appendEntries(entries []feedEntry) error {
	f := &s.state.Feed
	for _, entry := range entries {
		f.Tail = append(f.Tail, entry)
		if f.LastSeq++; f.LastSeq%blockAlertCount != 0 {
			continue
		}
		block := &unwrittenBlock{number: f.LastSeq/blockAlertCount - 1, entries: keepLast(f.Tail, blockAlertCount)}
		block.hasAnyTenantIndex = s.state.Retention.HasAnyTenantIndex
		block.copies = s.copyBlock(block.entries, f.LastSeq-blockAlertCount+1)
		block.hasRuns = s.state.Retention.HasStormBlocks && isStormBlock(block.entries)
		go block.ensureEncoded()
		s.unwrittenBlocks = append(s.unwrittenBlocks, block)
		if err := s.writeBlocks(maxUnwrittenBlocks); err != nil {
			return err
		}
	}
	size := measureEntries(entries)
	f.tailBytes += size
	s.state.Retention.Alerts.TotalBytes += size
	f.trimTail(s.options.TailBytes, len(s.unwrittenBlocks))
	return nil
}

// writeBlocks writes the oldest unwritten blocks, until keptCount remain.
func (s *Store) writeBlocks(keptCount int) error {
	for len(s.unwrittenBlocks) > keptCount {
		block := s.unwrittenBlocks[0]
		block.ensureEncoded()
		if err := s.store.Write(block.writes...); err != nil {
			return err
		}
		s.state.Feed.sealBlocks(block.number, block.number+1)
		for _, copied := range block.copies {
			s.store.Seal(kv.SealedSpan{Span: copied.span})
		}
		s.unwrittenBlocks[0], s.unwrittenBlocks = nil, s.unwrittenBlocks[1:]
	}
	return nil
}

// writeBlocksUpTo must precede the expiry of the alerts up to seq. A block that was written after its deletion would
// stay, and the copies replace the tail only once they are written.
func (s *Store) writeBlocksUpTo(seq uint64) error {
	keptCount := len(s.unwrittenBlocks)
	for _, block := range s.unwrittenBlocks {
		if block.number*blockAlertCount < seq {
			keptCount--
		}
	}
	return s.writeBlocks(keptCount)
}

// HasUnwrittenBlocks reports whether WriteBlocks has work.
func (s *Store) HasUnwrittenBlocks() bool { return len(s.unwrittenBlocks) > 0 }

// WriteBlocks writes what Append has left in memory. No query and no checkpoint depends on it, but until then a peer
// cannot fetch those blocks.
func (s *Store) WriteBlocks() error {
	if !s.HasUnwrittenBlocks() {
		return nil
	}
	// No query waits for the encoding or for the disk.
	err := s.writeBlocks(0)
	return s.update(func() error {
		s.state.Feed.trimTail(s.options.TailBytes, len(s.unwrittenBlocks))
		return err
	})
}
