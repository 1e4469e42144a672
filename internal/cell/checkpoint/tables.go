package checkpoint

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// IsTable reports whether path names a Pebble table, which never changes once it is written.
func IsTable(path string) bool { return strings.HasSuffix(path, ".sst") }

// TableFS is the file system of the live key-value stores. It remembers the checksum with which each table was
// written, and passes it on to the table's hard links. It is safe for concurrent use.
type TableFS struct {
	vfs.FS

	mutex sync.Mutex
	// tables is keyed by the path on FS.
	tables map[string]table
}

type table struct {
	size     int64
	checksum uint64
	// isVerified is shared by the links of one table. It is set once the table has been read back.
	isVerified *atomic.Bool
}

// NewTableFS returns the file system for stores that are opened from source, which is verified or nil.
func NewTableFS(disk vfs.FS, source *Checkpoint) *TableFS {
	t := &TableFS{FS: disk, tables: map[string]table{}}
	if source == nil {
		return t
	}
	isVerified := new(atomic.Bool)
	isVerified.Store(true)
	for _, file := range source.Files {
		if IsTable(file.Path) {
			t.tables[disk.PathJoin(source.Path, file.Path)] = table{file.Size, file.Checksum, isVerified}
		}
	}
	return t
}

// Create implements vfs.FS.
func (t *TableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := t.FS.Create(name, category)
	if err != nil || !IsTable(name) {
		return file, err
	}
	return &tableFile{File: file, owner: t, name: name, written: hashingWriter{output: file, hasher: xxh3.New()}}, nil
}

// Open implements vfs.FS. It refuses a table that another has replaced, whose own checksums would all be valid.
func (t *TableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	t.mutex.Lock()
	written, isKnown := t.tables[name]
	t.mutex.Unlock()
	if isKnown {
		info, err := t.Stat(name)
		if err != nil {
			return nil, err
		}
		if info.Size() != written.size {
			return nil, newSizeError(name, info.Size(), written.size)
		}
	}
	return t.FS.Open(name, options...)
}

// Link implements vfs.FS.
func (t *TableFS) Link(oldName, newName string) error {
	if err := t.FS.Link(oldName, newName); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if linked, found := t.tables[oldName]; found {
		t.tables[newName] = linked
	}
	return nil
}

// Remove implements vfs.FS.
func (t *TableFS) Remove(name string) error {
	t.takeTable(name)
	return t.FS.Remove(name)
}

// RemoveAll implements vfs.FS.
func (t *TableFS) RemoveAll(name string) error {
	t.mutex.Lock()
	maps.DeleteFunc(t.tables, func(path string, _ table) bool { return strings.HasPrefix(path, name+"/") })
	t.mutex.Unlock()
	return t.FS.RemoveAll(name)
}

// Unwrap implements vfs.FS.
func (t *TableFS) Unwrap() vfs.FS { return t.FS }

func (t *TableFS) takeTable(name string) (table, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken, found := t.tables[name]
	delete(t.tables, name)
	return taken, found
}

// tableFile is a table that is being written. Pebble only appends to it.
type tableFile struct {
	vfs.File
	owner   *TableFS
	name    string
	written hashingWriter
}

func (f *tableFile) Write(data []byte) (int, error) { return f.written.Write(data) }

func (f *tableFile) Close() error {
	f.owner.mutex.Lock()
	f.owner.tables[f.name] = table{f.written.size, f.written.hasher.Sum64(), new(atomic.Bool)}
	f.owner.mutex.Unlock()
	return f.File.Close()
}
