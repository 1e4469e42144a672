package cells_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func runCommand(t *testing.T, cell *localcell.Cell, exitCode int, arguments ...string) string {
	t.Helper()
	stdout, stderr := harness.RunCommand(t, exitCode, slices.Concat(arguments, cell.ClientArguments())...)
	return stdout + stderr
}

func sendViolations(t *testing.T, sender *client.Client, ids ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	actions, err := action.ParseJSONLines([]byte(formatViolations(ids...)))
	require.NoError(t, err)
	require.NoError(t, sender.Send(ctx, actions))
}

// postViolation returns the reply of the first node of cell, and follows no redirect.
func postViolation(t require.TestingT, cell *localcell.Cell, id string) string {
	request, err := http.NewRequest(http.MethodPost, cell.Nodes[0].URL+"/v1/actions", strings.NewReader(formatViolations(id)))
	require.NoError(t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

// waitForReply waits for a reply that contains expected. The cell must acknowledge nothing until then.
func waitForReply(t *testing.T, cell *localcell.Cell, id, expected string) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		reply := postViolation(c, cell, id)
		assert.False(t, strings.HasPrefix(reply, "200") && expected != "200", "%s was acknowledged", id)
		require.Contains(c, reply, expected)
	})
}

func backUpCell(t *testing.T, cell *localcell.Cell) (path string) {
	path = filepath.Join(t.TempDir(), "backup")
	runCommand(t, cell, 0, "backup", path)
	return path
}

// restoreCell replaces the cell that the last --cell of its arguments names.
func restoreCell(t *testing.T, cell *localcell.Cell, backupPath string) {
	var name string
	for index, argument := range cell.Nodes[0].Arguments {
		if argument == "--cell" {
			name = cell.Nodes[0].Arguments[index+1]
		}
	}
	restoreCellInMode(t, cell, backupPath, "--replace="+name)
}

func restoreCellInMode(t *testing.T, cell *localcell.Cell, backupPath, modeFlag string) {
	eraseNodes(t, cell.Nodes...)
	for _, node := range cell.Nodes {
		harness.RunCommand(t, 0, "restore", modeFlag, "--data-dir", node.DataDirectory, backupPath)
	}
	require.NoError(t, cell.Start(t.Context()))
}

func moveCluster(t testing.TB, operator *client.Client, cluster, cell string) {
	t.Helper()
	_, err := operator.MoveCluster(t.Context(), cluster, cell)
	require.NoError(t, err)
}

func TestRestoredCellAcknowledgesNothingUntilTheDirectoryConfirmsIt(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	directory, america, spare := fleet.Cells[0], fleet.Cells[1], fleet.Cells[2]
	sendViolations(t, operator, "us-left:1", "us-kept:1", "us-returned:1", "eu-arrived:1")
	moveCluster(t, operator, "us-returned", "spare")
	backupPath := backUpCell(t, america)
	moveCluster(t, operator, "us-left", "spare")
	moveCluster(t, operator, "us-returned", "america")
	moveCluster(t, operator, "eu-arrived", "america")

	directory.Kill()
	restoreCell(t, america, backupPath)
	time.Sleep(time.Second)
	for _, id := range []string{"us-left:2", "us-kept:2"} {
		require.Contains(t, postViolation(t, america, id), "waits for the directory in cell europe")
	}
	require.Regexp(t, `america +us-kept +unchecked +awaiting-directory`, runCommand(t, spare, 3, "status", "--fleet", "--exit-code"))

	require.NoError(t, directory.Start(t.Context()))
	waitForReply(t, america, "us-left:2", "owned by cell spare")
	// The backup lacks the ledgers of the clusters that came later, so their sources have to send again.
	ids := []string{"us-left:2", "us-kept:2", "us-returned:1", "us-returned:2", "eu-arrived:1", "eu-arrived:2"}
	sendViolations(t, operator, ids...)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		for _, name := range []string{"us-left", "us-kept", "us-returned", "eu-arrived"} {
			verdicts, err := operator.Verdicts(t.Context(), name, 1, 2)
			require.NoError(c, err)
			require.Len(c, verdicts, 2, name)
			require.Equal(c, api.OutcomeViolation, verdicts[1].Verdict, name)
		}
		incidents, err := newClient(t, america).Incidents(t.Context(), "", false)
		require.NoError(c, err)
		require.False(c, slices.ContainsFunc(incidents, func(open api.Incident) bool { return open.Cluster == "us-left" }))
	})
}

