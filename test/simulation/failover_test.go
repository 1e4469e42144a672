package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// startTakeovers has each of cells try to take over the directory, as concurrent failovers do, and returns once one has.
func (r *changeRun) startTakeovers(cells []string) {
	takeOver := func(ctx context.Context, cell string) error {
		return r.callCell(ctx, cell, func(mover *fleet.Mover) error {
			return mover.ChangeCell(ctx, cell, api.CellChange{ReplacesDirectory: directoryCellName}, 0)
		})
	}
	for _, cell := range cells[1:] {
		startCoroutine(r.t, r.world, func(ctx context.Context) { _ = takeOver(ctx, cell) })
	}
	r.runOperation("take over the directory", func(ctx context.Context) error { return takeOver(ctx, cells[0]) })
}

// waitForSuccessor sets successor once one of cells has rebuilt the directory.
func (r *changeRun) waitForSuccessor(cells []string) {
	r.runOperation("rebuild the directory", func(ctx context.Context) error {
		report, err := r.GetReport(ctx, simulated.Pick(r.random, cells), &fleet.Digest{})
		if err == nil && report.IsRegistered && report.CellMap.Directory == report.Cell {
			r.successor = report.Cell
			return nil
		}
		return errors.Join(errors.New("no cell has a complete directory"), err)
	})
}

func (r *changeRun) stopCell(name string) {
	for _, machine := range r.cells[name].GetMembers() {
		r.cells[name].StopNode(machine)
	}
}

// failOverCell takes the steps of fleet.Failover. A backup stands for the archive, so far more is sent again than after a real loss.
func (r *changeRun) failOverCell(lost string, restartsEmpty bool) {
	backup := r.takeBackup(lost)
	if restartsEmpty {
		r.stopCell(lost)
		r.startRestoredInstance(lost, nil)
		r.world.RunFor(simulated.DrawDuration(r.random, 0, 10*time.Second))
	}
	survivors := slices.DeleteFunc(slices.Clone(r.cellNames), func(name string) bool { return name == lost })
	r.random.Shuffle(len(survivors), func(i, j int) { survivors[i], survivors[j] = survivors[j], survivors[i] })
	if lost == directoryCellName {
		// The former directory still runs, as behind a partition that lets some calls through.
		r.startTakeovers(survivors[:1+r.random.IntN(len(survivors))])
	}
	if restartsEmpty {
		r.world.RunFor(20 * time.Second)
		for _, name := range r.cells[lost].GetMembers() {
			require.Empty(r.t, r.members[name].ownership.GetGrantToken(), "the empty node %s has a grant", name)
		}
	}
	// The first temporary instance can be killed.
	for range 1 + r.random.IntN(2) {
		r.replaceCell(lost, backup)
	}
	if lost == directoryCellName {
		r.waitForSuccessor(survivors)
	}
	r.drainCell(lost)
	r.runOperation("end the pages of cell "+lost, func(ctx context.Context) error {
		return waitForCallback(ctx, r.pickMember(lost).paging.EndLostPages)
	})
	r.cellNames = slices.DeleteFunc(slices.Clone(r.cellNames), func(name string) bool { return name == lost })
}

func TestRandomFailovers(t *testing.T) { runRandomFailovers(t, false) }

// The nodes of the lost cell run again with empty disks, as under a supervisor.
func TestRandomFailoversOfAnEmptyCell(t *testing.T) { runRandomFailovers(t, true) }

func runRandomFailovers(t *testing.T, restartsEmpty bool) {
	replicatest.RunSeeds(t, 1, func(t *testing.T, seed uint64) {
		world := simulated.NewWorld(seed)
		r := &changeRun{moveRun: &moveRun{testFleet: newFleet(t, world)}}
		defer func() { r.isEnded = true }()
		r.hasNodeFaults, r.lossRate = seed%4 != 0, simulated.Pick(r.random, []float64{0, 0.02, 0.05})
		r.startCells()
		r.startSources(newSourceWith(&cell{t: t, world: world, random: world.NewRandom()}, func(config *simulator.Config) { config.SnapshotRate, config.LossRate = 0, 0 }))
		r.startRandomMoves()
		r.applyConfig()
		r.addCell()
		// A cell that has yet to join knows only the directory of its file, which the operator would have to edit.
		r.runOperation("wait for cell "+addedCellName+" to join", func(ctx context.Context) error {
			_, err := r.GetLoad(ctx, addedCellName)
			return err
		})
		lost := directoryCellName
		if seed%3 == 0 {
			lost = "b"
		}
		r.failOverCell(lost, restartsEmpty)
		world.RunFor(faultPeriod + simulated.MaxFaultDuration)
		r.stopCell(lost)
		r.waitUntilComplete()
		r.checkPages()
		for memberIndex := range 3 {
			r.checkOwnedClusters(memberIndex)
		}
		r.checkAlerts()
	})
}
