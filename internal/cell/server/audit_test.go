package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestAuditReportOpensIncidentOrIsRefusedWithItsCause(t *testing.T) {
	s := startServer(t, Options{})
	post := func(body string) reply { return s.sendRequest("POST /v1/audit/eu-1", strings.NewReader(body)) }
	requireReply(t, post(`{"is_receiving":true}`), http.StatusServiceUnavailable, "is not attached")
	s.checkActions(t, formatOvercommit("eu-1", 1))
	requireReply(t, post(`{"writes":[{"id":"1"}]}`), http.StatusBadRequest, "writes[0]")
	// These have no JSON encoding, as they are or in UTC.
	for _, at := range []string{"9999-12-31T23:59:59-01:00", "0000-01-01T00:00:00+01:00", "2027-01-01T00:00:00+24:00"} {
		write := `{"id":"1","time":"` + at + `","user":"alice","tenant":"acme","namespace":"web","request":"create pods"}`
		requireReply(t, post(`{"writes":[`+write+`]}`), http.StatusBadRequest, "writes[0].time")
	}
	requireReply(t, post(`{"deletions":[{"version":1}]}`), http.StatusBadRequest, "deletions[0]")
	requireReply(t, post(`{"deletions":[`+strings.Repeat(`{},`, api.MaxAuditItems)+`{}]}`), http.StatusRequestEntityTooLarge, "the limit is 32")

	require.Eventually(t, func() bool { return strings.Contains(post(`{}`).body, `"accepts_receiver":true`) }, waitTimeout, pollInterval)
	for _, state := range []string{`{}`, `{"id":"a","pending_count":-1}`, `{"id":"a","reception":{"start_age_ms":1,"end_age_ms":2}}`} {
		requireReply(t, post(`{"receiver":`+state+`}`), http.StatusBadRequest, "receiver: expected")
	}
	requireReply(t, post(`{"receiver":{"id":"a","pending_count":2,"reception":{"start_age_ms":9,"end_age_ms":2}}}`), http.StatusOK, `"accepts_receiver":true`)
	requireReply(t, s.sendRequest("GET /v1/status", nil), http.StatusOK, "the check of 2 suspected writes is pending")

	reply, err := s.client.SendAuditReport(t.Context(), "eu-1", api.AuditReport{
		Writes:    []api.ForeignWrite{{ID: "1", Time: time.Now(), User: "alice", Tenant: "acme", Namespace: "web", Request: "create pods"}},
		Deletions: []api.AuditedVersion{{Version: 1, User: "bob"}, {Version: 1000, User: "bob"}},
	})
	require.NoError(t, err)
	require.Less(t, reply.CheckedVersion, int64(1000))
	requireReply(t, s.sendRequest("GET /v1/incidents?rule=cross-tenant-write", nil), http.StatusOK, `"actor":"alice"`)
}
