package cells_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestTrialRestoreOfALaterBackupLeavesTheCellMap(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	europeBackupPath, americaBackupPath := backUpCell(t, europe), backUpCell(t, america)
	added := startAndAddCell(t, running, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	laterBackupPath := backUpCell(t, america)
	added.Kill()
	america.Kill()
	restoreCell(t, europe, europeBackupPath)
	restoreCell(t, america, americaBackupPath)
	runCommand(t, europe, 0, "cells", "confirm", "europe", "america")
	waitForReply(t, europe, "eu-1:1", "200")

	trial, err := running.StartCell(t.Context(), "trial")
	require.NoError(t, err)
	trial.Nodes[0].Arguments = america.Nodes[0].Arguments
	restoreCell(t, trial, laterBackupPath)
	time.Sleep(6 * fleet.ReconcileInterval)
	require.NotContains(t, runCommand(t, europe, 0, "cells", "list"), "added")
	waitForReply(t, europe, "eu-1:2", "200")
}

func TestRolledBackDirectoryTakesTheCellMapOfACellAtNewAddresses(t *testing.T) {
	running, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	sendAndGetAlert(t, operator, "eu-1:1")
	europe.Kill()
	diskCopy := t.TempDir()
	require.NoError(t, os.CopyFS(diskCopy, os.DirFS(europe.Nodes[0].DataDirectory)))
	require.NoError(t, europe.Start(t.Context()))
	backupPath := backUpCell(t, america)
	america.Kill()
	relocated, err := running.StartCell(t.Context(), "relocated")
	require.NoError(t, err)
	relocated.Nodes[0].Arguments = america.Nodes[0].Arguments
	restoreCell(t, relocated, backupPath)
	runCommand(t, europe, 0, "cells", "add", "america", relocated.URLs()[0])
	require.NoError(t, relocated.WaitUntilConfirmed(t.Context()))
	moveCluster(t, operator, "eu-1", "america")

	eraseNodes(t, europe.Nodes[0])
	require.NoError(t, os.CopyFS(europe.Nodes[0].DataDirectory, os.DirFS(diskCopy)))
	require.NoError(t, europe.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, postViolation(c, europe, "eu-1:1"), "owned by cell america")
	})
}
