package server

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

func TestCellThatLacksALaterCellEndsTheFeedOfTheFleet(t *testing.T) {
	cells := startCells(t, 3)
	emptied := &testServer{Server: httptest.NewUnstartedServer(nil)}
	emptied.start(t, Options{Ownership: fleet.NewOwnership("c2", api.CellMap{Cells: []api.Cell{
		{Name: "c1", Servers: []string{cells[0].URL}, Default: true}, {Name: "c2", Servers: []string{"http://" + emptied.Listener.Addr().String()}},
	}})})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		emptied.sendRequest("GET /v1/fleet/alerts?follow=true", nil)
	}()
	require.Eventually(t, func() bool {
		return emptied.sendRequest("GET /v1/fleet/alerts", nil).code == http.StatusServiceUnavailable
	}, waitTimeout, pollInterval)
	<-ended
	requireReply(t, emptied.sendRequest("GET /v1/fleet/alerts?follow=true", nil), http.StatusServiceUnavailable, "lacks cell c3")
}

func TestSilenceOfANewClusterIsInTheCellThatGetsTheCluster(t *testing.T) {
	cells, names := startDefaultCells(t, 2), []string{"eu-0", "eu-1", "eu-2", "eu-3", "eu-4", "eu-5", "eu-6", "eu-7"}
	require.NoError(t, cells[0].applyConfig(t, config.Config{ExpectedClusters: names}, true))
	reconcileCells(t, cells...)
	// A cell that has missed an assignment redirects back, until its next synchronization.
	retryCall := func(call func() error) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			err := call()
			require.NoError(collect, errors.Join(err, cells[1].handler.mover.Reconcile(t.Context())))
		}, waitTimeout, pollInterval)
	}
	for _, name := range names {
		retryCall(func() error {
			_, err := cells[0].client.AddSilence(t.Context(), api.SilenceRequest{IncidentFilter: api.IncidentFilter{Cluster: name}, Duration: "1h", Comment: "attaching"})
			return err
		})
		retryCall(func() error {
			return cells[0].client.SendBatch(t.Context(), client.Batch{Body: []byte(formatOvercommit(name, 1)), Encoding: client.EncodingJSON})
		})
		owner := map[string]*testServer{"c1": cells[0], "c2": cells[1]}[cells[0].handler.options.Ownership.Index().FindMove(name).To]
		requireReply(t, owner.sendRequest("GET /v1/silences", nil), http.StatusOK, name)
	}
}

// The name may be mistyped, so it gets no record. Its silence then stays in the home cell, whichever cell gets the cluster.
func TestOpenBugSilenceOfAnUnexpectedClusterGivesItNoOwner(t *testing.T) {
	home := startCells(t, 2)[0]
	requireReply(t, home.sendWrite("PUT /v1/silences/s", `{"cluster":"eu-1","duration":"1h","comment":"attaching"}`), http.StatusOK, "eu-1")
	require.Zero(t, home.handler.options.Ownership.Index().FindMove("eu-1"))
	t.Skip("expected failure")
}
