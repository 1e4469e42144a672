package merge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

var kinds = []*commit.Kind{commit.Nodes, commit.Pods, commit.ResourceClaims}

// pollBatch is ReadBatch without blocking.
func pollBatch(m *Merger) (Batch, error) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return m.ReadBatch(ctx)
}

func addProgressToAll(m *Merger, revision int64) {
	for _, kind := range kinds {
		m.AddProgress(kind, revision)
	}
}

func probeRevision(m *Merger, revision int64) error {
	return m.ProbeRevision(context.Background(), func(context.Context) (int64, error) {
		time.Sleep(time.Millisecond)
		return revision, nil
	})
}

func TestOutputIsAlwaysPrefixOfHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []commit.Event{}
		for index, kind := range rapid.SliceOfN(rapid.SampledFrom(kinds), 1, 30).Draw(t, "history") {
			history = append(history, commit.Event{Kind: kind, Revision: int64(index + 1)})
		}
		m, released := New(kinds, 0), []commit.Event{}
		readReleased := func() {
			if batch, err := pollBatch(m); err == nil {
				released = append(released, batch.Events...)
				require.Equal(t, history[:batch.Revision], released)
			}
		}
		// A stream starts at or before the watermark, so streams overlap.
		runStream := func(kind *commit.Kind, end int64, hasBookmark bool) {
			start := rapid.Int64Range(0, min(end, m.GetWatermark(kind))).Draw(t, "start")
			for _, event := range history[start:end] {
				if event.Kind == kind {
					require.NoError(t, m.AddEvent(t.Context(), event))
				}
			}
			if hasBookmark {
				m.AddProgress(kind, end)
			}
			readReleased()
		}
		for _, kind := range rapid.SliceOf(rapid.SampledFrom(kinds)).Draw(t, "streams") {
			runStream(kind, rapid.Int64Range(0, int64(len(history))).Draw(t, "end"), rapid.Bool().Draw(t, "hasBookmark"))
		}
		for _, kind := range kinds {
			runStream(kind, int64(len(history)), true)
		}
		require.Equal(t, history, released)
	})
}

func TestProofDatesFromStartOfProbeThatEveryKindReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, startedAt := New(kinds, 5), time.Now()
		require.NoError(t, probeRevision(m, 10))
		require.NoError(t, probeRevision(m, 20))
		addProgressToAll(m, 9)
		batch, err := pollBatch(m)
		require.NoError(t, err)
		require.Zero(t, batch.CompleteAt)

		addProgressToAll(m, 19)
		m.AddProgress(commit.Pods, 20)
		batch, err = pollBatch(m)
		require.NoError(t, err)
		require.Equal(t, Batch{Revision: 19, CompleteAt: startedAt}, batch)
	})
}

func TestProbeDetectsDecreasedRevision(t *testing.T) {
	m := New(kinds, 5)
	m.AddProgress(commit.Pods, 20)
	require.ErrorIs(t, probeRevision(m, 19), stream.ErrRevisionDecreased)
}

func TestRevisionWithTwoEventsIsLostHistory(t *testing.T) {
	m := New(kinds, 5)
	for _, kind := range kinds {
		require.NoError(t, m.AddEvent(t.Context(), commit.Event{Kind: kind, Revision: 6}))
	}
	_, err := pollBatch(m)
	require.ErrorIs(t, err, stream.ErrHistoryLost)
}

func TestFullQueueBlocksUntilRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := New(kinds, 0)
		go func() {
			for revision := range int64(maxQueuedEvents + 1) {
				_ = m.AddEvent(t.Context(), commit.Event{Kind: commit.Pods, Revision: revision + 1})
			}
		}()
		synctest.Wait()
		require.EqualValues(t, maxQueuedEvents, m.GetWatermark(commit.Pods))
		addProgressToAll(m, 1)
		_, err := pollBatch(m)
		require.NoError(t, err)
		synctest.Wait()
		require.EqualValues(t, maxQueuedEvents+1, m.GetWatermark(commit.Pods))
	})
}
