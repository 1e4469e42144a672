package cells_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

const (
	overcommitLines = `{"cluster":"us-1","version":1,"put_node":{"name":"n","capacity":{"cpu":1}}}
{"cluster":"us-1","version":2,"bind":{"pod":"p","namespace":"n","node":"n","requests":{"cpu":2}}}
`
	overcommitID = "us-1:2:node-overcommit"
)

// delayingAlertmanager answers no post of overcommitID until release is called.
type delayingAlertmanager struct {
	release               func()
	isRequested, isFiring atomic.Bool
}

// startOvercommittedFleet returns once the second cell has a request for overcommitID in flight.
func startOvercommittedFleet(t *testing.T) (*localcell.Fleet, *client.Client, *delayingAlertmanager) {
	released := make(chan struct{})
	receiver := &delayingAlertmanager{release: sync.OnceFunc(func() { close(released) })}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var alerts []struct {
			Labels map[string]string
			EndsAt time.Time
		}
		_ = json.NewDecoder(request.Body).Decode(&alerts) // A list request has no body.
		for _, alert := range alerts {
			if alert.Labels["incident"] == overcommitID {
				receiver.isRequested.Store(true)
				<-released
				receiver.isFiring.Store(alert.EndsAt.After(time.Now()))
			}
		}
	}))
	t.Cleanup(server.Close)
	t.Cleanup(receiver.release)
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	document := fmt.Sprintf("receivers: [{name: am, alertmanager: {urls: ['%s']}}]", server.URL)
	runCommand(t, fleet.Cells[1], 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", document))
	sendLines(t, operator, overcommitLines)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.True(c, receiver.isRequested.Load()) })
	return fleet, operator, receiver
}

func TestClusterThatWasArrivingDuringTheBackupHasItsIncidentAfterTheRestore(t *testing.T) {
	fleet, operator, receiver := startOvercommittedFleet(t)
	target, moveErrors := fleet.Cells[0], make(chan error, 1)
	go func() {
		_, err := operator.MoveCluster(t.Context(), "us-1", "europe")
		moveErrors <- err
	}()
	// The handover of the incidents waits for the receiver, while the target has the ledger.
	harness.WaitUntil(t, func(c *assert.CollectT) {
		response, err := http.Get(target.Nodes[0].URL + "/v1/moves/us-1")
		require.NoError(c, err)
		defer response.Body.Close()
		var state struct{ Generation uint64 }
		require.NoError(c, json.NewDecoder(response.Body).Decode(&state))
		require.Positive(c, state.Generation)
	})
	backupPath := backUpCell(t, target)
	receiver.release()
	require.NoError(t, <-moveErrors)

	restoreCell(t, target, backupPath)
	sendLines(t, operator, overcommitLines)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		open, err := operator.Incidents(t.Context(), "us-1", false)
		require.NoError(c, err)
		require.Len(c, open, 1)
		require.Equal(c, overcommitID, open[0].ID)
	})
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "us-1:2")
}

func TestRestoredCellReopensNoPageOfAClusterThatHasLeft(t *testing.T) {
	fleet, operator, receiver := startOvercommittedFleet(t)
	directory, source := fleet.Cells[0], fleet.Cells[1]
	backupPath := backUpCell(t, source)
	receiver.release()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.True(c, receiver.isFiring.Load()) })
	moveCluster(t, operator, "us-1", "europe")
	_, err := operator.CloseIncident(t.Context(), overcommitID, "accepted")
	require.NoError(t, err)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.False(c, receiver.isFiring.Load()) })

	directory.Kill()
	restoreCell(t, source, backupPath)
	require.Never(t, receiver.isFiring.Load, 2*time.Second, 10*time.Millisecond, "before the confirmation")
	require.NoError(t, directory.Start(t.Context()))
	waitForReply(t, source, "us-1:3", "owned by cell europe")
	require.Never(t, receiver.isFiring.Load, time.Second, 10*time.Millisecond, "after the confirmation")
}
