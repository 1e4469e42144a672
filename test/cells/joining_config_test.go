package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCellWithClustersIsAddedOnlyWithTheFleetConfiguration(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, added := running.Cells[0], startJoiningCell(t, running, "kept:1")
	const retention = "retention: {alert_bytes: 1Mi}\n"
	runCommand(t, europe, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", retention+"fleet_limits: [{name: gpus, resource: gpu, limit: 8}]"))
	require.Contains(t, runCommand(t, europe, 2, "cells", "add", "added", added.URLs()[0]), "would replace that of cell added")
	runCommand(t, added, 0, "config", "apply", harness.WriteFile(t, "config.yaml", retention))
	runCommand(t, europe, 0, "cells", "add", "added", added.URLs()[0])
}

func TestCellPagesForItsOwnLimitUntilItJoins(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, added := running.Cells[0], startJoiningCell(t, running, "kept:1")
	restartAdded := func(arguments []string) {
		added.Kill()
		added.Nodes[0].Arguments = arguments
		require.NoError(t, added.Start(t.Context()))
	}
	cellMapPath := harness.WriteFile(t, "cells.yaml", "")
	require.NoError(t, cellmap.WriteFile(cellMapPath, []api.Cell{running.CellMap.Cells[0], {Name: "added", Servers: added.URLs(), Clusters: []string{"kept"}}}))
	eraseNodes(t, added.Nodes[0])
	restartAdded(nil)
	waitForReply(t, added, "kept:1", "200")
	path := harness.WriteFile(t, "config.yaml", "fleet_limits: [{name: gpus, resource: gpu, limit: 8, for: 15s}]\nincidents: {resolve_after: 1s}")
	runCommand(t, added, 0, "config", "apply", path)
	restartAdded([]string{"--cell-map", cellMapPath, "--cell", "added"})
	sender := newClient(t, added)
	sendLines(t, sender, `{"cluster":"kept","version":2,"put_namespace":{"name":"ns","tenant":"t"}}
{"cluster":"kept","version":3,"put_node":{"name":"node","capacity":{"gpu":100}}}
{"cluster":"kept","version":4,"bind":{"pod":"p","namespace":"ns","node":"node","requests":{"gpu":12}}}`)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		sendLines(t, sender, `{"cluster":"kept","version":4,"heartbeat":{}}`)
		require.Contains(c, runCommand(t, added, 0, "incidents"), "fleet-limit-exceeded")
	})

	runCommand(t, europe, 0, "config", "apply", path)
	runCommand(t, europe, 0, "cells", "add", "added", added.URLs()[0])
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NotContains(c, runCommand(t, added, 0, "incidents"), "fleet-limit-exceeded")
	})
}
