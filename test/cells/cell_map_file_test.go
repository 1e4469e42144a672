package cells_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestFleetFormsFromAFileWithAnEmptyClusterList(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	cell := fleet.Cells[0]
	eraseNodes(t, cell.Nodes...)
	document := fmt.Sprintf("cells: [{name: c1, servers: ['%s'], clusters: [], default: true}]", cell.URLs()[0])
	require.NoError(t, os.WriteFile(fleet.CellMapFile, []byte(document), 0o600))
	require.NoError(t, cell.Start(t.Context()))
	requireLastingRefusal(t, cell, "eu-1:1", "cells init")
	runCommand(t, cell, 0, "cells", "init")
	runCommand(t, cell, 0, "cells", "init")
	waitForReply(t, cell, "eu-1:1", "200")
}

// An empty cell has no key, and so cannot verify the announcement of the directory.
func TestWaitingCellFindsTheDirectoryInItsCorrectedFile(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	original, america := fleet.Cells[0], fleet.Cells[1]
	path, cells := filepath.Join(t.TempDir(), "cells.yaml"), slices.Clone(fleet.CellMap.Cells)
	require.NoError(t, cellmap.WriteFile(path, cells))
	america.Nodes[0].Arguments = slices.Concat(america.Nodes[0].Arguments, []string{"--cell-map", path})
	relocated := restoreAtNewAddresses(t, original)
	original.Kill()
	runCommand(t, relocated, 0, "cells", "add", "europe", relocated.URLs()[0])
	require.NoError(t, relocated.WaitUntilConfirmed(t.Context()))

	eraseNodes(t, america.Nodes...)
	require.NoError(t, america.Start(t.Context()))
	requireLastingRefusal(t, america, "us-1:1", "waits for the directory")
	cells[0].Servers = relocated.URLs()
	require.NoError(t, cellmap.WriteFile(path, cells))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NoError(c, america.Nodes[0].Client.ChangeCell(t.Context(), "america", api.CellChange{Servers: america.URLs()}))
	})
	waitForReply(t, america, "us-1:1", "200")
}
