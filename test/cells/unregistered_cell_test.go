package cells_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// addCellWhileAnotherIsDown returns a running cell that cannot register before the cell america is started again.
func addCellWhileAnotherIsDown(t *testing.T) (europe, america, added *localcell.Cell) {
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	added = startJoiningCell(t, running, "kept:1")
	running.Cells[1].Kill()
	require.Contains(t, runCommand(t, running.Cells[0], 2, "cells", "add", "added", added.URLs()[0]), "cell america has yet to learn")
	return running.Cells[0], running.Cells[1], added
}

func TestUnregisteredCellAnswersNoFleetQuery(t *testing.T) {
	_, america, added := addCellWhileAnotherIsDown(t)
	paths := []string{"/v1/fleet/status", "/v1/fleet/alerts", "/v1/limits"}
	for _, path := range paths {
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, added, http.MethodGet, path, ""), path)
	}
	require.NoError(t, america.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		for _, path := range paths {
			require.Equal(c, http.StatusOK, fetchStatusCode(c, added, http.MethodGet, path, ""), path)
		}
	})
}

func TestUnregisteredCellGetsNoNewCluster(t *testing.T) {
	europe, _, _ := addCellWhileAnotherIsDown(t)
	runCommand(t, europe, 0, "cells", "pin", "eu-new", "added")
	require.Regexp(t, "^200", postViolation(t, europe, "eu-new:1"))
}
