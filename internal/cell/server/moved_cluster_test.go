package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestFleetStatusListsAMovedClusterOfAnUnreachableCell(t *testing.T) {
	former, owner := startCellsAfterMove(t)
	refuseConnections(t, owner)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := former.client.FleetStatus(t.Context())
		require.NoError(c, err)
		require.Len(c, status.Clusters, 1)
		listed := status.Clusters[0]
		require.Equal(c, []any{"c2", "eu-1", api.ReasonCellUnreachable}, []any{listed.Cell, listed.Cluster, listed.Reason})
	}, time.Minute, 10*time.Millisecond)
}

func TestConsoleNamesWhatOtherCellsHave(t *testing.T) {
	former, owner := startCellsAfterMove(t)
	waitForViewText(t, former, "/console/overview", "This cell checks no cluster. This page covers only cell c1, and not the 1 cluster of other cells.")
	for _, path := range []string{"/console/alerts/eu-1:5", "/console/incidents/eu-1:5:node-overcommit"} {
		require.Contains(t, waitForViewText(t, former, path, "owned by cell c2"), "console at "+owner.URL)
	}
	waitForViewText(t, owner, "/console/alerts?cluster=eu-1", "also lists the alerts of its former cells")
	waitForViewText(t, owner, "/console/incidents?cluster=eu-1&resolved=true", "also lists those of its former cells")

	former.checkActions(t, `{"cluster":"eu-2","version":1,"put_node":{"name":"n"}}`)
	waitForViewText(t, former, "/console/incidents?tenant=acme", "Nothing in this cell has that name")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		former.postActions(`{"cluster":"eu-2","version":1,"heartbeat":{}}`)
		require.Contains(c, former.sendRequest("GET /console/overview", nil).body, `"banner note" role="status">1 cluster current. 0 open incidents. This page covers`)
		require.Contains(c, former.sendRequest("GET /console/overview?cluster=eu-2", nil).body, `"banner healthy"`)
	}, time.Minute, 10*time.Millisecond)
}
