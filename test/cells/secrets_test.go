package cells_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCellTakesNoClusterWhileOneOfItsNodesLacksASecret(t *testing.T) {
	const key = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="
	keyPath, emptyDirectory := harness.WriteFile(t, "key", key), t.TempDir()
	fleet, operator := startFleet(t, localcell.NewDefaultCells(2), localcell.Options{Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	directory, lacking := fleet.Cells[0], fleet.Cells[1].Nodes[2]
	lacking.Kill()
	lacking.Arguments = slices.Concat(lacking.Arguments, []string{"--secrets-dir", emptyDirectory})
	require.NoError(t, lacking.Start())
	receivers := fmt.Sprintf("receivers: [{name: pager, webhook: {url: '%s', signing_secret: key}}]", directory.URLs()[0])
	runCommand(t, directory, 0, "config", "apply", harness.WriteFile(t, "config.yaml", receivers))
	warning := "node " + lacking.Name + " cannot deliver to receiver pager"
	waitForWarning := func(isExpected bool) {
		for _, node := range fleet.Cells[1].Nodes {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				status, err := node.Client.Status(t.Context())
				require.NoError(c, err)
				require.True(c, status.Ready)
				require.Equal(c, isExpected, slices.ContainsFunc(status.Warnings, func(listed string) bool { return strings.HasPrefix(listed, warning) }))
			})
		}
	}
	waitForWarning(true)
	waitForFleetStatus(t, directory, "Warning in cell c2: "+warning)

	for index := range 4 {
		id := fmt.Sprintf("eu-%d:1", index)
		sendViolations(t, operator, id)
		require.Contains(t, postViolation(t, fleet.Cells[1], id), "owned by cell c1")
	}
	require.Contains(t, runCommand(t, directory, 2, "cells", "move", "eu-1", "c2"), "cell c2 takes no cluster, because "+warning)

	require.NoError(t, os.WriteFile(filepath.Join(emptyDirectory, "key"), []byte(key), 0o600))
	waitForWarning(false)
	runCommand(t, directory, 0, "cells", "move", "eu-1", "c2")
}
