package cells_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

func TestOpenBugSecondRestoreRepeatsAnAlert(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	america, spare := fleet.Cells[1], fleet.Cells[2]
	sendAndGetAlert(t, operator, "us-1:1")
	backupPath := backUpCell(t, america)
	moveCluster(t, operator, "us-1", "spare")
	emptied := map[string]*localcell.Cell{"america": america, "spare": spare}
	if *isControl {
		delete(emptied, "spare")
	}
	for _, cell := range emptied {
		eraseNodes(t, cell.Nodes...)
	}
	for name, cell := range emptied {
		require.NoError(t, cell.Start(t.Context()))
		runCommand(t, fleet.Cells[0], 0, "cells", "add", name, cell.URLs()[0])
	}
	sendViolations(t, operator, "us-1:1")
	sendAndGetAlert(t, operator, "us-1:2")
	restoreCell(t, america, backupPath)
	require.NoError(t, america.WaitUntilConfirmed(t.Context()))
	expected := []string{"us-1:1", "us-1:1", "us-1:2"}
	if *isControl {
		expected = expected[1:]
	}
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, expected...)
	skipExpectedFailure(t, !*isControl, "the fleet's feed has the alert us-1:1 twice")
}
