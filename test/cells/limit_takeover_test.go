package cells_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestFleetLimitPagesWhileTheDirectoryIsDown(t *testing.T) {
	t.Parallel()
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	runCommand(t, europe, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", "fleet_limits: [{name: gpus, resource: gpu, limit: 8, for: 15s}]"))
	sender := newClient(t, america)
	sendLines(t, sender, `{"cluster":"us-1","version":1,"put_namespace":{"name":"ns","tenant":"t"}}
{"cluster":"us-1","version":2,"put_node":{"name":"node","capacity":{"gpu":100}}}`)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, america, 0, "config", "get"), "gpus") })
	europe.Kill()
	sendLines(t, sender, `{"cluster":"us-1","version":3,"bind":{"pod":"p","namespace":"ns","node":"node","requests":{"gpu":12}}}`)
	listBreachIDs := func() (ids []string) {
		sendLines(t, sender, `{"cluster":"us-1","version":3,"heartbeat":{}}`)
		for _, word := range strings.Fields(runCommand(t, america, 0, "incidents")) {
			if strings.Contains(word, fmt.Sprintf(":%s:", api.IncidentFleetLimitExceeded)) {
				ids = append(ids, word)
			}
		}
		return ids
	}
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Len(c, listBreachIDs(), 1) })
	require.Regexp(t, "^cell:1:fleet-limit-exceeded:[0-9]+:america$", listBreachIDs()[0])

	// The directory finds the breach in the reply of cell america, and so does not page for it.
	require.NoError(t, europe.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var usage api.CellUsage
		getDocument(c, america, "/v1/usage", &usage)
		require.Equal(c, []api.LimitBreach{{Limit: "gpus", Tenant: "t"}}, usage.TakenOverBreaches)
	})
}

func getDocument(t require.TestingT, cell *localcell.Cell, path string, document any) {
	response, err := http.Get(cell.Nodes[0].URL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, json.NewDecoder(response.Body).Decode(document))
}
