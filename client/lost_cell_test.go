package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

func TestClientOfALostCellResendsToItsSuccessorBeforeASnapshot(t *testing.T) {
	for _, statusCode := range []int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) { requireResendToSuccessor(t, statusCode) })
	}
}

// requireResendToSuccessor runs a client behind a proxy that answers statusCode once its cell is lost.
func requireResendToSuccessor(t *testing.T, statusCode int) {
	var cellMap atomic.Pointer[api.CellMap]
	var isLost atomic.Bool
	startCell := func(name string) (*archivingCell, string) {
		cell := &archivingCell{t: t, watermark: api.Watermark{Grant: "fleet:1:signature:" + name, Pending: 2}}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case name == "lost" && isLost.Load():
				w.WriteHeader(statusCode)
			case r.URL.Path == "/v1/cells":
				_ = json.NewEncoder(w).Encode(cellMap.Load())
			default:
				cell.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return cell, server.URL
	}
	_, proxyURL := startCell("lost")
	survivor, survivorURL := startCell("survivor")
	_, listedURL := startCell("unreachable")
	cells := []api.Cell{{Name: "survivor", Servers: []string{survivorURL}}, {Name: "lost", Servers: []string{listedURL}, Default: true}}
	cellMap.Store(&api.CellMap{Revision: 1, Directory: "survivor", Cells: cells})
	source, err := New(Options{Servers: []string{proxyURL}})
	require.NoError(t, err)
	defer source.Close()
	require.Eventually(t, func() bool {
		err := source.Send(t.Context(), []action.Action{{Cluster: "eu-1", Version: 1, Body: &action.DeleteNode{Name: "node"}}})
		return err == nil && source.fleetCopy.current.Load() != nil
	}, time.Minute, 10*time.Millisecond)
	acknowledgedAt := time.Now()
	require.Same(t, source.homePool, source.findPool("eu-1"), "the copy of the cell map must not change the route")

	isLost.Store(true)
	cellMap.Store(&api.CellMap{Revision: 2, Directory: "survivor", Cells: cells, Moves: map[string]api.Move{"eu-1": {Generation: 1, From: "lost", To: "survivor", Done: true}}})
	snapshot := []action.Action{{Cluster: "eu-1", Version: 5, Body: &action.Snapshot{}}}
	require.NoError(t, snapshot[0].Normalize())
	require.NoError(t, source.Send(t.Context(), snapshot))
	survivor.mutex.Lock()
	require.Equal(t, int64(1), survivor.versions[0])
	require.Contains(t, survivor.versions, int64(5))
	survivor.mutex.Unlock()
	canResend, err := source.CanResendSince(t.Context(), "eu-1", acknowledgedAt)
	require.NoError(t, err)
	require.True(t, canResend && source.CanResend("eu-1"))
}
