package archiver

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

// defaultCheckpointLogBytes is the weight of logs after which a checkpoint is due. A restored node holds them in memory.
const defaultCheckpointLogBytes = 256 << 20

var errNeedsCheckpoint = errors.New("the leader has yet to archive a checkpoint that the logs continue")

// startLogs archives a new standalone checkpoint, which includes cut, and makes the logs continue from it.
func (a *Archiver) startLogs(ctx context.Context, target destination, next cursor, cut node.Cut) error {
	if !a.Node.IsControlLeader() {
		return errNeedsCheckpoint
	}
	// This also keeps the node from writing one checkpoint after another for a store that is down.
	if err := target.timeline.Announce(ctx, target.store); err != nil {
		return err
	}
	pinContext, unpin := context.WithCancel(ctx)
	defer unpin()
	source, err := waitForValue(ctx, a, func(done func(*checkpoint.Checkpoint, error)) { a.Node.TakeBackupAsync(pinContext, done) })
	if err != nil {
		return err
	}
	previous := next
	next.Destination, next.Sequence = target.getDigest(), next.Sequence+1
	next.StartIndexes, next.Indexes = source.ListIndexes(), source.ListIndexes()
	next.recordCut(cut)
	next.Checkpoint = next.newCheckpointRecord()
	if err := a.uploadCheckpoint(ctx, target, source, next.Checkpoint, true); err != nil {
		return err
	}
	if err := a.completeFormerTimeline(ctx, target, previous); err != nil {
		return err
	}
	if err := target.timeline.MarkStart(ctx, target.store, next.StartIndexes); err != nil {
		return err
	}
	return a.advanceCursor(ctx, target, next, cut)
}

// uploadDueCheckpoint archives a checkpoint that the node has written anyway, so it costs the checking nothing. Its files
// have positions of their own, so it is consistent only with the logs through a cut that is read after it was written.
func (a *Archiver) uploadDueCheckpoint(ctx context.Context, target destination) error {
	current := a.Cursor.current.Load()
	last := current.Checkpoint
	isDue := current.Time.Sub(last.Time).Abs() >= a.Node.Config().Archive.GetCheckpointInterval() ||
		current.LogBytes-last.LogBytes >= cmp.Or(a.CheckpointLogBytes, defaultCheckpointLogBytes) || current.Time.Day() != last.Time.Day()
	if current.Destination != target.getDigest() || !isDue || !a.isRecent(current) {
		return nil
	}
	pinContext, unpin := context.WithCancel(ctx)
	defer unpin()
	source, err := waitForValue(ctx, a, func(done func(*checkpoint.Checkpoint, error)) {
		a.Node.PinNewestCheckpointAsync(pinContext, func(newest *checkpoint.Checkpoint) { done(newest, nil) })
	})
	if err != nil || source == nil || !source.Covers(current.StartIndexes) || !source.CreatedAt.After(last.Time) && !current.Time.Before(last.Time) {
		return err
	}
	if err := a.WaitForCallback(ctx, a.Node.ConfirmReadAsync); err != nil {
		return err
	}
	// The next cut may have been read already.
	requiredCount := a.Cursor.current.Load().CutCount + 2
	reached := current
	for ; reached.CutCount < requiredCount; reached = a.Cursor.current.Load() {
		if !a.isRecent(reached) {
			return nil
		}
		if err := a.Sleep(ctx, uploadInterval/8); err != nil {
			return err
		}
	}
	if reached.Destination != current.Destination || !source.Covers(reached.StartIndexes) {
		return nil
	}
	record := reached.newCheckpointRecord()
	if err := a.uploadCheckpoint(ctx, target, source, record, false); err != nil {
		return err
	}
	return a.propose(ctx, MachineName, encodeJSON(command{Checkpoint: &record}))
}

func (a *Archiver) uploadCheckpoint(ctx context.Context, target destination, source *checkpoint.Checkpoint, record checkpointRecord, isStandalone bool) error {
	writer, err := target.timeline.NewCheckpointWriter(ctx, target.store, record.Sequence, record.Time)
	for index := 0; err == nil && index < len(source.Files); index++ {
		file := source.Files[index]
		err = a.Node.ReadCheckpointFile(source, file.Path, func(contents io.Reader) error { return writer.AddFile(ctx, file.Path, file.Size, contents) })
	}
	if err != nil {
		return err
	}
	manifest, err := checkpoint.EncodeManifest(&source.Manifest)
	if err != nil {
		return err
	}
	return writer.Commit(ctx, manifest, source.ListIndexes(), isStandalone)
}
