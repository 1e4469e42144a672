package simulation

import (
	"testing"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

// A cell of one has no peer to hide a missing sync.
func TestCellOfOneSurvivesCrashes(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCell(t, world, 1, drawOptions(world.NewRandom()))
		machine := c.GetMachine("n1")
		machine.DiskLatency = simulated.DrawDuration(c.random, time.Millisecond, 200*time.Millisecond)
		for world.GetElapsed() < faultPeriod {
			world.RunFor(simulated.DrawDuration(c.random, 0, 2*c.options.CheckpointInterval>>c.random.IntN(6)))
			simulated.Pick(c.random, []func(){machine.Kill, machine.CutPower})()
			machine.SetDiskFull(c.random.IntN(5) == 0)
			c.StartNode("n1")
		}
		machine.SetDiskFull(false)
		c.requireCompletion()
	})
}

// The damage is found by reading, when the running node n1 serves its log or its checkpoint to n2.
func TestCorruptionOfARunningNodeDoesNotSpread(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCell(t, world, 3, drawOptions(world.NewRandom()))
		world.RunFor(time.Second)
		c.StopNode("n2")
		world.RunFor(simulated.DrawDuration(c.random, time.Second, 10*time.Second))
		for range 20 {
			c.GetMachine("n1").FlipBit("/")
		}
		c.StartNode("n2")
		world.RunFor(simulated.DrawDuration(c.random, 0, 5*time.Second))
		c.StartNode(simulated.Pick(c.random, c.GetMembers()))
		world.RunFor(5 * time.Second)
		c.requireCompletion()
	})
}
