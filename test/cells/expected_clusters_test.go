package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

const expectingConfig = "{expected_clusters: [ap-1], incidents: {unchecked_after: 1s, resolve_after: 1s}}"

// startExpectingFleet applies the configuration at the dedicated cell spare, and waits until the home america pages for ap-1.
func startExpectingFleet(t *testing.T) (*localcell.Fleet, *client.Client) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	runCommand(t, fleet.Cells[2], 0, "config", "apply", harness.WriteFile(t, "config.yaml", expectingConfig))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, fleet.Cells[1], 0, "incidents"), "ap-1:0:cluster-unchecked")
	})
	runCommand(t, fleet.Cells[0], 3, "status", "--fleet", "--exit-code")
	return fleet, operator
}

func TestExpectedClusterPagesUntilItReportsAtItsPin(t *testing.T) {
	fleet, _ := startExpectingFleet(t)
	runCommand(t, fleet.Cells[1], 0, "cells", "pin", "ap-*", "spare")
	sendViolations(t, newClient(t, fleet.Cells[1]), "ap-1:1")
	require.Contains(t, postViolation(t, fleet.Cells[1], "ap-1:1"), "owned by cell spare")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, fleet.Cells[1], 0, "incidents", "--resolved", "-o", "json"), `"resolution":"moved"`)
	})
}

func TestExpectedClusterStaysListedOnceItsSourceTakesALease(t *testing.T) {
	fleet, operator := startExpectingFleet(t)
	_, err := operator.SwapLease(t.Context(), "ap-1", api.Lease{Holder: "agent"})
	require.NoError(t, err)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := operator.CellMap(t.Context())
		require.NoError(c, err)
		require.Contains(c, cellMap.Moves, "ap-1")
	})
	waitForFleetStatus(t, fleet.Cells[1], `america +ap-1 +unchecked`)
}
