package main

import (
	"fmt"
	"io"
	"os"

	"github.com/google/renameio/v2"

	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// replaceFile replaces the file at path only if write succeeds. The path "-" is standard output.
func replaceFile(path string, write func(io.Writer) error) error {
	if path == actionfile.StandardStream {
		return write(os.Stdout)
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; pass a file name, or - for standard output", path)
	}
	output, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer output.Cleanup() //nolint:errcheck // It only removes the temporary file after another error.
	if err := write(output); err != nil {
		return fmt.Errorf("%s was not written: %w", path, err)
	}
	return output.CloseAtomicallyReplace()
}
