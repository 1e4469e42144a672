package cells_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestClientOfAJoiningCellTakesNoCellMapWithoutIt(t *testing.T) {
	running, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	added, err := running.StartCell(t.Context(), "added")
	require.NoError(t, err)
	prepareStandaloneCell(t, added, "kept:1")
	path := harness.WriteFile(t, "cells.yaml", "")
	require.NoError(t, cellmap.WriteFile(path, []api.Cell{running.CellMap.Cells[0], {Name: "added", Servers: added.URLs(), Clusters: []string{"kept"}}}))
	added.Nodes[0].Arguments = []string{"--cell-map", path, "--cell", "added"}
	require.NoError(t, added.Start(t.Context()))
	sender := newClient(t, added)
	sendViolations(t, sender, "kept:2", "other:1")

	added.Kill()
	actions, err := action.ParseJSONLines([]byte(formatViolations("kept:3")))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.Error(t, sender.Send(ctx, actions), "a cell without the ledger has acknowledged the action")

	require.NoError(t, added.Start(t.Context()))
	runCommand(t, running.Cells[0], 0, "cells", "add", "added", added.URLs()[0])
	sendViolations(t, sender, "kept:3", "other:2")
}

func TestFirstCellMapIsConfirmedAtACellWithAnUnlistedCluster(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	eraseNodes(t, america.Nodes[0])
	prepareStandaloneCell(t, europe, "us-1:1")
	require.NoError(t, europe.Start(t.Context()))
	require.NoError(t, europe.WaitUntilConfirmed(t.Context()))
	restoreCell(t, europe, backUpCell(t, europe))
	require.NoError(t, america.Start(t.Context()))
	runCommand(t, europe, 0, "cells", "confirm", "europe", "america")
	waitForReply(t, europe, "us-1:2", "200")
}
