package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// raiseDelay lets delay grow to target so slowly that no heartbeat is missed.
func (c *testCell) raiseDelay(target time.Duration, delays ...*time.Duration) {
	for range 100 {
		for _, delay := range delays {
			*delay += target / 100
		}
		c.world.RunFor(30 * time.Millisecond)
	}
}

func TestLeaderWithImpairedLinksIsReplaced(t *testing.T) {
	for name, impair := range map[string]func(*testCell){
		"slow": func(c *testCell) {
			c.world.Network.SlowMachine = "n1"
			c.raiseDelay(700*time.Millisecond, &c.world.Network.SlowMachineDelay)
		},
		"large packets": func(c *testCell) {
			c.world.Network.IsDropped = func(from, to string, _ platform.Lane, byteCount int) bool {
				return (from == "n1" || to == "n1") && byteCount > 1400
			}
		},
		"large outgoing packets": func(c *testCell) {
			c.world.Network.IsDropped = func(from, _ string, _ platform.Lane, byteCount int) bool { return from == "n1" && byteCount > 1400 }
		},
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				c := startTestCell(t, 1, size)
				c.requireLeader("n1")
				// A real node is not ready without recent proofs.
				for _, member := range c.getOthers("n1") {
					c.getSet(member).SetMayLead(false)
				}
				impair(c)
				c.world.RunFor(3 * time.Second)
				c.requireLeader("n2")
				for _, member := range c.GetMembers() {
					c.getSet(member).SetMayLead(true)
				}
				c.world.RunFor(15 * time.Second)
				c.requireLeader("n2")
			})
		}
	}
}

func TestUniformlySlowLinksKeepTheLeader(t *testing.T) {
	c := startTestCell(t, 1, 3)
	c.raiseDelay(400*time.Millisecond, &c.world.Network.MinDelay, &c.world.Network.MaxDelay)
	c.world.RunFor(15 * time.Second)
	c.requireLeader("n1")
}

func TestDistantNodesReplaceTheirLeaderWithinTwoSeconds(t *testing.T) {
	for seed := range uint64(10) {
		c := startTestCell(t, seed, 3)
		c.raiseDelay(40*time.Millisecond, &c.world.Network.MinDelay, &c.world.Network.MaxDelay)
		c.world.Network.MaxDelay += 10 * time.Millisecond
		c.world.RunFor(10 * time.Second)
		c.requireLeader("n1")
		c.world.Partition([]string{"n1"}, c.getOthers("n1"))
		c.world.RunFor(2 * time.Second)
		leader := c.getSet("n2").GetLeadership(0)
		require.Contains(t, c.getOthers("n1"), leader.Leader, "seed %d", seed)
		require.NoError(t, c.commit("n3", 1))

		// TCP holds everything back for two round trips after a loss.
		for range 5 {
			heal := c.world.Partition([]string{"n2"}, []string{"n3"})
			c.world.RunFor(150 * time.Millisecond)
			heal()
			c.world.RunFor(time.Second)
		}
		require.Equal(t, leader.Term, c.getSet("n2").GetLeadership(0).Term, "seed %d", seed)
	}
}
