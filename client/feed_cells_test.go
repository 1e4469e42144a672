package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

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