func TestRestoredDirectoryWaitsForEveryCell(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	directory, america, spare := fleet.Cells[0], fleet.Cells[1], fleet.Cells[2]
	sendViolations(t, operator, "eu-1:1", "us-1:1")
	backupPath := backUpCell(t, directory)
	moveCluster(t, operator, "eu-1", "spare")
	runCommand(t, america, 0, "cells", "pin", "asia-*", "spare")

	spare.Kill()
	restoreCell(t, directory, backupPath)
	time.Sleep(time.Second)
	require.Contains(t, postViolation(t, directory, "eu-1:2"), "waits for every other cell")
	waitForReply(t, america, "us-1:2", "200")
	require.NoError(t, spare.Start(t.Context()))
	waitForReply(t, directory, "eu-1:2", "owned by cell spare")
	require.Contains(t, runCommand(t, directory, 0, "cells", "list"), "asia-*")
	moveCluster(t, operator, "eu-1", "america")
}

func TestCellKeepsCheckingWithoutTheDirectory(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{NodeCount: 1})
	moveCluster(t, operator, "moved", "c1")
	sendViolations(t, operator, "moved:1")
	moveCluster(t, operator, "moved", "c2")
	other := fleet.Cells[1]
	fleet.Cells[0].Kill()
	other.Kill()
	// A careless edit of the file changes no owner.
	require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, []api.Cell{
		{Name: "c1", Servers: fleet.Cells[0].URLs(), Clusters: []string{"*"}}, {Name: "c2", Servers: other.URLs()},
	}))
	require.NoError(t, other.Start(t.Context()))
	ids := []string{"moved:2"}
	for index := 0; ; index++ {
		if name := fmt.Sprint("new-", index); cellmap.NewIndex(fleet.CellMap).FindRoute(name).Cell == "c2" {
			waitForReply(t, other, name+":1", "waits for the directory")
			break
		}
	}
	sendViolations(t, newClient(t, other), ids...)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		alerts, err := newClient(t, other).Alerts(t.Context(), api.AlertQuery{})
		require.NoError(c, err)
		require.Len(c, alerts, len(ids))
	})
}

func addCell(t *testing.T, fleet *localcell.Fleet, name string) *localcell.Cell {
	added, err := fleet.StartCell(t.Context(), name)
	require.NoError(t, err)
	runCommand(t, fleet.Cells[1], 0, "cells", "add", name, strings.Join(added.URLs(), ","))
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	return added
}

// requirePlacement returns the one of expectedCells that owns the new cluster name. A cell that stalls for a second is left
// out of a placement, which its log must show. The cluster is then moved.
func requirePlacement(t *testing.T, fleet *localcell.Fleet, operator *client.Client, name string, expectedCells ...string) string {
	t.Helper()
	move, err := operator.FindMove(t.Context(), name)
	require.NoError(t, err)
	if slices.Contains(expectedCells, move.To) {
		return move.To
	}
	home := fleet.Cells[slices.IndexFunc(fleet.CellMap.Cells, func(cell api.Cell) bool { return cell.Name == move.From })]
	require.Regexp(t, "has not reported its load.*"+name, home.Nodes[0].ReadLogTail(), "cell %s owns %s, expected one of %s", move.To, name, expectedCells)
	moveCluster(t, operator, name, expectedCells[0])
	return expectedCells[0]
}

func TestNewClustersGoToTheirPinOrTheLeastLoadedCell(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{NodeCount: 1})
	requireClusterCounts := func(expected ...int) {
		t.Helper()
		plan, err := operator.GetPlan(t.Context())
		require.NoError(t, err)
		var actual []int
		for _, cell := range plan.Cells {
			actual = append(actual, cell.ClusterCount)
		}
		require.Equal(t, expected, actual)
	}
	counts := map[string]int{"c1": 0, "c2": 0}
	for index := range 9 {
		if index == 6 {
			requireClusterCounts(3, 3)
			addCell(t, fleet, "c3")
			time.Sleep(time.Second) // Both homes have synchronized by then.
			counts["c3"] = 0
		}
		name, leastCount := fmt.Sprint("cluster-", index), slices.Min(slices.Collect(maps.Values(counts)))
		sendViolations(t, operator, name+":1")
		leastLoaded := slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(cell string) bool { return counts[cell] > leastCount })
		counts[requirePlacement(t, fleet, operator, name, leastLoaded...)]++
	}
	requireClusterCounts(3, 3, 3)

	runCommand(t, fleet.Cells[1], 0, "cells", "pin", "eu-*", "c3")
	sendViolations(t, operator, "eu-1:1", "eu-2:1", "eu-3:1")
	for _, name := range []string{"eu-1", "eu-2", "eu-3"} {
		requirePlacement(t, fleet, operator, name, "c3")
	}
	requireClusterCounts(3, 3, 6)
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "cells", "drain", "c3"), "eu-* is pinned to cell c3")
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "cells", "drain", "c1"), "keeps the directory")
	require.Contains(t, runCommand(t, fleet.Cells[0], 0, "cells", "rebalance", "--dry-run"), "load")
	requireClusterCounts(3, 3, 6)
	require.NotContains(t, runCommand(t, fleet.Cells[0], 0, "cells", "rebalance"), "eu-")
	requireClusterCounts(4, 4, 4)
}

