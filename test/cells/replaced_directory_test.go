package cells_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func restoreAtNewAddresses(t *testing.T, original *localcell.Cell) *localcell.Cell {
	restored, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1, Arguments: original.Nodes[0].Arguments})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restored.Close()) })
	waitForGrant(t, original, 0)
	restoreCell(t, restored, backUpCell(t, original))
	return restored
}

func TestRestoredDirectoryIsNotConfirmedOnceTheOriginalHasReturned(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	original := fleet.Cells[0]
	restored := restoreAtNewAddresses(t, original)
	original.Kill()
	runCommand(t, restored, 0, "cells", "add", "c1", restored.URLs()[0])
	restored.Kill()
	require.NoError(t, restored.Start(t.Context()))
	require.NoError(t, original.Start(t.Context()))
	waitForReply(t, original, "eu-1:1", "200")

	require.Contains(t, runCommand(t, restored, 2, "cells", "confirm", "c1"), "stop its nodes first")
	require.Contains(t, runCommand(t, restored, 2, "cells", "add", "c1", restored.URLs()[0]), "stop its nodes first")
	waitForReply(t, restored, "eu-1:1", "503")

	original.Kill()
	runCommand(t, restored, 0, "cells", "confirm", "c1")
	waitForReply(t, restored, "eu-1:1", "200")
}

func TestReplacedDirectoryStopsServingOnceItReachesAnotherCell(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	original, america := fleet.Cells[0], fleet.Cells[1]
	sendViolations(t, operator, "eu-1:1")
	restored := restoreAtNewAddresses(t, original)
	original.Kill()
	runCommand(t, restored, 0, "cells", "add", "europe", restored.URLs()[0])
	path, cells := filepath.Join(t.TempDir(), "cells.yaml"), slices.Clone(fleet.CellMap.Cells)
	cells[0].Servers = restored.URLs()
	require.NoError(t, cellmap.WriteFile(path, cells))
	america.Kill()
	america.Nodes[0].Arguments = slices.Concat(america.Nodes[0].Arguments, []string{"--cell-map", path})
	require.NoError(t, america.Start(t.Context()))
	waitForNewAddresses := func(cell *localcell.Cell) {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			cellMap, err := cell.Nodes[0].Client.CellMap(t.Context())
			require.NoError(c, err)
			require.NotZero(c, cellMap.Revision)
			require.Equal(c, restored.URLs(), cellMap.Cells[0].Servers)
		})
	}
	waitForNewAddresses(america)

	for range 2 {
		require.NoError(t, original.Start(t.Context()))
		waitForReply(t, original, "eu-1:2", replacedMessage)
		waitForReply(t, restored, "eu-1:2", "200")
		waitForReply(t, america, "us-1:1", "200")
		original.Kill()
	}
}

func TestReplacedDirectoryWithoutAnotherCellLearnsOfItsSuccessor(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	original := fleet.Cells[0]
	restored := restoreAtNewAddresses(t, original)
	original.Kill()
	runCommand(t, restored, 0, "cells", "add", "c1", restored.URLs()[0])
	runCommand(t, restored, 0, "cells", "confirm", "c1")
	waitForReply(t, restored, "eu-1:1", "200")

	require.NoError(t, original.Start(t.Context()))
	waitForReply(t, original, "eu-1:1", replacedMessage)
	restored.Kill()
	original.Kill()
	require.NoError(t, original.Start(t.Context()))
	requireLastingRefusal(t, original, "eu-1:1", replacedMessage)
}

// The file of america lists only the former servers.
func TestDirectoryAnnouncesItsNewServers(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	original, america := fleet.Cells[0], fleet.Cells[1]
	restored := restoreAtNewAddresses(t, original)
	original.Kill()
	runCommand(t, restored, 0, "cells", "add", "europe", restored.URLs()[0])
	require.NoError(t, restored.WaitUntilConfirmed(t.Context()))
	runCommand(t, restored, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", "retired_clusters: [later]"))
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, america, 0, "config", "get"), "later") })
}
