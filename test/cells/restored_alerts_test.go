package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// sendAndGetAlert returns the alert of the action id.
func sendAndGetAlert(t *testing.T, operator *client.Client, id string) (alert api.Alert) {
	t.Helper()
	sendViolations(t, operator, id)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var err error
		alert, err = operator.Alert(t.Context(), id)
		require.NoError(c, err)
	})
	return alert
}

func TestRestoredCellRecoversTheAlertsOfAClusterThatHasLeft(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	sendAndGetAlert(t, operator, "us-1:1")
	backupPath := backUpCell(t, america)
	original := sendAndGetAlert(t, operator, "us-1:2")
	moveCluster(t, operator, "us-1", "spare")
	sendAndGetAlert(t, operator, "us-1:3")
	moveCluster(t, operator, "us-1", "europe")

	// The first backup lacks the alert twice, and the last has its recovery.
	for round := range 3 {
		if round == 2 {
			backupPath = backUpCell(t, america)
		}
		restoreCell(t, america, backupPath)
		sendViolations(t, operator, "us-1:2")
		waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "us-1:1", "us-1:3", "us-1:2")
	}
	recovered, err := newClient(t, europe).Alert(t.Context(), "us-1:2")
	require.NoError(t, err)
	require.NotEqual(t, original.Generation, recovered.Generation)
	require.Equal(t, original.Evidence, recovered.Evidence)

	runCommand(t, europe, 0, "cells", "drain", "america")
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "us-1:1", "us-1:3", "us-1:2")
}

func TestFleetListsAnAlertOnceThatARestoredCellRaisesAgain(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	europe, america, spare := fleet.Cells[0], fleet.Cells[1], fleet.Cells[2]
	sendAndGetAlert(t, operator, "us-1:1")
	backupPath := backUpCell(t, america)
	sendAndGetAlert(t, operator, "us-1:2")
	moveCluster(t, operator, "us-1", "spare")
	sendAndGetAlert(t, operator, "us-1:3")
	moveCluster(t, operator, "us-1", "america")
	// The cluster eu-1 arrives after the backup, and leaves again before its source sends.
	sendAndGetAlert(t, operator, "eu-1:1")
	moveCluster(t, operator, "eu-1", "america")

	spare.Kill()
	restoreCell(t, america, backupPath)
	require.NoError(t, america.WaitUntilConfirmed(t.Context()))
	requireLastingRefusal(t, america, "us-1:2", "503")
	require.NoError(t, spare.Start(t.Context()))
	moveCluster(t, operator, "eu-1", "spare")
	sendViolations(t, operator, "us-1:2", "us-1:3", "eu-1:1")
	sendAndGetAlert(t, operator, "us-1:4")
	sendAndGetAlert(t, operator, "eu-1:2")
	expected := []string{"us-1:1", "us-1:3", "eu-1:1", "us-1:2", "us-1:4", "eu-1:2"}
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, expected...)
	waitForFleetAlerts(t, operator, "", api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "us-1"}, Newest: 2}, "us-1:2", "us-1:4")
	own, err := newClient(t, america).Alerts(t.Context(), api.AlertQuery{})
	require.NoError(t, err)
	require.Len(t, own, 4)
	require.Equal(t, "spare", own[2].FirstRaisedIn)

	runCommand(t, europe, 0, "cells", "drain", "spare")
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, expected...)
}

func TestRestoredCellRecoversTheAlertsOfAClusterThatHasLeftAndWasDeleted(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	sendAndGetAlert(t, operator, "us-1:1")
	backupPath := backUpCell(t, america)
	sendAndGetAlert(t, operator, "us-1:2")
	moveCluster(t, operator, "us-1", "europe")
	runCommand(t, europe, 0, "clusters", "delete", "us-1", "--yes")
	for _, owner := range []string{"europe", "spare"} {
		moveCluster(t, operator, "us-1", owner)
		restoreCell(t, america, backupPath)
		waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "us-1:1", "us-1:2")
		require.NotContains(t, runCommand(t, europe, 0, "status", "--fleet"), "us-1")
	}
}
