package cells_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCellWithItsOwnLimitsIsDrainedOnlyOnceTheConfigurationIsShared(t *testing.T) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	europe, added := running.Cells[0], startJoiningCell(t, running, "kept:1")
	fleetArguments := added.Nodes[0].Arguments
	restartAdded := func(arguments []string) {
		added.Kill()
		added.Nodes[0].Arguments = arguments
		require.NoError(t, added.Start(t.Context()))
	}
	eraseNodes(t, added.Nodes[0])
	restartAdded(nil)
	waitForReply(t, added, "kept:1", "200")
	path := harness.WriteFile(t, "config.yaml", "fleet_limits: [{name: gpus, resource: gpu, limit: 8}]")
	runCommand(t, added, 0, "config", "apply", path)
	restartAdded(fleetArguments)
	runCommand(t, europe, 0, "cells", "add", "added", added.URLs()[0])
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Equal(c, http.StatusOK, fetchStatusCode(c, added, http.MethodGet, "/v1/directory/load", ""))
	})

	require.Contains(t, runCommand(t, europe, 2, "cells", "drain", "added"), "has its own fleet_limits")
	runCommand(t, europe, 0, "config", "apply", "--fleet", path)
	runCommand(t, europe, 0, "cells", "drain", "added")
}
