package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// sendWrite repeats a request with the revision that each refusal reports, as the client does.
func (s *testServer) sendWrite(requestLine, body string) reply {
	for query := ""; ; {
		actual := s.sendRequest(requestLine+query, strings.NewReader(body))
		var refusal api.Error
		if actual.code != http.StatusConflict || json.Unmarshal([]byte(actual.body), &refusal) != nil || refusal.Revision == 0 {
			return actual
		}
		query = fmt.Sprint("?revision=", refusal.Revision)
	}
}

// requireLateCopiesRefused sends a request as it was made before a later write: without a revision, and with the first.
func (s *testServer) requireLateCopiesRefused(t *testing.T, requestLine, parameter, body string) {
	t.Helper()
	for _, query := range []string{"", "?" + parameter + "=1"} {
		requireReply(t, s.sendRequest(requestLine+query, strings.NewReader(body)), http.StatusConflict, parameter)
	}
}

func TestDelayedWritesToACellAreRefused(t *testing.T) {
	s, ctx := startServer(t, Options{}), t.Context()
	s.checkActions(t, formatOvercommit("eu-1", 1))
	const incidentID = "eu-1:2:node-overcommit"

	requireReply(t, s.sendRequest("PUT /v1/config", strings.NewReader("console_url: https://later")), http.StatusOK, "later")
	s.requireLateCopiesRefused(t, "PUT /v1/config", "revision", "console_url: https://delayed")

	// The operator gives up on a silence, and makes sure that it does not exist.
	requireReply(t, s.sendWrite("DELETE /v1/silences/upgrade", ""), http.StatusNotFound, "upgrade")
	s.requireLateCopiesRefused(t, "PUT /v1/silences/upgrade", "revision", `{"cluster":"eu-1","duration":"1h","comment":"upgrade"}`)
	s.requireLateCopiesRefused(t, "POST /v1/incidents/"+incidentID+"/acknowledge", "revision", "")
	_, err := s.client.AcknowledgeIncident(ctx, incidentID, "later")
	require.NoError(t, err)
	s.requireLateCopiesRefused(t, "POST /v1/incidents/"+incidentID+"/close", "revision", "")
	silence, err := s.client.AddSilence(ctx, api.SilenceRequest{IncidentFilter: api.IncidentFilter{Node: "node-1"}, Duration: "1h", Comment: "later"})
	require.NoError(t, err)
	s.requireLateCopiesRefused(t, "DELETE /v1/silences/"+silence.ID, "revision", "")
	silences, err := s.client.Silences(ctx, true)
	require.NoError(t, err)
	require.Equal(t, []api.Silence{silence}, silences)

	require.NoError(t, s.client.AddMember(ctx, "n2", s.Listener.Addr().String()))
	s.requireLateCopiesRefused(t, "DELETE /v1/members/n2", "version", "")

	s.requireLateCopiesRefused(t, "POST /v1/recovery/force", "revision", "")
	requireReply(t, s.sendRequest(fmt.Sprint("POST /v1/recovery/force?revision=", time.Now().Add(-time.Minute).UnixMilli()), nil), http.StatusConflict, "revision")
	require.ErrorContains(t, s.client.ForceRecovery(ctx), "not waiting")
}

func TestDelayedWritesToTheDirectoryAreRefused(t *testing.T) {
	cells, ctx := startCells(t, 2), t.Context()
	cells[0].checkActions(t, formatOvercommit("eu-1", 1))
	for _, cell := range []string{"c2", "c1"} {
		_, err := cells[0].client.MoveCluster(ctx, "eu-1", cell)
		require.NoError(t, err)
	}
	cells[0].requireLateCopiesRefused(t, "POST /v1/moves", "revision", `{"cluster":"eu-1","to":"c2"}`)

	// The second cell passes these to the directory. Removing a pin that does not exist takes a revision too.
	for range 2 {
		require.NoError(t, cells[1].client.SetPin(ctx, api.Pin{Pattern: "asia-*"}))
	}
	for _, cell := range cells {
		cell.requireLateCopiesRefused(t, "PUT /v1/fleet/balancing", "revision", `{"enabled":false}`)
		cell.requireLateCopiesRefused(t, "POST /v1/pins", "revision", `{"pattern":"asia-*","cell":"c1"}`)
		cell.requireLateCopiesRefused(t, "PUT /v1/cells/c2", "revision", `{"state":"draining"}`)
	}
}
