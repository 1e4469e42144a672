package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// ArchiveSource selects a state in an archive.
type ArchiveSource struct {
	Store archive.Store
	// Timelines are those of one cell, oldest first. The last one that has started by Until wins.
	Timelines []archive.Timeline
	Until     time.Time
	// LastIndexes, unless it is nil, makes a restore end each log where an earlier restore with this Until has.
	LastIndexes []uint64
	// Warn gets the reason for passing over a timeline or a checkpoint, and a failure to fence one.
	Warn func(error)
}

// ArchiveRestore describes a restored state.
type ArchiveRestore struct {
	Checkpoint *checkpoint.Checkpoint
	Timeline   archive.Timeline
	// CompleteUntil is the time before which the state has every acknowledged action. It precedes Checkpoint.CreatedAt,
	// which selects this state again with the indexes of Checkpoint, only if the cell was lost while the archive was catching up.
	CompleteUntil time.Time
}

// RestoreFromArchive is RestoreBackup for the newest state in source. The restored checkpoint carries all later entries,
// also those of the control log. So the new cell has the alerts, incidents and deliveries of the old one, and raises none again.
func RestoreFromArchive(ctx context.Context, disk vfs.FS, dataDirectory string, source ArchiveSource, mode RestoreMode) (restored ArchiveRestore, err error) {
	_, err = fillDataDirectory(disk, dataDirectory, mode, func(checkpoints *checkpoint.Directory) (*checkpoint.Checkpoint, error) {
		// With a time, the further nodes of a replacement would fence that replacement.
		if !mode.IsTrial && source.Until.Equal(archive.EndOfTime) && len(source.Timelines) > 0 {
			if err := source.Timelines[len(source.Timelines)-1].Fence(ctx, source.Store); err != nil {
				source.Warn(fmt.Errorf("cannot fence the old cell, so what it archives from now on is lost if it still runs: %w", err))
			}
		}
		err := source.UseNewestCheckpoint(ctx, func(timeline archive.Timeline, index *archive.Checkpoint) (err error) {
			restored, err = restoreCheckpoint(ctx, disk, checkpoints, source, index)
			restored.Timeline = timeline
			return err
		})
		return restored.Checkpoint, err
	})
	return restored, err
}

// UseNewestCheckpoint calls use with the checkpoints of the winning timeline, newest first, while that fails in a way
// that an older one can avoid.
func (s ArchiveSource) UseNewestCheckpoint(ctx context.Context, use func(archive.Timeline, *archive.Checkpoint) error) error {
	for _, timeline := range slices.Backward(s.Timelines) {
		var firstFailure error
		for object, err := range timeline.ListCheckpoints(ctx, s.Store, s.Until) {
			var index *archive.Checkpoint
			if err == nil {
				index, err = timeline.GetCheckpoint(ctx, s.Store, object)
			}
			if err == nil {
				err = use(timeline, index)
			}
			if gap, isGap := errors.AsType[*archive.GapError](err); isGap && !gap.CompleteUntil.IsZero() || !archive.IsContentError(err) {
				return err
			}
			if !errors.Is(err, archive.ErrExpired) {
				s.Warn(fmt.Errorf("cannot use the checkpoint of %s: %w", archive.FormatTime(object.Time), err))
			}
			firstFailure = cmp.Or(firstFailure, err)
		}
		if firstFailure != nil {
			return firstFailure
		}
		// A timeline starts with a checkpoint, so its logs show that one is gone.
		if hasSegment, err := timeline.HasSegment(ctx, s.Store, s.Until); err != nil || hasSegment {
			return cmp.Or(err, fmt.Errorf("the checkpoint that starts the logs of timeline %s is %w", timeline, archive.ErrMissing))
		}
		if s.Until.Equal(archive.EndOfTime) {
			s.Warn(fmt.Errorf("timeline %s has no checkpoint: it has expired, or its instance was lost before it archived anything", timeline))
		}
	}
	return archive.NewRetentionError(ctx, s.Store, s.Timelines)
}

