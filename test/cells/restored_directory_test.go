package cells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

// requireLastingRefusal gives cell several synchronizations in which to accept id wrongly.
func requireLastingRefusal(t *testing.T, cell *localcell.Cell, id, expected string) {
	t.Helper()
	time.Sleep(6 * fleet.ReconcileInterval)
	waitForReply(t, cell, id, expected)
}

func startAndAddCell(t *testing.T, running *localcell.Fleet, name string) *localcell.Cell {
	added, err := running.StartCell(t.Context(), name)
	require.NoError(t, err)
	runCommand(t, running.Cells[0], 0, "cells", "add", name, added.URLs()[0])
	return added
}

// startGrownFleet returns the cells c1 and added, and a backup of c1 from before the addition. The cluster late is in added.
func startGrownFleet(t *testing.T) (directory, added *localcell.Cell, backupPath string) {
	running, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory = running.Cells[0]
	backupPath = backUpCell(t, directory)
	added = startAndAddCell(t, running, "added")
	// A restored directory must find the added cell without the file.
	require.NoError(t, cellmap.WriteFile(running.CellMapFile, running.CellMap.Cells[:1]))
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	moveCluster(t, operator, "late", "added")
	sendViolations(t, operator, "late:1")
	return directory, added, backupPath
}

func TestRestoredDirectoryWaitsForAnAddedCellThatIsDown(t *testing.T) {
	directory, added, backupPath := startGrownFleet(t)
	runCommand(t, added, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", "retired_clusters: [lost]"))
	added.Kill()
	restoreCell(t, directory, backupPath)
	requireLastingRefusal(t, directory, "late:2", "cells confirm")
	require.Contains(t, runCommand(t, directory, 2, "cells", "confirm", "c1", "added"), `no cell "added"`)
	// This edit reuses the revision of the addition.
	runCommand(t, directory, 0, "cells", "add", "c1", directory.URLs()[0])

	require.NoError(t, added.Start(t.Context()))
	waitForReply(t, directory, "late:2", "owned by cell added")
	require.Contains(t, runCommand(t, directory, 0, "config", "get"), "lost")
}

func TestFleetConfigurationAfterARestoreReachesAnAddedCell(t *testing.T) {
	directory, added, backupPath := startGrownFleet(t)
	waitForFleetAlerts(t, newClient(t, added), "", api.AlertQuery{}, "late:1")
	runCommand(t, added, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", "rules: {unknown-device: {mode: 'off'}}\nretired_clusters: [lost]"))
	added.Kill()
	restoreCell(t, directory, backupPath)
	requireLastingRefusal(t, directory, "late:2", "cells confirm")
	// This document would take the revision that the added cell has already.
	path := harness.WriteFile(t, "config.yaml", "retired_clusters: [latest]")
	require.Contains(t, runCommand(t, directory, 2, "config", "apply", "--fleet", path), "cells confirm")

	require.NoError(t, added.Start(t.Context()))
	require.NoError(t, directory.WaitUntilConfirmed(t.Context()))
	runCommand(t, directory, 0, "config", "apply", "--fleet", path)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, added, 0, "config", "get"), "latest") })
	require.Contains(t, sendAndGetAlert(t, newClient(t, directory), "late:2").Rules, api.RuleUnknownDevice)
}

func TestRestoredDirectoryLearnsOfAnAddedCellThatIsRestoredToo(t *testing.T) {
	directory, added, backupPath := startGrownFleet(t)
	addedBackupPath := backUpCell(t, added)
	added.Kill()
	restoreCell(t, directory, backupPath)
	restoreCell(t, added, addedBackupPath)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, directory, 0, "cells", "list"), "added") })
	requireLastingRefusal(t, directory, "late:2", "cells confirm")
	require.Contains(t, runCommand(t, directory, 2, "cells", "confirm", "c1"), "also has cell added")
	require.Contains(t, runCommand(t, directory, 2, "cells", "confirm", "c1", "--drained", "added"), "still answers")

	runCommand(t, added, 0, "cells", "confirm", "c1", "added")
	waitForReply(t, directory, "late:2", "owned by cell added")
	waitForReply(t, added, "late:2", "200")
}

func TestRestoredFleetOfOneServesOnceConfirmed(t *testing.T) {
	running, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory := running.Cells[0]
	sendViolations(t, operator, "kept:1")
	restoreCell(t, directory, backUpCell(t, directory))
	for range 2 {
		runCommand(t, directory, 0, "cells", "confirm", "c1")
		waitForReply(t, directory, "kept:2", "200")
	}
}

func TestAddedCellWaitsUntilEveryCellListsIt(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	running.Cells[1].Kill()
	added := startAndAddCell(t, running, "added")
	requireLastingRefusal(t, added, "eu-1:1", "waits for the directory")
	require.NoError(t, running.Cells[1].Start(t.Context()))
	waitForReply(t, added, "eu-1:1", "owned by cell europe")
}

func TestDirectoryRestoredFromBeforeADrainTakesTheDrainedClusters(t *testing.T) {
	directory, added, _ := startGrownFleet(t)
	backupPath := backUpCell(t, directory)
	runCommand(t, directory, 0, "cells", "drain", "added")
	added.Kill()
	restoreCell(t, directory, backupPath)

	runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Regexp(c, `late +unchecked`, runCommand(t, directory, 0, "status")) })
	operator := newClient(t, directory)
	sendViolations(t, operator, "late:1", "late:2")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		verdicts, err := operator.Verdicts(t.Context(), "late", 1, 2)
		require.NoError(c, err)
		require.Len(c, verdicts, 2)
	})
}
