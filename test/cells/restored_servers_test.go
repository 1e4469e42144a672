package cells_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestDirectoryRestoredAtNewAddressesMergesTheCellMapOfACellThatWasDown(t *testing.T) {
	for _, counts := range []struct{ lostEdits, restoredEdits int }{{1, 1}, {2, 1}, {1, 2}} {
		t.Run(fmt.Sprintf("%+v", counts), func(t *testing.T) {
			fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
			original, america := fleet.Cells[0], fleet.Cells[1]
			backupPath := backUpCell(t, original)
			for range counts.lostEdits {
				runCommand(t, america, 0, "cells", "pin", "asia-*", "america")
			}
			harness.WaitUntil(t, func(c *assert.CollectT) {
				cellMap, err := america.Nodes[0].Client.CellMap(t.Context())
				require.NoError(c, err)
				require.EqualValues(c, 1+counts.lostEdits, cellMap.Revision)
			})
			america.Kill()
			original.Kill()

			restored, err := localcell.New(localcell.Options{
				Binary: harness.Binary, NodeCount: 1, ParentDirectory: fleet.Directory, Arguments: original.Nodes[0].Arguments,
			})
			require.NoError(t, err)
			fleet.Cells[0] = restored
			t.Cleanup(func() { require.NoError(t, original.Close()) })
			cells := slices.Clone(fleet.CellMap.Cells)
			cells[0].Servers = restored.URLs()
			require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, cells))
			restoreCell(t, restored, backupPath)
			for range counts.restoredEdits {
				runCommand(t, restored, 0, "cells", "add", "europe", restored.URLs()[0])
			}

			require.NoError(t, america.Start(t.Context()))
			harness.WaitUntil(t, func(c *assert.CollectT) {
				var cellMaps []api.CellMap
				for _, cell := range fleet.Cells {
					cellMap, err := cell.Nodes[0].Client.CellMap(t.Context())
					require.NoError(c, err)
					require.Equal(c, restored.URLs(), cellMap.Cells[0].Servers)
					require.Equal(c, "america", cellMap.Pins["asia-*"])
					cellMaps = append(cellMaps, cellMap)
				}
				require.Equal(c, cellMaps[0], cellMaps[1])
			})
			waitForReply(t, restored, "eu-1:1", "200")
		})
	}
}

func TestRestoredDirectoryTakesNewAddressesOnlyOnceTheOriginalHasStopped(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	original := fleet.Cells[0]
	restored, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1, Arguments: original.Nodes[0].Arguments})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restored.Close()) })
	restoreCell(t, restored, backUpCell(t, original))
	require.Contains(t, runCommand(t, restored, 2, "cells", "add", "europe", restored.URLs()[0]), "stop its nodes first")
	original.Kill()
	runCommand(t, restored, 0, "cells", "add", "europe", restored.URLs()[0])
	waitForReply(t, restored, "eu-1:1", "200")
}
