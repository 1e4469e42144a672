package client

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestSenderKeepsTimeAndIdentityOfAddedHeartbeat(t *testing.T) {
	n := startFakeNode(t)
	requests := make(chan []action.Action, 1)
	n.setHandler(func(w http.ResponseWriter, r *http.Request) {
		actions := readActions(r)
		n.acknowledgeActions(w, actions)
		select {
		case requests <- actions:
		default:
		}
	})
	sender := newTestSender(t, SenderOptions{}, n)
	recorded := action.Action{Cluster: "eu-1", Version: 7, Time: 1_700_000_000e9, Body: &action.Heartbeat{Identity: "first"}}
	// The sender drops a heartbeat that is not delivered within heartbeatLifetime.
	require.Eventually(t, func() bool {
		return sender.Add(t.Context(), recorded) == nil && len(requests) > 0
	}, waitTimeout, pollInterval)
	require.Equal(t, []action.Action{recorded}, <-requests)
}
