package security

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/textfile"
)

const reloadInterval = time.Second

// watchedFiles holds the parsed content of files that can change. It compares contents instead of waiting for
// file events, so it also follows the symbolic link swap by which Kubernetes updates a mounted Secret.
type watchedFiles[T any] struct {
	paths    []string
	parse    func(contents [][]byte) (*T, error)
	contents [][]byte
	value    atomic.Pointer[T]
}

// reload parses the files if they differ from the last call's, and reports whether it replaced the value.
func (w *watchedFiles[T]) reload() (bool, error) {
	contents := make([][]byte, len(w.paths))
	for i, path := range w.paths {
		var err error
		if contents[i], err = textfile.Read(path); err != nil {
			return false, err
		}
	}
	if slices.EqualFunc(contents, w.contents, bytes.Equal) {
		return false, nil
	}
	value, err := w.parse(contents)
	if err != nil {
		return false, err
	}
	w.contents = contents
	w.value.Store(value)
	return true, nil
}

// Watch reloads the files once a second until ctx ends.
func (w *watchedFiles[T]) Watch(ctx context.Context, logger *slog.Logger) {
	var loggedError string
	for ticks := time.Tick(reloadInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		isReloaded, err := w.reload()
		if isReloaded {
			logger.Info("reloaded files", "paths", w.paths)
		}
		if err == nil {
			loggedError = ""
		} else if err.Error() != loggedError {
			loggedError = err.Error()
			logger.Error("reload failed; the previous content stays in force", "paths", w.paths, "error", err)
		}
	}
}
