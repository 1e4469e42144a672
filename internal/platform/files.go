package platform

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
