package compatibility_test

import (
	"cmp"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
)

// cellState is all that a client can read from a cell and that does not depend on the current time.
type cellState struct {
	Clusters []api.ClusterStatus
	Verdicts []api.Verdict
	// IndexedAlerts is the reply to a filtered query, which reads the stored index.
	Alerts, IndexedAlerts []api.Alert
	Findings              []api.Finding
	Incidents             []api.Incident
	Config                config.Config
	Lease                 api.Lease
}

func readClusters(t *testing.T, cellClient *client.Client) (clusters []api.ClusterStatus, verdicts []api.Verdict) {
	status, err := cellClient.Status(t.Context())
	require.NoError(t, err)
	for _, cluster := range status.Clusters {
		clusterVerdicts, err := cellClient.Verdicts(t.Context(), cluster.Cluster, 1, math.MaxInt64)
		require.NoError(t, err)
		// These fields depend on the age of the last heartbeat.
		cluster.State, cluster.Reason = "", ""
		cluster.UncheckedUpToVersion = cmp.Or(cluster.UncheckedUpToVersion, new(cluster.CheckedVersion))
		clusters, verdicts = append(clusters, cluster), append(verdicts, clusterVerdicts...)
	}
	return clusters, verdicts
}

func readState(t *testing.T, cellClient *client.Client) (state cellState) {
	var err error
	// A request with the wrong generation changes nothing.
	state.Lease, err = cellClient.SwapLease(t.Context(), tableCluster, api.Lease{})
	require.NoError(t, err)
	state.Clusters, state.Verdicts = readClusters(t, cellClient)
	state.Alerts, err = cellClient.Alerts(t.Context(), api.AlertQuery{})
	require.NoError(t, err)
	state.IndexedAlerts, err = cellClient.Alerts(t.Context(), api.AlertQuery{AlertFilter: api.AlertFilter{Rule: api.RuleNodeOvercommit}})
	require.NoError(t, err)
	state.Findings, err = cellClient.Findings(t.Context(), "")
	require.NoError(t, err)
	state.Incidents, err = cellClient.Incidents(t.Context(), "", true)
	require.NoError(t, err)
	require.NoError(t, cellClient.Call(t.Context(), http.MethodGet, "/v1/config", nil, &state.Config))
	return state
}
