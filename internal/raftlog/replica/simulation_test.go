package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const faultPeriod = 20 * time.Second

// runRandomFaults runs proposals and reads through random faults, and returns the digest of the run.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	c := newTestCell(t, seed, 3+2*int(seed%2))
	c.checkpointInterval = simulated.DrawDuration(c.random, 500*time.Millisecond, 10*time.Second)
	c.StartAll()
	for delay := time.Duration(0); delay < faultPeriod; delay += simulated.DrawDuration(c.random, 0, 40*time.Millisecond) {
		c.world.Schedule(delay, func() {
			if running := c.GetRunning(); len(running) > 0 {
				c.propose(simulated.Pick(c.random, running), c.random.IntN(groupCount), func(error) {})
				c.checkReadIndex(simulated.Pick(c.random, running), c.random.IntN(groupCount))
			}
		})
	}
	c.ScheduleFaults(faultPeriod, seed%3 == 0)
	c.world.RunFor(faultPeriod + simulated.MaxFaultDuration)
	c.waitUntil(time.Minute, c.IsMembershipFinalized)
	c.requireProgress()
	return c.world.GetDigest()
}

func TestRandomFaults(t *testing.T) {
	replicatest.RunSeeds(t, 30, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestSeedReproducesRun(t *testing.T) {
	first, second := runRandomFaults(t, 3), runRandomFaults(t, 4)
	require.Equal(t, first, runRandomFaults(t, 3))
	require.Equal(t, second, runRandomFaults(t, 4))
	require.NotEqual(t, first, second)
}
