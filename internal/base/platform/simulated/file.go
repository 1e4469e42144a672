package simulated

import (
	"bytes"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	fileSystem *fileSystem
	name       string
	inode      *inode
	offset     int64
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return bytes.NewReader(f.inode.data).ReadAt(buffer, offset)
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.fileSystem.machine.isDiskFull.Load() {
		data, err = data[:len(data)/2], newPathError(f.name, syscall.ENOSPC)
	}
	content := f.inode.data
	if int(offset) < len(content) {
		content = bytes.Clone(content) // Earlier operations share the bytes that are overwritten.
	}
	content = append(content, make([]byte, max(int(offset)+len(data)-len(content), 0))...)
	count = copy(content[offset:], data)
	f.fileSystem.apply(f.inode, &operation{data: content})
	return count, err
}

func (f *file) Sync() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.fileSystem.apply(f.inode, &operation{isSync: true})
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	info := fileInfo{name: path.Base(f.name), size: int64(len(f.inode.data)), mode: 0o600}
	if f.inode.isDirectory() {
		info.mode = fs.ModeDir | 0o700
	}
	return info, nil
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }
func (*file) Close() error                   { return nil }

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return Epoch }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
