package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestDrainKeepsAnExpectedClusterAndResolvesItsIncident(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, america := running.Cells[0], running.Cells[1]
	path := harness.WriteFile(t, "config.yaml", "expected_clusters: [us-9]\nincidents: {unchecked_after: 5s}")
	runCommand(t, america, 0, "config", "apply", path)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, america, 0, "incidents"), "us-9:0:cluster-unchecked")
	})
	runCommand(t, europe, 0, "cells", "drain", "america")
	require.NotContains(t, runCommand(t, america, 0, "incidents"), "us-9:0:cluster-unchecked")
	require.Regexp(t, "us-9 +unchecked", runCommand(t, europe, 0, "status"))
}
