package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLoad proposes an entry through n3 every 100 ms, and lets the queue of the entry lane grow by 20 ms each time, up to 5 s.
func (c *testCell) runLoad(duration time.Duration) {
	for range duration / (100 * time.Millisecond) {
		c.world.Network.EntryQueueDelay = min(c.world.Network.EntryQueueDelay+20*time.Millisecond, 5*time.Second)
		c.propose("n3", 1, func(error) {})
		c.world.RunFor(100 * time.Millisecond)
	}
}

func TestLeaderWithCongestedUplinkIsReplaced(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			c := startTestCell(t, 1, size)
			c.requireLeader("n1")
			c.world.Network.CongestedMachine = "n1"
			// The queue delay exceeds 3 s after 15.5 s. The leader measures one entry at a time, so two such delays and an election follow.
			c.runLoad(22 * time.Second)
			c.requireLeader("n2")
			c.runLoad(8 * time.Second)
			c.requireLeader("n2")
			start := c.world.GetElapsed()
			require.NoError(t, c.commit("n3", 1))
			require.Less(t, c.world.GetElapsed()-start, time.Second)
		})
	}
}

func TestUniformlyCongestedUplinksSettleOnALeader(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.runLoad(40 * time.Second)
	leadership := c.getSet("n3").GetLeadership(1)
	require.NotEmpty(t, leadership.Leader)
	c.runLoad(30 * time.Second)
	require.Equal(t, leadership, c.getSet("n3").GetLeadership(1))
}

func TestBurstOnEqualLinksKeepsTheLeader(t *testing.T) {
	c := startTestCell(t, 1, 3)
	leadership := c.getSet("n3").GetLeadership(1)
	for range 125 {
		c.world.Network.EntryQueueDelay += 20 * time.Millisecond
		c.propose("n1", 1, func(error) {})
		c.world.RunFor(100 * time.Millisecond)
	}
	c.world.Network.EntryQueueDelay = 0
	c.world.RunFor(5 * time.Second)
	require.Equal(t, leadership, c.getSet("n3").GetLeadership(1))
}

func TestCongestedNodeDoesNotSucceedAFailedLeader(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.world.Network.CongestedMachine = "n1"
	c.runLoad(30 * time.Second)
	c.world.RunFor(6 * time.Second)
	c.StopNode("n2")
	c.world.RunFor(time.Second)
	c.requireLeader("n3")
}

func TestCongestedPreferredNodeLeadsAgainOnlyAfterAFailure(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.world.Network.CongestedMachine = "n1"
	c.runLoad(30 * time.Second)
	c.requireLeader("n2")
	c.world.Network.EntryQueueDelay = 0 // A follower sends no entries, so its queue drains.
	c.world.RunFor(11 * time.Minute)
	c.requireLeader("n2")
	c.StopNode("n2")
	c.world.RunFor(time.Second)
	c.requireLeader("n1")
}

func TestSecondCongestedLeaderIsReplaced(t *testing.T) {
	c := startTestCell(t, 1, 3)
	for _, congested := range []string{"n1", "n2"} {
		c.requireLeader(congested)
		c.world.Network.CongestedMachine = congested
		c.runLoad(30 * time.Second)
		c.world.Network.EntryQueueDelay = 0
		c.world.RunFor(20 * time.Second)
	}
	c.requireLeader("n3")
}
