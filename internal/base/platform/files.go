package platform

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DirectoryMode closes the directories of a node to other users.
const DirectoryMode = 0o700

// ReadFile returns the content of the file at path.
func ReadFile(disk vfs.FS, path string) ([]byte, error) { return ReadFileInto(nil, disk, path) }

// ReadFileInto is ReadFile, but overwrites buffer if that is large enough.
func ReadFileInto(buffer []byte, disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, content)
	return content, err
}

// SyncPath syncs the file or directory at path.
func SyncPath(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory creates a directory and its missing parents durably.
func CreateDirectory(disk vfs.FS, directory string) error {
	if _, err := disk.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := disk.PathDir(path.Clean(directory))
	if parent != directory {
		if err := CreateDirectory(disk, parent); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(directory, DirectoryMode); err != nil {
		return err
	}
	return SyncPath(disk, parent)
}

// WriteFile creates a file with data. It does not sync it.
func WriteFile(disk vfs.FS, filePath string, data []byte) error {
	file, err := disk.Create(filePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(data)) // A vfs.File may modify the buffer.
	return errors.Join(err, file.Close())
}
