package agent

import (
	"context"
	"errors"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// The buffered actions of an agent are of use only if they continue the cell's cursor, and it cannot read that during an outage.
// So it also records the commits themselves, from which it can start again at any cursor. See journal/outage-recording.md.

// recordingCheckInterval is also by how much the cell may be behind the recording when that is freed.
const recordingCheckInterval = 2 * time.Second

// recordOutages runs recorder from each outage of the cell until the cell has caught up, and returns when ctx ends.
func (a *cellAgent) recordOutages(ctx context.Context) {
	monitor := a.options.Monitor
	isOutage := func(context.Context) (bool, error) {
		// An earlier process can have left a recording.
		return a.recorder.GetEndRevision() != 0 || monitor.cellContactTime.Load() != 0 && monitor.getCellSilence() >= outageTimeout, nil
	}
	for ctx.Err() == nil && pollUntil(ctx, retryInterval, isOutage) == nil {
		recordingContext, cancel := context.WithCancel(ctx)
		done := make(chan struct{})
		go func() {
			defer close(done)
			a.recordCommits(recordingContext, a.calls.getStoredCursor().Revision)
		}()
		a.waitUntilRecordingIsObsolete(ctx)
		cancel()
		<-done
		if ctx.Err() != nil {
			return
		}
		a.recorder.Clear()
		a.isRecordingFull.Store(false)
		monitor.recordedBytes.Set(0)
	}
}

// recordCommits returns when ctx ends or the recording is full.
func (a *cellAgent) recordCommits(ctx context.Context, startRevision int64) {
	a.options.Logger.Info("recording the commits of the cluster until the cell has caught up", "revision", startRevision)
	_ = pollUntil(ctx, retryInterval, func(ctx context.Context) (bool, error) {
		err := a.recorder.RecordCommits(ctx, startRevision)
		if ctx.Err() == nil {
			a.options.Logger.Warn("the recording is interrupted", "revision", a.recorder.GetEndRevision(), "cause", err)
		}
		a.isRecordingFull.Store(errors.Is(err, stream.ErrRecordingFull))
		return a.isRecordingFull.Load(), nil
	})
}

// canReadCommitsAfter reports whether a new follower would get the commits after revision that the present one has buffered. Without
// a recording the outage has been too short for the store to compact them.
func (a *cellAgent) canReadCommitsAfter(revision int64) bool {
	return !a.isRecordingFull.Load() && (a.recorder.GetEndRevision() == 0 || a.recorder.FindRevision(revision) == revision)
}

// waitUntilRecordingIsObsolete blocks until the cell answers with a cursor that has passed the recent end of the recording, or ctx ends.
func (a *cellAgent) waitUntilRecordingIsObsolete(ctx context.Context) {
	previousEnd := a.recorder.GetEndRevision()
	_ = pollUntil(ctx, recordingCheckInterval, func(context.Context) (bool, error) {
		stored := a.calls.getStoredCursor()
		isObsolete := a.options.Monitor.getCellSilence() < leaseValidity && stored.Fingerprint != 0 && stored.Revision >= previousEnd
		previousEnd = a.recorder.GetEndRevision()
		a.options.Monitor.recordedBytes.Set(float64(a.recorder.CountBytes()))
		return isObsolete, nil
	})
}

// replaceStateContext releases the previous state, and returns the context for the next one.
func (f *follower) replaceStateContext(ctx context.Context) context.Context {
	f.releaseState()
	ctx, f.releaseState = context.WithCancel(ctx)
	return ctx
}

// loadState returns the state at revision, from the recording if the store no longer has it. It releases the previous state.
func (f *follower) loadState(ctx context.Context, connection stream.Connection, revision int64) (stream.State, error) {
	ctx = f.replaceStateContext(ctx)
	state, err := connection.LoadState(ctx, revision, f.cursor.History)
	if errors.Is(err, stream.ErrHistoryLost) && f.isRecorded(revision) {
		f.options.Logger.Info("reading the recorded commits", "revision", revision)
		return f.recorder.LoadState(ctx, connection, revision, f.cursor.History)
	}
	return state, err
}

func (f *follower) isRecorded(revision int64) bool {
	return revision > 0 && f.recorder.FindRevision(revision) == revision
}

// loadStateAfterLostWindow returns the earliest state that it can for a snapshot, and its revision. mayHaveHistory reports
// that the store may still have the commits after the cursor.
func (f *follower) loadStateAfterLostWindow(ctx context.Context, connection stream.Connection, mayHaveHistory bool) (stream.State, int64, error) {
	// A former holder has stored its cursor before any snapshot. So a request of it that commits later than receivedVersion was read
	// has only actions that continue its chain, and the cell reports a source fault if they contradict those that follow here.
	earliestRevision := max(f.cursor.Version, f.cursor.Revision, f.receivedVersion) + 2
	if revision := f.recorder.FindRevision(earliestRevision); revision > 0 && f.cursor.Version > 0 {
		if state, err := f.loadState(ctx, connection, revision); !errors.Is(err, stream.ErrHistoryLost) {
			return state, revision, err
		}
	}
	revision, err := f.waitForUnusedRevision(ctx)
	if err != nil {
		return nil, 0, err
	}
	if detected := f.restoreDetectionRevision; f.isChainAbandoned && detected > 0 && detected < revision {
		// The recording is not read, because it can have this revision of the abandoned history.
		if state, err := connection.LoadState(f.replaceStateContext(ctx), detected, f.cursor.History); !errors.Is(err, stream.ErrHistoryLost) {
			return state, detected, err
		}
	}
	if mayHaveHistory && earliestRevision < revision {
		if state, err := f.loadState(ctx, connection, earliestRevision); !errors.Is(err, stream.ErrHistoryLost) {
			return state, earliestRevision, err
		}
	}
	state, err := f.loadState(ctx, connection, revision)
	return state, revision, err
}

// isHistoryLost reports whether err, a result of followSource, means that the chain cannot continue. If the store has compacted
// the cursor's revision during a watch, the next attempt reads the recording.
func (f *follower) isHistoryLost(err error) bool {
	if !errors.Is(err, stream.ErrHistoryLost) {
		return false
	}
	isRepeated := f.lostRevision == f.cursor.Revision
	f.lostRevision = f.cursor.Revision
	return isRepeated || !f.isRecorded(f.cursor.Revision)
}
