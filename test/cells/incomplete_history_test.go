package cells_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestConfigTestFailsForActionsThatItHasNotEvaluated(t *testing.T) {
	t.Parallel()
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	cell, candidate := fleet.Cells[0], harness.WriteFile(t, "config.yaml", "{}")
	applyArchiveURL(t, cell, t.TempDir())
	t.Cleanup(func() { fleet.Cells[0].Kill(); fleet.Cells[1].Kill() }) // The nodes write to that directory.
	waitUntilCellsAreArchived(t, operator, newClient(t, fleet.Cells[1]))
	since := time.Now().Format(time.RFC3339Nano)
	for _, name := range []string{"eu-complete", "eu-lost", "eu-waiting", "eu-moved"} {
		checkBodies(t, operator, name, 1, formatGPUNode("n"))
	}
	checkBodies(t, operator, "eu-lost", 5, `"prev_version":1,"snapshot":{}`)
	require.NoError(t, operator.Send(t.Context(), []action.Action{{Cluster: "eu-waiting", Version: 3, PrevVersion: 2, Body: &action.PutNode{Name: "m"}}}))
	moveCluster(t, operator, "eu-moved", "america")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := operator.ClusterStatus(t.Context(), "eu-waiting")
		require.NoError(c, err)
		require.Len(c, status.Clusters, 1)
		require.Contains(c, []api.Reason{api.ReasonGap, api.ReasonNeedsSnapshot}, status.Clusters[0].Reason)
	})
	waitUntilCellsAreArchived(t, operator)

	exportPath := filepath.Join(t.TempDir(), "export.jsonl")
	waitForOutput(t, cell, "export", "--cluster", "eu-lost", exportPath)
	harness.RunCommand(t, 3, "config", "test", candidate, "--export", exportPath)
	runCommand(t, cell, 0, "config", "test", candidate, "--cluster", "eu-complete")
	require.Contains(t, runCommand(t, cell, 3, "config", "test", candidate, "--cluster", "eu-waiting"), "tested only up to version 1")
	for name, expectedExitCode := range map[string]int{"eu-complete": 0, "eu-lost": 3, "eu-waiting": 3, "eu-moved": 3} {
		runCommand(t, cell, expectedExitCode, "config", "test", candidate, "--cluster", name, "--since", since)
	}
	require.Contains(t, runCommand(t, cell, 3, "config", "test", candidate, "--since", since), "eu-moved has moved")
}

func TestUsageFailsWithoutTheTimeOfARemovedCell(t *testing.T) {
	t.Parallel()
	fleet, operator := startFleet(t, []api.Cell{{Name: "a", Default: true}, {Name: "b"}}, localcell.Options{NodeCount: 1})
	checkBodies(t, operator, "eu-1", 1, `"put_namespace":{"name":"a","tenant":"acme"}`, formatGPUNode("n"))
	moveCluster(t, operator, "eu-1", "b")
	checkBodies(t, operator, "eu-1", 3, formatGPUPod("p", "a", "n", 1))
	checkBodies(t, operator, "eu-1", 4, `"unbind":{"pod":"p"}`)
	runCommand(t, fleet.Cells[0], 0, "cells", "drain", "b")
	fleet.Cells[1].Kill()
	require.Regexp(t, "removed.cell", runCommand(t, fleet.Cells[0], 3, "usage", "--tenant=acme", "--since=1h"))
}
