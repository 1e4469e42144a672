package cells_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCellThatHasMissedAnAdditionTakesNoClusterOfTheAddedCell(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	directory, home := fleet.Cells[0], fleet.Cells[1]
	waitForGrant(t, home, 0)
	sendViolations(t, operator, "us-known:1")
	added, err := fleet.StartCell(t.Context(), "added")
	require.NoError(t, err)
	prepareStandaloneCell(t, added, "us-1:1")
	require.NoError(t, added.Start(t.Context()))
	home.Kill()
	require.Contains(t, runCommand(t, directory, 2, "cells", "add", "added", added.URLs()[0]), "has yet to learn")

	directory.Kill()
	require.NoError(t, home.Start(t.Context()))
	waitForReply(t, home, "us-1:2", "the new cluster us-1 waits for the directory")
	waitForReply(t, home, "us-known:2", "200")

	require.NoError(t, directory.Start(t.Context()))
	waitForReply(t, home, "us-1:2", "owned by cell added")
	runCommand(t, directory, 0, "cells", "add", "added", added.URLs()[0])
	waitForReply(t, added, "us-1:2", "200")
}

func TestDeletedClusterReturnsOnlyWithARecordInTheDirectory(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	directory, america := fleet.Cells[0], fleet.Cells[1]
	waitForGrant(t, america, 0)
	sendViolations(t, operator, "eu-1:1", "us-1:1")
	runCommand(t, directory, 0, "clusters", "delete", "eu-1", "--yes")
	runCommand(t, america, 0, "clusters", "delete", "us-1", "--yes")
	backupPath := backUpCell(t, america)
	moveCluster(t, operator, "eu-1", "america")
	ids := []string{"eu-1@2:1", "us-1@2:1"}
	directory.Kill()
	for _, id := range ids {
		waitForReply(t, america, id, "waits for the directory")
	}

	require.NoError(t, directory.Start(t.Context()))
	for _, id := range ids {
		waitForReply(t, america, id, "200")
	}
	directory.Kill()
	waitForReply(t, america, "eu-1@2:2", "200")
	restoreCell(t, america, backupPath)
	require.NoError(t, directory.Start(t.Context()))
	waitForFleetStatus(t, directory, `(?s)america +eu-1 +unchecked.*america +us-1 +unchecked`)
}

func TestFleetStatusShowsACellThatCannotSynchronize(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1, Secure: true})
	america := fleet.Cells[1]
	america.Kill()
	america.Nodes[0].Arguments = slices.Concat(america.Nodes[0].Arguments, []string{"--fleet-token-file", harness.WriteFile(t, "token", "revoked")})
	require.NoError(t, america.Start(t.Context()))
	waitForFleetStatus(t, fleet.Cells[0], `america.*directory-unreachable`)
}
