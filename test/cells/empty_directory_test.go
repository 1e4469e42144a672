package cells_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

// addCellWithCluster returns a stopped cell that was added to running and assigned the cluster late.
func addCellWithCluster(t *testing.T, running *localcell.Fleet) *localcell.Cell {
	added := startAndAddCell(t, running, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	for _, cell := range running.Cells {
		runCommand(t, cell, 0, "cells", "pin", "late", "added")
	}
	sendViolations(t, newClient(t, running.Cells[0]), "late:1")
	added.Kill()
	return added
}

// requireAlertsOfAddedCell sends late:2 through cell. Only the ledger that has late:1 can evaluate it.
func requireAlertsOfAddedCell(t *testing.T, cell *localcell.Cell) {
	t.Helper()
	operator := newClient(t, cell)
	sendViolations(t, operator, "late:2")
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "late:1", "late:2")
}

func TestEmptyDirectoryOfOneCellWaitsForAnAddedCell(t *testing.T) {
	running, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory, added := running.Cells[0], addCellWithCluster(t, running)
	eraseNodes(t, directory.Nodes...)
	require.NoError(t, cellmap.WriteFile(running.CellMapFile, running.CellMap.Cells[:1]))
	require.NoError(t, directory.Start(t.Context()))
	requireLastingRefusal(t, directory, "late:2", "cells confirm")

	require.NoError(t, added.Start(t.Context()))
	addEmptyCell(t, directory, "c1", "late:2")
	waitForReply(t, directory, "late:2", "owned by cell added")
	requireAlertsOfAddedCell(t, directory)
}

func TestCellsRestoredFromBeforeTheDirectoryWaitForAnAddedCell(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	eraseNodes(t, europe.Nodes[0], america.Nodes[0])
	require.NoError(t, europe.Start(t.Context()))
	backupPath := backUpCell(t, europe)
	require.NoError(t, america.Start(t.Context()))
	runCommand(t, america, 0, "cells", "init")
	require.NoError(t, america.WaitUntilConfirmed(t.Context()))
	added := addCellWithCluster(t, running)
	revertCellMapFile(t, running) // Otherwise the file alone makes the cells wait.

	america.Kill()
	restoreCellInMode(t, europe, backupPath, "--replace=standalone")
	restoreCellInMode(t, america, backupPath, "--replace=standalone")
	requireLastingRefusal(t, america, "late:2", "waits for the directory")
	require.Contains(t, runCommand(t, america, 2, "cells", "init"), "was restored, so the fleet may not be new")
	require.NoError(t, added.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, europe, 0, "cells", "list"), "added") })
	waitForReply(t, america, "late:2", "owned by cell added")
	requireAlertsOfAddedCell(t, america)
}

func TestSeveralEmptyCellsWaitForAnAddedCell(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	added := addCellWithCluster(t, running)
	eraseNodes(t, europe.Nodes[0], america.Nodes[0])
	revertCellMapFile(t, running)
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	requireLastingRefusal(t, america, "late:2", "waits for the directory")

	require.NoError(t, added.Start(t.Context()))
	addEmptyCell(t, europe, "europe", "late:2")
	addEmptyCell(t, america, "america", "late:2")
	waitForReply(t, america, "late:2", "owned by cell added")
	requireAlertsOfAddedCell(t, america)
}

// revertCellMapFile leaves only the first two cells in the file.
func revertCellMapFile(t *testing.T, running *localcell.Fleet) {
	require.NoError(t, cellmap.WriteFile(running.CellMapFile, running.CellMap.Cells[:2]))
}

// partitionLastNode restarts the third node of cell with further arguments, and without a connection to its peers.
func partitionLastNode(t *testing.T, cell *localcell.Cell, arguments ...string) *localcell.Node {
	reserveAddress := func() string {
		port, err := localcell.ReservePort()
		require.NoError(t, err)
		t.Cleanup(port.Release)
		return port.Address
	}
	partitioned := cell.Nodes[2]
	// A backup makes the node write a checkpoint, from which it has the cell map after its restart.
	backUpCell(t, &localcell.Cell{Nodes: cell.Nodes[2:], Credentials: cell.Credentials})
	partitioned.Kill()
	partitioned.Arguments, partitioned.Peers = slices.Concat(partitioned.Arguments, arguments), map[string]string{}
	for _, node := range cell.Nodes {
		partitioned.Peers[node.Name] = reserveAddress()
	}
	partitioned.PeerAddress = partitioned.Peers[partitioned.Name]
	require.NoError(t, partitioned.Start())
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := partitioned.Client.Status(t.Context())
		require.NoError(c, err)
		require.False(c, status.Quorum)
	})
	return partitioned
}

func TestCellIsAddedWhileANodeOfTheDirectoryIsPartitioned(t *testing.T) {
	running, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{})
	directory := running.Cells[0]
	partitionLastNode(t, directory)
	added, err := running.StartCell(t.Context(), "added")
	require.NoError(t, err)
	require.NoError(t, directory.Nodes[0].WaitUntilReady(t.Context()))
	harness.RunCommand(t, 0, "cells", "add", "added", added.URLs()[0], "--server", directory.Nodes[0].URL)
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
}

func TestEmptyDirectoryWaitsForACellInTheFileOfOneNode(t *testing.T) {
	running, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{})
	directory, added := running.Cells[0], addCellWithCluster(t, running)
	eraseNodes(t, directory.Nodes...)
	path := filepath.Join(t.TempDir(), "cells.yaml")
	require.NoError(t, cellmap.WriteFile(path, running.CellMap.Cells[:1]))
	for _, node := range directory.Nodes[:2] {
		node.Arguments = []string{"--cell-map", path, "--cell", "c1"}
	}
	require.NoError(t, directory.Start(t.Context()))
	requireLastingRefusal(t, directory, "late:2", "waits for every other cell")
	require.NoError(t, added.Start(t.Context()))
	addEmptyCell(t, directory, "c1", "late:2")
	waitForReply(t, directory, "late:2", "owned by cell added")
}

// If the operator takes the empty cells for a new fleet, late gets a second owner.
func TestSecondOwnerEndsOnceTheAddedCellCalls(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	added := addCellWithCluster(t, running)
	eraseNodes(t, europe.Nodes[0], america.Nodes[0])
	revertCellMapFile(t, running)
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	runCommand(t, america, 0, "cells", "init")
	waitForReply(t, america, "late:2", "200")

	require.NoError(t, added.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, postViolation(c, america, "late:2"), "owned by cell added")
	})
	requireAlertsOfAddedCell(t, europe)
	operator := newClient(t, europe)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		verdicts, err := operator.Verdicts(t.Context(), "late", 1, 2)
		require.NoError(c, err)
		require.Len(c, verdicts, 2)
	})
}