func TestFleetGrowsAndShrinksUnderLoad(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(*cellCount), localcell.Options{Secure: true})
	running := startWorkload(t, newClient(t, fleet.Cells[0]))
	drained := fleet.Cells[1]
	for _, cluster := range running.simulation.Clusters {
		moveCluster(t, operator, cluster.Name, "c2")
	}
	harness.WaitUntil(t, func(c *assert.CollectT) {
		alerts, err := newClient(t, drained).Alerts(t.Context(), api.AlertQuery{})
		require.NoError(c, err)
		require.NotEmpty(c, alerts)
	})
	addCell(t, fleet, "added")
	require.Contains(t, runCommand(t, fleet.Cells[0], 0, "cells", "rebalance"), "owns cluster")
	fleet.Cells[0].Nodes[0].Kill()
	t.Log(runCommand(t, drained, 0, "cells", "drain", "c2"))
	alerts, err := newClient(t, drained).Alerts(t.Context(), api.AlertQuery{})
	require.NoError(t, err)
	drained.Kill()
	time.Sleep(time.Second)
	running.stopAndVerify(t)

	var archived []api.Alert
	require.NoError(t, operator.ScanFleetAlerts(t.Context(), fmt.Sprint("c2:1.", alerts[0].Generation), api.AlertQuery{}, func(line api.FleetAlert) error {
		require.Empty(t, line.Unavailable)
		if line.Cell == "c2" {
			archived = append(archived, *line.Alert)
		}
		return nil
	}))
	require.ElementsMatch(t, alerts[1:], archived)
	found, err := operator.Alert(t.Context(), alerts[0].ID)
	require.NoError(t, err)
	require.Equal(t, alerts[0], found)
}

func TestIdleClientFindsItsClusterAfterItsCellIsSwitchedOff(t *testing.T) {
	fleet, operator := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{NodeCount: 1})
	moveCluster(t, operator, "eu-1", "c2")
	sender, reader := newClient(t, fleet.Cells[0]), newClient(t, fleet.Cells[0])
	sendViolations(t, sender, "eu-1:1")
	_, err := reader.Verdicts(t.Context(), "eu-1", 1, 1)
	require.NoError(t, err)
	runCommand(t, fleet.Cells[0], 0, "cells", "drain", "c2")
	fleet.Cells[1].Kill()

	sendViolations(t, sender, "eu-1:2", "new-1:1", "new-2:1", "new-3:1", "new-4:1")
	verdicts, err := reader.Verdicts(t.Context(), "eu-1", 1, 1)
	require.NoError(t, err)
	require.Len(t, verdicts, 1)
	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "cells", "add", "c2", fleet.Cells[1].URLs()[0]), "has been removed")
}

func TestOneConfigurationAppliesToEveryCell(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{NodeCount: 1})
	for _, retired := range []string{"first", "second"} {
		path := harness.WriteFile(t, "config.yaml", "retired_clusters: ["+retired+"]\n")
		runCommand(t, fleet.Cells[1], 0, "config", "apply", path)
		if retired == "second" {
			addCell(t, fleet, "c3")
		}
		for _, cell := range fleet.Cells {
			harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, cell, 0, "config", "get"), retired) })
		}
	}
	stale := harness.WriteFile(t, "config.yaml", "{}")
	require.Contains(t, runCommand(t, fleet.Cells[1], 2, "config", "apply", "--fleet", "--revision", "1", stale), "expected 1")
}

func TestOnlyTheInstanceAtTheListedServersIsConfirmed(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	original := fleet.Cells[1]
	sendViolations(t, operator, "us-1:1")
	replacement, err := fleet.StartCell(t.Context(), "america")
	require.NoError(t, err)
	time.Sleep(time.Second)
	require.Contains(t, postViolation(t, replacement, "us-1:2"), "waits for the directory")
	waitForReply(t, original, "us-1:2", "200")

	require.Contains(t, runCommand(t, fleet.Cells[0], 2, "cells", "add", "asia", replacement.URLs()[0]), `belong to cell "america"`)
	runCommand(t, fleet.Cells[0], 0, "cells", "add", "america", replacement.URLs()[0])
	waitForReply(t, replacement, "us-1:3", "200")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, postViolation(c, original, "us-1:3"), replacedMessage)
	})
}
