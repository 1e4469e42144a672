package node

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/checkpoint"
)

// WriteBackup writes an archive of a new checkpoint to output. It includes every action that was acknowledged before
// the call.
func (n *Node) WriteBackup(ctx context.Context, output io.Writer) error {
	if err := n.SyncVerdicts(ctx); err != nil {
		return err
	}
	return n.withPinnedCheckpoint(ctx, n.checkpointer.takePinnedCheckpoint, func(pinned *checkpoint.Checkpoint) error {
		return n.checkpoints.WriteArchive(output, pinned)
	})
}

// withPinnedCheckpoint calls use with the checkpoint that pin selects on the loop, and then unpins it.
func (n *Node) withPinnedCheckpoint(ctx context.Context, pin func(func(*checkpoint.Checkpoint, error)), use func(*checkpoint.Checkpoint) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pinned *checkpoint.Checkpoint
	err := n.runOperation(ctx, func(done func(error)) {
		pin(func(selected *checkpoint.Checkpoint, err error) {
			if pinned = selected; err == nil {
				context.AfterFunc(ctx, func() { n.Loop.Post(func() { n.checkpointer.unpin(selected) }) })
			}
			done(err)
		})
	})
	if err != nil {
		return err
	}
	return use(pinned)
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
	return checkpoints.RestoreArchive(input)
}
