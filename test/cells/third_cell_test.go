package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestReportOfAThirdCellLeavesAClusterWithItsFirstOwner(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	third := startAndAddCell(t, running, "a-third")
	require.NoError(t, third.WaitUntilConfirmed(t.Context()))
	added := addCellWithCluster(t, running)
	waitForReply(t, third, "late:2", "owned by cell added")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := newClient(t, third).CellMap(t.Context())
		require.NoError(c, err)
		require.Contains(c, cellMap.Moves, "late")
	})
	third.Kill()
	eraseNodes(t, europe.Nodes[0], america.Nodes[0])
	revertCellMapFile(t, running)
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	runCommand(t, america, 0, "cells", "init")
	waitForReply(t, america, "late:2", "200")

	require.NoError(t, third.Start(t.Context()))
	require.NoError(t, added.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, postViolation(c, america, "late:2"), "owned by cell added")
	})
}

func TestRemovedCellWithAHigherRevisionFollowsTheDirectory(t *testing.T) {
	running, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory, added := running.Cells[0], startAndAddCell(t, running, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	moveCluster(t, operator, "late", "added")
	sendViolations(t, operator, "late:1")
	backupPath := backUpCell(t, directory)
	for _, name := range []string{"x", "y", "z"} {
		runCommand(t, added, 0, "cells", "pin", name, "c1")
	}
	added.Kill()
	restoreWithoutAddedCell(t, directory, backupPath)
	require.NoError(t, added.Start(t.Context()))
	waitForCopiedCell(t, added, `added +removed`)
	startAndAddCell(t, running, "later")
	waitForCopiedCell(t, added, `later`)
}
