package server

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func TestReadWithoutProofFailsUnlessItsAnswerIsFinal(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("eu-1", 1))
	for _, isLongIsolated := range []bool{false, true} {
		s.node.isIsolated.Store(isLongIsolated)
		s.node.setInterceptor(func(string, func() error) error { return node.ErrUnavailable })
		for _, path := range []string{"alerts?cluster=eu-1", "findings?cluster=eu-1", "incidents?cluster=eu-1", "verdicts?cluster=eu-1"} {
			requireReply(t, s.sendRequest("GET /v1/"+path, nil), http.StatusServiceUnavailable, "")
			requireReply(t, s.sendRequest("GET /v1/"+path+"&allow_stale=true", nil), http.StatusOK, "node-overcommit")
		}
		for _, path := range []string{"alerts/eu-1:4", "alerts?follow=true&after=2", "incidents/eu-1:4:node-overcommit", "silences", "verdicts?cluster=eu-1&to=2", "window?cluster=eu-1&from=1&to=1"} {
			requireReply(t, s.sendRequest("GET /v1/"+path, nil), http.StatusServiceUnavailable, "")
		}
		for _, path := range []string{"alerts/eu-1:2", "window?cluster=eu-1&from=1&to=9"} {
			requireReply(t, s.sendRequest("GET /v1/"+path, nil), http.StatusOK, "")
		}
		for _, path := range []string{"overview", "alerts/eu-1:2", "incidents/eu-1:2:node-overcommit", "findings", "incidents", "alerts", "silences"} {
			view := s.sendRequest("GET /console/"+path, nil)
			requireReply(t, view, http.StatusOK, "may be incomplete")
			require.NotContains(t, view.body, ">None<", path)
		}
	}
}

func TestCursorBeyondTheFeedIsAnError(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("eu-1", 1))
	requireReply(t, s.sendRequest("GET /v1/alerts?after=2", nil), http.StatusConflict, "the feed ends at seq 1")
	err := s.client.FollowAlerts(t.Context(), api.AlertQuery{After: 999_999}, func(api.Alert) error { return nil })
	require.Equal(t, http.StatusConflict, client.GetStatusCode(err))
}

func listFindingPage(t *testing.T, s *testServer, query api.FindingQuery) (names []string, next string) {
	require.NoError(t, s.client.ScanFindings(t.Context(), query, func(line api.FindingLine) error {
		names, next = append(names, line.Cluster+" "+line.Subject.Node), line.Next
		return nil
	}))
	return names, next
}

func TestFindingsArePagedAcrossClusters(t *testing.T) {
	s := startServer(t, Options{})
	var lines strings.Builder
	var expected []string
	for name, count := range map[string]int{"eu-1": findingsPageLength + 10, "eu-1.b": 3, "us-1": 7} {
		for n := 1; n <= count; n++ {
			lines.WriteString(formatOvercommit(name, n))
			expected = append(expected, fmt.Sprintf("%s node-%d", name, n))
		}
	}
	s.checkActions(t, lines.String())
	for _, limit := range []int{0, 7, findingsPageLength + 10, 1000} {
		var actual []string
		for query := (api.FindingQuery{Limit: limit}); ; {
			page, next := listFindingPage(t, s, query)
			require.True(t, next == "" || len(page) == limit)
			actual = append(actual, page...)
			if query.After = next; next == "" {
				break
			}
		}
		require.ElementsMatch(t, expected, actual, "limit %d", limit)
	}
	page, _ := listFindingPage(t, s, api.FindingQuery{IncidentFilter: api.IncidentFilter{Node: "node-5"}})
	require.Equal(t, []string{"eu-1 node-5", "us-1 node-5"}, page)
}

