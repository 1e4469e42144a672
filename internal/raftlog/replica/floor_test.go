package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

// takeFloorFromUncommittedEntry leaves n1 stopped with an uncommitted entry, and n2 with that entry as its vote floor.
func (c *testCell) takeFloorFromUncommittedEntry(restartN2 func()) {
	require.Equal(c.t, "n1", c.getLeader(0))
	heal := c.world.Partition([]string{"n1"}, c.getOthers("n1"))
	c.propose("n1", 0, func(error) {})
	c.world.RunFor(20 * time.Millisecond)
	c.StartNode("n1") // It no longer leads, and so does not replicate the entry.
	heal()
	restartN2()
	c.waitForRecovery("n2")
	c.StopNode("n1")
	c.world.RunFor(20 * time.Millisecond)
	require.True(c.t, c.getSet("n2").GetStatus().HasVoteFloor)
}

// emptyN2WithoutN5 restarts n2 with an empty disk while n5 is stopped, so that it needs the report of n1.
func (c *testCell) emptyN2WithoutN5() {
	c.StopNode("n5")
	c.restartWithDisk("n2", simulated.DiskImage{})
}

func (c *testCell) rebootAll() {
	for _, name := range c.GetMembers() {
		c.reboot(name)
	}
}

func TestInheritedFloorThatNoLogReachesIsLowered(t *testing.T) {
	c := startTestCell(t, 1, 5)
	c.takeFloorFromUncommittedEntry(c.emptyN2WithoutN5)
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.rebootAll()
	c.requireProgress()
}

func TestFloorOfRebootedNodeIsLoweredAfterItsHolderLosesItsDisk(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.takeFloorFromUncommittedEntry(func() { c.reboot("n2") })
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.waitForRecovery("n1")
	c.StopNode("n3")
	c.requireAwaited("n2", "n3")
	c.StartNode("n3")
	c.requireProgress()
}

// Only n1 could vote without a floor, so no election succeeds until the others have lowered theirs.
func TestFloorsOfAMajorityAreLowered(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.takeFloorFromUncommittedEntry(func() {
		c.reboot("n2")
		c.reboot("n3")
		c.waitForRecovery("n3")
	})
	require.True(t, c.getSet("n3").GetStatus().HasVoteFloor)
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.requireProgress()
}

// An operator replaces the next disk once no node has a floor. A power cut must not bring that floor back.
func TestFloorIsReportedUntilTheEntriesAreSynced(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.commitMany("n1", 10)
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.waitForRecovery("n2")
	c.waitUntil(time.Second, func() bool {
		return c.getSet("n2").GetFloorHolder(0)+c.getSet("n2").GetFloorHolder(1)+c.getSet("n2").GetFloorHolder(2) == ""
	})
	require.True(t, c.getSet("n2").GetStatus().HasVoteFloor)

	c.waitUntil(5*time.Second, func() bool { return !c.getSet("n2").GetStatus().HasVoteFloor })
	c.reboot("n2")
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.requireProgress()
}

func TestHolderThatHasCaughtUpDoesNotCountAsADiskLoss(t *testing.T) {
	c := startTestCell(t, 1, 5)
	c.world.RunFor(time.Second)
	oldDisk := c.GetMachine("n1").CopyDisk()
	c.takeFloorFromUncommittedEntry(c.emptyN2WithoutN5)
	heal := c.world.Partition([]string{"n2"}, c.getOthers("n2"))
	c.StartNode("n5")
	c.restartWithDisk("n1", oldDisk)
	c.waitUntil(time.Second, func() bool { return c.hasCaughtUp("n1") })
	c.restartWithDisk("n3", simulated.DiskImage{})
	heal()
	c.rebootAll()
	c.requireProgress()
}

