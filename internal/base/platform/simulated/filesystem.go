package simulated

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const diskBytes = 100 << 30

// fileSystem implements vfs.FS. Pebble's MemFS does not serve here: which of its unsynced writes survive depends on
// map order, it cannot take back the later operations of a task, and it copies the whole file at each sync.
type fileSystem struct {
	machine *Machine
	mutex   sync.Mutex
	root    *inode
}

func (m *Machine) mount(root *inode) *fileSystem {
	if root == nil {
		root = newDirectory()
	}
	return &fileSystem{machine: m, root: root}
}

// apply performs o on n, and charges it to the running task.
func (f *fileSystem) apply(n *inode, o *operation) {
	n.apply(o)
	if p := f.machine.process; p != nil && p.runningTask != nil {
		p.runningTask.operations = append(p.runningTask.operations, o)
	}
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(r rune) bool { return r == '/' })
}

func (f *fileSystem) findInode(name string) *inode {
	n := f.root
	for _, element := range splitPath(name) {
		n = n.entries[element]
		if n == nil {
			return nil
		}
	}
	return n
}

func newPathError(name string, cause syscall.Errno) error {
	return &fs.PathError{Op: "access", Path: name, Err: cause}
}

// setEntry makes name refer to n, or removes it if n is nil.
func (f *fileSystem) setEntry(name string, n *inode) error {
	parent := f.findInode(path.Dir(name))
	if parent == nil || !parent.isDirectory() {
		return newPathError(name, syscall.ENOENT)
	}
	f.apply(parent, &operation{entries: map[string]*inode{path.Base(name): n}})
	return nil
}

// withInode calls use, under the lock, with the inode at name.
func (f *fileSystem) withInode(name string, use func(*inode) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	n := f.findInode(name)
	if n == nil {
		return newPathError(name, syscall.ENOENT)
	}
	return use(n)
}

func (f *fileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	n := &inode{}
	if err := f.setEntry(name, n); err != nil {
		return nil, err
	}
	return &file{fileSystem: f, name: name, inode: n}, nil
}

func (f *fileSystem) Open(name string, _ ...vfs.OpenOption) (opened vfs.File, err error) {
	err = f.withInode(name, func(n *inode) error {
		opened = &file{fileSystem: f, name: name, inode: n}
		return nil
	})
	return opened, err
}

func (f *fileSystem) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := f.Open(name); err == nil {
		return opened, nil
	}
	return f.Create(name, category)
}

func (f *fileSystem) Link(oldName, newName string) error {
	return f.withInode(oldName, func(n *inode) error {
		if f.findInode(newName) != nil {
			return newPathError(newName, syscall.EEXIST)
		}
		return f.setEntry(newName, n)
	})
}

func (f *fileSystem) Remove(name string) error {
	return f.withInode(name, func(n *inode) error {
		if len(n.entries) > 0 {
			return newPathError(name, syscall.ENOTEMPTY)
		}
		return f.setEntry(name, nil)
	})
}

func (f *fileSystem) RemoveAll(name string) error {
	err := f.withInode(name, func(*inode) error { return f.setEntry(name, nil) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *fileSystem) Rename(oldName, newName string) error {
	return f.withInode(oldName, func(n *inode) error {
		if replaced := f.findInode(newName); replaced != nil && replaced.isDirectory() {
			return newPathError(newName, syscall.EEXIST)
		}
		if path.Dir(oldName) == path.Dir(newName) {
			entries := map[string]*inode{path.Base(oldName): nil, path.Base(newName): n}
			f.apply(f.findInode(path.Dir(newName)), &operation{entries: entries})
			return nil
		}
		if err := f.setEntry(newName, n); err != nil {
			return err
		}
		return f.setEntry(oldName, nil)
	})
}

func (f *fileSystem) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.Open(newName)
}

func (f *fileSystem) MkdirAll(name string, _ fs.FileMode) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	n := f.root
	for _, element := range splitPath(name) {
		if n.entries[element] == nil {
			f.apply(n, &operation{entries: map[string]*inode{element: newDirectory()}})
		}
		n = n.entries[element]
		if !n.isDirectory() {
			return newPathError(name, syscall.ENOTDIR)
		}
	}
	return nil
}

// Lock always succeeds, because a machine has one process.
func (f *fileSystem) Lock(name string) (io.Closer, error) {
	return f.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

func (f *fileSystem) List(name string) (names []string, err error) {
	err = f.withInode(name, func(n *inode) error {
		names = slices.Sorted(maps.Keys(n.entries))
		return nil
	})
	return names, err
}

func (f *fileSystem) Stat(name string) (vfs.FileInfo, error) {
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (f *fileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.machine.isDiskFull.Load() {
		return vfs.DiskUsage{TotalBytes: diskBytes, UsedBytes: diskBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes}, nil
}

func (*fileSystem) PathBase(name string) string        { return path.Base(name) }
func (*fileSystem) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*fileSystem) PathDir(name string) string         { return path.Dir(name) }
func (*fileSystem) Unwrap() vfs.FS                     { return nil }
