package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// startGrownCell returns a cell of three, and the disk that n1 had as a cell of one.
func startGrownCell(t *testing.T) (*testCell, simulated.DiskImage) {
	c := startTestCell(t, 1, 1)
	oldDisk := c.GetMachine("n1").CopyDisk()
	c.growCell()
	c.growCell()
	c.commitMany("n1", 10)
	return c, oldDisk
}

// recoverWithoutEntries restarts the node name with an empty disk, and cuts it off before it gets an entry.
func (c *testCell) recoverWithoutEntries(name string) (heal func()) {
	c.restartWithDisk(name, simulated.DiskImage{})
	c.waitForRecovery(name)
	heal = c.world.Partition([]string{name}, c.getOthers(name))
	c.world.RunFor(time.Second)
	require.EqualValues(c.t, 1, c.getSet(name).GetStatus().MembershipVersion)
	return heal
}

func TestFounderWithDiskFromBeforeGrowthRejoins(t *testing.T) {
	c, oldDisk := startGrownCell(t)
	c.rollBackAndReboot("n1", oldDisk)
	c.requireProgress()
	c.waitForMembers(c.GetMembers())
}

func TestFounderThatIsCatchingUpDoesNotServeAlone(t *testing.T) {
	c, _ := startGrownCell(t)
	heal := c.recoverWithoutEntries("n1")
	require.ErrorIs(t, c.commit("n1", 1), replica.ErrTimeout)
	c.reboot("n1")
	c.requireAwaited("n1", "n2", "n3")
	heal()
	c.requireProgress()
}

func TestRebootedCellOfOneRefusesOtherPeers(t *testing.T) {
	c := startTestCell(t, 1, 1)
	c.failures = map[string]error{}
	c.StartNode(c.AddMachine())
	c.reboot("n1")
	c.world.RunFor(5 * time.Second)
	require.ErrorContains(t, c.failures["n1"], "belongs to a cell of one")
	require.Zero(t, c.getSet("n2").GetStatus().CellID)
}

func TestFounderWithOldDiskAndOldPeersStops(t *testing.T) {
	c, oldDisk := startGrownCell(t)
	c.failures = map[string]error{}
	c.configure = func(options *replica.Options) {
		options.Peers = nil
		options.OnCommit = func(int, uint64) {}
		options.OnLeaderChange = func(int, replica.Leadership) {}
	}
	heal := c.world.Partition([]string{"n1"}, c.getOthers("n1"))
	c.rollBackAndReboot("n1", oldDisk)
	c.world.RunFor(time.Second)
	heal()
	c.world.RunFor(time.Second)
	require.ErrorContains(t, c.failures["n1"], "the cell has grown since")
}

// restartFounderAlone reboots n1 with oldDisk, and only itself in Options.Peers.
func (c *testCell) restartFounderAlone(oldDisk simulated.DiskImage) {
	c.failures = map[string]error{}
	c.configure = func(options *replica.Options) { options.Peers = map[string]string{"n1": options.Peers["n1"]} }
	c.rollBackAndReboot("n1", oldDisk)
}

func TestFounderWithOldDiskAndOldPeersWaitsForTheGrownCell(t *testing.T) {
	c, oldDisk := startGrownCell(t)
	heal := c.world.Partition([]string{"n1"}, c.getOthers("n1"))
	c.restartFounderAlone(oldDisk)
	c.world.RunFor(time.Second)
	require.False(t, c.getSet("n1").GetLeadership(replica.ControlGroup).IsLocal)
	heal()
	c.requireProgress()
	c.waitForMembers(c.GetMembers())
	require.Empty(t, c.failures)
}

func TestOpenBugIsolatedFounderWithOldDiskServesAlone(t *testing.T) {
	c, oldDisk := startGrownCell(t)
	c.configure = func(options *replica.Options) {
		options.Peers = map[string]string{"n1": options.Peers["n1"]}
		options.OnCommit = func(int, uint64) {}
		options.OnLeaderChange = func(int, replica.Leadership) {}
	}
	c.world.Partition([]string{"n1"}, c.getOthers("n1"))
	c.rollBackAndReboot("n1", oldDisk)
	c.world.RunFor(5 * time.Second)
	require.True(t, c.getSet("n1").GetLeadership(replica.ControlGroup).IsLocal, "the bug is fixed: remove its known issue")
	t.Skip("expected failure")
}

func TestRestartDuringCatchUpAfterEveryFounderWasReplaced(t *testing.T) {
	c := startTestCell(t, 1, 3)
	for _, name := range c.GetMembers() {
		c.growCell()
		c.shrinkCell(name)
	}
	heal := c.recoverWithoutEntries("n6")
	c.StartNode("n6")
	heal()
	c.requireProgress()
}

func TestCellOfOneReportsProvenRollback(t *testing.T) {
	c := startTestCell(t, 1, 1)
	oldDisk := c.GetMachine("n1").CopyDisk()
	c.commitMany("n1", 10)
	c.restartWithDisk("n1", oldDisk)
	c.world.RunFor(10 * time.Second)
	c.requireMajorityLoss("n1", "n1")
	c.reboot("n1")
	c.requireMajorityLoss("n1", "n1")
	c.acceptDataLoss("n1")
}
