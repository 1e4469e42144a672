package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/replica/replicatest"
)

const faultPeriod = 20 * time.Second

// runRandomFaults uses five nodes for odd seeds, and changes the membership for every third seed.
func runRandomFaults(t *testing.T, seed uint64) *cell {
	world := simulated.NewWorld(seed)
	c := startCell(t, world, 3+2*int(seed%2), drawOptions(world.NewRandom()))
	c.ScheduleFaults(faultPeriod, seed%3 == 0)
	world.RunFor(faultPeriod + simulated.MaxFaultDuration)
	c.requireCompletion()
	return c
}

func TestRandomFaults(t *testing.T) {
	replicatest.RunSeeds(t, 12, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestSeedReproducesRun(t *testing.T) {
	replicatest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
		require.Equal(t, first.world.GetDigest(), second.world.GetDigest())
		require.Equal(t, first.checker.alertLines, second.checker.alertLines)
	})
}
