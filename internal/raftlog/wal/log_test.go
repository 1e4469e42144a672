package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

const (
	testDirectory     = "/data/log"
	testGroupCount    = 2
	smallSegmentBytes = 2 << 10
	// paddedSegmentBytes is a size at which most frames of these tests overwrite padding.
	paddedSegmentBytes = 64 << 10
)

// testLog is a Log on a simulated machine.
type testLog struct {
	*Log
	t       require.TestingT
	world   *simulated.World
	machine *simulated.Machine

	segmentBytes int64
}

// groupState is everything that a Log says about one group.
type groupState struct {
	baseIndex uint64
	term      uint64
	entries   []Entry
}

func newTestLog(t require.TestingT, seed uint64) *testLog {
	return newTestLogWithSegments(t, seed, smallSegmentBytes)
}

func newTestLogWithSegments(t require.TestingT, seed uint64, segmentBytes int64) *testLog {
	world := simulated.NewWorld(seed)
	l := &testLog{t: t, world: world, machine: world.AddMachine("n1"), segmentBytes: segmentBytes}
	require.NoError(t, l.reopen(testGroupCount))
	return l
}

func (l *testLog) reopen(groupCount int) (err error) {
	l.Log, err = Open(l.machine.Start(), Options{
		Directory: testDirectory, GroupCount: groupCount, SegmentBytes: l.segmentBytes, CacheBytes: 1 << 10,
		AfterSync: func(uint64) error { return nil },
	})
	return err
}

func (l *testLog) waitForSync() {
	isSynced := false
	l.Sync(func() { isSynced = true })
	require.True(l.t, l.world.RunUntil(time.Second, func() bool { return isSynced }))
}

func (l *testLog) readEntries(group int, first, last uint64) (entries []Entry, err error) {
	isDone := false
	l.Read(group, first, last, math.MaxInt64, func(read []Entry, readError error) { entries, err, isDone = read, readError, true })
	require.True(l.t, l.world.RunUntil(time.Second, func() bool { return isDone }))
	return entries, err
}

func (l *testLog) describeState() string {
	var states [testGroupCount]groupState
	for group := range states {
		base := l.GetBase(group)
		entries, err := l.readEntries(group, base.Index+1, l.GetLastIndex(group))
		require.NoError(l.t, err)
		states[group] = groupState{baseIndex: base.Index, term: l.GetHardState(group).Term, entries: entries}
	}
	return fmt.Sprint(states)
}

func newTestEntry(index, term uint64) Entry {
	return Entry{Index: index, Term: term, Data: bytes.Repeat([]byte{byte(index), byte(term)}, 100)}
}

// appendCommitted appends count committed entries to group 0, each in a frame of its own.
func (l *testLog) appendCommitted(count int) {
	for range count {
		index := l.GetLastIndex(0) + 1
		l.Append(0, newTestEntry(index, 1))
		l.SetHardState(0, HardState{Term: 1, Commit: index})
		l.waitForSync()
	}
}

func TestCrashKeepsAStateSinceTheLastSync(t *testing.T) { checkCrashes(t, smallSegmentBytes) }

