package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func waitForFleetStatus(t *testing.T, cell *localcell.Cell, pattern string) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Regexp(c, pattern, runCommand(t, cell, 0, "status", "--fleet")) })
}

func TestClusterThatARestoreHasLostStaysListedAfterMoves(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	backupPath := backUpCell(t, america)
	sendViolations(t, operator, "us-1:1")
	// This publishes the assignment of us-1.
	require.NoError(t, newClient(t, america).Call(t.Context(), "POST", "/v1/directory/sync", struct{}{}, nil))
	restoreCell(t, america, backupPath)
	waitForFleetStatus(t, europe, `america +us-1 +unchecked`)

	moveCluster(t, operator, "us-1", "spare")
	require.Regexp(t, `spare +us-1 +unchecked`, runCommand(t, europe, 3, "status", "--fleet", "--exit-code"))
	moveCluster(t, operator, "us-1", "europe")
	require.Regexp(t, `europe +us-1 +unchecked`, runCommand(t, europe, 3, "status", "--fleet", "--exit-code"))

	sendViolations(t, operator, "us-1:1")
	moveCluster(t, operator, "us-1", "america")
	runCommand(t, america, 0, "clusters", "delete", "us-1", "--yes")
	for _, cell := range []string{"america", "spare", "europe"} {
		moveCluster(t, operator, "us-1", cell)
		require.NotContains(t, runCommand(t, europe, 0, "status", "--fleet", "--exit-code"), "us-1")
	}
}
