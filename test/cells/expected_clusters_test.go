package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// The home of the cluster is america, and its pin is spare.
func TestExpectedClusterPagesUntilItReportsAtItsPin(t *testing.T) {
	for index, resolution := range map[int]string{1: "moved", 2: "cleared"} {
		t.Run(regions[index].Name, func(t *testing.T) {
			fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
			cell := fleet.Cells[index]
			runCommand(t, cell, 0, "cells", "pin", "ap-*", "spare")
			const document = "{expected_clusters: [ap-1], incidents: {unchecked_after: 1s, resolve_after: 1s}}"
			runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", document))
			harness.WaitUntil(t, func(c *assert.CollectT) {
				require.Contains(c, runCommand(t, cell, 0, "incidents"), "ap-1:0:cluster-unchecked")
			})
			runCommand(t, cell, 3, "status", "--fleet", "--exit-code")

			sendViolations(t, operator, "ap-1:1")
			waitForReply(t, fleet.Cells[1], "ap-1:1", "owned by cell spare")
			harness.WaitUntil(t, func(c *assert.CollectT) {
				require.Equal(c, 200, fetchStatusCode(c, fleet.Cells[2], "POST", "/v1/actions", `{"cluster":"ap-1","version":1,"heartbeat":{}}`))
				require.Contains(c, runCommand(t, cell, 0, "incidents", "--resolved", "-o", "json"), `"resolution":"`+resolution+`"`)
			})
		})
	}
}
