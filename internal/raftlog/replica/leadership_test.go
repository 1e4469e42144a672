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

// requireLeader requires that the node expected leads every group.
func (c *testCell) requireLeader(expected string) {
	c.t.Helper()
	require.Equal(c.t, []string{expected, expected, expected}, []string{c.getLeader(0), c.getLeader(1), c.getLeader(2)})
}

func TestElectionTakesOneTerm(t *testing.T) {
	replicatest.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := newTestCell(t, seed, 3+2*int(seed%2))
		for _, name := range c.GetMembers() { // Staggered starts put the nodes' ticks out of phase.
			c.StartNode(name)
			c.world.RunFor(simulated.DrawDuration(c.random, 0, time.Second))
		}
		c.world.RunFor(7 * time.Second)
		c.propose("n2", 0, func(error) {})
		c.world.RunFor(simulated.DrawDuration(c.random, 0, 3*time.Millisecond))
		term, killedAt := c.getSet("n1").GetLeadership(0).Term, c.world.GetElapsed()
		c.StopNode("n1")
		c.waitUntil(600*time.Millisecond, func() bool { return c.getLeader(0) != "" })
		t.Logf("elected after %d ms", (c.world.GetElapsed() - killedAt).Milliseconds())
		require.Equal(t, term+1, c.getSet(c.getLeader(0)).GetLeadership(0).Term)
	})
}

func TestNodeWithTheLongerLogCampaignsAtOnce(t *testing.T) {
	replicatest.RunSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startTestCell(t, seed, 3)
		c.world.Block([]string{"n1"}, []string{"n2"})
		require.NoError(t, c.commit("n1", 0))
		c.StopNode("n1")
		c.waitUntil(time.Second, func() bool { return c.getLeader(1) != "" })
		c.waitUntil(25*time.Millisecond, func() bool { return c.getLeader(0) != "" })
		require.Equal(t, "n3", c.getLeader(0))
	})
}

func TestLeaderThatStalledIsNotPreferredForAWhile(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.GetMachine("n1").Pause(200 * time.Millisecond)
	c.world.RunFor(time.Minute)
	c.requireLeader("n2")
	c.world.RunFor(time.Minute + 5*time.Second)
	c.requireLeader("n1")
}

func TestElectionTimeoutOutlastsRepeatedStallsAndShrinksAgain(t *testing.T) {
	replicatest.RunSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startTestCell(t, seed, 3)
		stallLeaders := func(count int) (electionCount uint64) {
			term := c.getSet("n3").GetLeadership(0).Term
			for range count {
				c.GetMachine(c.getLeader(0)).Pause(200 * time.Millisecond)
				c.world.RunFor(4 * time.Second)
			}
			return c.getSet("n3").GetLeadership(0).Term - term
		}
		require.Positive(t, stallLeaders(4))
		require.Zero(t, stallLeaders(10))

		failLeader := func(timeout time.Duration) {
			leader := c.getLeader(0)
			c.StopNode(leader)
			c.waitUntil(timeout, func() bool { return c.getLeader(0) != "" })
			c.world.RunFor(2 * time.Second)
			c.StartNode(leader)
		}
		failLeader(450 * time.Millisecond)
		c.world.RunFor(20 * time.Second)
		failLeader(160 * time.Millisecond)
	})
}

func TestLeaderOutlastsRepeatedStallsOfItsMajority(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		size := 3 + 2*int(seed%2)
		c := startTestCell(t, seed, size)
		stallFollowers := func(count int) (electionCount uint64) {
			term := c.getSet("n1").GetLeadership(0).Term
			for range count {
				for _, name := range c.getOthers("n1")[:size/2+1] {
					c.GetMachine(name).Pause(250 * time.Millisecond)
				}
				c.world.RunFor(time.Second)
			}
			return c.getSet("n1").GetLeadership(0).Term - term
		}
		require.Positive(t, stallFollowers(10))
		require.Zero(t, stallFollowers(10))
		c.requireLeader("n1")

		c.world.RunFor(5 * time.Second)
		c.world.Partition([]string{"n1"}, c.getOthers("n1"))
		c.waitUntil(160*time.Millisecond, func() bool { return !c.getSet("n1").GetLeadership(0).IsLocal })
	})
}

// The followers hear each other again before they hear n1.
func TestOneLongStallOfTheNetworkDoesNotSlowAFailover(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.GetMachine("n1").Pause(65 * time.Millisecond)
	c.world.RunFor(20 * time.Second)
	c.world.Schedule(430*time.Millisecond, c.world.Partition([]string{"n1"}, []string{"n2", "n3"}))
	c.world.Schedule(400*time.Millisecond, c.world.Partition([]string{"n2"}, []string{"n3"}))
	c.world.RunFor(10 * time.Second)
	c.StopNode(c.getLeader(0))
	c.waitUntil(250*time.Millisecond, func() bool { return c.getLeader(0) != "" })
}

func TestStallsOfAFollowerDoNotSlowAFailover(t *testing.T) {
	c := startTestCell(t, 1, 3)
	for range 5 {
		c.GetMachine("n3").Pause(200 * time.Millisecond)
		c.world.RunFor(3 * time.Second)
	}
	c.StopNode("n1")
	c.waitUntil(160*time.Millisecond, func() bool { return c.getLeader(0) != "" })
}

func TestNodeThatIsBehindDoesNotLead(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.requireLeader("n1")
	c.getSet("n1").SetMayLead(false)
	c.world.RunFor(100 * time.Millisecond)
	c.requireLeader("n2")
	c.StopNode("n2")
	c.world.RunFor(time.Second)
	c.requireLeader("n3")

	c.getSet("n1").SetMayLead(true)
	c.StartNode("n2")
	c.world.RunFor(7 * time.Second)
	c.requireLeader("n1")
}

