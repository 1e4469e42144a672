package kv

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const (
	stateFileName = "state"
	// syncIntervalBytes spreads the write-back of a large file, so that one long sync does not delay the log's.
	syncIntervalBytes = 1 << 20
	writeBufferBytes  = 64 << 10
)

// Open returns the store that Checkpoint.WriteTo wrote to checkpointDirectory, and passes the owner's state, which
// must have the given format, to readState. If checkpointDirectory is "", the store is empty.
func Open(checkpointDirectory string, options Options, format string, readState func(*Store, codec.StreamReader) error) (*Store, error) {
	open := openPebble
	if options.Directory == "" {
		open = openMemory
	}
	backendDirectory, needsExcerpt, err := locateBackend(options.FS, checkpointDirectory)
	var opened backend
	if err == nil {
		opened, err = open(backendDirectory, options)
	}
	if err != nil {
		return nil, fmt.Errorf("open key-value store: %w", err)
	}
	store := &Store{fs: options.FS, backend: opened, blockEntryCount: options.BlockEntryCount}
	err = store.loadSpans(backendDirectory)
	if err == nil && needsExcerpt {
		err = readFile(options.FS, options.FS.PathJoin(checkpointDirectory, ExcerptFileName), excerptFormat, store.applyExcerpt)
	}
	if err == nil && checkpointDirectory != "" {
		err = ReadState(options.FS, checkpointDirectory, format, func(reader codec.StreamReader) error { return readState(store, reader) })
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// ReadState passes the owner's state in a checkpoint to read, without opening the store.
func ReadState(fs vfs.FS, checkpointDirectory, format string, read func(codec.StreamReader) error) error {
	return readFile(fs, fs.PathJoin(checkpointDirectory, stateFileName), format, read)
}

// Checkpoint is a frozen store with its owner's state. The caller must call WriteTo or Discard.
type Checkpoint struct {
	// IncludesExcerpt makes WriteTo add ExcerptFileName.
	IncludesExcerpt bool

	sealed, missing spanSet
	store           *Store
	frozen          frozenBackend
	release         func() error
	format          string
	writeState      func(codec.StreamWriter) error
}

// Freeze captures the current contents without disk I/O. writeState runs during Checkpoint.WriteTo. The preceding
// checkpoint must have been written or discarded.
func (s *Store) Freeze(format string, writeState func(codec.StreamWriter) error) (*Checkpoint, error) {
	checkpoint := &Checkpoint{store: s, format: format, writeState: writeState}
	// An entry is written before it is sealed, so the spans are captured first.
	s.spans.changeMutex.RLock()
	defer s.spans.changeMutex.RUnlock()
	s.spans.mutex.Lock()
	checkpoint.sealed = slices.Clone(s.spans.sealed)
	checkpoint.missing = slices.Clone(s.spans.missing)
	s.spans.mutex.Unlock()
	err := s.useBackend(func(b backend) (err error) {
		checkpoint.frozen, err = b.freeze()
		return err
	})
	if err != nil {
		return nil, err
	}
	checkpoint.release = sync.OnceValue(func() error {
		return s.useBackend(func(backend) error { return checkpoint.frozen.release() })
	})
	return checkpoint, nil
}

// WriteTo creates directory, and writes the checkpoint in it; the caller makes it durable. It may run concurrently
// with the store, which stays usable if only the checkpoint's files cannot be written.
func (c *Checkpoint) WriteTo(directory string) error {
	defer c.Discard()
	fs := c.store.fs
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	err := c.store.useBackend(func(backend) error {
		if err := c.frozen.writeTo(directory); err != nil || !c.IncludesExcerpt {
			return err
		}
		return c.writeExcerpt(directory)
	})
	if err == nil {
		err = c.release()
	}
	if err == nil && len(c.missing) > 0 {
		err = writeSpans(fs, fs.PathJoin(directory, MissingFileName), c.missing)
	}
	if err == nil {
		err = writeSpans(fs, fs.PathJoin(directory, SealedFileName), c.sealed)
	}
	if err != nil {
		return err
	}
	return writeFile(fs, fs.PathJoin(directory, stateFileName), c.format, c.writeState)
}

// Discard releases the checkpoint. It does nothing after WriteTo.
func (c *Checkpoint) Discard() {
	// The store's next call reports a disk error.
	_ = c.release()
}

func writeFile(fs vfs.FS, path, format string, write func(codec.StreamWriter) error) (err error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes})
	defer func() { err = errors.Join(err, file.Close()) }()
	buffered := bufio.NewWriterSize(file, writeBufferBytes)
	stream, err := codec.NewStreamWriter(buffered, format)
	if err != nil {
		return err
	}
	if err := write(stream); err != nil {
		return err
	}
	return errors.Join(stream.Close(), buffered.Flush())
}

func readFile(fs vfs.FS, path, format string, read func(codec.StreamReader) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	stream, err := codec.NewStreamReader(file, format)
	if err == nil {
		err = read(stream)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
