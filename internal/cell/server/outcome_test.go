package server

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/cell/node"
)

func TestUnconfirmedSilenceHasAnUnknownOutcome(t *testing.T) {
	for _, failedMethod := range []string{"Propose " + incident.MachineName, "ConfirmRead"} {
		s := startServer(t, Options{})
		failing := newInterceptedClient(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("revision") {
				s.node.setInterceptor(func(method string, call func() error) error {
					if method == failedMethod {
						return node.ErrUnavailable
					}
					return call()
				})
			}
			s.handler.ServeHTTP(w, r)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := failing.AddSilence(ctx, api.SilenceRequest{IncidentFilter: api.IncidentFilter{Cluster: "c"}, Duration: "1h", Comment: "upgrade"})
		require.ErrorContains(t, err, "the outcome is unknown")
		require.Regexp(t, `silences?[ /][a-z0-9]{12}`, err.Error())
		var refusal *client.StatusError
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, failedMethod != "ConfirmRead", refusal.Reply.OutcomeUnknown, "only a node that has proposed it says so")
	}
}
