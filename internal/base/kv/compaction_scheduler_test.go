package kv

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// writeUncompactedCheckpoint returns a disk whose directory "checkpoint" has overlapping tables in level 0.
func writeUncompactedCheckpoint(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	db, err := pebble.Open(disk.PathJoin("checkpoint", pebbleDirectoryName), &pebble.Options{
		FS: disk, DisableWAL: true, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatColumnarBlocks, Logger: quietLogger{pebble.DefaultLogger},
	})
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, db.Set([]byte("key"), []byte("value"), pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())
	return disk
}

func TestFailedOpenLeavesNoCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := errorfs.Wrap(writeUncompactedCheckpoint(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, ".dbtmp") {
				return syscall.EMFILE
			}
			return nil
		}))
		_, err := openPebble("checkpoint", Options{FS: disk, Directory: "live"})
		require.ErrorIs(t, err, syscall.EMFILE)
		time.Sleep(time.Second) // A compaction panics, and synctest.Test fails if a goroutine remains.
	})
}

func TestCompactionStartsAfterOpen(t *testing.T) {
	opened, err := openPebble("checkpoint", Options{FS: writeUncompactedCheckpoint(t), Directory: "live"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return opened.(*pebbleBackend).db.Metrics().Levels[0].TablesCount == 0 }, time.Minute, time.Millisecond)
	require.NoError(t, opened.close())
}
