package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

const (
	// flushPollInterval separates the reads of the cursor during another upload of this node.
	flushPollInterval = 10 * time.Millisecond
	// flushRetryInterval follows a failed upload.
	flushRetryInterval = 200 * time.Millisecond
)

// Flush returns once the archive has every entry that was committed before the call. It uploads them without waiting for the
// leader's next upload, and starts no attempt after timeout. It fails in a cell without an archive.
func (a *Archiver) Flush(ctx context.Context, timeout time.Duration) error {
	var cut node.Cut
	failure := fleet.ErrUploadPending
	for deadline := a.Clock.Elapsed() + timeout; a.Clock.Elapsed() < deadline; {
		var err error
		if cut.Indexes == nil {
			cut, err = waitForValue(ctx, a, a.Node.ReadCutAsync)
		}
		if err == nil && !a.hasArchived(cut) {
			err = a.uploadIfIdle(ctx)
		}
		if a.hasArchived(cut) {
			return nil
		}
		delay := flushPollInterval
		if err != nil && !errors.Is(err, errStaleCommand) {
			failure, delay = err, flushRetryInterval
		}
		if err := a.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return failure
}

// uploadIfIdle does nothing during another upload of this node.
func (a *Archiver) uploadIfIdle(ctx context.Context) error {
	if !a.isUploading.CompareAndSwap(false, true) {
		return nil
	}
	defer a.isUploading.Store(false)
	// A follower's cursor can be out of date.
	if err := a.WaitForCallback(ctx, a.Node.ConfirmReadAsync); err != nil {
		return err
	}
	return a.runWithStore(ctx, a.uploadLogs)
}

func (a *Archiver) hasArchived(cut node.Cut) bool {
	_, current := a.findCursor()
	if current == nil || len(cut.Indexes) == 0 || len(current.Indexes) != len(cut.Indexes) {
		return false
	}
	for group, index := range cut.Indexes {
		if current.Indexes[group] < index {
			return false
		}
	}
	return true
}
