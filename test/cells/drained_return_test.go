package cells_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

// restoreWithoutAddedCell leaves the cluster late in directory, without its ledger.
func restoreWithoutAddedCell(t *testing.T, directory *localcell.Cell, backupPath string) {
	restoreCell(t, directory, backupPath)
	runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
	waitForLostCluster(t, directory)
}

// waitForCopiedCell reads the copy of cell, whereas 'cells list' reads the directory.
func waitForCopiedCell(t *testing.T, cell *localcell.Cell, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := cell.Nodes[0].Client.CellMap(t.Context())
		require.NoError(c, err)
		require.Regexp(c, pattern, fmt.Sprint(display.FormatCellMap(cellMap)))
	})
}

func waitForLostCluster(t *testing.T, directory *localcell.Cell) {
	t.Helper()
	time.Sleep(6 * fleet.ReconcileInterval)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Regexp(c, `late +unchecked +source-silent`, runCommand(t, directory, 0, "status"))
	})
}

func TestCellThatReturnsAfterItsConfirmedDrainStaysRemoved(t *testing.T) {
	for name, laterCommands := range map[string][][]string{
		"drained":         {{"cells", "drain", "added"}},
		"equal revision":  {{"cells", "pin", "x", "c1"}},
		"higher revision": {{"cells", "pin", "x", "c1"}, {"cells", "pin", "y", "c1"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, added, _ := startGrownFleet(t)
			backupPath := backUpCell(t, directory)
			for _, arguments := range laterCommands {
				runCommand(t, added, 0, arguments...)
			}
			added.Kill()
			restoreWithoutAddedCell(t, directory, backupPath)

			require.NoError(t, added.Start(t.Context()))
			waitForReply(t, added, "late:2", "owned by cell c1")
			waitForCopiedCell(t, added, `added +removed`)
			waitForLostCluster(t, directory)
			require.Regexp(t, `added +removed`, runCommand(t, directory, 0, "cells", "list"))
			waitForReply(t, directory, "other:1", "200")
		})
	}
}

func TestLateCellMapKeepsALostClusterInTheStatus(t *testing.T) {
	running, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory, added := running.Cells[0], startAndAddCell(t, running, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	moveCluster(t, operator, "late", "added")
	sendViolations(t, operator, "late:1")
	backupPath := backUpCell(t, directory)
	runCommand(t, directory, 0, "cells", "drain", "added")
	added.Kill()
	unlisted := startAndAddCell(t, running, "unlisted")
	require.NoError(t, unlisted.WaitUntilConfirmed(t.Context()))
	unlisted.Kill()
	require.NoError(t, cellmap.WriteFile(running.CellMapFile, running.CellMap.Cells[:1]))
	restoreWithoutAddedCell(t, directory, backupPath)

	require.NoError(t, unlisted.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, directory, 0, "cells", "list"), "unlisted")
	})
	require.NoError(t, directory.WaitUntilConfirmed(t.Context()))
	waitForLostCluster(t, directory)
}
