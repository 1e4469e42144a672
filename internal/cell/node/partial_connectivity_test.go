package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func (c *testCell) getMember(observer, name string) api.Member {
	members := c.nodes[observer].GetHealth().Members
	if index := slices.IndexFunc(members, func(member api.Member) bool { return member.Name == name }); index >= 0 {
		return members[index]
	}
	return api.Member{}
}

func TestMemberThatOnlySendsIsCutOff(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	unblock := c.Block([]string{leader, followers[1]}, followers[:1])
	c.RunFor(3 * time.Second)
	require.True(t, c.getMember(leader, followers[0]).CutOff)
	require.False(t, c.getMember(leader, followers[1]).CutOff)
	require.Contains(t, c.nodes[leader].GetHealth().Warnings[0], "node "+followers[0]+" sends reports but has no quorum")

	unblock()
	c.waitUntil("the member has quorum", func() bool { return !c.getMember(leader, followers[0]).CutOff })
}

func TestElectionCutsOffNoMember(t *testing.T) {
	c := startCell(t, 3, useDefaults)
	leader, followers := c.findRoles()
	c.killNode(leader)
	require.False(t, c.RunUntil(10*time.Second, func() bool {
		return c.getMember(followers[0], followers[1]).CutOff || c.getMember(followers[1], followers[0]).CutOff
	}))
}

// startCellWithStaleHub returns a cell of five whose nodes reach only hub, which lacks entries of the control log.
func startCellWithStaleHub(t *testing.T, isOneWay bool) (c *testCell, hub string) {
	c = startCell(t, 5, useDefaults)
	leader, followers := c.findRoles()
	hub, spokes := followers[0], slices.Concat(followers[1:], []string{leader})
	heal := c.Partition([]string{hub}, spokes)
	c.appendActions(leader, 2*time.Second)
	for index := range spokes {
		if c.Block(spokes[index:index+1], spokes[index+1:]); !isOneWay {
			c.Block(spokes[index+1:], spokes[index:index+1])
		}
	}
	c.RunFor(3 * time.Second)
	heal()
	return c, hub
}

func TestNodeWithoutAControlLeaderReportsNoQuorum(t *testing.T) {
	c, hub := startCellWithStaleHub(t, false)
	c.RunFor(1500 * time.Millisecond) // The hub does not relay yet.
	require.False(t, c.nodes[hub].HasControlQuorum())
	require.True(t, c.nodes[hub].tracker.HasQuorum(c.nodes[hub].Clock.Elapsed()), "an idle action log must have a leader")
	for name, running := range c.nodes {
		require.Equal(t, running.HasControlQuorum(), running.Status().Quorum, name)
		require.Equal(t, running.HasControlQuorum(), running.Ready(), name)
	}
}

func TestHubWithAStaleLogCatchesUpAndLeads(t *testing.T) {
	for name, isOneWay := range map[string]bool{"both ways": false, "one way": true} {
		t.Run(name, func(t *testing.T) {
			c, hub := startCellWithStaleHub(t, isOneWay)
			c.RunFor(10 * time.Second)
			require.True(t, c.nodes[hub].IsControlLeader())
			c.appendActions(hub, 5*time.Second)
			c.requireChecked(c.lastVersion)
			require.True(t, c.nodes[hub].IsControlLeader())
		})
	}
}

func TestRelayedLeaderStaysUntilTheHubHasItsEntries(t *testing.T) {
	c, hub := startCellWithStaleHub(t, false)
	c.machines[hub].DiskLatency = 100 * time.Millisecond // Its catch-up takes time.
	leaders := map[string]bool{}
	require.True(t, c.RunUntil(10*time.Second, func() bool {
		for name, running := range c.nodes {
			if running.IsControlLeader() {
				leaders[name] = true
			}
		}
		return leaders[hub]
	}))
	require.Len(t, leaders, 2, "expected one leader before the hub")
}

func TestNodeJoinsACellOfFiveThatHasLostTwo(t *testing.T) {
	c := startCell(t, 5, useDefaults)
	c.appendActions("n1", time.Second)
	c.killNode("n4")
	c.killNode("n5")
	c.waitUntilReady("n1", "n2", "n3")
	c.RunFor(5 * time.Second)
	require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n1"].AddMemberAsync("n6", "n6:7421", 1, done) }))
	c.names, c.machines["n6"] = append(c.names, "n6"), c.AddMachine("n6")
	c.startNodes("n6")
	c.waitUntil("n6 votes", func() bool { return c.getMember("n1", "n6").Voter })
	c.requireEqualEvaluation()
}
