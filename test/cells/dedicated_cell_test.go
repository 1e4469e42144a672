package cells_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

func TestListedCellThatTakesUnpinnedClustersCannotBeAddedAsDedicated(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := fleet.Cells[0], fleet.Cells[1]
	require.Contains(t, runCommand(t, europe, 2, "cells", "add", "america", america.Nodes[0].URL, "--dedicated"), "only a new cell")
	runCommand(t, europe, 0, "cells", "add", "europe", europe.Nodes[0].URL, "--dedicated")
}
