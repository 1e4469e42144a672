package wal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// maxKeptBufferBytes is the largest frame buffer that is kept for the next write.
const maxKeptBufferBytes = 32 << 20

// A sync that extends a file also commits the file system's journal, which takes several times as long. So a small
// frame extends the file by a padding of zeros, which the next frames overwrite (journal/throughput.md).
const (
	maxPaddingBytes     = 256 << 10
	minFramesPerPadding = 8
)

func computePaddingBytes(segmentBytes int64) int64 {
	return min(maxPaddingBytes, segmentBytes/2)
}

// segmentWriter appends frames to segment files. After Open only the writing worker uses it.
type segmentWriter struct {
	disk      vfs.FS
	directory string
	file      vfs.File
	// fileBytes is the size of file, its padding included.
	fileBytes, paddingBytes int64
	buffer                  []byte

	// isPrepared is set once the segments after any damage are deleted, and what Open read is synced.
	isPrepared        bool
	discardedSegments []uint64
	unsyncedPath      string
}

// writeFrame writes and syncs f, in a new file if its offset is 0, and returns its size.
func (w *segmentWriter) writeFrame(f frame) (int64, error) {
	if !w.isPrepared {
		if err := w.prepareDirectory(); err != nil {
			return 0, err
		}
		w.isPrepared = true
	}
	if f.offset == 0 {
		if err := w.createSegment(f.segment); err != nil {
			return 0, err
		}
	}
	buffer := encodeFrame(w.buffer, f)
	if cap(buffer) <= maxKeptBufferBytes {
		w.buffer = buffer
	}
	frameBytes := int64(len(buffer))
	if frameBytes*minFramesPerPadding <= w.paddingBytes && f.offset+frameBytes > w.fileBytes {
		buffer = append(buffer, make([]byte, w.paddingBytes)...)
	}
	if _, err := w.file.WriteAt(buffer, f.offset); err != nil {
		return 0, err
	}
	w.fileBytes = max(w.fileBytes, f.offset+int64(len(buffer)))
	return frameBytes, w.file.SyncData()
}

func (w *segmentWriter) prepareDirectory() error {
	for _, number := range slices.Backward(w.discardedSegments) {
		if err := removeSegment(w.disk, w.directory, number); err != nil {
			return err
		}
	}
	if w.unsyncedPath != "" {
		if err := platform.SyncPath(w.disk, w.unsyncedPath); err != nil {
			return err
		}
	}
	// The ancestors may be new too. Above the parent, one that cannot be synced was not created by this node.
	for child := w.directory; w.disk.PathDir(child) != child; child = w.disk.PathDir(child) {
		err := platform.SyncPath(w.disk, w.disk.PathDir(child))
		if err != nil && child == w.directory {
			return err
		}
	}
	return nil
}

func (w *segmentWriter) createSegment(number uint64) error {
	_ = w.closeFile() // Every frame of it that counts has been synced.
	file, err := w.disk.Create(getSegmentPath(w.disk, w.directory, number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.file, w.fileBytes = file, 0
	return platform.SyncPath(w.disk, w.directory)
}

func (w *segmentWriter) closeFile() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

func removeSegment(disk vfs.FS, directory string, number uint64) error {
	if err := disk.Remove(getSegmentPath(disk, directory, number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return platform.SyncPath(disk, directory)
}
