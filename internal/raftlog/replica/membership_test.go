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

func (c *testCell) addMember(name, address string) error {
	set := c.getSet(c.GetRunning()[0])
	return c.waitForResult(func(done func(error)) { set.AddMember(name, address, set.GetStatus().MembershipVersion, done) })
}

func (c *testCell) removeMember(name string) error {
	set := c.getSet(c.GetRunning()[0])
	return c.waitForResult(func(done func(error)) { set.RemoveMember(name, set.GetStatus().MembershipVersion, done) })
}

func (c *testCell) waitForMembers(expected []string) {
	c.t.Helper()
	c.waitUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(expected, func(name string) bool {
			status := c.getSet(name).GetStatus()
			return c.GetMachine(name).IsRunning() && (!status.IsMembershipFinalized || len(status.Members) != len(expected))
		})
	})
}

func (c *testCell) growCell() {
	name := c.AddMachine()
	c.StartNode(name)
	require.NoError(c.t, c.addMember(name, replicatest.GetAddress(name)))
	c.waitForMembers(c.GetMembers())
}

func (c *testCell) shrinkCell(name string) {
	require.NoError(c.t, c.removeMember(name))
	c.waitForMembers(c.getOthers(name))
	c.RemoveMachine(name)
}

func TestGrowFromOneToFiveAndShrinkToThree(t *testing.T) {
	c := startTestCell(t, 1, 1)
	for range 4 {
		c.commitMany("n1", 100)
		c.nodes["n1"].takeCheckpoint()
		c.growCell()
	}
	c.StopNode("n1")
	c.StopNode("n2")
	c.requireProgress()
	require.ErrorContains(t, c.removeMember("n3"), "no majority")
	c.StartNode("n1")
	c.world.RunFor(time.Second)
	c.shrinkCell("n2")
	c.shrinkCell("n1")
	c.StopNode("n3")
	c.requireProgress()
}

func TestReplaceDeadNodeUnderANewName(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.StopNode("n1")
	c.world.RunFor(time.Second)
	c.growCell()
	c.shrinkCell("n1")
	c.reboot("n2")
	c.requireProgress()
}

func TestNodeThatMissedAReplacementJoinsTheNewMember(t *testing.T) {
	for name, returnN2 := range map[string]func(*testCell){
		"restart": func(c *testCell) { c.StartNode("n2") },
		"restart with the former peers": func(c *testCell) {
			c.configure = func(options *replica.Options) { delete(options.Peers, "n4") }
			c.StartNode("n2")
		},
		"reboot and override": func(c *testCell) {
			c.reboot("n2")
			c.requireAwaited("n2", "n1")
			require.NoError(c.t, c.getSet("n2").ForceRecovery())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCell(t, 1, 3)
			c.StopNode("n2")
			c.growCell()
			c.shrinkCell("n3")
			c.StopNode("n1")
			returnN2(c)
			c.requireProgress()
		})
	}
}

// Only n1 learns that the promotion of n4 is committed. n4 then gets the best log from a leader that fails.
func TestPromotedLearnerWithTheBestLogLearnsOfItsPromotion(t *testing.T) {
	c := startTestCell(t, 1, 3)
	require.NoError(t, c.addMember(c.AddMachine(), replicatest.GetAddress("n4")))
	c.world.RunFor(time.Second)
	getControl := func(name string) replica.GroupStatus { return c.getSet(name).GetStatus().Groups[replica.ControlGroup] }
	c.StartNode("n4")
	c.getSet("n4").SetMayLead(false) // A learner is promoted only once it is healthy.
	c.world.RunFor(5 * time.Second)
	lastIndex := getControl("n1").LastIndex
	healN3 := c.world.Block([]string{"n1"}, []string{"n3"})
	c.getSet("n4").SetMayLead(true)
	c.waitUntil(time.Second, func() bool { return getControl("n1").LastIndex > lastIndex })
	healN1 := c.world.Block([]string{"n1"}, c.getOthers("n1"))
	term := getControl("n1").Term
	c.waitUntil(2*time.Second, func() bool { return getControl("n3").Term > term })
	c.world.Block([]string{"n2"}, []string{"n1", "n3"})
	c.waitUntil(time.Second, func() bool { return getControl("n4").LastIndex > getControl("n1").LastIndex })
	c.StopNode("n2")
	require.False(t, c.getSet("n1").GetStatus().Members[3].IsLearner)
	require.True(t, c.getSet("n4").GetStatus().Members[3].IsLearner)
	healN1()
	healN3()
	c.requireProgress()
}

