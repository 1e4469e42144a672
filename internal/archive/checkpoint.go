package archive

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const (
	checkpointFormat = "plimsoll-archive-checkpoint/1"
	partBytes        = 8 << 20
	// A file of minAlignedBytes has parts of its own, which the later checkpoints of the day share while it is unchanged.
	minAlignedBytes = 256 << 10
)

// Checkpoint is the index of an archived checkpoint. Its files, concatenated, are its parts, concatenated.
type Checkpoint struct {
	header
	// Manifest is opaque.
	Manifest []byte `json:"manifest"`
	// Indexes has the index of each group after which the log continues the checkpoint.
	Indexes []uint64 `json:"indexes"`
	// IsStandalone says that it needs no segment. Any other is consistent only with the segments through Sequence.
	IsStandalone bool     `json:"is_standalone,omitempty"`
	Files        []extent `json:"files"`
	Parts        []extent `json:"parts"`

	timeline Timeline
}

// extent is a file by its path, or a part by its checksum.
type extent struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// CheckpointWriter uploads one checkpoint. Nothing refers to its parts until Commit.
type CheckpointWriter struct {
	store Store
	index Checkpoint
	// storedParts lists the parts that the day had at the start.
	storedParts []string
	pending     []byte
}

// NewCheckpointWriter starts a checkpoint that is complete with the segment sequence, which has the time at.
func (t Timeline) NewCheckpointWriter(ctx context.Context, store Store, sequence uint64, at time.Time) (*CheckpointWriter, error) {
	storedParts, err := store.List(ctx, t.getDayPath(at)+partDirectory)
	return &CheckpointWriter{store: store, index: Checkpoint{header: t.newHeader(sequence, at), timeline: t}, storedParts: storedParts}, err
}

// AddFile adds the first size bytes of contents.
func (w *CheckpointWriter) AddFile(ctx context.Context, path string, size int64, contents io.Reader) (err error) {
	w.index.Files = append(w.index.Files, extent{path, size})
	if size >= minAlignedBytes {
		err = w.flushPart(ctx)
	}
	for remaining := size; err == nil && remaining > 0; {
		start, count := len(w.pending), int(min(remaining, int64(partBytes-len(w.pending))))
		w.pending = slices.Grow(w.pending, count)[:start+count]
		if _, err := io.ReadFull(contents, w.pending[start:]); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if remaining -= int64(count); len(w.pending) == partBytes || size >= minAlignedBytes {
			err = w.flushPart(ctx)
		}
	}
	return err
}

// flushPart reads back a part that the day has already, and replaces it if it is damaged. Otherwise that damage would
// spread to every later checkpoint of the day. The first part is always written, which in a directory store also syncs
// the entries of parts whose writer has died before it could.
func (w *CheckpointWriter) flushPart(ctx context.Context) error {
	if len(w.pending) == 0 {
		return nil
	}
	data, checksum := w.pending, computeChecksum(w.pending)
	w.pending = nil
	w.index.Parts = append(w.index.Parts, extent{checksum, int64(len(data))})
	key := w.index.getPartKey(checksum)
	if _, isStored := slices.BinarySearch(w.storedParts, checksum); isStored && len(w.index.Parts) > 1 {
		if _, err := getVerified(ctx, w.store, key); !IsContentError(err) {
			return err
		}
	}
	return w.store.Put(ctx, key, data)
}

// Commit writes the index. Its arguments are the fields of Checkpoint.
func (w *CheckpointWriter) Commit(ctx context.Context, manifest []byte, indexes []uint64, isStandalone bool) error {
	if err := w.flushPart(ctx); err != nil {
		return err
	}
	w.index.Manifest, w.index.Indexes, w.index.IsStandalone = manifest, indexes, isStandalone
	data, err := encodeObject(checkpointFormat, &w.index)
	if err != nil {
		return err
	}
	return w.index.timeline.putObject(ctx, w.store, checkpointDirectory, w.index.Sequence, w.index.Time, data)
}

func (c *Checkpoint) getPartKey(checksum string) string {
	return c.timeline.getDayPath(c.Time) + partDirectory + checksum
}

// GetCheckpoint reads the index in object.
func (t Timeline) GetCheckpoint(ctx context.Context, store Store, object Object) (*Checkpoint, error) {
	index := &Checkpoint{timeline: t}
	if _, err := t.openObject(ctx, store, object, checkpointFormat, index); err != nil {
		return nil, err
	}
	var surplusBytes int64
	for _, part := range index.Parts {
		if surplusBytes += part.Size; part.Size <= 0 || !partPattern.MatchString(part.Name) {
			return nil, newFormatError(object, codec.ErrMalformed)
		}
	}
	for _, file := range index.Files {
		if surplusBytes -= file.Size; file.Size < 0 || surplusBytes < 0 {
			return nil, newFormatError(object, codec.ErrMalformed)
		}
	}
	return index, nil
}

// FileReader reads the files of a checkpoint. It keeps the last part, so files are best read in their order.
type FileReader struct {
	store   Store
	index   *Checkpoint
	offsets map[string][2]int64
	// partEnds has the offset after each part.
	partEnds []int64
	lastName string
	lastPart []byte
}

// NewFileReader returns a reader that is not safe for concurrent use.
func (c *Checkpoint) NewFileReader(store Store) *FileReader {
	r := &FileReader{store: store, index: c, offsets: map[string][2]int64{}}
	var fileOffset, partOffset int64
	for _, file := range c.Files {
		r.offsets[file.Name] = [2]int64{fileOffset, fileOffset + file.Size}
		fileOffset += file.Size
	}
	for _, part := range c.Parts {
		partOffset += part.Size
		r.partEnds = append(r.partEnds, partOffset)
	}
	return r
}

// CopyFile writes the file at path to output.
func (r *FileReader) CopyFile(ctx context.Context, path string, output io.Writer) error {
	bounds, isListed := r.offsets[path]
	if !isListed {
		return fmt.Errorf("file %q of the checkpoint of %s is %w", path, FormatTime(r.index.Time), ErrMissing)
	}
	for offset := bounds[0]; offset < bounds[1]; {
		index, _ := slices.BinarySearch(r.partEnds, offset+1)
		part := r.index.Parts[index]
		if part.Name != r.lastName {
			data, err := getVerified(ctx, r.store, r.index.getPartKey(part.Name))
			if err != nil {
				return err
			}
			r.lastName, r.lastPart = part.Name, data
		}
		if int64(len(r.lastPart)) != part.Size {
			return newFormatError(Object{Key: r.index.getPartKey(part.Name)}, codec.ErrMalformed)
		}
		start, end := r.partEnds[index]-part.Size, min(r.partEnds[index], bounds[1])
		if _, err := output.Write(r.lastPart[offset-start : end-start]); err != nil {
			return err
		}
		offset = end
	}
	return nil
}
