//go:build faults

package inject

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory of a disk.
type file struct {
	vfs.File
	disk *disk
}

func statDescriptor(descriptor uintptr) (stat syscall.Stat_t) {
	must(syscall.Fstat(int(descriptor), &stat))
	return stat
}

func (f *file) Write(data []byte) (int, error) {
	offset, err := syscall.Seek(int(f.Fd()), 0, 1)
	if err != nil {
		return 0, err
	}
	return f.writeWithUndo(offset, len(data), func() (int, error) { return f.File.Write(data) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeWithUndo(offset, len(data), func() (int, error) { return f.File.WriteAt(data, offset) })
}

// writeWithUndo saves the size of the file and the length bytes at offset, and then calls write.
func (f *file) writeWithUndo(offset int64, length int, write func() (int, error)) (writtenCount int, err error) {
	err = f.disk.applyChange(true, func() error {
		size := statDescriptor(f.Fd()).Size
		overwritten := make([]byte, max(0, min(int64(length), size-offset)))
		if _, err := f.ReadAt(overwritten, offset); err != nil {
			return err
		}
		must(f.disk.addUndoRecord(fmt.Sprintf("/proc/self/fd/%d", f.Fd()), func(log *undoLog) error {
			if _, err := log.handle.WriteAt(overwritten, offset); err != nil {
				return err
			}
			return log.handle.Truncate(size)
		}))
		writtenCount, err = write()
		return err
	})
	return writtenCount, err
}

func (f *file) Preallocate(offset, length int64) error {
	return f.disk.applyChange(true, func() error { return f.File.Preallocate(offset, length) })
}

func (f *file) Sync() error { return f.disk.syncInode(statDescriptor(f.Fd()).Ino, f.File.Sync) }

func (f *file) SyncData() error { return f.disk.syncInode(statDescriptor(f.Fd()).Ino, f.File.SyncData) }

// SyncTo never reports a full sync, so that callers rely only on Sync and SyncData.
func (f *file) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}
