package replica_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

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
