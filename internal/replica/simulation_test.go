package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/replica/replicatest"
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
	c.overrideLostFloors()
	c.waitUntil(time.Minute, c.IsMembershipSettled)
	c.requireProgress()
	return c.world.GetDigest()
}

// overrideLostFloors acts as the operator of a cell whose nodes all wait for a log position that was lost with the disk
// of its only holder. They cannot prove that it was uncommitted. The checks that no committed entry is lost still apply.
func (c *testCell) overrideLostFloors() {
	isUnblocked := func() bool {
		var members []*replica.Set
		for _, name := range c.GetRunning() {
			members = append(members, c.nodes[name].Set)
		}
		return slices.ContainsFunc(members, func(member *replica.Set) bool {
			status := member.GetStatus()
			return status.IsRecovering || !member.HasUnreachableFloor(members) ||
				len(status.AwaitedPeers) != 1 || !c.MayHaveLostFloor(status.AwaitedPeers[0])
		})
	}
	if isUnblocked() || c.world.RunUntil(10*time.Second, isUnblocked) {
		return
	}
	c.t.Log("forcing recovery from an unreachable vote floor")
	for _, name := range c.GetRunning() {
		require.NoError(c.t, c.nodes[name].ForceRecovery())
	}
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
