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

// waitForList returns the first reply to a GET of path that has status 200, since an error also lacks every item.
func waitForList(t *testing.T, s *testServer, path string, headers ...string) (body string) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		actual := s.sendRequest("GET "+path, nil, headers...)
		require.Equal(c, http.StatusOK, actual.code, actual.body)
		body = actual.body
	}, waitTimeout, pollInterval)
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

func TestTenantIsNotToldThatItsHolderIsTheLargest(t *testing.T) {
	const path = "/console/overview?cluster=eu-1&node=shared-node"
	f := startScopedFleet(t)
	body := waitForViewText(t, f.cells[0], path, "3 holders, ", "Authorization", "Bearer "+f.secrets["birch"])
	require.Regexp(t, `including yours: [^;<]*birch-pod\b`, body)
	require.NotContains(t, body, "the largest")
	waitForViewText(t, f.cells[0], path, "3 holders, the largest:", "Authorization", "Bearer "+f.secrets["admin"])
}

func TestConsoleExplainsMistypedFilters(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, `{"cluster":"eu-1","version":1,"put_pool":{"name":"n1/gpu","node":"n1","devices":[{"name":"gpu-0"}]}}
		{"cluster":"eu-1","version":2,"put_node":{"name":"n1","capacity":{"cpu":1}}}`)
	holdersPath := "/console/holders?cluster=eu-1&at=" + s.node.GetCellTime().UTC().Format(time.RFC3339Nano)
	for query, expected := range map[string]string{
		"&node=typo":                 "has no node named",
		"&pool=n1/gpus":              "has no pool named &#34;n1/gpus&#34; now. Similar names: n1/gpu.",
		"&pool=n1/gpu&device=gpu-00": "has no device of n1/gpu named &#34;gpu-00&#34; now. Similar names: gpu-0.",
		"&node=n1&device=gpu-00":     "has no device of n1 named",
	} {
		require.NotContains(t, waitForViewText(t, s, holdersPath+query, expected), "The ledger has no holder there")
	}
	for _, query := range []string{"&pool=n1/gpu", "&pool=n1/gpu&device=gpu-0", "&node=n1&device=gpu-0"} {
		require.NotContains(t, waitForViewText(t, s, holdersPath+query, "The ledger has no holder there"), "named")
	}
	for _, view := range []string{"overview", "incidents", "findings", "alerts"} {
		body := waitForViewText(t, s, "/console/"+view+"?rule=node-overcomit", "Nothing has that name")
		require.Contains(t, body, "There is no rule named &#34;node-overcomit&#34;. Similar names: node-overcommit.")
		require.Contains(t, body, `<form id="filter"`)
	}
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
		require.NotContains(t, waitForList(t, s, path+"?cluster=eu-1&node=healthy"), "node-overcommit")
	}
}
