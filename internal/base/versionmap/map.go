// Package versionmap is a sorted map from positive versions to fixed-width integers, for entries that mostly
// arrive in ascending order. An entry takes about one byte plus its value.
//
// The newest entries are in memory. Older ones are delta-encoded blocks in a key-value store, each keyed by its
// last version. A Map is not safe for concurrent use, but a copy of it can be read while the original is modified:
// the copy has at least the entries of the moment it was made, and returns ErrMissingBlock for those released later.
package versionmap

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// ErrMissingBlock reports that the key-value store lacks a block of the map, whose entries are thus unknown.
var ErrMissingBlock = errors.New("a stored block is missing")

// defaultBlockEntryCount is the size of a new block. Insertions can grow a block to just under twice that.
const defaultBlockEntryCount = 1024

// State is the part of a Map that is not in the key-value store. A copy is immutable.
type State struct {
	// SealedEnd is the last version of the last stored block.
	SealedEnd int64 `json:"sealed_end,omitempty"`
	// ReleasedUpTo is the version up to which blocks may have been deleted.
	ReleasedUpTo int64 `json:"released_up_to,omitempty"`
	// Tail has the entries above SealedEnd.
	Tail Block `json:"tail,omitzero"`
}

// Map is a sorted map. Its JSON form is its State.
type Map struct {
	State
	store      *kv.Store
	prefix     kv.Key
	valueBytes int
	// isSealing and tag are set by Seal.
	isSealing bool
	tag       uint64
	// cached is the stored block that was read last.
	cached storedBlock
}

// Attach makes a zero or decoded Map usable. Its keys start with prefix, and its values have 0 to 8 bytes.
func (m *Map) Attach(store *kv.Store, prefix kv.Key, valueBytes int) {
	m.store, m.prefix, m.valueBytes = store, prefix, valueBytes
}

func (m *Map) getBlockEntryCount() int {
	return cmp.Or(m.store.GetBlockEntryCount(), defaultBlockEntryCount)
}

// Seal makes the map seal each block that it writes from now on with tag, so that another node can fetch it. Every
// node must therefore make the same calls of Insert and ForgetUpTo. A block that Insert rewrites is no longer sealed.
func (m *Map) Seal(tag uint64) {
	m.isSealing = true
	m.tag = tag
}

// SealStored follows Seal, and seals the existing blocks too. Those up to releasedVersion may be gone.
func (m *Map) SealStored(releasedVersion int64) { m.sealBlocks(releasedVersion, m.SealedEnd) }

func (m *Map) sealBlocks(after, last int64) {
	if m.isSealing {
		m.store.Seal(kv.SealedSpan{Span: m.getSpan(max(after, m.ReleasedUpTo), last), Tag: m.tag})
	}
}

// getSpan returns the keys of the blocks that end in (after, last].
func (m *Map) getSpan(after, last int64) kv.Span {
	return kv.Span{Start: m.prefix.WithNumber(uint64(after) + 1), End: m.prefix.WithNumber(uint64(last) + 1)}
}

// CheckFetched returns kv.ErrNotFetched unless the store has the blocks with the entries in (after, last].
func (m *Map) CheckFetched(after, last int64) error {
	if last = min(last, m.SealedEnd); after >= last {
		return nil
	}
	if err := m.store.CheckFetched(m.getSpan(after, last)); err != nil {
		return err
	}
	_, err := m.loadBlock(last) // Its key can be above last.
	return err
}

// Insert adds a copy of entries. A version that is present keeps its value. Stored blocks are rewritten only for
// entries up to SealedEnd, so ascending insertions write each block once.
func (m *Map) Insert(entries Block) error {
	for len(entries.Versions) > 0 && entries.Versions[0] <= m.SealedEnd {
		existing, err := m.loadBlock(entries.Versions[0])
		if err != nil {
			return err
		}
		var added Block
		added, entries = entries.SplitAfter(existing.end)
		if added.Versions[0] <= existing.prevEnd {
			existing.prevEnd = 0 // The preceding blocks are released.
		}
		existing.Block = mergeBlocks(existing.Block, added)
		// Each resulting block has a key from the first entry on.
		m.store.Unseal(m.getSpan(existing.Versions[0]-1, existing.end))
		if err := m.writeBlocks(existing); err != nil {
			return err
		}
	}
	return m.insertInTail(entries)
}

func (m *Map) insertInTail(entries Block) error {
	switch {
	case len(entries.Versions) == 0:
		return nil
	case len(m.Tail.Versions) > 0 && entries.Versions[0] <= m.Tail.getLastVersion():
		m.Tail = mergeBlocks(m.Tail, entries)
	case len(m.Tail.Versions)+len(entries.Versions) < m.getBlockEntryCount():
		m.Tail = Block{Versions: appendToTail(m.Tail.Versions, entries.Versions), Values: appendToTail(m.Tail.Values, entries.Values)}
	default:
		joined := joinedBlocks.Get().(*Block)
		defer joinedBlocks.Put(joined)
		*joined = Block{Versions: joined.Versions[:0], Values: joined.Values[:0]}
		joined.appendBlock(m.Tail)
		joined.appendBlock(entries)
		return m.sealTail(*joined)
	}
	if len(m.Tail.Versions) < m.getBlockEntryCount() {
		return nil
	}
	return m.sealTail(m.Tail)
}

// joinedBlocks has the buffers in which a tail is joined with the entries that complete it.
var joinedBlocks = sync.Pool{New: func() any { return new(Block) }}

