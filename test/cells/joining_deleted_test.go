package cells_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

// deleteOutsideFleet leaves cell stopped, with each of names deleted after its first action. It then acknowledges laterIDs.
func deleteOutsideFleet(t *testing.T, cell *localcell.Cell, names []string, laterIDs ...string) {
	node := cell.Nodes[0]
	eraseNodes(t, node)
	fleetArguments := node.Arguments
	node.Arguments = nil
	require.NoError(t, cell.Start(t.Context()))
	for _, name := range names {
		waitForReply(t, cell, name+":1", "200")
		runCommand(t, cell, 0, "clusters", "delete", name, "--yes")
	}
	for _, id := range laterIDs {
		waitForReply(t, cell, id, "200")
	}
	cell.Kill()
	node.Arguments = fleetArguments
}

func TestDeletedClusterDoesNotBlockTheAdditionOfItsCell(t *testing.T) {
	running, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe := running.Cells[0]
	sendViolations(t, operator, "eu-1:1")
	added, err := running.StartCell(t.Context(), "added")
	require.NoError(t, err)
	deleteOutsideFleet(t, added, []string{"eu-1"}, "eu-1@2:1")
	require.NoError(t, added.Start(t.Context()))
	require.Contains(t, runCommand(t, europe, 2, "cells", "add", "added", added.URLs()[0]), "own history of cluster eu-1")

	deleteOutsideFleet(t, added, []string{"eu-1", "eu-deleted"})
	require.NoError(t, added.Start(t.Context()))
	runCommand(t, europe, 0, "cells", "add", "added", added.URLs()[0])
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	waitForReply(t, added, "eu-1:2", "owned by cell europe")
	waitForReply(t, europe, "eu-deleted:2", "owned by cell added")
	moveCluster(t, operator, "eu-1", "added")
	waitForReply(t, added, "eu-1:2", "200")
}

func TestFirstCellMapPrefersALedgerToADeletion(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	eraseNodes(t, europe.Nodes[0], america.Nodes[0])
	deleteOutsideFleet(t, europe, []string{"eu-1"})
	prepareStandaloneCell(t, america, "eu-1:1")
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	waitForReply(t, europe, "eu-1:2", "owned by cell america")
}
