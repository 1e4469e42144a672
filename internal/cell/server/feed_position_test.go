package server

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// newInterceptedClient returns a client whose requests pass through handle.
func newInterceptedClient(t *testing.T, handle http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	intercepted, err := client.New(client.Options{Servers: []string{server.URL}})
	require.NoError(t, err)
	return intercepted
}

func TestFilteredFollowerResumesAfterTheAlertsThatDoNotMatch(t *testing.T) {
	s := startCells(t, 1)[0]
	s.checkActions(t, formatOvercommit("quiet", 1))
	s.checkActions(t, formatOvercommit("busy", 1)+formatOvercommit("busy", 2))
	query := api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "quiet"}}
	for _, parameter := range []string{"after", "cursor"} {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		follower := newInterceptedClient(t, func(w http.ResponseWriter, r *http.Request) {
			if position, _, _ := strings.Cut(r.URL.Query().Get(parameter), "."); strings.HasSuffix(position, "3") {
				cancel()
			}
			feedContext, endFeed := context.WithTimeout(r.Context(), time.Second)
			defer endFeed()
			s.handler.ServeHTTP(w, r.WithContext(feedContext))
		})
		var ids []string
		visit := func(alert api.Alert) error {
			ids = append(ids, alert.ID)
			return nil
		}
		var err error
		if parameter == "after" {
			err = follower.FollowAlerts(ctx, query, visit)
		} else {
			err = follower.FollowFleetAlerts(ctx, "", query, func(line api.FleetAlert) error {
				if line.Unavailable != "" {
					return nil
				}
				return visit(*line.Alert)
			})
		}
		require.ErrorIs(t, err, context.Canceled, parameter)
		require.Equal(t, []string{"quiet:2"}, ids)
	}
}

func TestFollowerOfTheNewestAlertsOutlastsFailures(t *testing.T) {
	s := startServer(t, Options{})
	s.checkActions(t, formatOvercommit("c", 1)+formatOvercommit("c", 2)+formatOvercommit("c", 3))
	var requestCount atomic.Int64
	follower := newInterceptedClient(t, func(w http.ResponseWriter, r *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		case 2:
			lines := s.sendRequest("GET "+r.URL.RequestURI(), nil).body
			_, _ = w.Write([]byte(lines[:len(lines)-10]))
		default:
			s.handler.ServeHTTP(w, r)
		}
	})
	var ids []string
	errDone := errors.New("the last alert has arrived")
	require.ErrorIs(t, follower.FollowAlerts(t.Context(), api.AlertQuery{Newest: 2}, func(alert api.Alert) error {
		if ids = append(ids, alert.ID); alert.ID == "c:6" {
			return errDone
		}
		return nil
	}), errDone)
	require.Equal(t, []string{"c:4", "c:6"}, ids)
}
