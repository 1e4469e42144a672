package platform

import (
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// ReplaceFile atomically replaces the file at path on the host's disk with what write produces, and returns once the
// contents and the directory entry are durable. If write fails, path is unchanged. The temporary file starts with a dot.
func ReplaceFile(path string, write func(*os.File) error, options ...renameio.Option) error {
	directory := filepath.Dir(path)
	pending, err := renameio.NewPendingFile(path, append(options, renameio.WithTempDir(directory))...)
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // It only removes the temporary file after another error.
	if err := write(pending.File); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncPath(vfs.Default, directory)
}
