package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestExpiryOfASilenceUnmutesAMovedCluster(t *testing.T) {
	t.Parallel()
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1, Secure: true})
	checkBodies(t, operator, "eu-1", 1, formatGPUNode("n"))
	checkBodies(t, operator, "us-1", 1, formatGPUNode("n"))
	silence, err := operator.AddSilence(t.Context(), api.SilenceRequest{IncidentFilter: api.IncidentFilter{Node: "n"}, Duration: "1h", Comment: "rollout"})
	require.NoError(t, err)
	moveCluster(t, operator, "eu-1", "america")
	require.Contains(t, runCommand(t, fleet.Cells[1], 0, "silences"), "node n in eu-1 (copy of "+silence.ID+")")
	waitForMuteState := func(cluster string, expected bool) {
		t.Helper()
		harness.WaitUntil(t, func(c *assert.CollectT) {
			incident, err := operator.Incident(t.Context(), cluster+":2:node-overcommit")
			require.NoError(c, err)
			require.Equal(c, expected, incident.Muted)
		})
	}
	checkBodies(t, operator, "eu-1", 2, formatGPUPod("excess", "a", "n", 9))
	checkBodies(t, operator, "us-1", 2, formatGPUPod("excess", "a", "n", 9))
	waitForMuteState("eu-1", true)
	waitForMuteState("us-1", false)
	runCommand(t, fleet.Cells[0], 0, "silences", "expire", silence.ID)
	waitForMuteState("eu-1", false)
}
