package security

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// resolvePath returns the file that path links to, or path itself if no such file exists.
func resolvePath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	return resolved, err
}

// replaceFile writes content to path atomically and durably. An existing file keeps its mode, owner and group, so that a node
// which could read it still can. A new file gets mode.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	path, err := resolvePath(path)
	if err != nil {
		return err
	}
	return platform.ReplaceFile(path, func(pending *os.File) error {
		if existing, err := os.Stat(path); err == nil {
			owner := existing.Sys().(*syscall.Stat_t)
			if err := pending.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
				return fmt.Errorf("%s is unchanged, because its owner %d and group %d cannot be kept: %w", path, owner.Uid, owner.Gid, err)
			}
		}
		_, err := pending.Write(content)
		return err
	}, renameio.WithPermissions(mode), renameio.WithExistingPermissions())
}

// lockFile waits until no other process edits the file at path. It locks the directory, because each edit replaces the file.
func lockFile(path string) (unlock func(), err error) {
	if path, err = resolvePath(path); err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		directory.Close()
		return nil, fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	return func() { directory.Close() }, nil
}
