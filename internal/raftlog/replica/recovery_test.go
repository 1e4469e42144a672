package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// requireAwaited requires that the node name still waits for exactly expected after a few seconds.
func (c *testCell) requireAwaited(name string, expected ...string) {
	c.t.Helper()
	c.world.RunFor(3 * time.Second)
	require.Equal(c.t, expected, c.getSet(name).GetStatus().AwaitedPeers)
}

func (c *testCell) restartWithDisk(name string, image simulated.DiskImage) {
	c.GetMachine(name).ReplaceDisk(image)
	c.StartNode(name)
}

func (c *testCell) reboot(name string) {
	c.GetMachine(name).CutPower()
	c.StartNode(name)
}

func (c *testCell) waitForRecovery(name string) {
	c.t.Helper()
	c.waitUntil(5*time.Second, func() bool { return !c.getSet(name).GetStatus().IsRecovering })
}

func TestCellFormsOnlyWithAllNodes(t *testing.T) {
	c := newTestCell(t, 1, 3)
	c.StartNode("n1")
	c.StartNode("n2")
	c.requireAwaited("n1", "n3")
	require.ErrorIs(t, c.commit("n1", 1), replica.ErrTimeout)
	require.ErrorContains(t, c.getSet("n1").ForceRecovery(), "has found no cell")
	c.StartNode("n3")
	c.requireProgress()
}

func TestCellDoesNotFormWithDifferentPeerLists(t *testing.T) {
	c := newTestCell(t, 1, 3)
	c.configure = func(options *replica.Options) {
		if options.Name == "n3" {
			delete(options.Peers, "n2")
		}
	}
	c.StartAll()
	c.requireAwaited("n1", "n3")
}

func TestWipedMajorityStartsNoSecondHistory(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.commitMany("n1", 10)
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.requireAwaited("n1", "n3")
	c.StartNode("n3")
	c.requireMajorityLoss("n1", "n2")
	require.ErrorIs(t, c.commit("n3", 0), replica.ErrTimeout)
	c.acceptDataLoss("n1")
}

func TestReturnedDiskEndsTheWaitAfterAMajorityLoss(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.commitMany("n1", 10)
	c.StopNode("n1")
	disk := c.GetMachine("n1").CopyDisk()
	c.restartWithDisk("n1", simulated.DiskImage{})
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.StartNode("n3")
	c.requireMajorityLoss("n2", "n1")
	c.rollBackAndReboot("n1", disk)
	c.requireProgress()
}

// requireMajorityLoss requires that the node name waits because it has evidence against the peers expected.
func (c *testCell) requireMajorityLoss(name string, expected ...string) {
	c.t.Helper()
	c.requireAwaited(name, expected...)
	require.Contains(c.t, c.getSet(name).GetStatus().Waits, replica.Wait{Node: name, Reason: replica.WaitAfterMajorityLoss, Peers: expected})
}

// acceptDataLoss forces the recovery of the node name, and requires that the cell then makes progress.
func (c *testCell) acceptDataLoss(name string) {
	c.t.Helper()
	require.NoError(c.t, c.getSet(name).ForceRecovery())
	clear(c.entries)
	clear(c.leaders)
	c.commitIndexes = [groupCount]uint64{}
	c.requireProgress()
}

// An initial member whose first incarnation had reached its peers, but not its disk, would return as a node that has lost writes.
func TestPowerCutsDuringFormation(t *testing.T) {
	for delay := time.Duration(0); delay < 120*time.Millisecond; delay += 4 * time.Millisecond {
		c := newTestCell(t, uint64(delay), 3)
		c.GetMachine("n2").DiskLatency, c.GetMachine("n3").DiskLatency = 20*time.Millisecond, 20*time.Millisecond
		c.StartAll()
		c.world.RunFor(delay)
		c.rebootAll()
		c.requireProgress()
	}
}

func TestCellOfOneRefusesOtherPeers(t *testing.T) {
	c := startTestCell(t, 1, 1)
	n := &testNode{name: "n1", environment: c.GetMachine("n1").Start()}
	_, err := replica.Open(n.environment, c.getOptions(n, map[string]string{"n1": "n1:1", "n2": "n2:1", "n3": "n3:1"}))
	require.ErrorContains(t, err, `belongs to a cell of one, but --peers names the nodes ["n1" "n2" "n3"]`)
}

func TestPlainRestartNeedsNoParticularPeer(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	c.StartNode("n1")
	c.StartNode("n2")
	c.requireProgress()
}

func TestOldDiskWaitsForTheOnlyOtherCopy(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n3")
	oldDisk := c.GetMachine("n2").CopyDisk()
	c.commitMany("n1", 10)
	c.StopNode("n1")
	c.restartWithDisk("n2", oldDisk)
	c.StartNode("n3")
	c.requireAwaited("n2", "n1")

	c.StartNode("n2") // An unfinished recovery leaves no valid restart proof.
	c.requireAwaited("n2", "n1")
	c.StartNode("n1")
	c.requireProgress()
}

// loseDiskOfOnlyOtherCopy leaves entries on holders only, and victim recovered from an old disk without them.
func (c *testCell) loseDiskOfOnlyOtherCopy(victim string, holders, laggards []string) {
	c.world.RunFor(time.Second)
	for _, name := range laggards {
		c.StopNode(name)
	}
	oldDisk := c.GetMachine(victim).CopyDisk()
	c.commitMany(victim, 10)
	c.StopNode(victim)
	defer c.world.Partition(holders, laggards)()
	for _, name := range laggards {
		c.StartNode(name)
	}
	c.restartWithDisk(victim, oldDisk)
	c.waitForRecovery(victim)
	for _, name := range holders {
		c.StopNode(name)
	}
}