func TestFindingsOfANameAreThoseOfItsNewestEpoch(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, `{"cluster":"us-1","version":1,"put_node":{"name":"other"}}`)
	s.checkActions(t, formatOvercommit("us-1@2", 1))
	page, _ := listFindingPage(t, s, api.FindingQuery{IncidentFilter: api.IncidentFilter{Cluster: "us-1"}})
	require.Equal(t, []string{"us-1@2 node-1"}, page)
}

// failedNode has a cluster whose ledger was discarded after a panic.
type failedNode struct{ Node }

func (n failedNode) Status() api.Status {
	return api.Status{Clusters: []api.ClusterStatus{{Cluster: "eu-1", EvaluationFailed: true}}}
}

func (n failedNode) ReadLedger(context.Context, string, func(string, *ledger.Ledger)) error {
	return cluster.ErrNoLedger
}

func TestFindingsNameAClusterWhoseLedgerFailed(t *testing.T) {
	s := startServer(t, Options{})
	s.handler.node = failedNode{s.node}
	s.handler.reader.Node = s.handler.node
	for _, query := range []string{"", "cluster=eu-1", "rule=node-overcommit"} {
		requireReply(t, s.sendRequest("GET /v1/findings?"+query, nil), http.StatusOK, `"severity":"critical","rule":"ledger-stopped"`)
	}
}

func TestConsoleIsAllClearOnlyIfNothingStandsOrIsUnchecked(t *testing.T) {
	s := startServer(t, Options{})
	for name, lines := range map[string]string{
		"healthy":  `{"cluster":"healthy","version":40,"prev_version":0,"snapshot":{}}`,
		"finding":  formatOvercommit("finding", 1),
		"lost":     `{"cluster":"lost","version":1,"snapshot":{}}` + "\n" + `{"cluster":"lost","version":9,"prev_version":1,"snapshot":{}}`,
		"coverage": `{"cluster":"coverage","version":1,"snapshot":{"coverage":[{"reason":"no access"}]}}`,
	} {
		s.checkActions(t, lines)
		status, err := s.client.ClusterStatus(t.Context(), name)
		require.NoError(t, err)
		incidents, err := s.client.Incidents(t.Context(), name, false)
		require.NoError(t, err)
		for _, open := range incidents {
			_, err := s.client.CloseIncident(t.Context(), open.ID, "")
			require.NoError(t, err)
		}
		var view reply
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			s.postActions(fmt.Sprintf(`{"cluster":%q,"version":%d,"heartbeat":{}}`, name, status.Clusters[0].CheckedVersion))
			view = s.sendRequest("GET /console/overview?cluster="+name, nil)
			require.Contains(c, view.body, "1 cluster current. 0 open incidents.")
			require.Contains(c, view.body, `<div id="warnings"></div>`) // One slow write of the log causes a warning.
		}, waitTimeout, pollInterval)
		require.Equal(t, name == "healthy", strings.Contains(view.body, "all-clear"), "%s: %s", name, view.body)
	}
	view := s.sendRequest("GET /console/overview?cluster=misspelled", nil)
	requireReply(t, view, http.StatusOK, "no cluster named misspelled")
	require.NotContains(t, view.body, ">None<")
}

func TestInvalidSilenceIsRefusedWithTheCause(t *testing.T) {
	s := startServer(t, Options{})
	for body, expectedError := range map[string]string{
		`{"duration":"1h","comment":"c"}`:                     "at least one of",
		`{"cluster":"eu-1@2","duration":"1h","comment":"c"}`:  "without an epoch",
		`{"rule":"overcommit","duration":"1h","comment":"c"}`: "expected one of",
		`{"node":"n","duration":"31d","comment":"c"}`:         "up to 30d",
		`{"node":"n","duration":"1h"}`:                        "comment must say why",
		`{"nodes":"n"}`:                                       "nodes",
	} {
		requireReply(t, s.sendRequest("PUT /v1/silences/s", strings.NewReader(body)), http.StatusBadRequest, expectedError)
	}
	requireReply(t, s.sendWrite("DELETE /v1/silences/s", ""), http.StatusNotFound, "silence")
}
