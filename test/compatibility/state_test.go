package compatibility_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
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
	for index := range state.Findings {
		state.Findings[index].Condition = "" // release 0.1.0 has no such field
	}
	state.Incidents, err = cellClient.Incidents(t.Context(), "", true)
	require.NoError(t, err)
	require.NoError(t, cellClient.Call(t.Context(), http.MethodGet, "/v1/config", nil, &state.Config))
	return state
}

// replacedNodeCluster has, in the fixture of release 0.2.0, a node that version 5 replaces by a smaller one under its pod.
const replacedNodeCluster = "case35.eu-1"

// retainedLimitClusters have, in the fixtures of releases 0.2.0 and 0.3.0, a node and a pool that are checked against retained limits.
var retainedLimitClusters = map[string]string{"v0.2.0": "case25.eu-1", "v0.3.0": "case26.eu-1"}

// removeActivationResults removes the two findings and the incident that the activation of a feature version can add to
// those fixtures. It advances each cluster's clock, so the retained limits and the replaced node's excess become overdue.
func removeActivationResults(release string, state *cellState) {
	for _, prefix := range []string{"node1/gpu has had no complete inventory", "node1 has published no gpu"} {
		state.Findings = deleteFirstMatch(state.Findings, func(finding api.Finding) bool {
			return finding.Cluster == retainedLimitClusters[release] && finding.Rule == api.FindingCapacityWithdrawn && strings.HasPrefix(finding.Summary, prefix)
		})
	}
	for index, status := range state.Clusters {
		state.Clusters[index].Findings = deleteFirstMatch(status.Findings, func(count api.FindingCount) bool {
			return status.Cluster == retainedLimitClusters[release] && count.Rule == api.FindingCapacityWithdrawn && count.Count == 2
		})
	}
	state.Incidents = deleteFirstMatch(state.Incidents, func(incident api.Incident) bool {
		return strings.HasPrefix(incident.ID, replacedNodeCluster+":5:existing-conditions:")
	})
}

func deleteFirstMatch[Element any](elements []Element, matches func(Element) bool) []Element {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

// requireState requires that the cell answers with every field of expected. It may add fields that the release which
// wrote expected did not have.
func requireState(t *testing.T, directory string, expected cellState, cell *localcell.Cell) {
	t.Helper()
	actual := readState(t, cell.Nodes[0].Client)
	removeActivationResults(filepath.Base(directory), &actual)
	for _, state := range []cellState{expected, actual} {
		// A release may assign a cluster to other logs, and an open incident describes what stands at the time of reading.
		for index := range state.Clusters {
			state.Clusters[index].Shards = nil
		}
		for index := range state.Incidents {
			require.NotEmpty(t, state.Incidents[index].Summary)
			state.Incidents[index].Summary = ""
			state.Incidents[index].Description = ""
		}
	}
	requireSubset(t, "state", toDocument(t, expected), toDocument(t, actual))
}

func toDocument(t *testing.T, value any) (document any) {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &document))
	return document
}

func requireSubset(t *testing.T, path string, expected, actual any) {
	t.Helper()
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, value := range expected {
			requireSubset(t, path+"."+name, value, fields[name])
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireSubset(t, fmt.Sprintf("%s[%d]", path, index), value, actual.([]any)[index])
		}
	default:
		assert.Equal(t, expected, actual, path)
	}
}
