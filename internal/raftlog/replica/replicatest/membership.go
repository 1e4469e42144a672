package replicatest

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const membershipRetryInterval = 300 * time.Millisecond

// membershipChange is the addition or removal that is in progress.
type membershipChange struct {
	name       string
	isAddition bool
}

// IsMembershipFinalized reports whether every scheduled membership change has finished.
func (c *Cell) IsMembershipFinalized() bool { return c.change == nil }

// startMembershipChange adds a new machine or removes a member, keeping the cell at 3 to 5 nodes.
func (c *Cell) startMembershipChange() {
	// The nodes of a cell that has not formed yet must keep the same --peers.
	hasNoCell := func(name string) bool {
		return c.nodes[name] == nil || c.nodes[name].GetStatus().Groups[0].CommitIndex == 0
	}
	if c.change != nil || slices.ContainsFunc(c.members, hasNoCell) {
		return
	}
	if len(c.members)+c.random.IntN(2) <= 4 {
		c.change = &membershipChange{name: c.AddMachine(), isAddition: true}
		c.StartNode(c.change.name)
	} else {
		c.change = &membershipChange{name: simulated.Pick(c.random, c.members)}
	}
	c.logger.Info("changing the membership", "node", c.change.name, "addition", c.change.isAddition)
	c.continueMembershipChange()
}

// continueMembershipChange repeats the request until every node that stays reports the result as finalized.
func (c *Cell) continueMembershipChange() {
	change := c.change
	if !slices.ContainsFunc(c.members, c.isUnaware) {
		c.change = nil
		if !change.isAddition {
			c.RemoveMachine(change.name)
		}
		return
	}
	if running := c.GetRunning(); len(running) > 0 {
		node := c.nodes[simulated.Pick(c.random, running)]
		if version := node.GetStatus().MembershipVersion; change.isAddition {
			node.AddMember(change.name, GetAddress(change.name), version, func(error) {})
		} else {
			node.RemoveMember(change.name, version, func(error) {})
		}
	}
	c.world.Schedule(membershipRetryInterval, c.continueMembershipChange)
}

// isUnaware reports whether the node name stays in the cell, and has not seen the change in progress finalized.
func (c *Cell) isUnaware(name string) bool {
	if name == c.change.name && !c.change.isAddition {
		return false
	}
	if c.nodes[name] == nil {
		return true
	}
	status := c.nodes[name].GetStatus()
	isMember := slices.ContainsFunc(status.Members, func(member replica.Member) bool { return member.Name == c.change.name })
	return !status.IsMembershipFinalized || isMember != c.change.isAddition
}
