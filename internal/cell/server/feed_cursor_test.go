package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func TestCursorWithoutGenerationIsRefusedAboveARestore(t *testing.T) {
	s := startServer(t, Options{})
	store, err := s.node.Verdicts()
	require.NoError(t, err)
	s.checkActions(t, formatOvercommit("c", 1))
	require.NoError(t, store.StartGeneration(6, false)) // a restore before the upgrade
	s.checkActions(t, formatOvercommit("c", 2))
	require.NoError(t, store.StartGeneration(7, true))
	s.checkActions(t, formatOvercommit("c", 3)+formatOvercommit("c", 4))

	requireReply(t, s.sendRequest("GET /v1/alerts?after=2", nil), http.StatusOK, `"id":"c:6"`)
	for _, query := range []string{"after=3", "after=4", "after=3&follow=true", "after=3&cluster=c&limit=1"} {
		requireReply(t, s.sendRequest("GET /v1/alerts?"+query, nil), http.StatusConflict, "has generation 7")
	}
	requireReply(t, s.sendRequest("GET /v1/alerts?after=3", nil, api.HeaderFeedGeneration, "7"), http.StatusOK, `"id":"c:8"`)
	last := s.sendRequest("GET /v1/alerts?after=4&cluster=c&limit=1", nil)
	require.Equal(t, http.StatusOK, last.code, "the last query of an earlier release's 'alerts --cluster'")
	require.Empty(t, last.body)
}

func TestStormLeavesOtherClustersInUnfilteredLists(t *testing.T) {
	s := startCells(t, 1)[0]
	requireReply(t, s.sendRequest("PUT /v1/config?allow_deletion=true", strings.NewReader("retention: {alert_bytes: 200000}")), http.StatusOK, "200000")
	s.checkActions(t, formatOvercommit("quiet", 1)+formatOvercommit("quiet", 2))
	for first := 1; first < 600; first += 30 {
		var lines strings.Builder
		for number := first; number < first+30; number++ {
			lines.WriteString(formatOvercommit("storm", number))
		}
		s.checkActions(t, lines.String())
	}

	requireReply(t, s.sendRequest("GET /v1/alerts?after=1", nil), http.StatusGone, api.HeaderFeedSkipExpired)
	for _, path := range []string{"/v1/alerts", "/v1/fleet/alerts"} {
		requireReply(t, s.sendRequest("GET "+path, nil), http.StatusOK, `"id":"quiet:4"`)
	}
	alerts, err := s.client.Alerts(t.Context(), api.AlertQuery{After: 1, Limit: 2, SkipExpired: true})
	require.NoError(t, err)
	require.Equal(t, []string{"quiet", "storm"}, []string{alerts[0].Cluster, alerts[1].Cluster})
	var fleetIDs []string
	require.NoError(t, s.client.ScanFleetAlerts(t.Context(), "", api.AlertQuery{Limit: 2, SkipExpired: true}, func(line api.FleetAlert) error {
		fleetIDs = append(fleetIDs, line.ID)
		return nil
	}))
	require.Equal(t, []string{"quiet:2", "quiet:4"}, fleetIDs)
}

func TestOpenBugNewCellAcceptsACursorOfItsPredecessorWithoutGeneration(t *testing.T) {
	lost, replacement := startServer(t, Options{}), startServer(t, Options{})
	lost.checkActions(t, formatOvercommit("c", 1))
	replacement.checkActions(t, formatOvercommit("d", 1)+formatOvercommit("d", 2))
	read, err := lost.client.Alerts(t.Context(), api.AlertQuery{})
	require.NoError(t, err)
	_, err = replacement.client.Alerts(t.Context(), api.AlertQuery{After: read[0].Seq, Generation: &read[0].Generation})
	require.Equal(t, http.StatusConflict, client.GetStatusCode(err), "control: the generation reveals it")
	_, err = replacement.client.Alerts(t.Context(), api.AlertQuery{After: read[0].Seq})
	require.NoError(t, err, "the bug is fixed: remove its known issue")
	t.Skip("expected failure: the reader skips the first alert of the new cell")
}
