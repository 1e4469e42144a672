package bucket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// objectMode is reduced by the umask, and the directories are closed to other users.
const objectMode = 0o666

// directoryStore is a store in the directory root. It does not use gocloud's fileblob, which syncs nothing, publishes a
// file after a failed write, and takes an unreadable directory for an empty one.
type directoryStore struct{ root string }

// checkRoot keeps an archive whose volume is not mounted from being created on the disk below it.
func (s directoryStore) checkRoot() error {
	info, err := os.Stat(s.root)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is not a directory", s.root)
	}
	return err
}

// resolveKey fails for a key outside root. An index has keys in its contents.
func (s directoryStore) resolveKey(key string) (string, error) {
	if key != "" && !filepath.IsLocal(key) {
		return "", fmt.Errorf("key %q is %w: it is not below the archive's directory", key, archive.ErrForeign)
	}
	return filepath.Join(s.root, key), nil
}

func (s directoryStore) Put(ctx context.Context, key string, data []byte) error {
	path, err := s.resolveKey(key)
	if err = errors.Join(err, ctx.Err(), s.checkRoot()); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), platform.DirectoryMode); err != nil {
		return err
	}
	err = platform.ReplaceFile(path, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	}, renameio.WithPermissions(objectMode))
	// Another process may have created an ancestor and not yet synced it.
	for directory := filepath.Dir(key); err == nil && directory != "."; {
		directory = filepath.Dir(directory)
		err = platform.SyncPath(vfs.Default, filepath.Join(s.root, directory))
	}
	return err
}

func (s directoryStore) Get(ctx context.Context, key string) ([]byte, error) {
	path, err := s.resolveKey(key)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(path)
	if !errors.Is(err, os.ErrNotExist) {
		return data, err
	}
	if err := s.checkRoot(); err != nil {
		return nil, err
	}
	return nil, archive.ErrMissing
}

func (s directoryStore) List(_ context.Context, directory string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(s.root, directory))
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, s.checkRoot()
	}
	for _, entry := range entries {
		// The root of a file system has this directory, which only its owner can read.
		if entry.Name() != "lost+found" {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (s directoryStore) DeleteAll(_ context.Context, prefix string) error {
	path, err := s.resolveKey(prefix)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}

func (directoryStore) Close() error { return nil }
