package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestConsoleViewsOfMovedCluster(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	source.checkActions(t, formatOvercommit("eu-1", 1))
	_, err := source.client.MoveCluster(t.Context(), "eu-1", "c2")
	require.NoError(t, err)

	t.Run("FormerCellNamesOwner", func(t *testing.T) {
		for _, path := range []string{"overview?cluster=eu-1", "alerts?cluster=eu-1", "incidents/eu-1:2:node-overcommit"} {
			requireReply(t, source.sendRequest("GET /console/"+path, nil), http.StatusMisdirectedRequest, "owned by cell c2")
		}
		requireReply(t, source.sendRequest("GET /console/alerts/eu-1:2", nil), http.StatusOK, "Whether it still stands is unknown")
	})
	t.Run("OwnerShowsAlertOfFormerCell", func(t *testing.T) {
		requireReply(t, target.sendRequest("GET /console/alerts/eu-1:2", nil), http.StatusOK, "over-committed")
		requireReply(t, target.sendRequest("GET /console/alerts/eu-1:1", nil), http.StatusNotFound, "not found")
	})
}

const twoTenants = `{"cluster":"eu-1","version":1,"put_namespace":{"name":"a","tenant":"acme"}}
{"cluster":"eu-1","version":2,"put_namespace":{"name":"g","tenant":"globex"}}
{"cluster":"eu-1","version":3,"put_node":{"name":"node7","capacity":{"cpu":1}}}
{"cluster":"eu-1","version":4,"put_node":{"name":"node8","capacity":{"cpu":1}}}
{"cluster":"eu-1","version":5,"bind":{"pod":"p","namespace":"a","node":"node7","requests":{"cpu":2}}}
`

func TestConsoleCountsTheFindingsOfItsFilter(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, twoTenants)
	for query, isCounted := range map[string]bool{"": true, "node=node7": true, "tenant=acme": true, "node=node8": false, "tenant=globex": false, "rule=device-conflict": false} {
		page := s.sendRequest("GET /console/overview?"+query, nil)
		require.Equal(t, isCounted, strings.Contains(page.body, "node-overcommit: 1"), query)
	}
}

func TestUnknownNamesGetAWarningWithSuggestions(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, twoTenants)
	requireReply(t, s.sendRequest("GET /console/overview?tenant=acmee", nil), http.StatusOK, "has no tenant named &#34;acmee&#34; now. Similar names: acme.")
	require.NotContains(t, s.sendRequest("GET /console/overview?tenant=acme&node=node8", nil).body, "named")

	_, err := s.client.AddSilence(t.Context(), api.SilenceRequest{IncidentFilter: api.IncidentFilter{Node: "nod8"}, Duration: "1h", Comment: "repair"})
	require.NoError(t, err)
	requireReply(t, s.sendRequest("GET /console/silences", nil), http.StatusOK, "Similar names: node8, node7.")
}

func TestNothingOfAnUncheckedClusterReadsAsKnown(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, twoTenants)
	requireReply(t, s.postActions(`{"cluster":"eu-1","version":9,"unbind":{"pod":"p"}}`), http.StatusOK, "")
	require.NoError(t, s.node.SyncVerdicts(t.Context()))
	for _, view := range []string{"overview", "incidents", "findings", "alerts", "silences", "alerts/eu-1:5", "incidents/eu-1:5:node-overcommit"} {
		requireReply(t, s.sendRequest("GET /console/"+view, nil), http.StatusOK, "eu-1 is unchecked up to version 9")
	}
	require.NotContains(t, s.sendRequest("GET /console/findings?node=node8", nil).body, ">None<")
	requireReply(t, s.sendRequest("GET /console/incidents/eu-1:5:node-overcommit", nil), http.StatusOK, "Whether it still stands is unknown")
	requireReply(t, s.sendRequest("GET /v1/incidents", nil), http.StatusOK, `"unchecked_after_version":5`)
}
