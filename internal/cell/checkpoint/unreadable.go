package checkpoint

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// unreadableFile has given a system error such as EIO or ESTALE, which can be permanent or end with an outage of the storage.
type unreadableFile struct {
	owner *Checkpoint
	file  File
}

// HasUnreadable reports whether RelistReadable has a checkpoint to try. It does no I/O.
func (d *Directory) HasUnreadable() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.unreadable, d.isMarked)
}

// isMarked requires mutex. It is false once the checkpoint is deleted.
func (d *Directory) isMarked(unreadable unreadableFile) bool {
	return slices.Contains(d.damagedPaths, unreadable.owner.Path)
}

// recordReadError follows the MarkDamaged of owner for err.
func (d *Directory) recordReadError(owner *Checkpoint, file File, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unreadable = slices.DeleteFunc(d.unreadable, func(known unreadableFile) bool { return known.owner == owner || !d.isMarked(known) })
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
		d.unreadable = append(d.unreadable, unreadableFile{owner, file})
	}
}

// RelistReadable returns to List each checkpoint whose file was unreadable and is intact now, and reports whether there was one.
func (d *Directory) RelistReadable() (hasRelisted bool) {
	d.mutex.Lock()
	candidates := slices.Clone(d.unreadable)
	d.mutex.Unlock()
	for _, candidate := range candidates {
		err := candidate.file.copyVerified(io.Discard, d.disk, candidate.owner.Path)
		if !IsTransient(err) {
			d.recordReadError(candidate.owner, candidate.file, err)
		}
		d.mutex.Lock()
		if err == nil && d.isMarked(candidate) {
			d.damagedPaths = slices.DeleteFunc(d.damagedPaths, func(path string) bool { return path == candidate.owner.Path })
			d.checkpoints = append(d.checkpoints, candidate.owner)
			slices.SortFunc(d.checkpoints, func(a, b *Checkpoint) int { return cmp.Compare(a.Sequence, b.Sequence) })
			hasRelisted = true
		}
		d.mutex.Unlock()
	}
	return hasRelisted
}
