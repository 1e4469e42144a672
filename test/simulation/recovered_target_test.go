package simulation

import (
	"testing"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

// GetDataLossID is what a Mover sees of a forced recovery with intact disks.
func (m *fleetMember) GetDataLossID() uint64 { return m.Node.GetDataLossID() + m.getRecoveryCount() }

// recoverDuringArrivals gives cell a forced recovery at about every second arrival that it finds incomplete.
func (r *moveRun) recoverDuringArrivals(cell string, seenGenerations map[string]uint64) {
	if r.isStopping {
		return
	}
	member := r.pickMember(cell)
	incomplete := member.incidents.ListIncompleteArrivals(func(name string) uint64 { return member.ownership.Index().FindMove(name).Generation })
	for _, generated := range r.source.fleet.Clusters {
		if generation := incomplete[generated.Name].Generation; generation > seenGenerations[generated.Name] {
			seenGenerations[generated.Name] = generation
			r.recoveryCounts[cell] += r.random.Uint64N(2)
		}
	}
	r.world.Schedule(simulated.DrawDuration(r.random, 0, 10*time.Millisecond), func() { r.recoverDuringArrivals(cell, seenGenerations) })
}

func TestRandomMovesWithForcedRecoveries(t *testing.T) {
	replicatest.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		runRandomMovesWith(t, seed, func(r *moveRun) {
			r.recoveryCounts = map[string]uint64{}
			r.recoverDuringArrivals("b", map[string]uint64{})
		})
	})
}
