package cells_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// startWithStaleHistory returns the owner of eu-1, and a cell that has another history of it. Both have version 1 and furtherLines.
func startWithStaleHistory(t *testing.T, furtherLines ...string) (europe, america *localcell.Cell) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america = running.Cells[0], running.Cells[1]
	eraseNodes(t, europe.Nodes[0], america.Nodes[0])
	prepareStandaloneCell(t, europe, "eu-1:1", furtherLines...)
	prepareStandaloneCell(t, america, "eu-1:1", furtherLines...)
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	waitForReply(t, america, "eu-1:2", "owned by cell europe")
	waitForReply(t, europe, "eu-2:1", "200")
	addressed := newClient(t, america)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := addressed.Status(t.Context())
		require.NoError(c, err)
		require.Contains(c, status.Warnings, "this cell has a history of cluster eu-1, but the cell map does not assign it here")
	})
	return europe, america
}

func TestDeletedStaleHistoryBlocksNoMove(t *testing.T) {
	europe, america := startWithStaleHistory(t)
	require.Contains(t, runCommand(t, europe, 2, "clusters", "delete", "eu-1", "--stale", "--yes"), "no stale history")
	require.Contains(t, runCommand(t, america, 2, "clusters", "delete", "eu-1", "--stale"), "--yes")
	runCommand(t, america, 0, "clusters", "delete", "eu-1", "--stale", "--yes")
	require.NotContains(t, runCommand(t, america, 0, "status"), "has a history of cluster")
	waitForReply(t, europe, "eu-1:2", "200")
	runCommand(t, europe, 0, "cells", "move", "eu-1", "america")
	waitForReply(t, america, "eu-1:3", "200")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := newClient(t, america).ClusterStatus(t.Context(), "eu-1")
		require.NoError(c, err)
		require.Len(c, status.Clusters, 1)
		require.EqualValues(c, 3, status.Clusters[0].CheckedVersion)
	})
}

// A receiver identifies a page by the ID of its incident, which the two histories share.
func TestDeletionOfAStaleHistoryEndsNoPageOfTheOwner(t *testing.T) {
	europe, america := startWithStaleHistory(t, `{"cluster":"eu-1","version":2,"put_node":{"name":"node","capacity":{"cpu":1}}}`,
		`{"cluster":"eu-1","version":3,"bind":{"pod":"pod","namespace":"default","node":"node","requests":{"cpu":2}}}`)
	const sharedID = "eu-1:3:node-overcommit"
	for _, cell := range []*localcell.Cell{america, europe} {
		addressed := newClient(t, cell)
		harness.WaitUntil(t, func(c *assert.CollectT) {
			open, err := addressed.Incidents(t.Context(), "", false)
			require.NoError(c, err)
			require.True(c, slices.ContainsFunc(open, func(listed api.Incident) bool { return listed.ID == sharedID }), "open=%+v", open)
		})
	}
	require.Contains(t, runCommand(t, america, 2, "clusters", "delete", "eu-1", "--stale", "--yes"), sharedID)
	_, err := newClient(t, europe).CloseIncident(t.Context(), sharedID, "")
	require.NoError(t, err)
	runCommand(t, america, 0, "clusters", "delete", "eu-1", "--stale", "--yes")
}

func TestDeletionAtACellWithAStaleHistoryIsRefused(t *testing.T) {
	europe, america := startWithStaleHistory(t)
	addressed := newClient(t, america)
	require.Contains(t, runCommand(t, america, 2, "clusters", "delete", "eu-1", "--yes"), "its owner, cell europe")
	require.Equal(t, http.StatusConflict, client.GetStatusCode(addressed.DeleteCluster(t.Context(), "eu-1", 0)))
	waitForReply(t, europe, "eu-1:2", "200")
	runCommand(t, america, 0, "clusters", "delete", "eu-2", "--yes")
	runCommand(t, europe, 0, "clusters", "delete", "eu-1", "--yes")
}
