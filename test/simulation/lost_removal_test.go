package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func TestSuccessorKnowsOfARemovalThatTheLostDirectoryHasConfirmed(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		world := simulated.NewWorld(1)
		r := &changeRun{moveRun: &moveRun{testFleet: newFleet(t, world)}}
		defer func() { r.isEnded = true }()
		r.startCells()
		r.addCell()
		r.runOperation("wait for cell "+addedCellName+" to join", func(ctx context.Context) error {
			_, err := r.GetLoad(ctx, addedCellName)
			return err
		})
		for _, state := range []api.CellState{api.CellDraining, api.CellClosed} {
			r.runOperation("make cell b "+string(state), func(ctx context.Context) error { return r.changeCell(ctx, "b", api.CellChange{State: state}) })
		}
		world.RunFor(5 * time.Second)
		backup := r.takeBackup(directoryCellName)
		isRemoved := false
		startCoroutine(t, world, func(ctx context.Context) {
			isRemoved = r.changeCell(ctx, "b", api.CellChange{State: api.CellRemoved}) == nil
		})
		for deadline := world.GetElapsed() + time.Minute; !isRemoved; world.RunFor(time.Millisecond) {
			require.Less(t, world.GetElapsed(), deadline, "cell b is not removed")
		}
		world.RunFor(delay)
		for _, lost := range []string{directoryCellName, "b"} {
			for _, machine := range r.cells[lost].GetMembers() {
				r.cells[lost].StopNode(machine)
			}
		}
		r.startTakeovers([]string{addedCellName})
		r.startRestoredInstance(directoryCellName, backup)
		world.RunFor(30 * time.Second)
		var report fleet.Report
		r.runOperation("read the report of cell "+addedCellName, func(ctx context.Context) (err error) {
			report, err = r.GetReport(ctx, addedCellName, &fleet.Digest{})
			return err
		})
		require.Equal(t, addedCellName, report.CellMap.Directory)
		require.Equal(t, api.CellRemoved, report.CellMap.Cells[1].State, "delay %s", delay)
		require.True(t, report.IsRegistered, "delay %s", delay)
	}
}