func TestVoteFloorSurvivesRestart(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.loseDiskOfOnlyOtherCopy("n2", []string{"n1"}, []string{"n3"})
	c.requireAwaited("n2", "n1")
	c.StartNode("n2")
	c.requireAwaited("n2", "n1")
	c.StartNode("n1")
	c.requireProgress()
	require.False(t, c.getSet("n2").GetStatus().HasVoteFloor)
}

func TestVoteFloorIsPassedOn(t *testing.T) {
	c := startTestCell(t, 1, 5)
	c.loseDiskOfOnlyOtherCopy("n3", []string{"n1", "n2"}, []string{"n4", "n5"})
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.requireAwaited("n2", "n1")
	c.StartNode("n1")
	c.requireProgress()
}

func TestTwoEmptyDisksOfFiveWaitForEveryPeer(t *testing.T) {
	c := startTestCell(t, 1, 5)
	heal := c.world.Partition([]string{"n1", "n2", "n3"}, []string{"n4", "n5"})
	c.commitMany("n1", 10)
	c.StopNode("n1")
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.restartWithDisk("n3", simulated.DiskImage{})
	heal()
	c.requireAwaited("n2", "n1")
	c.StartNode("n1")
	c.requireProgress()
}

func TestOneOfFiveRecoversWithoutAnother(t *testing.T) {
	c := startTestCell(t, 1, 5)
	c.StopNode("n1")
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.requireProgress()
}

// The paused leader holds an acknowledgement that n2 forgets. Together with one from n3 it would commit an entry that
// only two of the five nodes have.
func TestForgottenAcknowledgementDoesNotCount(t *testing.T) {
	c := startTestCell(t, 1, 5)
	require.Equal(t, "n1", c.getLeader(0))
	healN3 := c.world.Partition([]string{"n1"}, []string{"n3"})
	c.world.Partition([]string{"n1"}, []string{"n4", "n5"})
	c.propose("n1", 0, func(error) {})
	c.world.RunFor(10 * time.Millisecond)
	c.world.Partition([]string{"n1"}, []string{"n2"})

	c.GetMachine("n1").Pause(150 * time.Millisecond)
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.waitForRecovery("n2")
	c.world.Partition([]string{"n3"}, []string{"n2", "n4", "n5"})
	healN3()
	c.world.RunFor(time.Second)
	require.NoError(t, c.commit("n2", 0))
}

func TestWholeCellPowerCut(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startTestCell(t, 1, size)
			for range 5 {
				c.commitMany("n1", 10)
				c.rebootAll()
			}
			c.requireProgress()
		})
	}
}

func TestForcedRecoveryRefusesTheAwaitedDisk(t *testing.T) {
	for name, block := range map[string]func(*testCell){
		"missing report": func(c *testCell) {
			c.StopNode("n1")
			c.reboot("n2")
		},
		"unreachable floor": func(c *testCell) {
			c.loseDiskOfOnlyOtherCopy("n2", []string{"n1"}, []string{"n3"})
			clear(c.entries) // The operator accepts their loss.
			c.commitIndexes = [groupCount]uint64{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCell(t, 1, 3)
			require.ErrorContains(t, c.getSet("n2").ForceRecovery(), "not waiting")
			block(c)
			c.requireAwaited("n2", "n1")
			require.NoError(t, c.getSet("n2").ForceRecovery())
			c.requireProgress()

			c.failures = map[string]error{}
			c.StartNode("n1")
			c.nodes["n1"].isReading = [groupCount]bool{true, true, true} // Its log holds the history that was given up.
			c.world.RunFor(time.Second)
			require.ErrorContains(t, c.failures["n1"], "empty its data directory")
			c.failures = nil
			c.restartWithDisk("n1", simulated.DiskImage{})
			c.requireProgress()
		})
	}
}

func TestForcedRecoveryNeedsAMajority(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n1")
	c.StopNode("n3")
	c.reboot("n2")
	c.requireAwaited("n2", "n1", "n3")
	require.ErrorContains(t, c.getSet("n2").ForceRecovery(), "no majority")
}

func TestRecoverySpendsTheVoteOfTheReportedTerm(t *testing.T) {
	c := startTestCell(t, 1, 3)
	term := c.getSet("n1").GetLeadership(1).Term
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.waitForRecovery("n2")
	state := c.getSet("n2").GetHardState(1)
	require.GreaterOrEqual(t, state.Term, term)
	require.NotZero(t, state.Vote)
}

// A heartbeat for the earlier incarnation carries a commit index that the empty log does not reach.
func TestDelayedHeartbeatForAnOldIncarnationIsIgnored(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.world.Network.ReorderRate, c.world.Network.ReorderDelay = 1, 2*time.Second
	c.world.RunFor(150 * time.Millisecond)
	c.world.Network = simulated.ReliableNetwork
	for _, name := range c.getOthers("n2") { // Slow disks keep the next term from reaching n2 before the partition.
		c.GetMachine(name).DiskLatency = 20 * time.Millisecond
	}
	c.restartWithDisk("n2", simulated.DiskImage{})
	c.waitForRecovery("n2")
	heal := c.world.Partition([]string{"n2"}, c.getOthers("n2"))
	c.world.RunFor(2 * time.Second)
	heal()
	c.requireProgress()
}
