package cells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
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
