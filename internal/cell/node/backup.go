package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
)

// WriteBackup writes an archive of a new checkpoint to output. It includes every action that was acknowledged before
// the call.
func (n *Node) WriteBackup(ctx context.Context, output io.Writer) error {
	if err := n.ConfirmRead(ctx); err != nil {
		return err
	}
	if err := n.CheckHistory(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source *checkpoint.Checkpoint
	err := n.runOperation(ctx, func(done func(error)) {
		n.checkpointer.takeBackup(func(written *checkpoint.Checkpoint, err error) {
			source = written
			if err == nil && written.IsPartial() {
				err = errRepairing // A peer's checkpoint has replaced the state since the check above.
			}
			if err == nil {
				n.checkpointer.pinUntilDone(ctx, written)
			}
			done(err)
		})
	})
	if err != nil {
		return err
	}
	// The reader cannot be told why an archive ends early, so damage is sought before the first byte too.
	if err = n.checkpoints.Verify(source); err == nil {
		err = n.checkpoints.WriteArchive(output, source)
	}
	if errors.Is(err, checkpoint.ErrDamaged) {
		n.Loop.Post(func() { n.checkpointer.handleDamage(err) })
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}

// RestoreBackup puts the archive in input into dataDirectory, which must hold no log and no checkpoint. Nodes whose
// directories were restored from the same archive form a new cell with its contents.
func RestoreBackup(disk vfs.FS, dataDirectory string, input io.Reader) (_ *checkpoint.Checkpoint, err error) {
	lock, checkpoints, err := openDataDirectory(disk, dataDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	for _, name := range []string{logDirectoryName, checkpointsDirectoryName} {
		if entries, _ := disk.List(disk.PathJoin(dataDirectory, name)); len(entries) > 0 {
			return nil, fmt.Errorf("data directory %s is not empty; restore into a new directory", dataDirectory)
		}
	}
	// The marker comes first, because a checkpoint without it would pass for one of the old cell.
	markerPath := disk.PathJoin(dataDirectory, restoreMarkerFileName)
	if err := errors.Join(platform.WriteFile(disk, markerPath, nil), platform.SyncPath(disk, dataDirectory)); err != nil {
		return nil, err
	}
	return checkpoints.RestoreArchive(input)
}

// readRestoreMarker sets n.hasRestoreMarker.
func (n *Node) readRestoreMarker() error {
	_, err := n.Disk.Stat(n.Disk.PathJoin(n.options.DataDirectory, restoreMarkerFileName))
	n.hasRestoreMarker = err == nil
	n.isStartedFromBackup.CompareAndSwap(false, n.hasRestoreMarker)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// removeRestoreMarker must be called once the log names the node's cell. The node can then rejoin it after a loss of that log.
func (n *Node) removeRestoreMarker() {
	if !n.hasRestoreMarker {
		return
	}
	n.hasRestoreMarker = false
	n.workers.Checkpoint.Submit(func() {
		err := n.Disk.Remove(n.Disk.PathJoin(n.options.DataDirectory, restoreMarkerFileName))
		if err = errors.Join(err, platform.SyncPath(n.Disk, n.options.DataDirectory)); err != nil {
			n.logger.Warn("cannot delete the marker of the restore", "error", err)
		}
	}, nil)
}
