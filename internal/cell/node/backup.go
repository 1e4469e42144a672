package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// WriteBackup writes an archive of a new checkpoint to output. It includes every action that was acknowledged before
// the call.
func (n *Node) WriteBackup(ctx context.Context, output io.Writer) error {
	if err := n.ConfirmRead(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source *checkpoint.Checkpoint
	err := waitForCallback(ctx, func(done func(error)) {
		n.TakeBackupAsync(ctx, func(written *checkpoint.Checkpoint, err error) {
			source = written
			done(err)
		})
	})
	if err != nil {
		return err
	}
	return n.WriteArchive(output, source)
}

// TakeBackupAsync passes done the checkpoint of a backup, which is kept until ctx ends.
func (n *Node) TakeBackupAsync(ctx context.Context, done func(*checkpoint.Checkpoint, error)) {
	var source *checkpoint.Checkpoint
	n.startOperation(func(done func(error)) {
		if !n.loader.hasRemainingHistory() {
			done(errRepairing)
			return
		}
		checkedFetch := n.loader.fetch
		n.checkpointer.takeBackup(func(written *checkpoint.Checkpoint, err error) {
			source = written
			if err == nil && written.IsPartial() && n.loader.fetch != checkedFetch {
				err = errRepairing // A peer's checkpoint has replaced the state since the check above.
			}
			if err == nil {
				n.checkpointer.pinUntilDone(ctx, written)
			}
			done(err)
		})
	}, func(err error) { done(source, err) })
}

// WriteArchive writes source, which is from TakeBackupAsync, to output.
func (n *Node) WriteArchive(output io.Writer, source *checkpoint.Checkpoint) (err error) {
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

// RestoreMode says what a restored cell is for. It is the contents of the restore marker. The zero value, which is also
// that of the empty marker of release 0.2.0, replaces a cell without a name.
type RestoreMode struct {
	// IsTrial makes a cell that never pages and never joins a fleet.
	IsTrial bool `json:"trial,omitempty"`
	// ReplacedCell is the only Options.CellName with which the node starts, unless it is empty.
	ReplacedCell string `json:"replaced_cell,omitempty"`
}

// RestoreOptions configures RestoreBackup.
type RestoreOptions struct {
	RestoreMode
	// CheckMachines, unless it is nil, can refuse the backup. It gets the snapshots of the state machines by name, which
	// are nil in a backup of release 0.1.0.
	CheckMachines func(snapshots map[string][]byte) error
}

// RestoreBackup puts the archive in input into dataDirectory, which must hold no log and no checkpoint. Nodes whose
// directories were restored from the same archive, in the same mode, form a new cell with its contents.
func RestoreBackup(disk vfs.FS, dataDirectory string, input io.Reader, options RestoreOptions) (*checkpoint.Checkpoint, error) {
	return fillDataDirectory(disk, dataDirectory, options.RestoreMode, func(checkpoints *checkpoint.Directory) (*checkpoint.Checkpoint, error) {
		return checkpoints.RestoreArchive(input, func(staged *checkpoint.Checkpoint) (err error) {
			if options.CheckMachines == nil {
				return nil
			}
			var saved savedState
			if !staged.IsLegacy() {
				if saved, err = (&environment{checkpoints: checkpoints}).readSavedState(staged); err != nil {
					return err
				}
			}
			return options.CheckMachines(saved.Control.Machines)
		})
	})
}

// fillDataDirectory marks the empty dataDirectory as restored, and has restore add its only checkpoint.
func fillDataDirectory(disk vfs.FS, dataDirectory string, mode RestoreMode, restore func(*checkpoint.Directory) (*checkpoint.Checkpoint, error)) (_ *checkpoint.Checkpoint, err error) {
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
	marker, _ := json.Marshal(mode) // A RestoreMode always encodes.
	if err := errors.Join(platform.WriteFile(disk, markerPath, marker), platform.SyncPath(disk, markerPath), platform.SyncPath(disk, dataDirectory)); err != nil {
		return nil, err
	}
	return restore(checkpoints)
}

// readRestoreMarker sets n.hasRestoreMarker and the fields of options that describe a restore.
func (n *Node) readRestoreMarker(options *replica.Options) error {
	path := n.Disk.PathJoin(n.options.DataDirectory, restoreMarkerFileName)
	marker, err := platform.ReadFile(n.Disk, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(options.Checkpoint.Groups) == 0:
		return fmt.Errorf("a restore into %s has not finished; run 'plimsoll restore' again, or empty the data directory", n.options.DataDirectory)
	}
	var mode RestoreMode
	if len(marker) > 0 {
		if err := json.Unmarshal(marker, &mode); err != nil {
			return fmt.Errorf("read %s: %w; restore the backup again into an empty data directory", path, err)
		}
	}
	if mode.ReplacedCell != "" && mode.ReplacedCell != n.options.CellName {
		return fmt.Errorf("%s was restored to replace cell %s, but --cell is %q; start the node with --cell-map and --cell %[2]s, or restore another backup",
			n.options.DataDirectory, mode.ReplacedCell, n.options.CellName)
	}
	n.hasRestoreMarker, options.IsRestored, options.IsTrial = true, true, mode.IsTrial
	return nil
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
