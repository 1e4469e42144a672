package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

// GetDataLossID is what a Mover sees of a forced recovery with intact disks.
func (m *fleetMember) GetDataLossID() uint64 { return m.Node.GetDataLossID() + m.getRecoveryCount() }

func TestRandomMovesWithForcedRecoveries(t *testing.T) {
	replicatest.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		runRandomMovesWith(t, seed, func(r *moveRun) {
			r.recoveryCounts = map[string]uint64{}
			r.beforeHandover = func(ctx context.Context, source string) {
				if source == directoryCellName && !r.isStopping && r.random.IntN(2) == 0 {
					r.recoveryCounts["b"]++
					_ = r.sleep(ctx, simulated.DrawDuration(r.random, 0, 2*time.Second)) // The next call fails too.
				}
			}
		})
	})
}
