package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// ClusterObserver follows the replay of one cluster, which starts some time before the window. Its calls are serial.
type ClusterObserver interface {
	// ApplyWork is cluster.Options.ApplyWork.
	ApplyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error)
	// ObserveOutcome takes the outcome of the steps for an input of the time at.
	ObserveOutcome(outcome *cluster.Outcome, at time.Time) error
	// Finish takes the cluster at the end of the replay.
	Finish(final *cluster.Cluster) error
}

// inputObserver is a ClusterObserver that also reads the cluster between two inputs.
type inputObserver interface {
	// ObserveInput precedes an input of the time at.
	ObserveInput(machine *cluster.Cluster, at time.Time) error
}

// ArchiveReplay evaluates a window of an archive on this machine.
type ArchiveReplay struct {
	// ArchiveSource.Until is the end of the window.
	ArchiveSource
	Since time.Time
	// NewObserver returns nil for a cluster that is not to be replayed. name has no epoch suffix. Calls are serial.
	NewObserver func(name string) ClusterObserver
	// WorkerCount bounds the clusters that load or evaluate in parallel. 0 selects all cores.
	WorkerCount int
	// ScratchDirectory holds the temporary files. "" selects that of the system.
	ScratchDirectory string
	// MaxClusterFileBytes, unless it is 0, fails a replay that would load a larger file.
	MaxClusterFileBytes int64
	// InMemoryStores must equal that of the Options of the cell that wrote the archive.
	InMemoryStores bool
}

// MissingWindowError says that the archive lacks the time from From until To. To is zero if it has nothing later.
type MissingWindowError struct {
	From, To time.Time
	// Cause may be nil.
	Cause error
}

func (e *MissingWindowError) Error() string {
	if e.From.Equal(e.To) {
		return "a restored or grown cell has started a new timeline at " + archive.FormatTime(e.From) + ", and a window cannot span that"
	}
	message := "the time after " + archive.FormatTime(e.From) + " is missing from the archive"
	if !e.To.IsZero() {
		message = "the time from " + archive.FormatTime(e.From) + " until " + archive.FormatTime(e.To) + " is missing from the archive"
	}
	if e.Cause != nil {
		message += ": " + e.Cause.Error()
	}
	return message
}

// Run replays from the last checkpoint before Since, and finishes each observer. If the archive lacks a part of the window,
// it finishes them where that part starts, unless that is Since, and returns a MissingWindowError.
func (r ArchiveReplay) Run(ctx context.Context) error {
	start, missing := r.ArchiveSource, &MissingWindowError{From: r.Since}
	start.Until = r.Since
	isReplayed, avoidsRecent, hasAvoidedRecent := false, true, false
	replayFrom := func(timeline archive.Timeline, index *archive.Checkpoint) error {
		// The later timeline wins from its start on.
		end, err := r.FindTimelineEnd(ctx, slices.Index(r.Timelines, timeline))
		if err != nil {
			return err
		}
		until := r.Until
		if !end.IsZero() && end.Before(until) {
			until = end
		}
		reached, err := r.replayCheckpoint(ctx, index, until, avoidsRecent)
		hasAvoidedRecent = hasAvoidedRecent || errors.Is(err, errCheckpointIsRecent)
		if isReplayed = !reached.Before(r.Since); isReplayed {
			if missing.From, missing.Cause = reached, err; reached.Equal(end) {
				missing.To = end
			}
			return nil
		}
		return err
	}
	err := start.UseNewestCheckpoint(ctx, replayFrom)
	if !isReplayed && hasAvoidedRecent && (err == nil || archive.IsContentError(err)) {
		avoidsRecent = false
		err = start.UseNewestCheckpoint(ctx, replayFrom)
	}
	if !isReplayed {
		missing.Cause = err
	}
	if missing.Cause != nil && !archive.IsContentError(missing.Cause) {
		return missing.Cause
	}
	if isReplayed && !missing.From.Before(r.Until) {
		return nil
	}
	if !missing.To.IsZero() {
		return missing
	}
	if missing.To, err = r.findNextStart(ctx, r.Timelines, missing.From); err != nil {
		return err
	}
	if isReplayed && missing.Cause == nil && missing.To.IsZero() && r.Until.Equal(archive.EndOfTime) {
		return nil
	}
	if errors.Is(missing.Cause, archive.ErrExpired) {
		missing.Cause = nil // It only repeats To.
	}
	return missing
}

// FindOldestTime returns the first time at which a replay can start, or the zero time.
func (r ArchiveReplay) FindOldestTime(ctx context.Context) (time.Time, error) {
	return r.findNextStart(ctx, r.Timelines, time.Time{})
}

// FindEmptyStart returns the result of FindOldestTime if the cell had received nothing by then, and otherwise the zero time.
func (r ArchiveReplay) FindEmptyStart(ctx context.Context) (time.Time, error) {
	start, manifest, err := r.findNextCheckpoint(ctx, r.Timelines, time.Time{})
	if manifest == nil || manifest.Volume.ActionCount > 0 || len(manifest.Clusters) > 0 {
		return time.Time{}, err
	}
	return start, nil
}

