package replica_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

// unreadableSegments fails for the segments that exist at the start of its node.
type unreadableSegments struct {
	vfs.FS
	isReplaced bool
}

func (d *unreadableSegments) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".wal") && !d.isReplaced {
		return nil, syscall.EIO
	}
	return d.FS.Open(name, options...)
}

func (d *unreadableSegments) Rename(from, to string) error {
	d.isReplaced = d.isReplaced || from == logDirectory
	return d.FS.Rename(from, to)
}

func (c *testCell) startWithUnreadableLogs(names ...string) {
	c.failures = map[string]error{}
	c.wrapDisk = func(disk vfs.FS) vfs.FS { return &unreadableSegments{FS: disk} }
	for _, name := range names {
		c.StartNode(name)
	}
	c.wrapDisk = nil
	c.world.RunFor(11 * time.Second)
}

func TestUnreadableLogIsRepairedFromIntactPeers(t *testing.T) {
	for _, size := range []int{3, 5} {
		c := startTestCell(t, 1, size)
		c.startWithUnreadableLogs("n1")
		require.Empty(t, c.failures)
		c.StartNode("n1")
		for _, name := range c.getOthers("n1")[:size/2] {
			c.StopNode(name)
		}
		c.requireProgress()
	}
}

func TestTransientReadErrorKeepsTheLog(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.startWithUnreadableLogs("n1")
	require.ErrorIs(t, c.failures["n1"], syscall.EIO)
	c.StartNode("n1")
	c.requireProgress()
}

func TestReadErrorOnAMajorityKeepsTheLogs(t *testing.T) {
	for _, names := range [][]string{{"n1", "n2"}, {"n1", "n2", "n3"}} {
		c := startTestCell(t, 1, 3)
		c.startWithUnreadableLogs(names...)
		c.StopNode("n3")
		for _, name := range names {
			require.ErrorIs(t, c.failures[name], syscall.EIO)
		}
		c.StartNode("n1")
		c.StartNode("n2")
		c.requireProgress()
	}
}

func TestUnreadableLogIsKeptWhileAPeerHasLostItsDisk(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.startWithUnreadableLogs("n1")
	require.ErrorIs(t, c.failures["n1"], syscall.EIO)
	c.StartNode("n1")
	c.requireProgress()
}
