package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func TestConfigurationIsReplacedByCompareAndSet(t *testing.T) {
	s := startServer(t, Options{})
	putConfig := func(query, consoleHost string) reply {
		return s.sendRequest("PUT /v1/config"+query, strings.NewReader(`{"console_url":"https://`+consoleHost+`"}`))
	}
	requireReply(t, putConfig("?revision=1", "first"), http.StatusOK, "first")
	requireReply(t, putConfig("?revision=1", "first"), http.StatusOK, "first")
	requireReply(t, putConfig("?revision=1", "second"), http.StatusConflict, "has revision 2, expected 1")
	requireReply(t, putConfig("", "delayed"), http.StatusConflict, "pass the parameter revision")
	requireReply(t, putConfig("?revision=2", "third"), http.StatusOK, "third")
	requireReply(t, putConfig("?revision=0", "fourth"), http.StatusBadRequest, "revision")
	revision, err := s.client.GetConfigRevision(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, revision)
	requireReply(t, s.sendRequest("GET /v1/config", nil), http.StatusOK, "third")
}

func TestDeletingAClusterDropsItsVerdictsAndLease(t *testing.T) {
	s, ctx := startServer(t, Options{}), t.Context()
	s.checkActions(t, formatOvercommit("eu-1", 1)+formatOvercommit("eu-1@2", 1))
	requireReply(t, s.sendRequest("POST /v1/leases/eu-1", strings.NewReader(`{"holder":"old"}`)), http.StatusOK, "old")
	described, err := s.client.DescribeCluster(ctx, "eu-1")
	require.NoError(t, err)
	require.Equal(t, []string{"eu-1", "eu-1@2"}, described.Epochs)

	requireReply(t, s.sendRequest("DELETE /v1/clusters/eu-1", nil), http.StatusBadRequest, "generation")
	requireReply(t, s.sendRequest("DELETE /v1/clusters/eu-1@2?generation=0", nil), http.StatusBadRequest, "epoch suffix")
	requireReply(t, s.sendRequest("DELETE /v1/clusters/eu-9?generation=0", nil), http.StatusNotFound, "eu-9")
	require.Equal(t, http.StatusConflict, client.GetStatusCode(s.client.DeleteCluster(ctx, "eu-1", 7)))
	require.NoError(t, s.client.DeleteCluster(ctx, "eu-1", described.Generation))
	require.Empty(t, s.node.Status().Clusters)
	requireReply(t, s.sendRequest("GET /v1/clusters/eu-1", nil), http.StatusNotFound, "eu-1")
	requireReply(t, s.sendRequest("GET /v1/window?cluster=eu-1&from=1&to=2", nil), http.StatusOK, string(api.WindowUnchecked))
	requireReply(t, s.sendRequest("POST /v1/leases/eu-1", strings.NewReader(`{"holder":"new"}`)), http.StatusOK, "new")

	requireReply(t, s.sendRequest("POST /v1/leases/eu-1", strings.NewReader(`{}`)), http.StatusOK, `"deleted_epoch":2`)
	requireReply(t, s.sendRequest("POST /v1/actions", strings.NewReader(formatOvercommit("eu-1", 1))), http.StatusBadRequest, "send to eu-1@3")
	s.checkActions(t, formatOvercommit("eu-1@3", 1))
	require.NoError(t, s.client.DeleteCluster(ctx, "eu-1", described.Generation))
	require.Len(t, s.node.Status().Clusters, 1, "a repeated request does not delete the cluster's successor")
}

func TestRetentionThatDeletesTheRecordNeedsConfirmation(t *testing.T) {
	s := startServer(t, Options{})
	putRetention := func(query, retention string) reply {
		return s.sendRequest("PUT /v1/config"+query, strings.NewReader("retention: {"+retention+"}"))
	}
	requireReply(t, putRetention("", "alert_bytes: 8"), http.StatusBadRequest, "retention.alert_bytes of 8 would delete most alerts")
	requireReply(t, putRetention("", "verdict_age: 30m"), http.StatusBadRequest, "retention.verdict_age of 30m")
	requireReply(t, putRetention("", "verdict_age: 7d, alert_bytes: 1Gi"), http.StatusOK, "1w")
	requireReply(t, putRetention("?revision=2&allow_deletion=true", "alert_bytes: 8"), http.StatusOK, `"alert_bytes":8`)
	requireReply(t, putRetention("?revision=3", "alert_bytes: 8, verdict_age: 7d"), http.StatusOK, "1w")
}
