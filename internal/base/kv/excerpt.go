package kv

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// The entries of a checkpoint's directory, besides its state and those of its backend. docs/internals/formats/store.md describes them.
const (
	// ExcerptFileName has the entries that are not sealed, and the list of the sealed spans. With the state, it is all
	// that another node needs to start.
	ExcerptFileName = "excerpt"
	// PreviousDirectoryName has the local files of an earlier checkpoint, in a directory that has only a peer's state
	// and excerpt besides. The store takes the sealed entries that are still valid from there, and lacks the others.
	PreviousDirectoryName = "previous"
	// SealedFileName is in every directory that has files of a backend, unless release 0.1.0 wrote it.
	SealedFileName = "sealed"
	// MissingFileName exists only if the store lacks sealed entries.
	MissingFileName = "missing"

	excerptFormat = "plimsoll-excerpt/1"
	spansFormat   = "plimsoll-spans/1"
)

// IsLocalFile reports whether the file with that path, relative to the directory of a checkpoint, is of no use to a
// node that copies the excerpt.
func IsLocalFile(path string) bool { return path != stateFileName && path != ExcerptFileName }

// GetPreviousPath returns the path that a local file has in a later checkpoint that is made from an excerpt.
func GetPreviousPath(path string) string {
	return PreviousDirectoryName + "/" + strings.TrimPrefix(path, PreviousDirectoryName+"/")
}

func hasFile(disk vfs.FS, directory, name string) (bool, error) {
	_, err := disk.Stat(disk.PathJoin(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// locateBackend returns the directory with the backend's files of the checkpoint in directory, or "" if it has none,
// and whether the checkpoint's excerpt has to be applied to them.
func locateBackend(disk vfs.FS, directory string) (backendDirectory string, needsExcerpt bool, err error) {
	if directory == "" {
		return "", false, nil
	}
	hasExcerpt, excerptErr := hasFile(disk, directory, ExcerptFileName)
	isWhole, wholeErr := hasFile(disk, directory, SealedFileName)
	if err := errors.Join(excerptErr, wholeErr); err != nil || isWhole || !hasExcerpt {
		return directory, false, err
	}
	hasPrevious, err := hasFile(disk, directory, PreviousDirectoryName)
	if !hasPrevious {
		return "", true, err
	}
	return disk.PathJoin(directory, PreviousDirectoryName), true, nil
}

func writeSpans(disk vfs.FS, path string, spans spanSet) error {
	return writeFile(disk, path, spansFormat, func(writer codec.StreamWriter) error { return writer.WriteJSON(spans) })
}

// readSpans returns no span if the file does not exist. The caller has verified the checkpoint's list of files.
func readSpans(disk vfs.FS, directory, name string) (spans spanSet, err error) {
	if exists, err := hasFile(disk, directory, name); !exists {
		return nil, err
	}
	err = readFile(disk, disk.PathJoin(directory, name), spansFormat, func(reader codec.StreamReader) error { return reader.ReadJSON(&spans) })
	return spans, err
}

func (s *Store) loadSpans(directory string) (err error) {
	if directory == "" {
		return nil
	}
	if s.spans.sealed, err = readSpans(s.fs, directory, SealedFileName); err == nil {
		s.spans.missing, err = readSpans(s.fs, directory, MissingFileName)
	}
	return err
}

func (c *Checkpoint) writeExcerpt(directory string) error {
	disk := c.store.fs
	return writeFile(disk, disk.PathJoin(directory, ExcerptFileName), excerptFormat, func(writer codec.StreamWriter) error {
		if err := writer.WriteJSON(c.sealed); err != nil {
			return err
		}
		return writeEntries(writer, func(visit func(Entry) error) error {
			for _, gap := range c.sealed.listGaps() {
				if err := scanPages(c.frozen.read, gap.Span, visit); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// applyExcerpt turns the store, which no other goroutine uses yet, into the one of which reader has the excerpt.
func (s *Store) applyExcerpt(reader codec.StreamReader) error {
	var sealed, kept spanSet
	if err := reader.ReadJSON(&sealed); err != nil {
		return err
	}
	present := s.spans.sealed.subtract(s.spans.missing)
	for _, span := range sealed {
		kept = append(kept, present.selectEqual(span)...)
	}
	// Unlike DeleteSpans, this reads no table, each of which may have to come from the disk.
	for _, gap := range kept.listGaps() {
		if err := s.backend.deleteRange(gap.Start, gap.End); err != nil {
			return err
		}
	}
	s.spans.sealed = sealed
	s.spans.missing = sealed.subtract(kept)
	_, err := s.Load(reader, Key{})
	return err
}