// FindTimelineEnd returns the time from which a later timeline wins over Timelines[index], or the zero time.
func (r ArchiveReplay) FindTimelineEnd(ctx context.Context, index int) (time.Time, error) {
	return r.findNextStart(ctx, r.Timelines[index+1:], time.Time{})
}

// findNextStart returns the first time after after at which a replay of timelines can start, or the zero time.
func (r ArchiveReplay) findNextStart(ctx context.Context, timelines []archive.Timeline, after time.Time) (time.Time, error) {
	start, _, err := r.findNextCheckpoint(ctx, timelines, after)
	return start, err
}

// findNextCheckpoint is findNextStart with the manifest of that checkpoint, or nil.
func (r ArchiveReplay) findNextCheckpoint(ctx context.Context, timelines []archive.Timeline, after time.Time) (time.Time, *checkpoint.Manifest, error) {
	for _, timeline := range timelines {
		// The files of a standalone checkpoint can be newer than its time.
		objects, err := timeline.ListCheckpointsAfter(ctx, r.Store, after.Add(-time.Hour))
		for ; err == nil && len(objects) > 0; objects = objects[1:] {
			var manifest *checkpoint.Manifest
			index, err := timeline.GetCheckpoint(ctx, r.Store, objects[0])
			if err == nil {
				manifest, err = decodeArchivedManifest(index)
			}
			if err != nil && !archive.IsContentError(err) {
				return time.Time{}, nil, err
			}
			if err == nil && getReplayStart(index, manifest).After(after) {
				return getReplayStart(index, manifest), manifest, nil
			}
		}
		if err != nil {
			return time.Time{}, nil, err
		}
	}
	return time.Time{}, nil, nil
}

// getReplayStart returns a time after all input in the files of a checkpoint.
func getReplayStart(index *archive.Checkpoint, manifest *checkpoint.Manifest) time.Time {
	if manifest.CreatedAt.After(index.Time) {
		return manifest.CreatedAt
	}
	return index.Time
}

// checkClusterFiles takes ArchiveReplay.MaxClusterFileBytes. Only small clusters are packed.
func checkClusterFiles(manifest *checkpoint.Manifest, maxBytes int64) error {
	for _, listed := range manifest.Clusters {
		if file, _ := manifest.FindFile(listed.GetPath()); maxBytes > 0 && !listed.IsPacked() && file.Size > maxBytes {
			return fmt.Errorf("the file of cluster %s has %d bytes, and this node has the memory to replay %d", listed.Name, file.Size, maxBytes)
		}
	}
	return nil
}

var (
	errWindowReplayed     = errors.New("the window is replayed")
	errCheckpointIsRecent = fmt.Errorf("the checkpoint may have input of the window: %w", archive.ErrExpired)
)

// replayCheckpoint returns the time up to which it has replayed, also with an error. With avoidsRecent it refuses a
// checkpoint that may have input from Since on, unless the logs start with it.
func (r ArchiveReplay) replayCheckpoint(ctx context.Context, index *archive.Checkpoint, until time.Time, avoidsRecent bool) (reached time.Time, err error) {
	manifest, err := decodeArchivedManifest(index)
	if err != nil {
		return reached, err
	}
	if getReplayStart(index, manifest).After(r.Since) {
		return reached, fmt.Errorf("the checkpoint was still being written: %w", archive.ErrExpired)
	}
	if avoidsRecent && !index.IsStandalone && mayHaveInputSince(manifest.CreatedAt, r.Since) {
		return reached, errCheckpointIsRecent
	}
	if err := checkClusterFiles(manifest, r.MaxClusterFileBytes); err != nil {
		return reached, err
	}
	directory, err := os.MkdirTemp(r.ScratchDirectory, "plimsoll-replay-")
	if err != nil {
		return reached, err
	}
	defer os.RemoveAll(directory)
	replay := &checkpointReplay{newObserver: r.NewObserver, until: until, workerCount: r.WorkerCount, clusters: map[string]*replayedCluster{}, round: new(errgroup.Group)}
	defer replay.close()
	if err := replay.load(ctx, index.NewFileReader(r.Store), manifest, directory, r.InMemoryStores); err != nil {
		return reached, err
	}
	if index.IsStandalone {
		reached = index.Time
	}
	// After an outage of the store, the entries of a time are in segments of a later one.
	err = index.ScanLog(ctx, r.Store, until.Add(24*time.Hour), func(segment *archive.Segment) error {
		if segment.Sequence == index.Sequence && segment.Time.Equal(index.Time) && segment.MonotonicTime.After(r.Since) {
			reached = time.Time{}
			return fmt.Errorf("the clock was behind at the checkpoint: %w", archive.ErrExpired)
		}
		if err := replay.addSegment(segment); err != nil || segment.IsPartial {
			return err
		}
		if segment.MonotonicTime.After(reached) {
			reached = slices.MinFunc([]time.Time{segment.MonotonicTime, until}, time.Time.Compare)
		}
		// An entry that was stamped before a cut can be committed after it.
		if segment.MonotonicTime.Add(-MaxEntryDelay).After(until) {
			return errWindowReplayed
		}
		return nil
	})
	if errors.Is(err, errWindowReplayed) {
		err = nil
	}
	if reached.Before(r.Since) || err != nil && !archive.IsContentError(err) {
		return reached, err
	}
	return reached, cmp.Or(replay.finish(), err)
}
