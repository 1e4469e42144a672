// Package versionmap is a sorted map from positive versions to fixed-width integers, for entries that mostly
// arrive in ascending order. An entry takes about one byte plus its value.
//
// The newest entries are in memory. Older ones are delta-encoded blocks in a key-value store, each keyed by its
// last version. A Map is not safe for concurrent use, but a copy of it can be read while the original is modified:
// the copy has at least the entries of the moment it was made, less those that are deleted later.
package versionmap

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/kv"
)

// blockEntryCount is the size of a new block. Insertions can grow a block to just under twice that.
const blockEntryCount = 1024

// State is the part of a Map that is not in the key-value store. A copy is immutable.
type State struct {
	// SealedEnd is the last version of the last stored block.
	SealedEnd int64 `json:"sealed_end,omitempty"`
	// Tail has the entries above SealedEnd.
	Tail Block `json:"tail,omitzero"`
}

// Map is a sorted map. Its JSON form is its State.
type Map struct {
	State
	store      *kv.Store
	prefix     kv.Key
	valueBytes int
	// cached is the stored block that holds the first entry at or above any version from cachedFrom to its end.
	cached     Block
	cachedFrom int64
}

// Attach makes a zero or decoded Map usable. Its keys start with prefix, and its values have 0 to 8 bytes.
func (m *Map) Attach(store *kv.Store, prefix kv.Key, valueBytes int) {
	m.store, m.prefix, m.valueBytes = store, prefix, valueBytes
}

// Insert adds a copy of entries. A version that is present keeps its value.
func (m *Map) Insert(entries Block) error {
	for len(entries.Versions) > 0 && entries.Versions[0] <= m.SealedEnd {
		existing, err := m.loadBlock(entries.Versions[0])
		if err != nil {
			return err
		}
		end := m.SealedEnd
		if len(existing.Versions) > 0 {
			end = existing.getLastVersion()
		}
		var added Block
		added, entries = entries.SplitAfter(end)
		m.cached = Block{}
		if err := m.writeBlocks(mergeBlocks(existing, added)); err != nil {
			return err
		}
	}
	return m.insertInTail(entries)
}

func (m *Map) insertInTail(entries Block) error {
	switch {
	case len(entries.Versions) == 0:
		return nil
	case len(m.Tail.Versions) == 0 || entries.Versions[0] > m.Tail.getLastVersion():
		m.Tail.appendBlock(entries)
	default:
		m.Tail = mergeBlocks(m.Tail, entries)
	}
	if len(m.Tail.Versions) < blockEntryCount {
		return nil
	}
	sealed := m.Tail
	m.State = State{SealedEnd: sealed.getLastVersion()}
	return m.writeBlocks(sealed)
}

func (m *Map) writeBlocks(entries Block) error {
	entryCount := len(entries.Versions)
	writes := make([]kv.Entry, max(1, entryCount/blockEntryCount))
	for index := range writes {
		block := entries.slice(index*entryCount/len(writes), (index+1)*entryCount/len(writes))
		writes[index] = kv.Entry{Key: m.prefix.WithNumber(uint64(block.getLastVersion())), Value: encodeBlock(block, m.valueBytes)}
	}
	return m.store.Write(writes...)
}

// loadBlock returns the first stored block that ends at or above version, or an empty block if there is none.
func (m *Map) loadBlock(version int64) (Block, error) {
	if len(m.cached.Versions) > 0 && m.cachedFrom <= version && version <= m.cached.getLastVersion() {
		return m.cached, nil
	}
	data, err := m.store.GetFirst(m.prefix.WithNumber(uint64(version)), m.prefix.WithNumber(uint64(m.SealedEnd)+1))
	if err != nil || data == nil {
		return Block{}, err
	}
	if m.cached, err = decodeBlock(data, m.valueBytes); err != nil {
		return Block{}, err
	}
	m.cachedFrom = min(version, m.cached.Versions[0])
	return m.cached, nil
}

// ReadAfter returns the first entries above version, which is 0 or more: at least one, unless there is none.
// The caller must not modify them.
func (m *Map) ReadAfter(version int64) (Block, error) {
	block := m.Tail
	if version < m.SealedEnd {
		stored, err := m.loadBlock(version + 1)
		if err != nil {
			return Block{}, err
		}
		if len(stored.Versions) > 0 {
			block = stored
		}
	}
	_, block = block.SplitAfter(version)
	return block, nil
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
func (m *Map) ReleaseUpTo(version int64) error {
	_, kept := m.Tail.SplitAfter(version)
	m.Tail, m.cached = Block{Versions: slices.Clone(kept.Versions), Values: slices.Clone(kept.Values)}, Block{}
	if m.SealedEnd == 0 {
		return nil
	}
	if m.SealedEnd <= version {
		m.SealedEnd = 0
	}
	return m.store.DeleteRange(m.prefix, m.prefix.WithNumber(uint64(version)+1))
}

// DeleteValuesUpTo deletes the entries whose value is maxValue or less. It reads the whole map.
func (m *Map) DeleteValuesUpTo(maxValue uint64) error {
	for after := int64(0); after < m.SealedEnd; {
		block, err := m.loadBlock(after + 1)
		if err != nil {
			return err
		}
		if len(block.Versions) == 0 {
			break
		}
		after, m.cached = block.getLastVersion(), Block{}
		if err := m.replaceBlock(block, block.selectValuesAbove(maxValue)); err != nil {
			return err
		}
	}
	m.Tail = m.Tail.selectValuesAbove(maxValue)
	return nil
}

// replaceBlock replaces a stored block with a subset of it. It writes before it deletes, so that a concurrent
// reader misses no entry of the subset.
func (m *Map) replaceBlock(stored, subset Block) error {
	if len(subset.Versions) == len(stored.Versions) {
		return nil
	}
	if len(subset.Versions) > 0 {
		if err := m.writeBlocks(subset); err != nil || subset.getLastVersion() == stored.getLastVersion() {
			return err
		}
	}
	return m.store.Write(kv.Entry{Key: m.prefix.WithNumber(uint64(stored.getLastVersion()))})
}
