package cells_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestGroupIsFoundAfterItsFirstClusterHasMoved(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	// Incidents are grouped only once the cell has activated the feature, so the release continues until then.
	var group api.Incident
	clusterCount := 0
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var lines strings.Builder
		for range 3 {
			clusterCount++
			fmt.Fprintf(&lines, `{"cluster":"eu-%[1]d","version":1,"put_node":{"name":"node","capacity":{"cpu":1}}}
{"cluster":"eu-%[1]d","version":2,"actor":"scheduler","bind":{"pod":"pod","namespace":"default","node":"node","requests":{"cpu":2}}}
`, clusterCount)
		}
		actions, err := action.ParseJSONLines([]byte(lines.String()))
		require.NoError(c, err)
		require.NoError(c, operator.Send(t.Context(), actions))
		incidents, err := operator.Incidents(t.Context(), "", false)
		require.NoError(c, err)
		index := slices.IndexFunc(incidents, func(listed api.Incident) bool { return len(listed.Clusters) > 1 })
		require.GreaterOrEqual(c, index, 0)
		group = incidents[index]
	})
	firstCluster, _, _ := strings.Cut(group.ID, ":")
	moveCluster(t, operator, firstCluster, "america")

	require.Contains(t, runCommand(t, fleet.Cells[1], 0, "explain", group.ID), "across clusters")
	acknowledged, err := newClient(t, fleet.Cells[1]).AcknowledgeIncident(t.Context(), group.ID, "")
	require.NoError(t, err)
	require.NotNil(t, acknowledged.Acknowledged)
	_, err = operator.Incident(t.Context(), group.ID+"0")
	require.Equal(t, http.StatusNotFound, client.GetStatusCode(err), err)
}
