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

// n3 has the only log. It stalls at each stage of the others' recovery, while they get a request every 50 ms.
func TestRepeatedRecoveryKeepsTheIntactPeer(t *testing.T) {
	for delay := time.Duration(0); delay <= 60*time.Millisecond; delay += 10 * time.Millisecond {
		c := startTestCell(t, 1, 3)
		c.commitMany("n1", 10)
		c.world.RunFor(time.Second)
		c.restartWithDisk("n1", simulated.DiskImage{})
		c.restartWithDisk("n2", simulated.DiskImage{})
		c.requireMajorityLoss("n1", "n2")
		clear(c.leaders)
		require.NoError(t, c.getSet("n1").ForceRecovery())
		c.world.RunFor(delay)
		c.GetMachine("n3").Pause(6 * time.Second)
		for range 140 {
			c.world.RunFor(50 * time.Millisecond)
			_ = c.getSet("n1").ForceRecovery()
			_ = c.getSet("n2").ForceRecovery()
		}
		c.requireProgress()
	}
}

func TestPeerThatFailsAfterAMajorityLossIsRevokedOnlyAfterARestart(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.commitMany("n1", 10)
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.requireMajorityLoss("n1", "n2")
	waitID := c.getSet("n1").GetWaitID()
	c.StopNode("n3")
	c.world.RunFor(3 * time.Second)
	c.requireAwaited("n1", "n3")
	require.NotEqual(t, waitID, c.getSet("n1").GetWaitID())
	require.ErrorContains(t, c.getSet("n1").ForceRecovery(), "restart this node")
	c.StartNode("n1")
	c.StartNode("n2")
	c.requireAwaited("n1", "n3")
	require.NoError(t, c.getSet("n1").ForceRecovery())
	c.requireAwaited("n2", "n3")
	c.acceptDataLoss("n2")
}

func TestForcedRecoveryKeepsAPeerThatWasJustProbed(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.commitMany("n1", 10)
	c.GetMachine("n3").Pause(time.Second)
	c.reboot("n1")
	c.world.RunFor(500 * time.Millisecond)
	require.ErrorContains(t, c.getSet("n1").ForceRecovery(), "not had time to answer")
	c.requireProgress()
}
