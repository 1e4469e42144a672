package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitForViewText returns the first reply to a GET of path that contains expected. A view of a busy node can lack any part.
func waitForViewText(t *testing.T, s *testServer, path, expected string, headers ...string) (body string) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		body = s.sendRequest("GET "+path, nil, headers...).body
		require.Contains(c, body, expected)
	}, time.Minute, 10*time.Millisecond)
	return body
}

// startCellsAfterMove returns two cells. The cluster eu-1 has raised the alert eu-1:5 of acme in former, and has moved to owner.
func startCellsAfterMove(t *testing.T) (former, owner *testServer) {
	cells := startCells(t, 2)
	cells[0].checkActions(t, twoTenants)
	_, err := cells[0].client.MoveCluster(t.Context(), "eu-1", "c2")
	require.NoError(t, err)
	waitForViewText(t, cells[1], "/v1/incidents", "eu-1:5:node-overcommit")
	return cells[0], cells[1]
}

func refuseConnections(t *testing.T, s *testServer) {
	require.NoError(t, s.Listener.Close())
	s.Config.SetKeepAlivesEnabled(false)
	s.CloseClientConnections()
}

func TestOpenBugTenantSeesItsOwnHolderAsTheLargest(t *testing.T) {
	f := startScopedFleet(t)
	body := waitForViewText(t, f.cells[0], "/console/overview?cluster=eu-1&node=shared-node", "3 holders, the largest:", "Authorization", "Bearer "+f.secrets["birch"])
	require.Regexp(t, `the largest: [^;<]*birch-pod\b`, body)
	t.Skip("expected failure: the view calls the tenant's own holder the largest")
}

func TestOpenBugMistypedFilters(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, twoTenants)
	holdersPath := "/console/holders?cluster=eu-1&at=" + s.node.GetCellTime().UTC().Format(time.RFC3339Nano)
	waitForViewText(t, s, holdersPath+"&node=typo", "has no node named")
	require.NotContains(t, waitForViewText(t, s, holdersPath+"&pool=typo", "The ledger has no holder there"), "named &#34;typo")
	requireReply(t, s.sendRequest("GET /console/incidents?rule=typo", nil), http.StatusBadRequest, `"error"`)
	t.Skip("expected failure: an unknown pool gets no warning, and an unknown rule no page")
}

func TestLargeStormMatchesOnlyItsNodes(t *testing.T) {
	s := startServer(t, Options{})
	var nodes, binds []string
	for index := range 1290 {
		nodes = append(nodes, fmt.Sprintf(`{"put_node":{"name":"n%d","capacity":{"cpu":1}}}`, index))
		binds = append(binds, fmt.Sprintf(`{"bind":{"pod":"p%[1]d","namespace":"a","node":"n%[1]d","requests":{"cpu":2}}}`, index))
	}
	for index, changes := range [][]string{nodes, binds} {
		s.checkActions(t, fmt.Sprintf(`{"cluster":"eu-1","version":%d,"transaction":{"changes":[%s]}}`, index+1, strings.Join(changes, ",")))
	}
	for _, path := range []string{"/v1/incidents", "/v1/alerts", "/v1/findings"} {
		waitForViewText(t, s, path+"?cluster=eu-1&node=n999", "node-overcommit")
		require.NotContains(t, s.sendRequest("GET "+path+"?cluster=eu-1&node=healthy", nil).body, "node-overcommit")
	}
}
