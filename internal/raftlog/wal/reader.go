package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// segmentReader holds the last segment that it read.
type segmentReader struct {
	path    string
	content []byte
	// frames holds the frames before the first invalid one. They alias content.
	frames []frame
	err    error
}

func (r *segmentReader) readSegment(disk vfs.FS, directory string, number uint64) {
	r.path, r.frames = getSegmentPath(disk, directory, number), r.frames[:0]
	if r.content, r.err = platform.ReadFileInto(r.content, disk, r.path); r.err != nil {
		return
	}
	for offset, nextRecord := int64(0), number; ; {
		f, err := decodeFrame(r.content, number, offset)
		if err != nil && !errors.Is(err, errInvalidFrame) {
			r.err = fmt.Errorf("%s: %w", disk.PathBase(r.path), err)
		}
		if err != nil || f.firstRecord != nextRecord {
			return
		}
		r.frames = append(r.frames, f)
		offset, nextRecord = f.end, nextRecord+uint64(len(f.records))
	}
}
