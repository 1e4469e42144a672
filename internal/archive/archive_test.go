package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/archivetest"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// startTime makes the logs of a test cross midnight.
var startTime = time.Date(2027, 3, 1, 23, 59, 50, 0, time.UTC)

type fixture struct {
	t        *testing.T
	store    *archivetest.Store
	timeline archive.Timeline
}

func newTimeline(key string, term uint64) archive.Timeline {
	return archive.Timeline{Grant: membership.Authority{Key: key}.IssueToken("", term), InstanceID: term}
}

func newFixture(t *testing.T) *fixture {
	return &fixture{t, &archivetest.Store{}, newTimeline("key", 1)}
}

func getTime(sequence uint64) time.Time { return startTime.Add(time.Duration(sequence) * time.Second) }

// putSegment adds the entries after afterIndex through lastIndex of a single log. Each is its index and suffix.
func (f *fixture) putSegment(sequence, afterIndex, lastIndex uint64, suffix string) {
	segment := &archive.Segment{Sequence: sequence, Time: getTime(sequence), Entries: make([][][]byte, 1)}
	segment.Positions.Groups = []replica.Position{{Index: lastIndex}}
	for index := afterIndex + 1; index <= lastIndex; index++ {
		segment.Entries[0] = append(segment.Entries[0], fmt.Append(nil, index, suffix))
	}
	require.NoError(f.t, f.timeline.PutSegment(f.t.Context(), f.store, segment))
}

func (f *fixture) putCheckpoint(sequence uint64, at time.Time, index uint64, files ...[]byte) *archive.Checkpoint {
	writer, err := f.timeline.NewCheckpointWriter(f.t.Context(), f.store, sequence, at)
	require.NoError(f.t, err)
	for number, contents := range files {
		require.NoError(f.t, writer.AddFile(f.t.Context(), fmt.Sprint(number), int64(len(contents)), bytes.NewReader(contents)))
	}
	require.NoError(f.t, writer.Commit(f.t.Context(), nil, []uint64{index}, false))
	for object, err := range f.timeline.ListCheckpoints(f.t.Context(), f.store, at) {
		require.NoError(f.t, err)
		index, err := f.timeline.GetCheckpoint(f.t.Context(), f.store, object)
		require.NoError(f.t, err)
		return index
	}
	require.FailNow(f.t, "the checkpoint is not listed")
	return nil
}

func (f *fixture) scanLog(start *archive.Checkpoint) error {
	return start.ScanLog(f.t.Context(), f.store, archive.EndOfTime, func(*archive.Segment) error { return nil })
}

func (f *fixture) requireEntries(start *archive.Checkpoint, afterIndex, lastIndex uint64) {
	f.t.Helper()
	var expected, actual []string
	for index := afterIndex + 1; index <= lastIndex; index++ {
		expected = append(expected, fmt.Sprint(index))
	}
	require.NoError(f.t, start.ScanLog(f.t.Context(), f.store, archive.EndOfTime, func(segment *archive.Segment) error {
		for _, entry := range segment.Entries[0] {
			actual = append(actual, string(entry))
		}
		return nil
	}))
	require.Equal(f.t, expected, actual)
}

func (f *fixture) findSegment(sequence uint64) string {
	return f.store.ListKeys(fmt.Sprintf("/log/%012d-", sequence))[0]
}

func TestScanJoinsOverlappingAttemptsIntoOneLog(t *testing.T) {
	for seed := range uint64(50) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		ends, highestIndex := []uint64{0}, uint64(0)
		for sequence := uint64(1); sequence <= 30; sequence++ {
			var lastIndex uint64
			// Only the last attempt has its cursor committed.
			for range 1 + random.IntN(3) {
				lastIndex = ends[sequence-1] + 1 + random.Uint64N(9)
				highestIndex = max(highestIndex, lastIndex)
				f.putSegment(sequence, ends[sequence-1], lastIndex, "")
			}
			ends = append(ends, lastIndex)
		}
		sequence := 1 + random.Uint64N(30)
		position := random.Uint64N(ends[sequence] + 1)
		f.requireEntries(f.putCheckpoint(sequence, getTime(sequence), position), position, highestIndex)
	}
}

func TestScanNeverPassesMissingOrDamagedSegment(t *testing.T) {
	for lostSequence := uint64(1); lostSequence <= 20; lostSequence++ {
		for _, expected := range []error{archive.ErrDamaged, archive.ErrMissing} {
			f := newFixture(t)
			for sequence := uint64(1); sequence <= 20; sequence++ {
				f.putSegment(sequence, 10*(sequence-1), 10*sequence, "")
			}
			start := f.putCheckpoint(12, getTime(12), 55)
			if key := f.findSegment(lostSequence); errors.Is(expected, archive.ErrDamaged) {
				require.NoError(t, f.store.Put(t.Context(), key, []byte("damaged")))
			} else {
				require.NoError(t, f.store.DeleteAll(t.Context(), key))
			}
			switch {
			case lostSequence <= 5:
				f.requireEntries(start, 55, 200)
			case lostSequence == 20 && errors.Is(expected, archive.ErrMissing):
				f.requireEntries(start, 55, 190)
			default:
				err := f.scanLog(start)
				require.ErrorIs(t, err, expected, "segment %d", lostSequence)
				gap, _ := errors.AsType[*archive.GapError](err)
				if lostSequence <= 12 {
					require.Zero(t, gap.CompleteUntil, "the checkpoint needs segment %d", lostSequence)
				} else {
					require.Equal(t, getTime(lostSequence-1), gap.CompleteUntil)
				}
			}
		}
	}
}