// The cell's first membership has only n1, which must not take that for a quorum.
func TestFirstNodeOfAGrownCellLosesItsDisk(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		c := startTestCell(t, 1, 1)
		require.NoError(t, c.addMember("n2", replicatest.GetAddress("n2")))
		oldDisk := c.GetMachine("n1").CopyDisk()
		if isEmpty {
			oldDisk = simulated.DiskImage{}
		}
		c.growCell()
		c.growCell()
		c.commitMany("n1", 10)
		c.rollBackAndReboot("n1", oldDisk)
		c.requireProgress()
	}
}

func TestFinalizedRemovalSurvivesAPowerCut(t *testing.T) {
	c := startTestCell(t, 1, 4)
	c.shrinkCell("n4")
	for _, name := range c.GetMembers() {
		c.reboot(name)
	}
	c.requireProgress()
}

func TestRemovedLeaderThatMissedTheCommitLeaves(t *testing.T) {
	c := startTestCell(t, 1, 4)
	c.getSet("n1").SetMayLead(false)
	c.world.RunFor(time.Second)
	c.requireLeader("n2")
	c.world.Schedule(20*time.Millisecond, c.world.Block([]string{"n1"}, []string{"n2"}))
	c.shrinkCell("n2")
	c.requireProgress()
}

func TestInvalidMembershipChanges(t *testing.T) {
	c := startTestCell(t, 1, 3)
	require.ErrorContains(t, c.removeMember("n2"), "fewer than 3 voters")
	require.ErrorContains(t, c.addMember("n2", "elsewhere:1"), "already a member")
	require.ErrorIs(t, c.addMember("n4", "no-port"), replica.ErrInvalidMembership)
	require.NoError(t, c.addMember("n2", replicatest.GetAddress("n2")))
	require.NoError(t, c.removeMember("n9"))
	require.Len(t, c.getSet("n1").GetStatus().Members, 3)
}

func TestAbandonedRemovalDoesNotApplyLate(t *testing.T) {
	c := startTestCell(t, 1, 3)
	require.NoError(t, c.addMember("n4", "first:1"))
	version := c.getSet("n1").GetStatus().MembershipVersion
	removeAtVersion := func(done func(error)) { c.getSet("n2").RemoveMember("n4", version, done) }
	require.NoError(t, c.waitForResult(removeAtVersion))
	require.NoError(t, c.waitForResult(removeAtVersion), "a repetition has nothing left to do")
	require.NoError(t, c.addMember("n4", "second:1"))
	require.ErrorIs(t, c.waitForResult(removeAtVersion), replica.ErrMembershipConflict)
	require.Len(t, c.getSet("n1").GetStatus().Members, 4)
}

func TestChangeWithoutEffectCancelsADelayedRequest(t *testing.T) {
	c := startTestCell(t, 1, 3)
	require.NoError(t, c.addMember("n4", "first:1"))
	version := c.getSet("n1").GetStatus().MembershipVersion
	require.NoError(t, c.addMember("n4", "first:1"))
	err := c.waitForResult(func(done func(error)) { c.getSet("n2").RemoveMember("n4", version, done) })
	require.ErrorIs(t, err, replica.ErrMembershipConflict)
	require.Len(t, c.getSet("n1").GetStatus().Members, 4)
	c.rebootAll()
	c.requireProgress()
}
