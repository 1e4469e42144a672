package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestFollowersOutlastTheirCell(t *testing.T) {
	for _, isFleet := range []bool{false, true} {
		lost, survivor := startFakeNode(t), startFakeNode(t)
		cells := []api.Cell{{Name: "survivor", Servers: []string{survivor.URL}}, {Name: "lost", Servers: []string{lost.URL}, Default: true}}
		var hasSentMap atomic.Bool
		lost.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/cells" && !hasSentMap.Swap(true) {
				writeReply(w, http.StatusOK, api.CellMap{Revision: 1, Cells: cells})
			} else {
				writeReply(w, http.StatusServiceUnavailable, api.Error{})
			}
		})
		survivor.setHandler(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/cells" {
				writeReply(w, http.StatusOK, api.CellMap{Revision: 2, Cells: cells, Moves: map[string]api.Move{"eu-1": {Generation: 1, To: "survivor", Done: true}}})
			} else {
				writeReply(w, http.StatusOK, api.FleetAlert{Cell: "survivor", Alert: &api.Alert{Seq: 1}})
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		c, query := newTestClient(t, Options{}, lost), api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "eu-1"}, Limit: 1}
		if isFleet {
			require.NoError(t, c.FollowFleetAlerts(ctx, "", query, func(api.FleetAlert) error { return nil }))
		} else {
			require.True(t, IsRedirect(c.FollowAlerts(ctx, query, func(api.Alert) error { return nil })))
		}
		cancel()
	}
}

func TestFleetFollowerReturnsToItsCell(t *testing.T) {
	home, other := startFakeNode(t), startFakeNode(t)
	home.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/cells" {
			writeReply(w, http.StatusOK, api.CellMap{Revision: 1})
		} else {
			writeReply(w, http.StatusOK, api.FleetAlert{Cell: "home", Alert: &api.Alert{Seq: 1}})
		}
	})
	other.setHandler(func(w http.ResponseWriter, r *http.Request) {
		writeReply(w, http.StatusOK, api.FleetAlert{})
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	c := newTestClient(t, Options{FeedTimeout: time.Hour}, home)
	c.feedCells.fleetPool.Store(c.listUsablePools([]api.Cell{{Servers: []string{other.URL}}})[0])
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, c.FollowFleetAlerts(ctx, "", api.AlertQuery{Limit: 1}, func(api.FleetAlert) error { return nil }))
}
