package checkpoint

import (
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/platform"
)

// writebackBytes is how much a received file may leave unwritten in the page cache. Flushing a large file at once
// would delay the log's fdatasync on the same disk.
const writebackBytes = 1 << 20

// walkTree passes visit the path of all that the directory root/relativePath contains, and then its own. It returns
// the files, sorted by path and without checksums.
func walkTree(disk vfs.FS, root, relativePath string, visit func(vfs.FS, string) error) ([]File, error) {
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
			err = visit(disk, disk.PathJoin(directory, name))
		}
		if err != nil {
			return nil, err
		}
		files = append(files, children...)
	}
	return files, visit(disk, directory)
}

// copyFile writes the file at filePath to output, and returns its checksum.
func copyFile(output io.Writer, disk vfs.FS, filePath string) (uint64, error) {
	file, err := disk.Open(filePath, vfs.SequentialReadsOption)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return copyAndHash(output, file)
}

func copyAndHash(output io.Writer, input io.Reader) (uint64, error) {
	hasher := xxh3.New()
	_, err := io.Copy(io.MultiWriter(hasher, output), input)
	return hasher.Sum64(), err
}

func (f File) verifyChecksum(actual uint64) error {
	if actual != f.Checksum {
		return fmt.Errorf("%w: %s has checksum %016x, expected %016x", ErrDamaged, f.Path, actual, f.Checksum)
	}
	return nil
}

// verifyingWriter writes one file of a checkpoint that comes from a peer or an archive.
type verifyingWriter struct {
	expected File
	output   vfs.File
	hasher   *xxh3.Hasher
}

func createVerifyingWriter(disk vfs.FS, stagingPath string, expected File) (*verifyingWriter, error) {
	filePath := disk.PathJoin(stagingPath, expected.Path)
	if err := disk.MkdirAll(disk.PathDir(filePath), platform.DirectoryMode); err != nil {
		return nil, err
	}
	file, err := disk.Create(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	output := vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	return &verifyingWriter{expected: expected, output: output, hasher: xxh3.New()}, nil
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
