package cells_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// fetchStatusCode follows no redirect.
func fetchStatusCode(t require.TestingT, cell *localcell.Cell, method, path, body string) int {
	request, err := http.NewRequest(method, cell.Nodes[0].URL+path, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// startJoiningCell returns the cell added, which has acknowledged the action id outside the fleet. Its file lists no cluster for it.
func startJoiningCell(t *testing.T, running *localcell.Fleet, id string) *localcell.Cell {
	added, err := running.StartCell(t.Context(), "added")
	require.NoError(t, err)
	prepareStandaloneCell(t, added, id)
	require.NoError(t, added.Start(t.Context()))
	waitForReply(t, added, id, "finds the cell that has its ledger")
	return added
}

func TestJoiningCellSendsNoCellMapThatMisroutesItsCluster(t *testing.T) {
	running, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	added := startJoiningCell(t, running, "kept:1")
	paths := []string{"/v1/status?cluster=kept", "/v1/status?cluster=other", "/v1/clusters/kept", "/v1/cells"}
	for _, settings := range []string{"{}", "retired_clusters: [kept]"} {
		runCommand(t, added, 0, "config", "apply", harness.WriteFile(t, "config.yaml", settings))
		for _, path := range paths {
			require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, added, http.MethodGet, path, ""), path)
		}
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, added, http.MethodPost, "/v1/moves", `{"cluster":"kept","to":"c1"}`))
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, added, http.MethodDelete, "/v1/moves/kept", ""))
		requireLastingRefusal(t, added, "kept:2", "waits for the directory")
	}

	runCommand(t, running.Cells[0], 0, "config", "apply", harness.WriteFile(t, "config.yaml", "retired_clusters: [kept]"))
	runCommand(t, running.Cells[0], 0, "cells", "add", "added", added.URLs()[0])
	waitForReply(t, added, "kept:2", "200")
	require.Equal(t, http.StatusOK, fetchStatusCode(t, added, http.MethodGet, "/v1/status?cluster=kept", ""))
	require.Equal(t, http.StatusOK, fetchStatusCode(t, added, http.MethodGet, "/v1/cells", ""))
}