func checkCrashes(t *testing.T, segmentBytes int64) {
	rapid.Check(t, func(t *rapid.T) {
		l := newTestLogWithSegments(t, rapid.Uint64().Draw(t, "seed"), segmentBytes)
		var model [testGroupCount]groupState
		history, syncedIndex := [][testGroupCount]groupState{model}, 0
		// A kill can hide a frame behind an unsynced truncation. Until the next sync, a power loss can bring it back.
		var hiddenStates [][testGroupCount]groupState
		change := func(apply func(t *rapid.T, group int, g *groupState, commit *uint64)) func(*rapid.T) {
			return func(t *rapid.T) {
				group := rapid.IntRange(0, testGroupCount-1).Draw(t, "group")
				g, commit := &model[group], l.GetHardState(group).Commit
				g.term++
				apply(t, group, g, &commit)
				l.SetHardState(group, HardState{Term: g.term, Commit: commit})
				index := len(history)
				history = append(history, model)
				l.Sync(func() { syncedIndex, hiddenStates = index, nil })
			}
		}
		crash := func(stop func(), losesPower bool) func(*rapid.T) {
			return func(t *rapid.T) {
				stop()
				require.NoError(t, l.reopen(testGroupCount))
				require.NoError(t, l.GetDamage())
				actual := l.describeState()
				if losesPower {
					history = append(history, hiddenStates...)
					hiddenStates = nil
				}
				index := slices.IndexFunc(history[syncedIndex:], func(state [testGroupCount]groupState) bool { return fmt.Sprint(state) == actual })
				require.GreaterOrEqual(t, index, 0)
				if !losesPower {
					hiddenStates = append(hiddenStates, history[syncedIndex+index+1:]...)
				}
				history = history[:syncedIndex+index+1]
				model = history[len(history)-1]
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": change(func(t *rapid.T, group int, g *groupState, commit *uint64) {
				previous := rapid.Uint64Range(*commit, l.GetLastIndex(group)).Draw(t, "previous")
				g.entries = slices.Clone(g.entries[:previous-g.baseIndex])
				for offset := range rapid.Uint64Range(1, 8).Draw(t, "count") {
					g.entries = append(g.entries, newTestEntry(previous+1+offset, g.term))
					l.Append(group, g.entries[len(g.entries)-1])
				}
				*commit = rapid.Uint64Range(*commit, l.GetLastIndex(group)).Draw(t, "commit")
			}),
			"compact": change(func(t *rapid.T, group int, g *groupState, commit *uint64) {
				index := rapid.Uint64Range(g.baseIndex, *commit).Draw(t, "index")
				g.baseIndex, g.entries = index, g.entries[index-g.baseIndex:]
				l.Compact(group, Base{Index: index})
			}),
			"reset": change(func(t *rapid.T, group int, g *groupState, commit *uint64) {
				*commit += rapid.Uint64Range(1, 10).Draw(t, "distance")
				g.baseIndex, g.entries = *commit, nil
				l.Reset(group, Base{Index: *commit})
			}),
			"wait":       func(t *rapid.T) { l.world.RunFor(100 * time.Microsecond << rapid.IntRange(0, 11).Draw(t, "shift")) },
			"fill disk":  func(t *rapid.T) { l.machine.SetDiskFull(rapid.Bool().Draw(t, "isFull")) },
			"kill":       crash(l.machine.Kill, false),
			"power loss": crash(l.machine.CutPower, true),
			"":           func(t *rapid.T) { require.Equal(t, fmt.Sprint(model), l.describeState()) },
		})
	})
}

func TestFlippedBitIsNeverServed(t *testing.T) {
	const entryCount = 30
	for seed := range uint64(300) {
		l := newTestLog(t, seed)
		l.appendCommitted(entryCount)
		l.machine.FlipBit(testDirectory)
		require.NoError(t, l.reopen(testGroupCount))

		isDetected := l.GetDamage() != nil || l.GetLastIndex(0) == entryCount-1 // The last frame reads as a torn tail.
		for index := uint64(1); index <= l.GetLastIndex(0); index++ {
			entries, err := l.readEntries(0, index, index)
			if damage, isDamage := errors.AsType[*DamageError](err); isDamage {
				require.Equal(t, index, damage.Index)
				require.EqualValues(t, entryCount, l.GetLastIndex(0), "one corrupt entry must not cost the later ones")
				isDetected = true
			} else {
				require.Equal(t, []Entry{newTestEntry(index, 1)}, entries)
			}
		}
		require.True(t, isDetected, "seed %d", seed)

		l.appendCommitted(entryCount)
		require.NoError(t, l.reopen(testGroupCount))
		require.NoError(t, l.GetDamage())
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	for position := range 2 {
		l := newTestLog(t, 1)
		l.appendCommitted(30)
		require.NoError(t, removeSegment(l.disk, testDirectory, l.segments[position].number))
		require.NoError(t, l.reopen(testGroupCount))
		require.Error(t, l.GetDamage())
	}
}

func TestCompactionDeletesSegmentsAndCacheIsBounded(t *testing.T) {
	l := newTestLog(t, 1)
	l.appendCommitted(100)
	var cachedBytes int64
	for _, data := range l.groups[0].data {
		cachedBytes += int64(len(data))
	}
	require.LessOrEqual(t, cachedBytes, l.options.CacheBytes)

	require.Zero(t, l.GetCompactionIndexes([]uint64{90, 0}, l.GetSize())[0])
	index := l.GetCompactionIndexes([]uint64{90, 0}, 0)[0]
	require.InDelta(t, 85, index, 5)
	l.Compact(0, Base{Index: index, Term: 1})
	l.waitForSync()
	l.world.RunFor(time.Second)
	numbers, err := l.listSegments()
	require.NoError(t, err)
	require.LessOrEqual(t, len(numbers), 3)
	_, err = l.readEntries(0, index, index)
	require.ErrorIs(t, err, ErrCompacted)
}

func TestOpenRefusesOtherFormats(t *testing.T) {
	l := newTestLog(t, 1)
	l.appendCommitted(1)
	require.ErrorContains(t, l.reopen(5), "has 1 action logs, but 4 are configured")

	disk := l.machine.GetDisk()
	path := getSegmentPath(disk, testDirectory, 0)
	content, err := platform.ReadFile(disk, path)
	require.NoError(t, err)
	content[3]++
	binary.LittleEndian.PutUint32(content[headerBytes-4:], computeHeaderChecksum(content, 0))
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.ErrorContains(t, l.reopen(testGroupCount), ".wal: log frame: unsupported format version 2, expected 1")
}
