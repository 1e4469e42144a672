package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pebbleDirectoryName = "pebble"
	memTableBytes       = 16 << 20
	cacheBytes          = 48 << 20 // Pebble charges its memtables to the cache
	// maxDeferredBytes bounds the writes that wait in memory for a checkpoint. Beyond it the checkpoint fails.
	maxDeferredBytes = 256 << 20
)

var errCheckpointTooSlow = fmt.Errorf("more than %d bytes were written to the store during its checkpoint", maxDeferredBytes)

// pebbleBackend keeps the entries in a Pebble database without a write-ahead log.
//
// Pebble can checkpoint only its newest state. So from freeze until release, writes go to an indexed batch, and
// reads go through that batch.
type pebbleBackend struct {
	fs *failStopFS
	db *pebble.DB
	// mutex guards the next two fields, including their contents.
	mutex    sync.Mutex
	deferred *pebble.Batch
	deleted  deletedSpans
}

func openPebble(checkpointDirectory string, options Options) (backend, error) {
	if err := prepareDirectory(checkpointDirectory, options); err != nil {
		return nil, err
	}
	fs := &failStopFS{FS: options.FS, directory: options.FS.PathJoin(options.Directory)}
	pebbleOptions := &pebble.Options{
		FS:                          fs,
		DisableWAL:                  true,
		ErrorIfNotExists:            checkpointDirectory != "",
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       200,
		Logger:                      quietLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{
			BackgroundError: fs.recordError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fs.recordError(info.Details) },
		},
	}
	if options.HasCompressedValues {
		tuneForCompressedValues(pebbleOptions)
	}
	scheduler := newCompactionScheduler()
	pebbleOptions.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open(fs.directory, pebbleOptions)
	if err != nil {
		return nil, fs.mergeError(err)
	}
	if err := fs.mergeError(nil); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	scheduler.startCompactions()
	return &pebbleBackend{fs: fs, db: db, deleted: deletedSpans{}}, nil
}

// tuneForCompressedValues rewrites new entries less often, and compresses only the two lowest levels, which hold 99% of a
// large database (journal/alert-cost.md).
func tuneForCompressedValues(options *pebble.Options) {
	options.L0CompactionThreshold = 12 // Six sublevels instead of two.
	for level := range options.Levels {
		profile := sstable.NoCompression
		if level >= len(options.Levels)-2 {
			profile = sstable.SnappyCompression
		}
		options.Levels[level].BlockSize = 16 << 10
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return profile }
	}
}

// prepareDirectory makes the scratch directory a copy of the checkpoint. Tables are immutable, so they are linked.
func prepareDirectory(checkpointDirectory string, options Options) error {
	fs := options.FS
	if err := fs.RemoveAll(options.Directory); err != nil {
		return err
	}
	if err := fs.MkdirAll(options.Directory, 0o700); err != nil || checkpointDirectory == "" {
		return err
	}
	source := fs.PathJoin(checkpointDirectory, pebbleDirectoryName)
	names, err := fs.List(source)
	if err != nil {
		return err
	}
	for _, name := range names {
		copyFile := vfs.Copy
		if strings.HasSuffix(name, ".sst") {
			copyFile = vfs.LinkOrCopy
		}
		if err := copyFile(fs, fs.PathJoin(source, name), fs.PathJoin(options.Directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// quietLogger drops Pebble's progress messages and its errors, which the store's calls return instead.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any)  {}
func (quietLogger) Errorf(string, ...any) {}

func (p *pebbleBackend) write(entries []Entry) error {
	return p.update(func(batch *pebble.Batch) (err error) {
		for _, entry := range entries {
			if entry.Value == nil {
				err = cmp.Or(err, batch.Delete(entry.Key, nil))
				p.deleted.addKey(entry.Key)
			} else {
				err = cmp.Or(err, batch.Set(entry.Key, entry.Value, nil))
			}
		}
		return err
	})
}

func (p *pebbleBackend) deleteRange(start, end Key) error {
	return p.update(func(batch *pebble.Batch) error { return batch.DeleteRange(start, end, nil) })
}

func (p *pebbleBackend) update(fill func(*pebble.Batch) error) error {
	if err := p.fs.mergeError(nil); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch := p.deferred
	if batch == nil {
		batch = p.db.NewBatch()
	}
	if err := fill(batch); err != nil || batch == p.deferred && batch.Len() <= maxDeferredBytes {
		return p.fs.mergeError(err)
	}
	return p.commit(batch)
}

// commit applies batch to the database and ends any deferral. The caller holds mutex.
func (p *pebbleBackend) commit(batch *pebble.Batch) error {
	p.deferred = nil
	return p.fs.mergeError(errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

func (p *pebbleBackend) read(start, end Key, limit int) ([]Entry, error) {
	p.mutex.Lock()
	if p.deferred == nil {
		p.mutex.Unlock()
		return p.readFrom(p.db, start, end, limit)
	}
	defer p.mutex.Unlock()
	return p.readFrom(p.deferred, start, end, limit)
}

func (p *pebbleBackend) readFrom(reader pebble.Reader, start, end Key, limit int) ([]Entry, error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, p.fs.mergeError(err)
	}
	var entries []Entry
	size := 0
	for valid := iterator.First(); valid; valid = len(entries) < limit && size < pageBytes && iterator.Next() {
		value := append([]byte{}, iterator.Value()...)
		entries = append(entries, Entry{Key: bytes.Clone(iterator.Key()), Value: value})
		size += len(value)
	}
	return entries, p.fs.mergeError(iterator.Close())
}

func (p *pebbleBackend) freeze() (frozenBackend, error) {
	if err := p.fs.mergeError(nil); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.deferred != nil {
		return nil, errors.New("the preceding checkpoint is neither written nor discarded")
	}
	p.deferred = p.db.NewIndexedBatch()
	return frozenPebble{p, p.deleted.takeAll()}, nil
}

func (p *pebbleBackend) getDiskBytes() int64 { return int64(p.db.Metrics().DiskSpaceUsage()) }

func (p *pebbleBackend) close() error { return p.db.Close() }

type frozenPebble struct {
	*pebbleBackend
	reclaimable deletedSpans
}

func (f frozenPebble) read(start, end Key, limit int) ([]Entry, error) {
	return f.readFrom(f.db, start, end, limit)
}

func (f frozenPebble) writeTo(directory string) error {
	if err := f.fs.mergeError(f.db.Flush()); err != nil {
		return err
	}
	for _, span := range f.reclaimable {
		if err := f.fs.mergeError(span.reclaimSpace(f.db)); err != nil {
			return err
		}
	}
	return errors.Join(f.db.Checkpoint(f.fs.PathJoin(directory, pebbleDirectoryName)), f.fs.mergeError(nil))
}

func (f frozenPebble) release() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.deferred == nil {
		return errCheckpointTooSlow
	}
	return f.commit(f.deferred)
}