func TestFloorStaysAfterAMajorityHasLostWrites(t *testing.T) {
	for name, loseDiskOfN2 := range map[string]func(*testCell){
		"old disk": func(c *testCell) { c.loseDiskOfOnlyOtherCopy("n2", []string{"n1"}, []string{"n3"}) },
		"empty disk": func(c *testCell) {
			c.takeFloorFromUncommittedEntry(func() { c.restartWithDisk("n2", simulated.DiskImage{}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCell(t, 1, 3)
			loseDiskOfN2(c)
			c.requireAwaited("n2", "n1")
			c.restartWithDisk("n1", simulated.DiskImage{})
			c.rebootAll()
			c.requireMajorityLoss("n2", "n1")
			require.ErrorIs(t, c.commit("n3", 0), replica.ErrTimeout)
		})
	}
}

// n2 loses its disk and takes its floor from n1. n1 is then rolled back across a reboot, which it cannot detect.
func TestRollbackOfTheFloorHolderIsASecondLoss(t *testing.T) {
	for _, forced := range []string{"n1", "n2"} {
		t.Run("forced on "+forced, func(t *testing.T) {
			c := startTestCell(t, 1, 3)
			oldDisk := c.GetMachine("n1").CopyDisk()
			c.loseDiskOfOnlyOtherCopy("n2", []string{"n1"}, []string{"n3"})
			c.rollBackAndReboot("n1", oldDisk)
			c.requireMajorityLoss("n1", "n2")
			c.requireMajorityLoss("n2", "n1")
			require.ErrorIs(t, c.commit("n3", 0), replica.ErrTimeout)
			c.acceptDataLoss(forced)
		})
	}
}

// A node reports a short log and then obtains the committed entries, whose only other holder loses them before it
// reports. No report shows the entries, although at most two of the five nodes lack synced writes at any time.
func TestFloorCheckIgnoresReportsFromBeforeADiskLoss(t *testing.T) {
	for name, reorderRate := range map[string]float64{"received report": 0, "delayed report": 0.5} {
		t.Run(name, func(t *testing.T) {
			c := startTestCell(t, 1, 5)
			oldDisks := map[string]simulated.DiskImage{"n1": c.GetMachine("n1").CopyDisk(), "n2": c.GetMachine("n2").CopyDisk()}
			c.loseDiskOfOnlyOtherCopy("n3", []string{"n1", "n2"}, []string{"n4", "n5"})
			reporter, holder := "n1", "n2"
			if c.getSet("n3").GetFloorHolder(0) != reporter {
				reporter, holder = holder, reporter
			}
			c.restartWithDisk(reporter, simulated.DiskImage{})
			c.requireAwaited("n3", holder)
			c.world.Network.ReorderRate, c.world.Network.ReorderDelay = reorderRate, 20*time.Second
			c.world.RunFor(5 * time.Second)
			c.world.Network = simulated.ReliableNetwork

			healReporter := c.world.Partition([]string{reporter}, []string{"n3", "n4", "n5"})
			c.replicateWithoutCommit(holder, reporter, "n4")
			c.GetMachine(holder).ReplaceDisk(oldDisks[holder])
			c.reboot(holder) // It cannot detect this rollback, so only two losses are known.
			c.world.RunFor(20 * time.Second)
			require.ErrorIs(t, c.commit("n3", 0), replica.ErrTimeout)
			c.requireAwaited("n3", reporter)
			healReporter()
			c.requireProgress()
		})
	}
}

// replicateWithoutCommit runs the stopped node leader until follower has caught up. voter elects it, but gets no entry.
func (c *testCell) replicateWithoutCommit(leader, follower, voter string) {
	others := slices.DeleteFunc(c.getOthers(leader), func(name string) bool { return name == follower || name == voter })
	defer c.world.Partition([]string{leader}, others)()
	heal := c.world.Partition([]string{leader}, []string{voter})
	c.StartNode(leader)
	c.world.RunFor(time.Second) // Every election timeout expires, so all groups campaign in the same tick.
	heal()
	term := c.getSet(leader).GetHardState(0).Term
	c.waitUntil(time.Second, func() bool { return c.getSet(voter).GetHardState(0).Term > term })
	defer c.world.Block([]string{leader}, []string{voter})()
	c.waitUntil(time.Second, func() bool { return c.hasCaughtUp(follower) })
	c.StopNode(leader)
}

func (c *testCell) hasCaughtUp(name string) bool {
	status := c.getSet(name).GetStatus()
	return !status.IsRecovering && !status.HasVoteFloor && c.getSet(name).IsLogSynced()
}

// The holder is connected, but its full disk keeps it from being elected. Its log contradicts the forced history.
func TestForcedRecoveryRefusesARunningFloorHolder(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.loseDiskOfOnlyOtherCopy("n2", []string{"n1"}, []string{"n3"})
	heal := c.world.Partition([]string{"n1"}, c.getOthers("n1"))
	c.StartNode("n1")
	c.world.RunFor(time.Second)
	c.GetMachine("n1").SetDiskFull(true)
	heal()
	c.requireAwaited("n2", "n1")

	c.failures = map[string]error{}
	require.NoError(t, c.getSet("n2").ForceRecovery())
	clear(c.entries) // The operator accepts their loss.
	c.world.RunFor(time.Second)
	require.ErrorContains(t, c.failures["n1"], "empty its data directory")
	c.commitMany("n2", groupCount)
}

// TestRandomDiskLosses restarts nodes within milliseconds of each other's recoveries, which TestRandomFaults rarely
// does. It empties or rolls back a disk whenever the nodes that have not caught up since a loss stay a minority.
func TestRandomDiskLosses(t *testing.T) {
	replicatest.RunSeeds(t, 30, func(t *testing.T, seed uint64) {
		c := newTestCell(t, seed, 3+int(seed%3))
		c.checkpointInterval = time.Second
		c.StartAll()
		c.world.RunFor(2 * time.Second)
		c.requireProgress()
		if network := &c.world.Network; seed%2 == 0 {
			network.LossRate, network.DuplicateRate, network.ReorderRate, network.ReorderDelay = 0.02, 0.1, 0.1, 4*time.Second
		}
		var damaged []string
		oldDisks := map[string][]simulated.DiskImage{}
		for range 60 {
			name := simulated.Pick(c.random, c.GetMembers())
			newestDisk := c.GetMachine(name).CopyDisk()
			oldDisks[name] = append(oldDisks[name], newestDisk)
			c.proposeInRandomPartition(name)

			damaged = slices.DeleteFunc(damaged, c.hasCaughtUp)
			if c.random.IntN(2) == 0 && 2*(len(damaged)+1) < len(c.nodes) {
				damaged = append(damaged, name)
				disks := []simulated.DiskImage{{}, newestDisk, simulated.Pick(c.random, oldDisks[name])}
				c.GetMachine(name).ReplaceDisk(simulated.Pick(c.random, disks))
			}
			if c.random.IntN(3) == 0 {
				c.StartNode(name)
			} else {
				c.reboot(name)
			}
			if c.random.IntN(4) > 0 {
				c.waitForRecovery(name)
			}
		}
		c.world.Network = simulated.ReliableNetwork
		c.requireProgress()
	})
}

func (c *testCell) proposeInRandomPartition(name string) {
	defer c.world.Partition([]string{name}, c.getOthers(name)[c.random.IntN(len(c.nodes)):])()
	c.proposeForRandomDuration(name)
}

func (c *testCell) proposeForRandomDuration(name string) {
	for index := range 4 * groupCount {
		c.propose(name, index%groupCount, func(error) {})
	}
	c.world.RunFor(simulated.DrawDuration(c.random, 0, 3*time.Second>>c.random.IntN(12)))
}
