package archive_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const day = 24 * time.Hour

// putEntryAt adds the segment sequence, whose one entry has that index, and its end marker.
func (f *fixture) putEntryAt(sequence uint64, at time.Time) {
	segment := &archive.Segment{Sequence: sequence, Time: at, Entries: [][][]byte{{{}}}}
	segment.Positions.Groups = []replica.Position{{Index: sequence}}
	require.NoError(f.t, f.timeline.PutSegment(f.t.Context(), f.store, segment))
	require.NoError(f.t, f.timeline.MarkEnd(f.t.Context(), f.store, sequence, at))
}

func (f *fixture) scanSegments(start *archive.Checkpoint) (segments []*archive.Segment) {
	require.NoError(f.t, start.ScanLog(f.t.Context(), f.store, archive.EndOfTime, func(segment *archive.Segment) error {
		segments = append(segments, segment)
		return nil
	}))
	return segments
}

func TestScanReachesTheEndWhateverTheClockDid(t *testing.T) {
	const segmentCount = 40
	for seed := range uint64(100) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var offset time.Duration
		var newest *archive.Checkpoint
		for sequence := uint64(1); sequence <= segmentCount; sequence++ {
			if random.IntN(6) == 0 {
				offset = []time.Duration{0, 0, time.Hour, day, 10 * day, 700 * day}[random.IntN(6)] * time.Duration(1-2*random.IntN(2))
			}
			f.putEntryAt(sequence, getTime(sequence).Add(offset))
			if sequence == 1 || random.IntN(10) == 0 {
				newest = f.putCheckpoint(sequence, getTime(sequence).Add(offset), sequence)
			}
		}
		for object, err := range f.timeline.ListCheckpoints(t.Context(), f.store, archive.EndOfTime) {
			require.NoError(t, err)
			require.Equal(t, newest.Sequence, object.Sequence)
			break
		}
		if seed%2 == 0 {
			require.NoError(t, f.store.DeleteAll(t.Context(), f.timeline.String()+"/ends/"))
		}
		segments := f.scanSegments(newest)
		require.EqualValues(t, segmentCount, segments[len(segments)-1].Sequence, "seed %d", seed)
		for index := 1; index < len(segments); index++ {
			require.False(t, segments[index].MonotonicTime.Before(segments[index-1].MonotonicTime), "seed %d", seed)
		}
	}
}

func TestScanCorrectsAClockThatWasAhead(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Second, time.Hour, 10 * day, 700 * day} {
		f := newFixture(t)
		for sequence := uint64(1); sequence <= 60; sequence++ {
			if sequence > 10 && sequence <= 50 {
				f.putEntryAt(sequence, getTime(sequence).Add(offset))
			} else {
				f.putEntryAt(sequence, getTime(sequence))
			}
		}
		for _, segment := range f.scanSegments(f.putCheckpoint(1, getTime(1), 1)) {
			require.WithinDuration(t, getTime(segment.Sequence), segment.MonotonicTime, time.Second, "offset %s", offset)
		}
	}
}

func TestScanFailsIfTheLastSegmentsAreDeleted(t *testing.T) {
	f := newFixture(t)
	for sequence := uint64(1); sequence <= 5; sequence++ {
		f.putEntryAt(sequence, getTime(sequence))
	}
	start := f.putCheckpoint(1, getTime(1), 1)
	require.NoError(t, f.store.DeleteAll(t.Context(), f.findSegment(5)))
	err := f.scanLog(start)
	require.ErrorContains(t, err, "its logs stop after segment 4, but it has archived number 5")
	gap, _ := errors.AsType[*archive.GapError](err)
	require.NoError(t, start.ScanLog(t.Context(), f.store, gap.CompleteUntil, func(*archive.Segment) error { return nil }))
}

