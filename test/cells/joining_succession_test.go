package cells_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestAddedCellThatHasYetToJoinFindsTheNewDirectory(t *testing.T) {
	t.Parallel()
	for _, isDownAtTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("down at the takeover: ", isDownAtTakeover), func(t *testing.T) {
			running, _ := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{NodeCount: 1, Secure: true})
			successor := running.Cells[1]
			successor.Kill() // An added cell joins only once every cell has learned of it.
			added := startAndAddCell(t, running, "added")
			added.Kill()
			require.NoError(t, successor.Start(t.Context()))
			harness.WaitUntil(t, func(c *assert.CollectT) {
				cellMap, err := successor.Nodes[0].Client.CellMap(t.Context())
				require.NoError(c, err)
				require.Len(c, cellMap.Cells, 3)
			})
			backupPath := backUpCell(t, running.Cells[0])
			running.Cells[0].Kill()
			if !isDownAtTakeover {
				require.NoError(t, added.Start(t.Context()))
			}
			operator := newClient(t, successor)
			require.NoError(t, operator.ChangeCell(t.Context(), "c2", api.CellChange{ReplacesDirectory: "c1"}))
			if isDownAtTakeover {
				require.NoError(t, added.Start(t.Context()))
			}
			restoreCell(t, running.Cells[0], backupPath)
			require.NoError(t, running.Cells[0].WaitUntilConfirmed(t.Context()))
			harness.WaitUntil(t, func(c *assert.CollectT) {
				_, err := operator.GetPlan(t.Context())
				require.NoError(c, err)
			})
			moveCluster(t, operator, "late", "added")
			sendViolations(t, operator, "late:1")
		})
	}
}
