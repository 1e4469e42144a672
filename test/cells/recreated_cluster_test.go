package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestRestoreListsADeletedClusterOnlyIfItWasCreatedAgain(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	sendViolations(t, operator, "us-1:1", "us-deleted:1", "eu-1:1", "eu-deleted:1")
	for name, owner := range map[string]*localcell.Cell{"us-1": america, "us-deleted": america, "eu-1": europe, "eu-deleted": europe} {
		runCommand(t, owner, 0, "clusters", "delete", name, "--yes")
	}
	moveCluster(t, operator, "eu-1", "america")
	backupPath := backUpCell(t, america)
	moveCluster(t, operator, "eu-deleted", "america")
	sendViolations(t, operator, "us-1@2:1", "eu-1@2:1")
	directory := newClient(t, europe)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var cellMap api.CellMap
		require.NoError(c, directory.Call(t.Context(), "GET", "/v1/cells", nil, &cellMap))
		require.Equal(c, []uint64{1, 3}, []uint64{cellMap.Moves["us-1"].Generation, cellMap.Moves["eu-1"].Generation})
	})
	sendViolations(t, operator, "us-1@2:2", "eu-1@2:2")

	restoreCell(t, america, backupPath)
	waitForFleetStatus(t, europe, `(?s)america +eu-1 +unchecked.*america +us-1 +unchecked`)
	require.NotContains(t, runCommand(t, europe, 3, "status", "--fleet", "--exit-code"), "-deleted")
	waitForReply(t, america, "us-1@2:1", "200")
	waitForReply(t, america, "eu-1@2:1", "200")
	runCommand(t, america, 0, "clusters", "delete", "us-1", "--yes")
	require.NotContains(t, runCommand(t, america, 0, "status"), "us-1")
	moveCluster(t, operator, "eu-1", "europe")
}

func TestRestoredCellRefusesTheDeletedEpochOfAClusterThatArrivedLater(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	europe, america, spare := fleet.Cells[0], fleet.Cells[1], fleet.Cells[2]
	sendViolations(t, operator, "eu-1:1", "eu-recreated:1")
	sendAndGetAlert(t, operator, "us-1:1")
	backupPath := backUpCell(t, america)
	moveCluster(t, operator, "us-1", "europe")
	for _, name := range []string{"eu-1", "eu-recreated", "us-1"} {
		runCommand(t, europe, 0, "clusters", "delete", name, "--yes")
		moveCluster(t, operator, name, "america")
	}
	sendViolations(t, operator, "eu-recreated@2:1")
	waitForReply(t, europe, "eu-recreated@2:1", `"recreated":true`)

	restoreCell(t, america, backupPath)
	waitForReply(t, america, "eu-1:2", "send to eu-1@2")
	waitForReply(t, america, "eu-recreated:2", "send to eu-recreated@2")
	waitForReply(t, america, "eu-recreated@2:1", "200")
	// The backup has the ledger of us-1, so the restore undoes its deletion.
	waitForReply(t, america, "us-1:2", "200")
	lease, err := operator.SwapLease(t.Context(), "eu-1", api.Lease{Holder: "agent"})
	require.NoError(t, err)
	require.Equal(t, 1, lease.DeletedEpoch)

	america.Kill()
	require.NoError(t, america.Start(t.Context()))
	waitForReply(t, america, "eu-1:2", "send to eu-1@2")
	moveCluster(t, operator, "eu-1", "spare")
	waitForReply(t, spare, "eu-1:2", "send to eu-1@2")
	sendAndGetAlert(t, operator, "eu-1@2:1")
}

func TestConfirmedDrainKeepsADeletedEpochRefused(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory := fleet.Cells[0]
	added := startAndAddCell(t, fleet, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	runCommand(t, directory, 0, "cells", "pin", "eu-1", "added")
	sendViolations(t, operator, "eu-1:1")
	runCommand(t, added, 0, "clusters", "delete", "eu-1", "--yes")
	sendViolations(t, operator, "eu-1@2:1")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := operator.CellMap(t.Context())
		require.NoError(c, err)
		require.True(c, cellMap.Moves["eu-1"].Recreated)
	})
	added.Kill()
	restoreCell(t, directory, backUpCell(t, directory))
	runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
	waitForReply(t, directory, "eu-1@2:1", "200")
	require.Contains(t, postViolation(t, directory, "eu-1:2"), "send to eu-1@2")
}

func TestFleetStatusOmitsDeletedClustersOfAnUnreachableCell(t *testing.T) {
	t.Parallel()
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	sendViolations(t, operator, "us-1:1", "us-deleted:1", "eu-deleted:1")
	moveCluster(t, operator, "eu-deleted", "america")
	for _, name := range []string{"us-deleted", "eu-deleted"} {
		runCommand(t, america, 0, "clusters", "delete", name, "--yes")
	}
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var cellMap api.CellMap
		require.NoError(c, newClient(t, europe).Call(t.Context(), "GET", "/v1/cells", nil, &cellMap))
		require.True(c, cellMap.Moves["eu-deleted"].Done)
	})
	waitForFleetStatus(t, europe, `america +current`)

	america.Kill()
	status := runCommand(t, europe, 3, "status", "--fleet", "--exit-code")
	require.Contains(t, status, "us-1")
	require.NotContains(t, status, "-deleted")
}
