package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

const expectingConfig = "{expected_clusters: [ap-1], incidents: {unchecked_after: 1s, resolve_after: 1s}}"

// startExpectingFleet waits until the cells at indexes have paged for ap-1, whose home is america and whose pin is spare.
func startExpectingFleet(t *testing.T, indexes ...int) *localcell.Fleet {
	fleet, _ := startFleet(t, regions, localcell.Options{NodeCount: 1})
	runCommand(t, fleet.Cells[1], 0, "cells", "pin", "ap-*", "spare")
	for _, index := range indexes {
		runCommand(t, fleet.Cells[index], 0, "config", "apply", harness.WriteFile(t, "config.yaml", expectingConfig))
		harness.WaitUntil(t, func(c *assert.CollectT) {
			require.Contains(c, runCommand(t, fleet.Cells[index], 0, "incidents"), "ap-1:0:cluster-unchecked")
		})
	}
	runCommand(t, fleet.Cells[0], 3, "status", "--fleet", "--exit-code")
	return fleet
}

func TestExpectedClusterPagesUntilItReportsAtItsPin(t *testing.T) {
	fleet := startExpectingFleet(t, 1, 2)
	sendViolations(t, newClient(t, fleet.Cells[1]), "ap-1:1")
	require.Contains(t, postViolation(t, fleet.Cells[1], "ap-1:1"), "owned by cell spare")
	for index, resolution := range map[int]string{1: "moved", 2: "cleared"} {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			require.Equal(c, 200, fetchStatusCode(c, fleet.Cells[2], "POST", "/v1/actions", `{"cluster":"ap-1","version":1,"heartbeat":{}}`))
			require.Contains(c, runCommand(t, fleet.Cells[index], 0, "incidents", "--resolved", "-o", "json"), `"resolution":"`+resolution+`"`)
		})
	}
}

func TestUnreportedClusterGoesToNoCellThatDoesNotExpectIt(t *testing.T) {
	america := startExpectingFleet(t, 1).Cells[1]
	_, err := newClient(t, america).MoveCluster(t.Context(), "ap-1", "spare")
	require.ErrorContains(t, err, "expected_clusters")
	require.Contains(t, postViolation(t, america, "ap-1:1"), `200 {"acknowledged":1}`)
	moveCluster(t, newClient(t, america), "ap-1", "spare")
}

func TestUnreportedClusterGoesToTheCellThatExpectsIt(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	added := startAndAddCell(t, fleet, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	sendViolations(t, operator, "eu-1:1")
	moveCluster(t, operator, "eu-1", "added") // The home america then has less load.
	runCommand(t, added, 0, "config", "apply", harness.WriteFile(t, "config.yaml", expectingConfig))
	_, err := operator.MoveCluster(t.Context(), "ap-1", "europe")
	require.ErrorContains(t, err, "expected_clusters")
	require.Contains(t, postViolation(t, fleet.Cells[1], "ap-1:1"), "owned by cell added")
}

func TestDedicatedCellGetsNoUnpinnedClusterThatItExpects(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	require.NoError(t, startAndAddCell(t, fleet, "added").WaitUntilConfirmed(t.Context()))
	runCommand(t, fleet.Cells[2], 0, "config", "apply", harness.WriteFile(t, "config.yaml", expectingConfig))
	sendViolations(t, operator, "ap-1:1")
	require.Regexp(t, "owned by cell (america|added)", postViolation(t, fleet.Cells[2], "ap-1:1"))
}
