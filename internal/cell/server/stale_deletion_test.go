package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/node"
)

func TestDeletionWithTheGenerationBeforeAMoveIsRefused(t *testing.T) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, formatOvercommit("moved", 1))
	move, err := cells[0].client.MoveCluster(t.Context(), "moved", "c2")
	require.NoError(t, err)
	owner := cells[1].node.Node
	require.ErrorIs(t, owner.DeleteCluster(t.Context(), "moved", move.Generation-1), node.ErrRejected)
	for range 2 {
		require.NoError(t, owner.DeleteCluster(t.Context(), "moved", move.Generation))
	}
}
