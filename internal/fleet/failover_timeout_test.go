package fleet

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func TestStepTimeoutEndsAMoveThatStaysUnavailable(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var document any = struct{}{}
		switch r.URL.Path {
		case "/v1/fleet/plan":
			document = api.Plan{Moves: []api.PlannedMove{{Cluster: "eu-1", From: "lost", To: "other"}}}
		case "/v1/moves":
			w.WriteHeader(http.StatusServiceUnavailable)
			document = api.Error{Message: "no quorum"}
		}
		_ = json.NewEncoder(w).Encode(document) // The client reports a failure.
	}))
	defer server.Close()
	survivor, err := client.New(client.Options{Servers: []string{server.URL}})
	require.NoError(t, err)
	defer survivor.Close()
	failover := Failover{LostCell: LostCell{Name: "lost"}, Survivor: survivor, StepTimeout: 200 * time.Millisecond, Warn: func(error) {}}
	require.ErrorContains(t, failover.repeatStep(t.Context(), "move the clusters", failover.moveClusters), "no move has ended within 200ms")
}
