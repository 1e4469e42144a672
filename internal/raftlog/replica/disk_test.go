package replica_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func TestFullDiskIsSurvived(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.GetMachine("n1").SetDiskFull(true)
	c.commitMany("n1", 30)
	require.ErrorIs(t, c.getSet("n1").GetStatus().DiskError, syscall.ENOSPC)

	c.StopNode("n2")
	require.ErrorIs(t, c.commit("n3", 1), replica.ErrTimeout)
	c.GetMachine("n1").SetDiskFull(false)
	c.requireProgress()
	require.NoError(t, c.getSet("n1").GetStatus().DiskError)
	c.StartNode("n1") // Without n2, this works only if the partial writes do not read as damage.
	c.requireProgress()
}

func TestUniformlySlowDisksStillElect(t *testing.T) {
	c := startTestCell(t, 1, 5)
	for _, name := range c.GetMembers() {
		c.GetMachine(name).DiskLatency = 700 * time.Millisecond
	}
	c.commitMany("n2", 6)
	stableTerm := c.getSet("n2").GetLeadership(1).Term
	c.commitMany("n2", 20)
	require.Equal(t, stableTerm, c.getSet("n2").GetLeadership(1).Term)
	c.StopNode(c.getLeader(1))
	c.requireProgress()
}

func TestDamageFoundByReadingIsNotReplicated(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.commitMany("n1", 300)
	for range 100 {
		c.GetMachine("n1").FlipBit(logDirectory)
	}
	c.StartNode("n3")
	c.requireProgress()
	require.Greater(t, c.getSet("n1").GetStatus().Groups[0].FirstIndex, uint64(1))
	c.StartNode("n1")
	c.requireProgress()
}

func TestCellOfOneRefusesADamagedLog(t *testing.T) {
	c := startTestCell(t, 1, 1)
	c.commitMany("n1", 100)
	for range 100 {
		c.GetMachine("n1").FlipBit(logDirectory)
	}
	n := &testNode{name: "n1", environment: c.GetMachine("n1").Start()}
	_, err := replica.Open(n.environment, c.getOptions(n, nil))
	require.ErrorContains(t, err, "restore a backup")
}

func TestOpenRefusesTheLogOfAnotherNode(t *testing.T) {
	c := startTestCell(t, 1, 1)
	n := &testNode{name: "renamed", environment: c.GetMachine("n1").Start()}
	_, err := replica.Open(n.environment, c.getOptions(n, nil))
	require.ErrorContains(t, err, `belongs to node "n1"`)
}

func TestTruncationBoundsTheLog(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.commitMany("n1", 600)
	require.Greater(t, c.getSet("n1").GetStatus().LogBytes, int64(100<<10))
	c.nodes["n1"].takeCheckpoint()
	c.nodes["n2"].takeCheckpoint()
	c.StartNode("n3")
	c.requireProgress()
	require.Less(t, c.getSet("n1").GetStatus().LogBytes, int64(25<<10))
	require.Greater(t, c.getSet("n3").GetStatus().Groups[1].FirstIndex, uint64(200))
}

func TestCatchUpIsThrottled(t *testing.T) {
	const bytesPerSecond = 2 << 20
	c := newTestCell(t, 1, 3)
	c.configure = func(options *replica.Options) { options.CatchUpBytesPerSecond = bytesPerSecond }
	c.StartAll()
	c.requireProgress()
	c.StopNode("n3")
	for range 10 {
		require.NoError(t, c.waitForResult(func(done func(error)) {
			c.getSet("n1").Propose(1, make([]byte, bytesPerSecond/2), func(_ uint64, err error) { done(err) })
		}))
	}
	c.StartNode("n3")
	startedAt := c.world.GetElapsed()
	c.requireProgress()
	require.InDelta(t, 4.5, (c.world.GetElapsed() - startedAt).Seconds(), 1)
}

func TestBackupStartsANewCell(t *testing.T) {
	original := startTestCell(t, 1, 5)
	original.commitMany("n1", 30)
	backup, err := original.getSet("n1").GetPositions(original.nodes["n1"].applied[:])
	require.NoError(t, err)

	c := newTestCell(t, 2, 3)
	require.NoError(t, saveCheckpoint(c.GetMachine("n1").GetDisk(), backup))
	require.NoError(t, saveCheckpoint(c.GetMachine("n2").GetDisk(), backup))
	c.StartAll()
	c.requireAwaited("n1", "n3")
	require.NoError(t, saveCheckpoint(c.GetMachine("n3").GetDisk(), backup))
	c.StartAll()
	c.requireProgress()
	require.Greater(t, c.commitIndexes[1], backup.Groups[1].Index)
	c.reboot("n1")
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.requireProgress()

	backup.Groups[1].Index++ // A later backup of the original cell is from another history.
	c.failures = map[string]error{}
	c.GetMachine("n3").ReplaceDisk(simulated.DiskImage{})
	require.NoError(t, saveCheckpoint(c.GetMachine("n3").GetDisk(), backup))
	c.StartNode("n3")
	c.world.RunFor(time.Second)
	require.ErrorContains(t, c.failures["n3"], "the checkpoint is from cell")
}
