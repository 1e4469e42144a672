package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestReadThatAMoveOvertakesIsRedirected(t *testing.T) {
	source := startCells(t, 2)[0]
	clusterCount := 0
	for path, expectedCode := range map[string]int{
		"/v1/incidents?cluster=":          http.StatusTemporaryRedirect,
		"/v1/findings?cluster=":           http.StatusTemporaryRedirect,
		"/v1/verdicts?cluster=":           http.StatusTemporaryRedirect,
		"/v1/window?from=1&to=2&cluster=": http.StatusTemporaryRedirect,
		"/v1/status?cluster=":             http.StatusTemporaryRedirect,
		"/console/incidents?cluster=":     http.StatusMisdirectedRequest,
	} {
		clusterCount++
		name := fmt.Sprint("eu-", clusterCount)
		source.checkActions(t, formatOvercommit(name, 1))
		// Each of these reads asks for the proof's age after its first check of the ownership, and before any data.
		source.node.beforeProofAge.Store(new(func() {
			_, err := source.client.MoveCluster(t.Context(), name, "c2")
			assert.NoError(t, err)
		}))
		actual := source.sendRequest("GET "+path+name, nil)
		assert.Equal(t, expectedCode, actual.code, "%s: %.200s", path, actual.body)
	}
}

// A node can evaluate the Drop before it applies the decision, which is in another log.
func TestReadOfADroppedLedgerIsUnavailable(t *testing.T) {
	source := startCells(t, 2)[0]
	source.checkActions(t, formatOvercommit("eu-1", 1))
	for _, path := range []string{"/v1/findings?cluster=eu-1", "/v1/clusters/eu-1/state"} {
		requireReply(t, source.sendRequest("GET "+path, nil), http.StatusOK, "")
	}
	for _, kind := range []cluster.LifecycleKind{cluster.Fence, cluster.Drop} {
		_, err := source.node.ProposeLifecycle(t.Context(), cluster.Lifecycle{Kind: kind, Name: "eu-1", Generation: 1})
		require.NoError(t, err)
	}
	for _, path := range []string{"/v1/findings?cluster=eu-1", "/v1/clusters/eu-1/state"} {
		requireReply(t, source.sendRequest("GET "+path, nil), http.StatusServiceUnavailable, "")
	}
}

func TestFleetStatusListsAClusterThatMovesDuringTheRequest(t *testing.T) {
	cells := startCells(t, 2)
	source, target := cells[0], cells[1]
	source.checkActions(t, formatOvercommit("eu-1", 2))
	emptyStatus := target.sendRequest("GET /v1/status", nil)
	requireReply(t, source.postMove("eu-1", "c2"), http.StatusOK, `"done":true`)

	// A repetition covers a cell that misses its timeout.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		target.nextStatusBody.Store(&emptyStatus.body)
		status, err := source.client.FleetStatus(t.Context())
		require.NoError(c, err)
		assert.Equal(t, api.StateUnchecked, status.State, "eu-1 has a gap")
		require.Len(c, status.Clusters, 1)
	}, waitTimeout, pollInterval)
}
