package cells_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/harness"
)

var previousBinaryFlag = flag.String("release-0.1.0", "", "`path` of the binary of release 0.1.0, built with the tag faults")

// TestMigrationDuringAMove kills two cells of release 0.1.0 after one move and during a second, at several of its
// stages. This build must finish that move, and move both clusters back.
func TestMigrationDuringAMove(t *testing.T) {
	if *previousBinaryFlag == "" {
		t.Skip("make test-migration sets -release-0.1.0")
	}
	const stageCount = 6
	for stage := range stageCount {
		t.Run(fmt.Sprint(stage), func(t *testing.T) { migrateDuringMove(t, float64(stage+1)/stageCount) })
	}
}

// migrateDuringMove kills the cells after fraction of the time that the first move took.
func migrateDuringMove(t *testing.T, fraction float64) {
	noFaults := "PLIMSOLL_FAULT_FILE=" + harness.WriteFile(t, "faults.json", "{}")
	definitions := localcell.NewDefaultCells(2)
	fleet, operator := startFleet(t, definitions, localcell.Options{Binary: *previousBinaryFlag, Environment: []string{noFaults}})
	// Release 0.1.0 evaluates a raised limit differently from the ground truth.
	running := startWorkload(t, newClient(t, fleet.Cells[0]), simulator.BugCapacityDoubled)
	owners := cellmap.NewIndex(fleet.CellMap)
	getOtherCell := func(cluster string) string {
		if owners.FindRoute(cluster).Cell == definitions[0].Name {
			return definitions[1].Name
		}
		return definitions[0].Name
	}
	moved, moving := running.simulation.Clusters[0].Name, running.simulation.Clusters[1].Name
	startTime := time.Now()
	_, err := operator.MoveCluster(t.Context(), moved, getOtherCell(moved))
	require.NoError(t, err)
	duration := time.Since(startTime)

	moveErrors := make(chan error, 1)
	go func() {
		_, err := operator.MoveCluster(t.Context(), moving, getOtherCell(moving))
		moveErrors <- err
	}()
	time.Sleep(time.Duration(fraction * float64(duration)))
	for _, cell := range fleet.Cells {
		cell.Kill()
	}
	for _, cell := range fleet.Cells {
		for _, node := range cell.Nodes {
			node.Command = []string{harness.Binary}
		}
		require.NoError(t, cell.Start(t.Context()))
	}
	runCommand(t, fleet.Cells[0], 0, "cells", "init") // The first cell may have no cluster.
	require.NoError(t, <-moveErrors)

	for _, cluster := range []string{moved, moving} {
		time.Sleep(300 * time.Millisecond)
		move, err := operator.MoveCluster(t.Context(), cluster, owners.FindRoute(cluster).Cell)
		require.NoError(t, err)
		require.EqualValues(t, 2, move.Generation)
	}
	running.stopAndVerify(t)
}

// The directory's cell is upgraded last, so the other has to go on without a directory.
func TestMigrationOfOneCellAtATime(t *testing.T) {
	if *previousBinaryFlag == "" {
		t.Skip("make test-migration sets -release-0.1.0")
	}
	noFaults := "PLIMSOLL_FAULT_FILE=" + harness.WriteFile(t, "faults.json", "{}")
	fleet, operator := startFleet(t, regions[:2], localcell.Options{Binary: *previousBinaryFlag, Environment: []string{noFaults}})
	sendViolations(t, operator, "eu-1:1", "us-1:1", "eu-moved:1")
	moveCluster(t, operator, "eu-moved", "america")
	for index, cell := range []*localcell.Cell{fleet.Cells[1], fleet.Cells[0]} {
		cell.Kill()
		for _, node := range cell.Nodes {
			node.Command = []string{harness.Binary}
		}
		require.NoError(t, cell.Start(t.Context()))
		sendViolations(t, operator, fmt.Sprint("eu-1:", index+2), fmt.Sprint("us-1:", index+2), fmt.Sprint("eu-moved:", index+2))
	}
	moveCluster(t, operator, "us-1", "europe")
	for _, name := range []string{"eu-1", "us-1", "eu-moved"} {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			verdicts, err := operator.Verdicts(t.Context(), name, 1, 3)
			require.NoError(c, err)
			require.Len(c, verdicts, 3, name)
		})
	}
}
