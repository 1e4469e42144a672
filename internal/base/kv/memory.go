package kv

import (
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/btree"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const (
	entriesFileName = "entries"
	entriesFormat   = "plimsoll-entries/1"
	treeDegree      = 16
)

// memoryBackend keeps the entries in a copy-on-write B-tree. A clone is its own frozen form.
type memoryBackend struct {
	fs    vfs.FS
	mutex sync.RWMutex
	tree  *btree.BTreeG[Entry]
}

func newMemory(fs vfs.FS) *memoryBackend {
	return &memoryBackend{fs: fs, tree: btree.NewG(treeDegree, isLess)}
}

func openMemory(checkpointDirectory string, options Options) (backend, error) {
	memory := newMemory(options.FS)
	if checkpointDirectory == "" {
		return memory, nil
	}
	path := options.FS.PathJoin(checkpointDirectory, entriesFileName)
	return memory, readFile(options.FS, path, entriesFormat, func(reader codec.StreamReader) error {
		_, err := (&Store{backend: memory}).Load(reader, Key{})
		return err
	})
}

func (m *memoryBackend) write(entries []Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Value == nil {
			m.tree.Delete(entry)
		} else {
			m.tree.ReplaceOrInsert(entry)
		}
	}
	return nil
}

func (m *memoryBackend) deleteRange(start, end Key) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range m.collectRange(start, end, math.MaxInt) {
		m.tree.Delete(entry)
	}
	return nil
}

func (m *memoryBackend) read(start, end Key, limit int) ([]Entry, error) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.collectRange(start, end, limit), nil
}

func (m *memoryBackend) collectRange(start, end Key, limit int) (entries []Entry) {
	m.tree.AscendRange(Entry{Key: start}, Entry{Key: end}, func(entry Entry) bool {
		entries = append(entries, entry)
		return len(entries) < limit
	})
	return entries
}

func (m *memoryBackend) freeze() (frozenBackend, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &memoryBackend{fs: m.fs, tree: m.tree.Clone()}, nil
}

func (m *memoryBackend) writeTo(directory string) error {
	return writeFile(m.fs, m.fs.PathJoin(directory, entriesFileName), entriesFormat, func(writer codec.StreamWriter) error {
		return writeEntries(writer, func(visit func(Entry) error) (err error) {
			m.tree.Ascend(func(entry Entry) bool {
				err = visit(entry)
				return err == nil
			})
			return err
		})
	})
}

func (*memoryBackend) getDiskBytes() int64 { return 0 }
func (*memoryBackend) release() error      { return nil }
func (*memoryBackend) close() error        { return nil }
