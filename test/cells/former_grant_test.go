package cells_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestSourceOfAFleetStopsTheSingleCellThatItHasReplaced(t *testing.T) {
	original, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	waitForReply(t, original, "c:1", "200")
	waitForGrant(t, original, 0)
	backupPath := backUpCell(t, original)
	original.Kill()
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	replacement := fleet.Cells[0]
	restoreCellInMode(t, replacement, backupPath, "--replace=standalone")
	runCommand(t, replacement, 0, "cells", "confirm", "c1")
	source, err := client.New(client.Options{Servers: slices.Concat(original.URLs(), replacement.URLs())})
	require.NoError(t, err)
	defer source.Close()
	sendViolations(t, source, "c:2")

	replacement.Kill()
	require.NoError(t, original.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		requireUnacknowledged(t, source, "c:3")
		require.Contains(c, runCommand(t, original, 0, "status"), replacedMessage)
	})
}