// appendToTail is append with few, large steps. Copies of a State share the tail, so its memory is never reused.
func appendToTail[T any](tail, added []T) []T {
	const growthFactor = 8
	if count := len(tail) + len(added); count > cap(tail) {
		tail = append(make([]T, 0, max(count, min(growthFactor*count, defaultBlockEntryCount))), tail...)
	}
	return append(tail, added...)
}

// sealTail replaces the tail by stored blocks of entries, to which it keeps no reference.
func (m *Map) sealTail(entries Block) error {
	sealed := storedBlock{Block: entries, prevEnd: m.SealedEnd, end: entries.getLastVersion()}
	m.SealedEnd = sealed.end
	m.Tail = Block{}
	if err := m.writeBlocks(sealed); err != nil {
		return err
	}
	m.sealBlocks(sealed.prevEnd, sealed.end)
	return nil
}

// writeBlocks stores whole as one or more blocks, atomically.
func (m *Map) writeBlocks(whole storedBlock) error {
	m.cached = storedBlock{}
	entryCount, prevEnd := len(whole.Versions), whole.prevEnd
	writes := make([]kv.Entry, max(1, entryCount/m.getBlockEntryCount()))
	for index := range writes {
		entries := whole.slice(index*entryCount/len(writes), (index+1)*entryCount/len(writes))
		block := storedBlock{Block: entries, prevEnd: prevEnd, end: whole.end}
		if index < len(writes)-1 {
			block.end = entries.getLastVersion()
		}
		writes[index] = kv.Entry{Key: m.prefix.WithNumber(uint64(block.end)), Value: encodeBlock(block, m.valueBytes)}
		prevEnd = block.end
	}
	return m.store.Write(writes...)
}

// loadBlock returns the first stored block that ends at or above version, which is at most SealedEnd.
func (m *Map) loadBlock(version int64) (storedBlock, error) {
	if cached := m.cached; len(cached.Versions) > 0 && cached.Versions[0] <= version && version <= cached.end {
		return cached, nil
	}
	data, err := m.store.GetFirst(m.prefix.WithNumber(uint64(version)), m.prefix.WithNumber(uint64(m.SealedEnd)+1))
	if err != nil {
		return storedBlock{}, err
	}
	var block storedBlock
	if data != nil {
		if block, err = decodeBlock(data, m.valueBytes); err != nil {
			return storedBlock{}, err
		}
	}
	if data == nil || block.prevEnd >= version && block.prevEnd > m.ReleasedUpTo {
		return storedBlock{}, fmt.Errorf("version %d of map %q: %w", version, m.prefix, ErrMissingBlock)
	}
	m.cached = block
	return block, nil
}

// ReadAfter returns the first entries above version, which is 0 or more: at least one, unless there is none.
// The caller must not modify them.
func (m *Map) ReadAfter(version int64) (Block, error) {
	for version < m.SealedEnd {
		stored, err := m.loadBlock(version + 1)
		if err != nil {
			return Block{}, err
		}
		if _, above := stored.SplitAfter(version); len(above.Versions) > 0 {
			return above, nil
		}
		version = stored.end
	}
	_, above := m.Tail.SplitAfter(version)
	return above, nil
}

// Get returns the value of version, and whether it is present.
func (m *Map) Get(version int64) (value uint64, found bool, err error) {
	block, err := m.ReadAfter(version - 1)
	found = len(block.Versions) > 0 && block.Versions[0] == version
	if found && m.valueBytes > 0 {
		value = block.Values[0]
	}
	return value, found, err
}

// ReleaseUpTo frees the storage of the entries up to version. Those in the same block as a later entry remain.
func (m *Map) ReleaseUpTo(version int64) error { return m.store.DeleteSpans(m.ForgetUpTo(version)...) }

// ForgetUpTo is ReleaseUpTo, but returns the keys to delete, so that an earlier State stays usable until then.
func (m *Map) ForgetUpTo(version int64) []kv.Span {
	_, kept := m.Tail.SplitAfter(version)
	m.Tail = Block{Versions: slices.Clone(kept.Versions), Values: slices.Clone(kept.Values)}
	m.cached = storedBlock{}
	if m.SealedEnd == 0 {
		return nil
	}
	m.ReleasedUpTo = max(m.ReleasedUpTo, version)
	if m.SealedEnd <= version {
		m.SealedEnd = 0
	}
	return []kv.Span{{Start: m.prefix, End: m.prefix.WithNumber(uint64(version) + 1)}}
}

// GetUnusedSpan returns the keys that only a later State of the map can refer to.
func (m *Map) GetUnusedSpan() kv.Span {
	return kv.Span{Start: m.prefix.WithNumber(uint64(m.SealedEnd) + 1), End: m.prefix.PrefixEnd()}
}

// DeleteValuesUpTo deletes the entries whose value is maxValue or less. It reads the whole map. A block that becomes
// empty stays, since it links its neighbors.
func (m *Map) DeleteValuesUpTo(maxValue uint64) error {
	for after := int64(0); after < m.SealedEnd; {
		block, err := m.loadBlock(after + 1)
		if err != nil {
			return err
		}
		after = block.end
		if kept := block.selectValuesAbove(maxValue); len(kept.Versions) < len(block.Versions) {
			block.Block = kept
			if err := m.writeBlocks(block); err != nil {
				return err
			}
		}
	}
	m.Tail = m.Tail.selectValuesAbove(maxValue)
	return nil
}

// FindSealedEnd sets SealedEnd to the key of the last stored block.
func (m *Map) FindSealedEnd() error {
	m.SealedEnd = 0
	return m.store.Scan(m.prefix, m.prefix.PrefixEnd(), func(entry kv.Entry) error {
		block, err := decodeBlock(entry.Value, m.valueBytes)
		m.SealedEnd = block.end
		return err
	})
}
