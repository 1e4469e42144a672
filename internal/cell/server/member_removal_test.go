package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfAMemberWaitsForItsNotifications(t *testing.T) {
	names, finishes := make(chan string, 1), make(chan func(), 1)
	s := startServer(t, Options{PrepareRemoval: func(name string, done func()) {
		names <- name
		finishes <- done
	}})
	requireReply(t, s.sendRequest("PUT /v1/members/n2", strings.NewReader(`{"address":"`+s.Listener.Addr().String()+`"}`)), http.StatusOK, "")
	replies := make(chan reply, 1)
	go func() { replies <- s.sendRequest("DELETE /v1/members/n2?version=2", nil) }()
	require.Equal(t, "n2", <-names)
	require.Eventually(t, func() bool { return len(s.node.GetHealth().Members) == 2 }, waitTimeout, pollInterval)
	require.Empty(t, replies)
	(<-finishes)()
	requireReply(t, <-replies, http.StatusOK, "")
}
