package replica_test

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func TestCellOfOneRefusesADamagedLastFrame(t *testing.T) {
	c := startTestCell(t, 1, 1)
	c.commitMany("n1", 3)
	c.GetMachine("n1").CutPower()
	n := &testNode{name: "n1", environment: c.GetMachine("n1").Start()}
	disk := n.environment.Disk
	names, err := disk.List(logDirectory)
	require.NoError(t, err)
	path := disk.PathJoin(logDirectory, slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })))
	content, err := platform.ReadFile(disk, path)
	require.NoError(t, err)
	content[len(bytes.TrimRight(content, "\x00"))-1] ^= 1
	require.NoError(t, platform.WriteFile(disk, path, content))

	_, err = replica.Open(n.environment, c.getOptions(n, nil))
	require.ErrorContains(t, err, "were synced")
}

type unreadableSegments struct{ vfs.FS }

func (d unreadableSegments) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".wal") {
		return nil, syscall.EIO
	}
	return d.FS.Open(name, options...)
}

func TestTransientReadErrorKeepsTheLog(t *testing.T) {
	c := startTestCell(t, 1, 3)
	n := &testNode{name: "n1", environment: c.GetMachine("n1").Start()}
	n.environment.Disk = unreadableSegments{n.environment.Disk}
	_, err := replica.Open(n.environment, c.getOptions(n, map[string]string{"n2": "n2:1", "n3": "n3:1"}))
	require.ErrorIs(t, err, syscall.EIO)
	c.StopNode("n3")
	c.StartNode("n1")
	c.requireProgress()
}

func TestWrongGroupCountDoesNotStickToAnEmptyDisk(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.failures = map[string]error{}
	c.configure = func(options *replica.Options) { options.GroupCount++ }
	c.restartWithDisk("n3", simulated.DiskImage{})
	c.world.RunFor(time.Second)
	require.ErrorContains(t, c.failures["n3"], "the cell has 2 action logs")

	n := &testNode{name: "n2", environment: c.GetMachine("n2").Start()}
	_, err := replica.Open(n.environment, c.getOptions(n, nil))
	require.ErrorContains(t, err, "it has 2 action logs", "a member keeps its log")

	c.configure = nil
	c.StartNode("n2")
	c.StartNode("n3")
	c.requireProgress()
}
