package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/replica/replicatest"
)

func (c *testCell) requireLeaders(expected ...string) {
	c.t.Helper()
	require.Equal(c.t, expected, []string{c.getLeader(0), c.getLeader(1), c.getLeader(2)})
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

func TestNodeThatIsBehindDoesNotLead(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.requireLeaders("n1", "n2", "n3")
	c.getSet("n2").SetMayLead(false)
	c.world.RunFor(100 * time.Millisecond)
	c.requireLeaders("n1", "n3", "n3")
	c.StopNode("n1")
	c.waitUntil(time.Second, func() bool { return c.getLeader(0) != "" })
	c.requireLeaders("n3", "n3", "n3")

	c.getSet("n2").SetMayLead(true)
	c.StartNode("n1")
	c.world.RunFor(7 * time.Second)
	c.requireLeaders("n1", "n2", "n3")
}

func TestLeaderWithHungDiskHandsOver(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.GetMachine("n1").HangDisk(10 * time.Second)
	require.NoError(t, c.commit("n1", 0))
	c.world.RunFor(350 * time.Millisecond)
	c.requireLeaders("n2", "n2", "n3")
	c.requireProgress()
}

func TestCutLinkMovesLeadersToTheNodeThatReachesAll(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.world.Partition([]string{"n1"}, []string{"n2"})
	c.world.RunFor(time.Second)
	c.requireLeaders("n3", "n3", "n3")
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
	c.getSet("n2").SetStalled(1, true)
	commitIndex := c.commitIndexes[1]
	c.propose("n1", 1, func(err error) { require.NoError(t, err) })
	require.NoError(t, c.commit("n1", 2))
	c.world.RunFor(2 * time.Second)
	require.Equal(t, commitIndex, c.commitIndexes[1])
	c.getSet("n2").SetStalled(1, false)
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