// decodeArchivedManifest also checks that index describes the same checkpoint.
func decodeArchivedManifest(index *archive.Checkpoint) (*checkpoint.Manifest, error) {
	manifest, err := checkpoint.DecodeManifest(index.Manifest)
	if err == nil && !slices.Equal(manifest.ListIndexes(), index.Indexes) {
		err = codec.ErrMalformed
	}
	if err != nil {
		return nil, fmt.Errorf("the manifest of the checkpoint of %s is %w: %w", archive.FormatTime(index.Time), archive.ErrForeign, err)
	}
	return manifest, nil
}

// readArchivedInput returns the input that a checkpoint carries for group, which is empty at its position if there is none.
func readArchivedInput(ctx context.Context, files *archive.FileReader, manifest *checkpoint.Manifest, group int) (carriedInput, error) {
	position := manifest.Positions.Groups[group].Index
	carried := carriedInput{afterIndex: position, lastIndex: position}
	if _, isListed := manifest.FindFile(getCarriedInputPath(group)); !isListed {
		return carried, nil
	}
	var encoded bytes.Buffer
	if err := files.CopyFile(ctx, getCarriedInputPath(group), &encoded); err != nil {
		return carried, err
	}
	err := carried.readFrom(&encoded)
	return carried, err
}

func restoreCheckpoint(ctx context.Context, disk vfs.FS, checkpoints *checkpoint.Directory, source ArchiveSource, index *archive.Checkpoint) (restored ArchiveRestore, err error) {
	manifest, err := decodeArchivedManifest(index)
	if err != nil {
		return restored, err
	}
	writer, err := checkpoints.NewWriter(checkpoint.NewTableFS(disk, nil))
	if err != nil {
		return restored, err
	}
	defer func() { err = errors.Join(err, writer.Discard()) }()
	files, carried := index.NewFileReader(source.Store), make([]carriedInput, len(index.Indexes))
	var inputPaths []string
	for group := range carried {
		inputPaths = append(inputPaths, getCarriedInputPath(group))
		if carried[group], err = readArchivedInput(ctx, files, manifest, group); err != nil {
			return restored, err
		}
	}
	for _, file := range manifest.Files {
		if slices.Contains(inputPaths, file.Path) {
			continue
		}
		if _, err := writer.WriteFile(file.Path, func(output io.Writer) error { return files.CopyFile(ctx, file.Path, output) }); err != nil {
			return restored, err
		}
	}
	manifest.CreatedAt, restored.CompleteUntil = index.Time, index.Time
	err = index.ScanLogThrough(ctx, source.Store, source.Until, source.LastIndexes, func(segment *archive.Segment) error {
		for group, entries := range segment.Entries {
			if carried[group].appendEntries(entries); len(entries) > 0 {
				manifest.Positions.Groups[group] = segment.Positions.Groups[group]
			}
		}
		if segment.Time.After(manifest.CreatedAt) {
			manifest.CreatedAt = segment.Time
		}
		// A further attempt of an earlier segment can have a later time. A far later one is from a clock that was ahead.
		if distance := segment.Time.Sub(restored.CompleteUntil); !segment.IsPartial && segment.Sequence >= index.Sequence && (distance > 0 || distance < -archive.MaxClockDifference) {
			restored.CompleteUntil = segment.Time
		}
		return nil
	})
	for group := 0; err == nil && group < len(carried); group++ {
		if !carried[group].isEmpty() {
			_, err = writer.WriteFile(inputPaths[group], carried[group].writeTo)
		}
	}
	if err == nil {
		restored.Checkpoint, err = writer.Commit(*manifest)
	}
	return restored, err
}

// appendEntries takes the data of the entries after lastIndex.
func (c *carriedInput) appendEntries(entries [][]byte) {
	for _, data := range entries {
		if c.lastIndex++; len(data) > 0 {
			c.entries = append(c.entries, replica.Entry{Index: c.lastIndex, Data: bytes.Clone(data)})
		}
	}
}
