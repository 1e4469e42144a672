package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const faultPeriod = 20 * time.Second

// runRandomFaults uses five nodes for odd seeds, changes the membership for every third seed, and lets one node
// compute a wrong result for every fifth.
func runRandomFaults(t *testing.T, seed uint64) *cell {
	world := simulated.NewWorld(seed)
	c := startCell(t, world, 3+2*int(seed%2), drawOptions(world.NewRandom()))
	c.maxStepDelay = simulated.Pick(c.random, []time.Duration{0, 50 * time.Millisecond, 500 * time.Millisecond})
	c.operator.start()
	if seed%5 == 0 {
		world.Schedule(simulated.DrawDuration(c.random, 0, faultPeriod), func() { c.operator.isDivergenceDue = true })
	}
	c.ScheduleFaults(faultPeriod, seed%3 == 0)
	world.RunFor(faultPeriod + simulated.MaxFaultDuration)
	c.requireCompletion()
	return c
}

func TestRandomFaults(t *testing.T) {
	// Each seed draws one of two fleets.
	replicatest.RunSeeds(t, 24, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

// A minority of the clocks is wrong by hours, while any minority of the nodes is killed or paused. Exceptions expire
// minutes from now.
func TestWrongClocksChangeNoVerdict(t *testing.T) {
	replicatest.RunSeeds(t, 6, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCell(t, world, 3+2*int(seed%2), drawOptions(world.NewRandom()))
		c.operator.expiryDistance = 10 * time.Minute
		c.operator.start()
		world.RunFor(warmUpPeriod)
		members := c.GetMembers()
		wrongIndexes := c.random.Perm(len(members))[:len(members)/2]
		for world.GetElapsed() < warmUpPeriod+faultPeriod {
			c.GetMachine(members[simulated.Pick(c.random, wrongIndexes)]).JumpClock(simulated.DrawDuration(c.random, -2*time.Hour, 2*time.Hour))
			duration := simulated.DrawDuration(c.random, 0, simulated.MaxFaultDuration)
			var stopped []string
			for _, index := range c.random.Perm(len(members))[:1+c.random.IntN(len(members)/2)] {
				if victim := members[index]; c.random.IntN(2) == 0 {
					c.GetMachine(victim).Pause(duration)
				} else {
					c.StopNode(victim)
					stopped = append(stopped, victim)
				}
			}
			world.RunFor(duration)
			for _, name := range stopped {
				c.StartNode(name)
			}
			world.RunFor(simulated.DrawDuration(c.random, 0, 2*time.Second))
		}
		c.requireCompletion()
		for _, alert := range c.checker.alerts {
			require.WithinDuration(t, simulated.Epoch, alert.RaisedAt, 5*time.Minute)
		}
	})
}

func TestSeedReproducesRun(t *testing.T) {
	replicatest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
		require.Equal(t, first.world.GetDigest(), second.world.GetDigest())
		require.Equal(t, first.checker.alertLines, second.checker.alertLines)
	})
}
