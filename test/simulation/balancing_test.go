package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

func (r *changeRun) setBalancing(isEnabled bool) {
	r.runOperation("switch the balancing", func(ctx context.Context) error {
		return r.callCell(ctx, directoryCellName, func(mover *fleet.Mover) error {
			return writeAtCurrentRevision(func(expectedRevision uint64) error {
				return mover.SetBalancing(ctx, api.Balancing{Enabled: isEnabled}, expectedRevision)
			})
		})
	})
}

// countClusters returns how many clusters one member of the directory's cell routes to cell.
func (r *changeRun) countClusters(cell string) (count int) {
	index := r.members[r.cells[directoryCellName].GetMembers()[0]].ownership.Index()
	for _, generated := range r.source.fleet.Clusters {
		if index.FindRoute(generated.Name).Cell == cell {
			count++
		}
	}
	return count
}

// The overloaded cell has every cluster. It keeps them while the balancing is off, and then sheds some while nodes fail.
func TestRandomBalancing(t *testing.T) {
	const (
		// observationPeriod covers the measurement of the input rates and of an overload.
		observationPeriod = 35 * time.Second
		// reliefTimeout covers a second attempt at a cluster.
		reliefTimeout = 12 * time.Minute
	)
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		r := &changeRun{moveRun: &moveRun{testFleet: newFleet(t, world)}}
		defer func() { r.isEnded = true }()
		overloaded, utilizations := simulated.Pick(r.random, []string{directoryCellName, "b"}), map[string]float64{}
		r.getUtilization = func(cell string) float64 { return utilizations[cell] }
		r.startCells()
		r.startSources(newSource(&cell{t: t, world: world, random: world.NewRandom()}))
		r.setBalancing(false)
		clusterCount := len(r.source.fleet.Clusters)
		for _, generated := range r.source.fleet.Clusters {
			r.startMove(api.MoveRequest{Cluster: generated.Name, To: overloaded})
		}
		utilizations[overloaded] = 0.9
		world.RunFor(observationPeriod)
		require.Equal(t, clusterCount, r.countClusters(overloaded), "clusters have moved while the balancing was off")

		r.setBalancing(true)
		r.lossRate = simulated.Pick(r.random, []float64{0, 0.02})
		for _, name := range r.cellNames {
			if seed%2 != 0 {
				r.cells[name].ScheduleFaults(faultPeriod, false)
			}
		}
		world.RunFor(faultPeriod + simulated.MaxFaultDuration)
		for deadline := world.GetElapsed() + reliefTimeout; r.countClusters(overloaded) == clusterCount; world.RunFor(time.Second) {
			require.Less(t, world.GetElapsed(), deadline, "no cluster has left the overloaded cell")
		}
		utilizations[overloaded] = 0.5
		r.waitUntilComplete()
		for memberIndex := range 3 {
			r.checkOwnedClusters(memberIndex)
			r.checkFeeds(memberIndex)
		}
	})
}
