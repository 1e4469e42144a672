package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

func TestCrashKeepsAStateOfPaddedSegments(t *testing.T) { checkCrashes(t, paddedSegmentBytes) }

// A write into the padding that does not reach the disk leaves zeros, and no short file.
func TestZerosAreATornWriteOnlyInTheLastFrame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newTestLogWithSegments(t, 1, paddedSegmentBytes)
		keptCount, laterCount := rapid.IntRange(1, 40).Draw(t, "keptCount"), rapid.IntRange(0, 1).Draw(t, "laterCount")
		l.appendCommitted(keptCount)
		frameStart := l.GetSize()
		l.appendCommitted(1)
		frameEnd := l.GetSize()
		l.appendCommitted(laterCount)

		path := getSegmentPath(l.disk, testDirectory, l.segments[0].number)
		content, err := platform.ReadFile(l.disk, path)
		require.NoError(t, err)
		require.Greater(t, int64(len(content)), l.writer.paddingBytes)
		require.LessOrEqual(t, int64(len(content)), l.GetSize()+l.writer.paddingBytes)
		tearOffset := rapid.Int64Range(frameStart+1, frameEnd-1).Draw(t, "tearOffset")
		if laterCount > 0 || rapid.Bool().Draw(t, "isStartLost") {
			clear(content[frameStart:tearOffset])
		} else {
			clear(content[tearOffset:frameEnd])
		}
		file, err := l.disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)

		require.NoError(t, l.reopen(testGroupCount))
		require.Equal(t, laterCount > 0, l.GetDamage() != nil)
		require.EqualValues(t, keptCount, l.GetLastIndex(0))
	})
}
