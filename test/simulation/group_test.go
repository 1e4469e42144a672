package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// addFaultyRelease makes the controllers of every cluster break their rules so often that incidents form groups.
func addFaultyRelease(config *simulator.Config) {
	config.ClusterCount, config.NodeCount = 6, 30
	config.SnapshotRate, config.LossRate, config.Bugs = 0, 0, simulator.NewBugRates(0.05)
}

func TestGroupsThroughRandomFaults(t *testing.T) {
	replicatest.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		c := startCellWith(t, world, 3, drawOptions(world.NewRandom()), addFaultyRelease)
		world.RunFor(warmUpPeriod)
		c.operator.isRunning = true
		c.operator.applyConfig()
		c.ScheduleFaults(faultPeriod, seed%3 == 0)
		world.RunFor(faultPeriod + simulated.MaxFaultDuration)
		c.requireCompletion()
		incidents := c.processes[c.GetMembers()[0]].incidents.List(api.IncidentFilter{}, true)
		require.True(t, slices.ContainsFunc(incidents, func(listed api.Incident) bool { return listed.Group != "" }), "the run has formed no group")
	})
}

func TestGroupsThroughRandomFleetChanges(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) { runRandomChangesWith(t, seed, addFaultyRelease) })
}