func TestNodeThatIsBehindDoesNotLeadPeersThatAreOnlyUnhealthy(t *testing.T) {
	replicatest.RunSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startTestCell(t, seed, 3)
		isLedByPeer := func() bool {
			return !slices.ContainsFunc([]int{0, 1, 2}, func(group int) bool { return c.getLeader(group) == "" || c.getLeader(group) == "n1" })
		}
		// Every node loses its majority, and so is unhealthy for 2 s.
		interruptLinks := func() {
			c.world.Schedule(200*time.Millisecond, c.world.Partition([]string{"n1"}, []string{"n2", "n3"}))
			c.world.Schedule(200*time.Millisecond, c.world.Partition([]string{"n2"}, []string{"n3"}))
			c.world.RunFor(500 * time.Millisecond)
		}
		interruptLinks()
		c.getSet("n1").SetMayLead(false)
		c.waitUntil(100*time.Millisecond, isLedByPeer)
		interruptLinks()
		require.True(t, isLedByPeer())
		c.requireProgress()
	})
}

func TestShortElectionTimeoutKeepsRequestTimeoutAndHealthPenalty(t *testing.T) {
	c := newTestCell(t, 1, 3)
	c.configure = func(options *replica.Options) { options.ElectionTimeout = 90 * time.Millisecond }
	c.StartAll()
	c.world.RunFor(7 * time.Second)
	c.requireLeader("n1")

	c.world.Schedule(2*time.Second, c.world.Partition([]string{"n1"}, c.getOthers("n1")))
	c.world.Schedule(200*time.Millisecond, func() { c.requireLeader("n2") })
	require.NoError(t, c.commit("n1", 1), "the request must outlast a partition of 22 election timeouts")
	c.world.RunFor(4 * time.Second)
	c.requireLeader("n2")
	c.world.RunFor(2 * time.Second)
	c.requireLeader("n1")
}

func TestLeaderWithHungDiskHandsOver(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.GetMachine("n1").HangDisk(10 * time.Second)
	require.NoError(t, c.commit("n1", 0))
	c.world.RunFor(350 * time.Millisecond)
	c.requireLeader("n2")
	c.requireProgress()
}

func TestUnhealthyLeaderStepsDownIfItsTransferTimesOut(t *testing.T) {
	replicatest.RunSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startTestCell(t, seed, 3)
		c.world.Network.EntryQueueDelay = 5 * time.Second
		c.propose("n1", 1, func(error) {})
		c.getSet("n1").SetMayLead(false)
		c.world.RunFor(5 * time.Millisecond)
		c.world.Network.EntryQueueDelay = 0
		c.world.RunFor(time.Second)
		require.Contains(t, c.getOthers("n1"), c.getLeader(1))
		c.requireProgress()
	})
}

func TestCutLinkMovesLeadersToTheNodeThatReachesAll(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.world.Partition([]string{"n1"}, []string{"n2"})
	c.world.RunFor(time.Second)
	c.requireLeader("n3")
	c.requireProgress()
}

func TestProposeAsLeaderReturnsTheIndex(t *testing.T) {
	c := startTestCell(t, 1, 3)
	_, err := c.getSet("n2").ProposeAsLeader(0, []byte("follower"))
	require.ErrorIs(t, err, replica.ErrNotLeader)
	c.propose("n1", 0, func(error) {})
	index, err := c.getSet("n1").ProposeAsLeader(0, []byte("leader"))
	require.NoError(t, err)
	c.requireProgress()
	require.Equal(t, "leader", c.entries[entryKey{0, index}])
}

func TestStalledGroupDelaysOnlyItself(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.getSet("n1").SetStalled(1, true)
	commitIndex := c.commitIndexes[1]
	c.propose("n2", 1, func(err error) { require.NoError(t, err) })
	require.NoError(t, c.commit("n2", 2))
	c.world.RunFor(2 * time.Second)
	require.Equal(t, commitIndex, c.commitIndexes[1])
	c.getSet("n1").SetStalled(1, false)
	c.world.RunFor(2 * time.Second)
	require.Equal(t, commitIndex+1, c.commitIndexes[1], "the resent requests must not be appended again")
}

func TestProposalsAreBounded(t *testing.T) {
	c := newTestCell(t, 1, 3)
	c.configure = func(options *replica.Options) { options.MaxPendingBytes = 10 << 10 }
	c.StartNode("n1")
	for range 20 {
		c.propose("n1", 1, func(error) {})
	}
	require.ErrorIs(t, c.commit("n1", 1), replica.ErrOverloaded)
	for _, data := range [][]byte{nil, make([]byte, replica.MaxEntryBytes+1)} {
		require.ErrorIs(t, c.waitForResult(func(done func(error)) {
			c.getSet("n1").Propose(1, data, func(_ uint64, err error) { done(err) })
		}), replica.ErrEntrySize)
	}
}

// The newest entry of an overloaded leader reaches a peer only after an election timeout.
func TestUnhealthyLeaderHandsOverDespiteABacklog(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.world.Network.EntryQueueDelay = 300 * time.Millisecond
	for step := range 400 {
		for group := range groupCount {
			c.propose("n1", group, func(error) {})
		}
		if step == 200 {
			c.requireLeader("n1")
			c.getSet("n1").SetMayLead(false)
		}
		c.world.RunFor(5 * time.Millisecond)
	}
	c.requireLeader("n2")
}
