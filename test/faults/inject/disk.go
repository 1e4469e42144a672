//go:build faults

package inject

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk wraps the real file system. It keeps an undo record for each unsynced change of a file or a directory.
// Removals count as durable at once.
type disk struct {
	vfs.FS
	faults *atomic.Pointer[Faults]
	// powerMutex is held for reading during each change, and for writing from the power loss on.
	powerMutex sync.RWMutex
	mutex      sync.Mutex
	// undoLogs is keyed by inode number, so that it stays valid across renames.
	undoLogs map[uint64]*undoLog
}

// undoLog holds the unsynced changes of one file or directory, oldest first.
type undoLog struct {
	// handle keeps the inode open, so that its number is not reused.
	handle *os.File
	// root is set for a directory.
	root    *os.Root
	records []func(*undoLog) error
	// syncedCount is the number of records that syncs have removed.
	syncedCount int
}

func newDisk(base vfs.FS, faults *atomic.Pointer[Faults]) *disk {
	return &disk{FS: base, faults: faults, undoLogs: map[uint64]*undoLog{}}
}

func (d *disk) waitWhileHung() {
	for d.faults.Load().IsDiskHung {
		time.Sleep(time.Millisecond)
	}
}

// applyChange runs change unless a fault prevents it. needsSpace makes it fail on a full disk.
func (d *disk) applyChange(needsSpace bool, change func() error) error {
	d.waitWhileHung()
	if needsSpace && d.faults.Load().IsDiskFull {
		return os.NewSyscallError("write", syscall.ENOSPC)
	}
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	return change()
}

// addUndoRecord appends undo to the log of the file or directory at path.
func (d *disk) addUndoRecord(path string, undo func(*undoLog) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	inode := info.Sys().(*syscall.Stat_t).Ino
	d.mutex.Lock()
	defer d.mutex.Unlock()
	log := d.undoLogs[inode]
	if log == nil {
		log = &undoLog{}
		if !info.IsDir() {
			log.handle, err = os.OpenFile(path, os.O_RDWR, 0)
		} else if log.root, err = os.OpenRoot(path); err == nil {
			log.handle, err = os.Open(path)
		}
		if err != nil {
			return err
		}
		d.undoLogs[inode] = log
	}
	log.records = append(log.records, undo)
	return nil
}

// syncInode runs sync, and then discards the undo records that inode had before it.
func (d *disk) syncInode(inode uint64, sync func() error) error {
	d.mutex.Lock()
	log := d.undoLogs[inode]
	coveredCount := 0
	if log != nil {
		coveredCount = log.syncedCount + len(log.records)
	}
	d.mutex.Unlock()
	time.Sleep(d.faults.Load().SyncDelay)
	return d.applyChange(false, func() error {
		if err := sync(); err != nil {
			return err
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if log != nil && d.undoLogs[inode] == log && coveredCount > log.syncedCount {
			log.records, log.syncedCount = log.records[coveredCount-log.syncedCount:], coveredCount
			if len(log.records) == 0 {
				d.closeUndoLog(inode)
			}
		}
		return nil
	})
}

func (d *disk) closeUndoLog(inode uint64) {
	log := d.undoLogs[inode]
	must(log.handle.Close())
	if log.root != nil {
		must(log.root.Close())
	}
	delete(d.undoLogs, inode)
}

// closeUnlinkedLogs lets the file system free the space of removed files.
func (d *disk) closeUnlinkedLogs() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for inode, log := range d.undoLogs {
		if statDescriptor(log.handle.Fd()).Nlink == 0 {
			d.closeUndoLog(inode)
		}
	}
}

// dropUnsyncedWrites undoes every unsynced change. Every later change blocks forever.
func (d *disk) dropUnsyncedWrites() error {
	d.powerMutex.Lock()
	for _, log := range d.undoLogs {
		for _, undo := range slices.Backward(log.records) {
			if err := undo(log); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (d *disk) recordCreation(path string) error {
	return d.addUndoRecord(filepath.Dir(path), func(log *undoLog) error { return log.root.RemoveAll(filepath.Base(path)) })
}

func (d *disk) createFile(name string, open func() (vfs.File, error)) (created vfs.File, err error) {
	err = d.applyChange(true, func() error {
		if created, err = d.wrapFile(open()); err != nil {
			return err
		}
		return d.recordCreation(name)
	})
	return created, err
}

func (d *disk) wrapFile(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: opened, disk: d}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.createFile(name, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	open := func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) }
	if _, err := os.Stat(name); err != nil {
		return d.createFile(name, open)
	}
	return d.wrapFile(open())
}

func (d *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newName, category)
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.Open(name, options...))
}

func (d *disk) OpenDir(name string) (vfs.File, error) { return d.wrapFile(d.FS.OpenDir(name)) }

func (d *disk) Link(oldName, newName string) error {
	return d.applyChange(false, func() error {
		if err := d.FS.Link(oldName, newName); err != nil {
			return err
		}
		return d.recordCreation(newName)
	})
}

func (d *disk) MkdirAll(directory string, mode os.FileMode) error {
	if _, err := os.Stat(directory); err == nil {
		return nil
	}
	if err := d.MkdirAll(filepath.Dir(directory), mode); err != nil {
		return err
	}
	return d.applyChange(true, func() error {
		if err := d.FS.MkdirAll(directory, mode); err != nil {
			return err
		}
		return d.recordCreation(directory)
	})
}

// Rename counts as durable at once if it moves a file to another directory.
func (d *disk) Rename(oldName, newName string) error {
	return d.applyChange(false, func() error {
		replacedContent, readErr := os.ReadFile(newName)
		if err := d.FS.Rename(oldName, newName); err != nil || filepath.Dir(oldName) != filepath.Dir(newName) {
			return err
		}
		return d.addUndoRecord(filepath.Dir(newName), func(log *undoLog) error {
			if err := log.root.Rename(filepath.Base(newName), filepath.Base(oldName)); err != nil || readErr != nil {
				return err
			}
			return log.root.WriteFile(filepath.Base(newName), replacedContent, 0o600)
		})
	})
}

func (d *disk) Remove(name string) error { return d.removePath(name, d.FS.Remove) }

func (d *disk) RemoveAll(name string) error { return d.removePath(name, d.FS.RemoveAll) }

func (d *disk) removePath(name string, remove func(string) error) error {
	return d.applyChange(false, func() error {
		defer d.closeUnlinkedLogs()
		return remove(name)
	})
}

func (d *disk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.faults.Load().IsDiskFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}
