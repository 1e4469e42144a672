package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/replica/replicatest"
)

func (c *testCell) addMember(name, address string) error {
	return c.waitForResult(func(done func(error)) { c.getSet(c.GetRunning()[0]).AddMember(name, address, done) })
}

func (c *testCell) removeMember(name string) error {
	return c.waitForResult(func(done func(error)) { c.getSet(c.GetRunning()[0]).RemoveMember(name, done) })
}

func (c *testCell) waitForMembers(expected []string) {
	c.t.Helper()
	c.waitUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(expected, func(name string) bool {
			status := c.getSet(name).GetStatus()
			return c.GetMachine(name).IsRunning() && (!status.IsMembershipSettled || len(status.Members) != len(expected))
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

func TestSettledRemovalSurvivesAPowerCut(t *testing.T) {
	c := startTestCell(t, 1, 4)
	c.shrinkCell("n4")
	for _, name := range c.GetMembers() {
		c.reboot(name)
	}
	c.requireProgress()
}

func TestRemovedLeaderThatMissedTheCommitLeaves(t *testing.T) {
	c := startTestCell(t, 1, 4)
	require.Equal(t, "n2", c.getLeader(1))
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
