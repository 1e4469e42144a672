package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// prepareStandaloneCell leaves cell stopped, with only the action id, which it has acknowledged outside a fleet.
func prepareStandaloneCell(t *testing.T, cell *localcell.Cell, id string, furtherLines ...string) {
	node := cell.Nodes[0]
	eraseNodes(t, node)
	fleetArguments := node.Arguments
	node.Arguments = nil
	require.NoError(t, cell.Start(t.Context()))
	waitForReply(t, cell, id, "200")
	for _, line := range furtherLines {
		sendLines(t, newClient(t, cell), line)
	}
	cell.Kill()
	node.Arguments = fleetArguments
}

func TestFirstCellMapMovesNoClusterWhileACellIsDown(t *testing.T) {
	fleet, _ := startFleet(t, regions, localcell.Options{NodeCount: 1})
	europe, america, spare := fleet.Cells[0], fleet.Cells[1], fleet.Cells[2]
	eraseNodes(t, europe.Nodes[0], america.Nodes[0], spare.Nodes[0])
	prepareStandaloneCell(t, europe, "eu-1:1")
	prepareStandaloneCell(t, america, "eu-2:1")
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	waitForReply(t, europe, "eu-1:2", "200")
	require.Contains(t, postViolation(t, europe, "eu-2:2"), "waits for the directory")
	requireLastingRefusal(t, america, "eu-2:2", "waits for the directory")

	require.NoError(t, spare.Start(t.Context()))
	waitForReply(t, europe, "eu-2:2", "owned by cell america")
	waitForReply(t, america, "eu-2:2", "200")
	waitForFleetAlerts(t, newClient(t, europe), "", api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "eu-2"}}, "eu-2:1", "eu-2:2")
}

func TestAddedCellKeepsItsClusters(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	sendViolations(t, operator, "eu-1:1")
	added, err := fleet.StartCell(t.Context(), "added")
	require.NoError(t, err)
	prepareStandaloneCell(t, added, "eu-1:1")
	require.NoError(t, added.Start(t.Context()))
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "cells", "add", "added", added.URLs()[0]), "own history of cluster eu-1")

	prepareStandaloneCell(t, added, "us-1:1")
	require.NoError(t, added.Start(t.Context()))
	runCommand(t, fleet.Cells[0], 0, "cells", "add", "added", added.URLs()[0])
	waitForReply(t, added, "us-1:2", "200")
	waitForReply(t, fleet.Cells[1], "us-1:3", "owned by cell added")
	sendViolations(t, operator, "us-1:3")
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "eu-1:1", "us-1:1", "us-1:2", "us-1:3")
}

func TestEveryCellKnowsTheClustersOfACellOnceItIsAdded(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	added, err := fleet.StartCell(t.Context(), "added")
	require.NoError(t, err)
	prepareStandaloneCell(t, added, "us-1:1")
	require.NoError(t, added.Start(t.Context()))
	require.NoError(t, operator.ChangeCell(t.Context(), "added", api.CellChange{Servers: added.URLs()}))
	waitForReply(t, fleet.Cells[1], "us-1:2", "owned by cell added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
}

func TestFormerSingleCellJoinsANewDirectory(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	eraseNodes(t, europe.Nodes[0])
	prepareStandaloneCell(t, america, "us-1:1")
	node, fleetArguments := america.Nodes[0], america.Nodes[0].Arguments
	node.Arguments = nil
	require.NoError(t, america.Start(t.Context()))
	waitForGrant(t, america, 0)
	america.Kill()
	node.Arguments = fleetArguments
	require.NoError(t, america.Start(t.Context()))
	// The cell has a key of its own, and under that a term for its name.
	harness.WaitUntil(t, func(c *assert.CollectT) {
		token, _ := postWithGrant(c, america, "")
		require.Equal(c, "america", token.Cell)
	})
	require.NoError(t, europe.Start(t.Context()))
	runCommand(t, europe, 0, "cells", "init")
	waitForReply(t, america, "us-2:1", "200")
	require.Equal(t, waitForGrant(t, europe, 0).FleetID, waitForGrant(t, america, 0).FleetID)
}

func TestCellThatCannotRegisterIsUnchecked(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	prepareStandaloneCell(t, fleet.Cells[1], "us-1:1")
	require.NoError(t, fleet.Cells[1].Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Regexp(c, `america +unchecked +directory-unreachable`, runCommand(t, fleet.Cells[0], 0, "status", "--fleet"))
	})
}

func TestEveryCellHasJoinedOnceTheFleetIsInitialized(t *testing.T) {
	fleet, _ := startFleet(t, regions, localcell.Options{NodeCount: 1})
	for _, cell := range fleet.Cells {
		eraseNodes(t, cell.Nodes[0])
	}
	for _, cell := range fleet.Cells {
		require.NoError(t, cell.Start(t.Context()))
	}
	require.NoError(t, fleet.Cells[0].InitializeFleet(t.Context()))
	for _, cell := range fleet.Cells {
		status, err := cell.Nodes[0].Client.Status(t.Context())
		require.NoError(t, err)
		require.False(t, status.AwaitsDirectory, "cell %s", status.Cell)
	}
}
