package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestOwnerListsTheHistoryOfAMovedCluster(t *testing.T) {
	t.Parallel()
	const incidentID = "eu-1:2:node-overcommit"
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	former, owner := fleet.Cells[0], fleet.Cells[1]
	runCommand(t, former, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "incidents: {resolve_after: 1s}"))
	checkBodies(t, operator, "eu-1", 1, formatGPUNode("n"), formatGPUPod("excess", "a", "n", 9), `"unbind":{"pod":"excess"}`)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NoError(c, operator.Send(t.Context(), []action.Action{{Cluster: "eu-1", Version: 3, Body: &action.Heartbeat{}}}))
		incident, err := operator.Incident(t.Context(), incidentID)
		require.NoError(c, err)
		require.NotEmpty(c, incident.Resolution)
	})
	moveCluster(t, operator, "eu-1", "america")
	require.Contains(t, runCommand(t, former, 0, "alerts", "--cluster", "eu-1"), "eu-1:2")
	require.Contains(t, runCommand(t, owner, 0, "alerts", "--cluster", "eu-1"), "eu-1:2")
	require.Contains(t, runCommand(t, owner, 0, "incidents", "--resolved", "--cluster", "eu-1"), incidentID)
	require.Contains(t, runCommand(t, owner, 0, "incidents", "report", incidentID), incidentID)
	require.Contains(t, runCommand(t, owner, 2, "incidents", "report", "eu-1:9:node-overcommit"), "404")

	former.Kill()
	require.Contains(t, runCommand(t, owner, 3, "alerts", "--cluster", "eu-1"), "The alerts of cell europe are unavailable")
	require.Contains(t, runCommand(t, owner, 3, "incidents", "--resolved", "--cluster", "eu-1"), "cell europe")
}
