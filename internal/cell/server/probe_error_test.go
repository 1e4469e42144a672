package server

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/fleet"
)

// The summary of cell-unreachable has the first 300 bytes of this error.
func TestProbeErrorStartsWithItsCause(t *testing.T) {
	cells := startCells(t, 2)
	refuseConnections(t, cells[1])
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cells[0].handler.fleetView.GetReport(ctx, "c2", &fleet.Digest{})
		require.Error(c, err)
		require.Contains(c, fmt.Sprintf("%.300s", err), "connection refused")
	}, 20*time.Second, 10*time.Millisecond)
}
