package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

func TestForcedRecoveryOnAnIntactDiskKeepsTheOnlyCopy(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		c := startTestCell(t, 1, 3)
		c.StopNode("n1")
		c.commitMany("n2", 10)
		c.StopNode("n3")
		c.restartWithDisk("n2", simulated.DiskImage{})
		c.reboot("n1")
		c.requireAwaited("n1", "n3")
		require.ErrorContains(t, c.getSet("n1").ForceRecovery(), `["n2"] have lost writes`)
		if acceptsLoss {
			require.NoError(t, c.getSet("n2").ForceRecovery())
			c.requireAwaited("n1", "n3")
			c.acceptDataLoss("n1")
		} else {
			c.StartNode("n3")
			c.requireProgress()
		}
	}
}

// n2 is connected and has committed entries, but its full disk keeps it from being elected.
func TestForcedRecoveryLeavesNoPeerWithOtherCommittedEntries(t *testing.T) {
	c := startTestCell(t, 1, 5)
	c.loseDiskOfOnlyOtherCopy("n3", []string{"n1", "n2"}, []string{"n4", "n5"})
	heal := c.world.Partition([]string{"n2"}, c.getOthers("n2"))
	c.StartNode("n2")
	c.world.RunFor(time.Second)
	c.GetMachine("n2").SetDiskFull(true)
	heal()
	c.requireAwaited("n3", "n1", "n2")

	c.failures = map[string]error{}
	require.NoError(t, c.getSet("n3").ForceRecovery())
	clear(c.entries) // The operator accepts their loss.
	c.world.RunFor(time.Second)
	require.ErrorContains(t, c.failures["n2"], "empty its data directory")
	c.commitMany("n3", groupCount)
}

func TestEveryNodeLearnsOfALoweredFloor(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.takeFloorFromUncommittedEntry(func() { c.reboot("n2") })
	require.Zero(t, c.getSet("n2").GetStatus().DataLossID)
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.requireProgress()
	for _, name := range c.GetMembers() {
		require.NotZero(t, c.getSet(name).GetStatus().DataLossID)
		require.Equal(t, c.getSet("n1").GetStatus().DataLossID, c.getSet(name).GetStatus().DataLossID)
	}
}

func TestOpenBugRepeatedRecoveryRevokesTheIntactPeer(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.commitMany("n1", 10)
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.requireMajorityLoss("n1", "n2")
	c.failures = map[string]error{}
	clear(c.entries)
	clear(c.leaders)
	c.commitIndexes = [groupCount]uint64{}
	c.world.Network.SlowMachine, c.world.Network.SlowMachineDelay = "n3", 200*time.Millisecond
	c.world.RunFor(100 * time.Millisecond)
	require.NoError(t, c.getSet("n1").ForceRecovery())
	require.NoError(t, c.getSet("n2").ForceRecovery())
	c.world.RunFor(50 * time.Millisecond)
	_ = c.getSet("n1").ForceRecovery() // A fix can refuse it.
	c.world.Network.SlowMachine = ""
	c.world.RunFor(5 * time.Second)
	require.ErrorContains(t, c.failures["n3"], "empty its data directory", "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}
