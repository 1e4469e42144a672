package cells_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func sendTenantPod(t *testing.T, operator *client.Client, cluster string) {
	actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%[1]q,"version":1,"put_namespace":{"name":"web","tenant":"acme"}}
{"cluster":%[1]q,"version":2,"bind":{"pod":"p","namespace":"web","node":"n","requests":{"gpu":1}}}`, cluster))
	require.NoError(t, err)
	require.NoError(t, operator.Send(t.Context(), actions))
}

func TestOpenBugDrainedCellOmitsItsLastPeriodFromTheIndex(t *testing.T) {
	url, period := t.TempDir(), "1h" // The first period is at least that long, so it is also the last.
	if *isControl {
		period = "2s"
	}
	fleet, operator := startFleet(t, []api.Cell{{Name: "europe", Default: true}, {Name: "america"}}, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s", "--archive-index-period", period}})
	directory, america := fleet.Cells[0], newClient(t, fleet.Cells[1])
	hasIntervals := func() bool {
		paths, err := filepath.Glob(filepath.Join(url, "america/*/*/*/intervals/*/*.parquet"))
		return err == nil && len(paths) > 0
	}
	runCommand(t, directory, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}", url)))
	waitUntilCellsAreArchived(t, operator, america)
	sendTenantPod(t, operator, "us-1")
	runCommand(t, directory, 0, "cells", "move", "us-1", "america")
	waitUntilCellsAreArchived(t, america)
	if *isControl {
		harness.WaitUntil(t, func(c *assert.CollectT) { require.True(c, hasIntervals()) })
	}

	runCommand(t, directory, 0, "cells", "drain", "america")
	fleet.Cells[1].Kill()
	skipExpectedFailure(t, !hasIntervals(), "no Parquet file has the pod that the drained cell america had in its last period")
}
