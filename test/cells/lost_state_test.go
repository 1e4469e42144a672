package cells_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func eraseNodes(t *testing.T, nodes ...*localcell.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
	}
}

func TestRestoredDirectoryLearnsOfACellThatWasAddedLater(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory := fleet.Cells[0]
	sendViolations(t, operator, "moved:1")
	backupPath := backUpCell(t, directory)
	added, err := fleet.StartCell(t.Context(), "added")
	require.NoError(t, err)
	runCommand(t, directory, 0, "cells", "add", "added", added.URLs()[0])
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	moveCluster(t, operator, "moved", "added")
	require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, fleet.CellMap.Cells[:1]))

	restoreCell(t, directory, backupPath)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := directory.Nodes[0].Client.CellMap(t.Context())
		require.NoError(c, err)
		require.Len(c, cellMap.Cells, 2)
	})
	waitForReply(t, directory, "moved:2", "owned by cell added")
	waitForReply(t, added, "moved:2", "200")
}

func TestRestoredCellListsAClusterThatArrivedAfterItsBackup(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	target := fleet.Cells[1]
	backupPath := backUpCell(t, target)
	sendViolations(t, operator, "eu-1:1", "us-1:1")
	moveCluster(t, operator, "eu-1", "america")
	restoreCell(t, target, backupPath)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Regexp(c, `(?s)eu-1 +unchecked.*us-1 +unchecked`, runCommand(t, target, 0, "status"))
	})
	selected, err := operator.ClusterStatus(t.Context(), "us-1")
	require.NoError(t, err)
	require.Len(t, selected.Clusters, 1)

	runCommand(t, target, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "retired_clusters: [eu-1, us-1]"))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := operator.FleetStatus(t.Context())
		require.NoError(c, err)
		require.Equal(c, api.StateCurrent, status.State)
	})
}

func TestExpectedClustersDoNotConfirmAnEmptyCell(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	replacement, err := fleet.StartCell(t.Context(), "america")
	require.NoError(t, err)
	runCommand(t, replacement, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "expected_clusters: [us-1]"))
	time.Sleep(time.Second)
	require.Contains(t, postViolation(t, replacement, "us-1:1"), "waits for the directory")
}

func TestFirstCellMapLeavesClustersWithTheirLedgers(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	eraseNodes(t, slices.Concat(europe.Nodes, america.Nodes)...)
	fleetArguments := europe.Nodes[0].Arguments
	europe.Nodes[0].Arguments = nil
	require.NoError(t, europe.Start(t.Context()))
	waitForReply(t, europe, "us-1:1", "200")

	europe.Kill()
	europe.Nodes[0].Arguments = fleetArguments
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, america.Start(t.Context()))
	waitForReply(t, america, "us-1:2", "owned by cell europe")
	waitForReply(t, europe, "us-1:2", "200")
}

func TestRecoveredDirectoryRegainsTheFleetConfiguration(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{})
	directory := fleet.Cells[0]
	directory.Nodes[2].Kill()
	runCommand(t, directory, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", "retired_clusters: [lost]"))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, fleet.Cells[1], 0, "config", "get"), "lost")
	})

	directory.Kill()
	eraseNodes(t, directory.Nodes[:2]...)
	for _, node := range directory.Nodes {
		require.NoError(t, node.Start())
	}
	// A recovery that is forced before the intact node has answered would revoke that node.
	for _, node := range directory.Nodes[:2] {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			status, err := node.Client.Status(t.Context())
			require.NoError(c, err)
			require.True(c, slices.ContainsFunc(status.Waits, func(wait api.Wait) bool { return wait.Node == node.Name && wait.Reason == "lost-writes" }))
		})
	}
	harness.WaitUntil(t, func(c *assert.CollectT) {
		for _, node := range directory.Nodes {
			if status, err := node.Client.Status(t.Context()); !assert.True(c, status.Ready) && err == nil {
				_ = node.Client.ForceRecovery(t.Context()) // A node that does not wait yet refuses.
			}
		}
	})
	require.NoError(t, directory.WaitUntilConfirmed(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, directory, 0, "config", "get"), "lost") })
}

func TestClusterThatARestoreHasLostCanBeDeleted(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	target := fleet.Cells[1]
	backupPath := backUpCell(t, target)
	sendViolations(t, operator, "eu-1:1", "us-1:1")
	moveCluster(t, operator, "eu-1", "america")
	restoreCell(t, target, backupPath)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Regexp(c, `(?s)eu-1 +unchecked.*us-1 +unchecked`, runCommand(t, target, 0, "status"))
	})
	runCommand(t, target, 0, "clusters", "delete", "us-1", "--yes")
	require.ErrorContains(t, operator.DeleteCluster(t.Context(), "eu-1", 1), "retired_clusters", "europe has its alerts")
	runCommand(t, target, 2, "clusters", "describe", "us-1")
	status, err := operator.FleetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Clusters, 1)
	require.Equal(t, "eu-1", status.Clusters[0].Cluster)
	runCommand(t, target, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "expected_clusters: [eu-1]"))
	require.ErrorContains(t, operator.DeleteCluster(t.Context(), "eu-1", 1), "retired_clusters")
	waitForReply(t, target, "us-1:1", "200")
}
