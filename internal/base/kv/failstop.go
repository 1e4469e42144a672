package kv

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS records write errors in the scratch directory and reports success to Pebble, which would otherwise
// exit the process (manifest writes), panic (directory syncs) or retry forever while writers block (flushes).
// The directory's contents are then invalid, so the store checks for a recorded error after every operation.
type failStopFS struct {
	vfs.FS
	directory string
	failure   atomic.Pointer[error]
}

func (fs *failStopFS) recordError(err error) {
	if err != nil {
		wrapped := fmt.Errorf("key-value store %s failed: %w", fs.directory, err)
		fs.failure.CompareAndSwap(nil, &wrapped)
	}
}

// mergeError records err, which may be nil, and returns the first recorded error.
func (fs *failStopFS) mergeError(err error) error {
	fs.recordError(err)
	if failure := fs.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if fs.PathDir(name) != fs.directory {
		return file, err
	}
	if err != nil {
		fs.recordError(err)
		file, err = vfs.NewMem().Create("discarded", category)
	}
	return &failStopFile{File: file, fs: fs}, err
}

// OpenDir covers every directory, because Pebble also panics if it cannot sync that of a checkpoint.
func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: file, fs: fs}, nil
}

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f *failStopFile) Write(data []byte) (int, error) {
	if f.fs.failure.Load() == nil {
		_, err := f.File.Write(data)
		f.fs.recordError(err)
	}
	return len(data), nil
}

func (f *failStopFile) suppressError(err error) error {
	f.fs.recordError(err)
	return nil
}

func (f *failStopFile) Sync() error     { return f.suppressError(f.File.Sync()) }
func (f *failStopFile) SyncData() error { return f.suppressError(f.File.SyncData()) }
func (f *failStopFile) Close() error    { return f.suppressError(f.File.Close()) }

func (f *failStopFile) SyncTo(length int64) (bool, error) {
	fullSync, err := f.File.SyncTo(length)
	return fullSync, f.suppressError(err)
}
