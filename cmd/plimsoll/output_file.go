package main

import (
	"fmt"
	"io"
	"os"

	"github.com/to-harbor/plimsoll/internal/base/platform"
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
	if err := platform.ReplaceFile(path, func(output *os.File) error { return write(output) }); err != nil {
		return fmt.Errorf("%s was not written: %w", path, err)
	}
	return nil
}
