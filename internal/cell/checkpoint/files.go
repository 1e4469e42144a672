package checkpoint

import (
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// writebackBytes is how much a file may leave unwritten in the page cache. Flushing a large file at once
// would delay the log's fdatasync on the same disk.
const writebackBytes = 1 << 20

const bufferBytes = 64 << 10

// walkTree passes visit the relative path of all that the directory root/relativePath contains, and then its own. It returns
// the files, sorted by path and without checksums.
func walkTree(disk vfs.FS, root, relativePath string, visit func(relativePath string) error) ([]File, error) {
	directory := disk.PathJoin(root, relativePath)
	names, err := disk.List(directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var files []File
	for _, name := range names {
		info, err := disk.Stat(disk.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		children := []File{{Path: path.Join(relativePath, name), Size: info.Size()}}
		if info.IsDir() {
			children, err = walkTree(disk, root, children[0].Path, visit)
		} else {
			err = visit(children[0].Path)
		}
		if err != nil {
			return nil, err
		}
		files = append(files, children...)
	}
	return files, visit(relativePath)
}

// copyVerified writes the file, which is in the directory root, to output. It writes at most f.Size bytes.
func (f File) copyVerified(output io.Writer, disk vfs.FS, root string) error {
	input, err := disk.Open(disk.PathJoin(root, f.Path), vfs.SequentialReadsOption)
	if err != nil {
		return classifyReadError(f.Path, err)
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return classifyReadError(f.Path, err)
	}
	if info.Size() != f.Size {
		return newSizeError(f.Path, info.Size(), f.Size)
	}
	checksum, err := copyAndHash(output, classifyingReader{input, f.Path})
	if err != nil {
		return err
	}
	return f.verifyChecksum(checksum)
}

// verifySize is copyVerified without reading the file.
func (f File) verifySize(disk vfs.FS, root string) error {
	info, err := disk.Stat(disk.PathJoin(root, f.Path))
	if err == nil && info.Size() != f.Size {
		return newSizeError(f.Path, info.Size(), f.Size)
	}
	return classifyReadError(f.Path, err)
}

func (f File) verifyChecksum(actual uint64) error {
	if actual != f.Checksum {
		return &DamageError{Path: f.Path, Cause: fmt.Errorf("its checksum is %016x, expected %016x", actual, f.Checksum)}
	}
	return nil
}

func copyAndHash(output io.Writer, input io.Reader) (uint64, error) {
	hasher := xxh3.New()
	_, err := io.Copy(io.MultiWriter(hasher, output), input)
	return hasher.Sum64(), err
}

// verifyingWriter writes one file of a checkpoint that comes from a peer or an archive.
type verifyingWriter struct {
	expected File
	output   vfs.File
	hasher   *xxh3.Hasher
}

func createVerifyingWriter(disk vfs.FS, stagingPath string, expected File) (*verifyingWriter, error) {
	output, err := createFile(disk, disk.PathJoin(stagingPath, expected.Path))
	if err != nil {
		return nil, err
	}
	return &verifyingWriter{expected: expected, output: output, hasher: xxh3.New()}, nil
}

// createFile also creates the missing parents of filePath.
func createFile(disk vfs.FS, filePath string) (vfs.File, error) {
	if err := disk.MkdirAll(disk.PathDir(filePath), platform.DirectoryMode); err != nil {
		return nil, err
	}
	file, err := disk.Create(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

func (w *verifyingWriter) Write(data []byte) (int, error) {
	return io.MultiWriter(w.hasher, w.output).Write(data)
}

// Close returns ErrDamaged unless exactly the expected contents were written.
func (w *verifyingWriter) Close() error {
	if err := w.output.Close(); err != nil {
		return err
	}
	return w.expected.verifyChecksum(w.hasher.Sum64())
}
