package checkpoint

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// Writer builds one checkpoint. The caller ends with Commit or Discard. Only calls of WriteFile may be concurrent.
type Writer struct {
	directory *Directory
	disk      *TableFS
	path      string
	// mutex guards the other fields during WriteFile.
	mutex sync.Mutex
	// files has what the staging directory holds, by path.
	files map[string]File
	// isDurable has the paths of the links. Pebble has synced its tables.
	isDurable map[string]bool
	// clusterFiles has the files of clusters that were written, which a peer may copy before the checkpoint is complete.
	clusterFiles []File
}

// NewWriter starts a checkpoint of the stores that live on disk.
func (d *Directory) NewWriter(disk *TableFS) (*Writer, error) {
	path, err := d.createStaging()
	if err != nil {
		return nil, err
	}
	return &Writer{directory: d, disk: disk, path: path, files: map[string]File{}, isDurable: map[string]bool{}}, nil
}

// WriteFile adds the file that write produces, and returns its size. After an error the caller must call Discard.
func (w *Writer) WriteFile(path string, write func(io.Writer) error) (int64, error) {
	file, err := createFile(w.disk, w.disk.PathJoin(w.path, path))
	if err != nil {
		return 0, err
	}
	output := &hashingWriter{output: file, hasher: xxh3.New()}
	buffered := bufio.NewWriterSize(output, bufferBytes)
	if err := errors.Join(write(buffered), buffered.Flush(), file.Close()); err != nil {
		return 0, fmt.Errorf("write %s: %w", path, err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.isDurable, path)
	w.files[path] = File{Path: path, Size: output.size, Checksum: output.hasher.Sum64()}
	if isClusterFile(path) {
		w.clusterFiles = append(w.clusterFiles, w.files[path])
		w.directory.setStagedFiles(w.path, w.clusterFiles)
	}
	return output.size, nil
}

// LinkFile adds the file of source with that path as a hard link. It replaces a file that was written before.
func (w *Writer) LinkFile(source *Checkpoint, path string) error {
	file, found := source.FindFile(path)
	if !found {
		return &DamageError{Path: path, Cause: fs.ErrNotExist}
	}
	target := w.disk.PathJoin(w.path, path)
	if err := cmp.Or(w.disk.MkdirAll(w.disk.PathDir(target), platform.DirectoryMode), w.removeFile(path)); err != nil {
		return err
	}
	if err := w.disk.Link(w.disk.PathJoin(source.Path, path), target); errors.Is(err, fs.ErrNotExist) {
		return &DamageError{Path: path, Cause: err}
	} else if err != nil {
		return err
	}
	w.files[path] = file
	w.isDurable[path] = true
	return nil
}

func (w *Writer) removeFile(path string) error {
	if _, exists := w.files[path]; !exists {
		return nil
	}
	w.clusterFiles = slices.DeleteFunc(slices.Clone(w.clusterFiles), func(file File) bool { return file.Path == path })
	w.directory.setStagedFiles(w.path, w.clusterFiles)
	delete(w.files, path)
	return w.disk.Remove(w.disk.PathJoin(w.path, path))
}

// WriteStore adds a frozen store as the directory name. It returns ErrDamaged if a live table has changed.
func (w *Writer) WriteStore(name string, frozen *kv.Checkpoint) error {
	if err := frozen.WriteTo(w.disk.PathJoin(w.path, name)); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	files, err := walkTree(w.disk, w.path, name, func(string) error { return nil })
	if err != nil {
		return err
	}
	for _, found := range files {
		w.isDurable[found.Path] = IsTable(found.Path)
		if w.files[found.Path], err = w.describeStoreFile(found); err != nil {
			return err
		}
	}
	return nil
}

// describeStoreFile reads back each table that is in no earlier checkpoint, or whose size has changed.
func (w *Writer) describeStoreFile(found File) (File, error) {
	path := w.disk.PathJoin(w.path, found.Path)
	if !IsTable(path) {
		// The store has just written this file from memory.
		input, err := w.disk.Open(path)
		if err != nil {
			return found, err
		}
		defer input.Close()
		found.Checksum, err = copyAndHash(io.Discard, input)
		return found, err
	}
	written, isKnown := w.disk.takeTable(path)
	if !isKnown {
		return found, &DamageError{Path: found.Path, Cause: errors.New("the store has not written this table")}
	}
	expected := File{Path: found.Path, Size: written.size, Checksum: written.checksum}
	if written.isVerified.Load() && found.Size == expected.Size {
		return expected, nil
	}
	err := expected.copyVerified(io.Discard, w.disk, w.path)
	written.isVerified.Store(err == nil)
	return expected, err
}

// Commit makes the files the newest checkpoint, and fills in manifest.Files.
func (w *Writer) Commit(manifest Manifest) (*Checkpoint, error) {
	manifest.CreatedAt = manifest.CreatedAt.UTC().Truncate(time.Microsecond)
	manifest.Files = slices.SortedFunc(maps.Values(w.files), compareFiles)
	defer w.directory.setStagedFiles("", nil)
	return w.directory.install(w.path, &manifest, w.isDurable)
}

// Discard deletes the files. It does nothing after a Commit that succeeded.
func (w *Writer) Discard() error {
	w.directory.setStagedFiles("", nil)
	return w.disk.RemoveAll(w.path)
}

type hashingWriter struct {
	output io.Writer
	hasher *xxh3.Hasher
	size   int64
}

func (w *hashingWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return io.MultiWriter(w.hasher, w.output).Write(data)
}
