//go:build faults

package inject

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossDropsOnlyUnsyncedChanges(t *testing.T) {
	t.Chdir(t.TempDir())
	faults := new(atomic.Pointer[Faults])
	faults.Store(&Faults{})
	disk := newDisk(vfs.Default, faults)
	createSynced := func(name, content string) vfs.File {
		created, err := disk.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = created.Write([]byte(content))
		require.NoError(t, err)
		require.NoError(t, created.SyncData())
		return created
	}
	log := createSynced("log", "synced")
	createSynced("manifest", "old")
	directory, err := disk.OpenDir(".")
	require.NoError(t, err)
	require.NoError(t, directory.Sync())

	_, err = log.Write([]byte(" appended"))
	require.NoError(t, err)
	_, err = log.WriteAt([]byte("XX"), 2)
	require.NoError(t, err)
	createSynced("manifest.tmp", "new")
	require.NoError(t, disk.Rename("manifest.tmp", "manifest"))
	require.NoError(t, disk.MkdirAll("checkpoint/1", 0o700))
	require.NoError(t, disk.dropUnsyncedWrites())

	contents := map[string]string{}
	names, err := disk.List(".")
	require.NoError(t, err)
	for _, name := range names {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		contents[name] = string(content)
	}
	require.Equal(t, map[string]string{"log": "synced", "manifest": "old"}, contents)
}