func TestExpiryDistrustsTheClock(t *testing.T) {
	const retention = 5 * day
	f := newFixture(t)
	deleteExpired := func(now time.Time) (segmentCount int) {
		require.NoError(t, f.timeline.DeleteExpired(t.Context(), f.store, now, retention))
		return len(f.store.ListKeys("/log/"))
	}
	for sequence := range uint64(10) {
		f.putEntryAt(1000*sequence, startTime.Add(time.Duration(sequence)*day))
	}
	require.Equal(t, 7, deleteExpired(startTime.Add(9*day)))
	require.Len(t, f.store.ListKeys("/ends/"), 2)
	// A clock that is behind writes the newest segment to an expired day.
	f.putEntryAt(9001, startTime.Add(-700*day))
	require.Equal(t, 8, deleteExpired(startTime.Add(9*day)))
	// A jump of years counts as one day.
	f.putEntryAt(9002, startTime.Add(700*day))
	require.Equal(t, 8, deleteExpired(startTime.Add(700*day)))
}

// A node that returns archives the checkpoint that it wrote before it stopped.
func TestCheckpointFromBeforeADowntimeKeepsItsSegments(t *testing.T) {
	f, returnedAt := newFixture(t), startTime.Add(5*day+12*time.Hour)
	for sequence := uint64(1); sequence <= 8; sequence++ {
		f.putEntryAt(sequence, getTime(sequence).Add(time.Duration(sequence/6)*returnedAt.Sub(startTime)))
	}
	start := f.putCheckpoint(8, returnedAt.Add(8*time.Second), 2)
	require.NoError(t, f.timeline.DeleteExpired(t.Context(), f.store, start.Time, day))
	require.GreaterOrEqual(t, len(f.scanSegments(start)), 6)
}

func TestArchiveOfARemovedCellExpires(t *testing.T) {
	f := newFixture(t)
	own, removed := f.timeline, f.timeline
	removed.Grant.Cell = "removed"
	f.timeline = removed
	f.putEntryAt(1, startTime)
	// Release 0.3.0 wrote no end markers.
	require.NoError(t, f.store.DeleteAll(t.Context(), removed.String()+"/ends/"))
	f.timeline = own
	for days, expectedCount := range []int{1, 1, 1, 0} {
		now := startTime.Add(time.Duration(days) * day)
		f.putEntryAt(uint64(days+1), now)
		require.NoError(t, own.DeleteExpired(t.Context(), f.store, now, day, "removed"))
		require.Len(t, f.store.ListKeys(removed.String()+"/2027"), expectedCount)
	}
	// A query for a later time needs nothing of that cell.
	lastTime, err := removed.FindLastSegmentTime(t.Context(), f.store)
	require.NoError(t, err)
	require.Equal(t, startTime, lastTime)
}

// A replay refuses a checkpoint whose own segment has a MonotonicTime after the start of its window.
func TestScanRevealsACheckpointOfAClockThatWasDaysBehind(t *testing.T) {
	const trueCount, behindCount, interval = 80, 5, 3 * time.Hour
	for _, offset := range []time.Duration{12 * time.Hour, 3 * day, 8 * day} {
		f, sequence := newFixture(t), uint64(0)
		putNext := func(at time.Time) {
			sequence++
			f.putEntryAt(sequence, at)
		}
		for index := range trueCount {
			putNext(startTime.Add(time.Duration(index) * interval))
		}
		right := f.putCheckpoint(1, startTime, 1)
		jumpTime := startTime.Add((trueCount - 1) * interval)
		wrongTime := jumpTime.Add(-offset - time.Hour)
		for index := range behindCount {
			putNext(wrongTime.Add(time.Duration(index+1-behindCount) * time.Second))
		}
		wrong := f.putCheckpoint(sequence, wrongTime, sequence)
		putNext(jumpTime.Add(time.Minute))

		findMonotonicTime := func(start *archive.Checkpoint, sequence uint64) (found time.Time) {
			require.ErrorIs(t, start.ScanLog(t.Context(), f.store, wrongTime.Add(day), func(segment *archive.Segment) error {
				if found = segment.MonotonicTime; segment.Sequence == sequence {
					return io.EOF
				}
				return nil
			}), io.EOF)
			return found
		}
		require.Equal(t, jumpTime, findMonotonicTime(wrong, wrong.Sequence), offset)
		// The earlier checkpoint reaches that time with the original segments.
		firstLater := uint64(wrongTime.Sub(startTime)/interval) + 2
		require.Equal(t, wrongTime.Add(time.Hour), findMonotonicTime(right, firstLater), offset)
	}
}