func TestScanRefusesSegmentsOfRolledBackCell(t *testing.T) {
	f := newFixture(t)
	f.putSegment(1, 0, 10, "")
	f.putSegment(2, 10, 20, "")
	f.putSegment(2, 10, 25, " after the rollback")
	require.ErrorIs(t, f.scanLog(f.putCheckpoint(1, getTime(1), 5)), archive.ErrForeign)
}

func TestCheckpointsShareIntactPartsAndReplaceDamagedOnes(t *testing.T) {
	f := newFixture(t)
	table := make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table)
	first := [][]byte{[]byte("state"), nil, []byte("small"), table, []byte("last")}
	second := [][]byte{[]byte("longer state"), table}
	indexes := []*archive.Checkpoint{f.putCheckpoint(1, getTime(1), 0, first...)}
	parts := f.store.ListKeys("/parts/")
	require.Len(t, parts, 4)
	for _, part := range indexes[0].Parts[1:3] {
		require.NoError(t, f.store.Put(t.Context(), f.store.ListKeys(part.Name)[0], []byte("damaged")))
	}
	require.ErrorIs(t, indexes[0].NewFileReader(f.store).CopyFile(t.Context(), "3", new(bytes.Buffer)), archive.ErrDamaged)

	indexes = append(indexes, f.putCheckpoint(2, getTime(2), 0, second...))
	require.Len(t, f.store.ListKeys("/parts/"), 5)
	for number, files := range [][][]byte{first, second} {
		reader := indexes[number].NewFileReader(f.store)
		for name, expected := range files {
			var actual bytes.Buffer
			require.NoError(t, reader.CopyFile(t.Context(), fmt.Sprint(name), &actual))
			require.True(t, bytes.Equal(expected, actual.Bytes()), "file %d of checkpoint %d", name, number)
		}
	}
}

func TestExpiryKeepsRetainedDaysAndOtherCells(t *testing.T) {
	f := newFixture(t)
	earlier, own, later, unrelated := newTimeline("key", 1), newTimeline("key", 2), newTimeline("key", 3), newTimeline("other", 1)
	for _, f.timeline = range []archive.Timeline{earlier, own, later, unrelated} {
		for days := range 5 {
			f.putCheckpoint(1, startTime.AddDate(0, 0, days), 0, []byte("state"))
		}
	}
	require.NoError(t, own.DeleteExpired(t.Context(), f.store, time.Date(2027, 3, 5, 0, 0, 1, 0, time.UTC), 24*time.Hour))
	for timeline, expected := range map[archive.Timeline]string{earlier: "03 04 05", own: "03 04 05", later: "01 02 03 04 05", unrelated: "01 02 03 04 05"} {
		days, err := f.store.List(t.Context(), timeline.String()+"/")
		require.NoError(t, err)
		require.Equal(t, expected, strings.ReplaceAll(strings.Join(days, " "), "2027-03-", ""), timeline)
	}

	_, err := archive.SelectLineage(t.Context(), f.store, archive.StandaloneCellName)
	require.ErrorContains(t, err, "unrelated cells")
	selected, err := archive.SelectLineage(t.Context(), f.store, "standalone/"+own.Grant.FleetID)
	require.NoError(t, err)
	require.Equal(t, []archive.Timeline{earlier, own, later}, selected)
}

// The segments of one cut have the same time.
func TestLateSegmentDoesNotChangeTheStateOfAnEarlierScan(t *testing.T) {
	f := newFixture(t)
	f.putSegment(1, 0, 1, "")
	start, cutTime := f.putCheckpoint(1, getTime(1), 1), getTime(2)
	putEntry := func(index uint64, isPartial bool) {
		segment := &archive.Segment{Sequence: index, Time: cutTime, IsPartial: isPartial, Entries: [][][]byte{{[]byte("entry")}}}
		segment.Positions.Groups = []replica.Position{{Index: index}}
		require.NoError(t, f.timeline.PutSegment(t.Context(), f.store, segment))
	}
	scanLog := func(lastIndexes []uint64) (lastIndex uint64) {
		require.NoError(t, start.ScanLogThrough(t.Context(), f.store, cutTime, lastIndexes, func(scanned *archive.Segment) error {
			lastIndex = scanned.Positions.Groups[0].Index
			return nil
		}))
		return lastIndex
	}
	putEntry(2, true)
	require.Equal(t, uint64(2), scanLog(nil))
	putEntry(3, false)
	require.Equal(t, uint64(3), scanLog(nil))
	require.Equal(t, uint64(2), scanLog([]uint64{2}))
	require.ErrorIs(t, start.ScanLogThrough(t.Context(), f.store, cutTime, []uint64{4}, func(*archive.Segment) error { return nil }), archive.ErrMissing)
}
