package cells_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

var (
	release020Flag = flag.String("release-0.2.0", "", "`path` of the binary of release 0.2.0")
	release030Flag = flag.String("release-0.3.0", "", "`path` of the binary of release 0.3.0")
)

// After each node, the half-upgraded fleet assigns a new cluster in each cell, and checks one that the earlier release has moved.
func TestUpgradeOfAFleetKeepsEveryOwner(t *testing.T) {
	if *release020Flag == "" || *release030Flag == "" {
		t.Skip("make test-upgrade sets -release-0.2.0 and -release-0.3.0")
	}
	for name, upgrade := range map[string]struct {
		binary    string
		cellOrder []int
	}{
		"0.2.0, directory first": {*release020Flag, []int{0, 1}}, "0.2.0, directory last": {*release020Flag, []int{1, 0}},
		"0.3.0, directory first": {*release030Flag, []int{0, 1}}, "0.3.0, directory last": {*release030Flag, []int{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			noFaults := "PLIMSOLL_FAULT_FILE=" + harness.WriteFile(t, "faults.json", "{}")
			fleet, operator := startFleet(t, regions[:2], localcell.Options{Binary: upgrade.binary, Environment: []string{noFaults}})
			ids, owners, version := []string{"moved:1"}, map[string]string{"moved": "europe"}, 1
			sendViolations(t, operator, ids...)
			moveCluster(t, operator, "moved", "europe")
			oldBackupPath := backUpCell(t, fleet.Cells[1])
			for _, cellIndex := range upgrade.cellOrder {
				for _, node := range fleet.Cells[cellIndex].Nodes {
					require.NoError(t, node.Stop(t.Context()))
					node.Command = []string{harness.Binary}
					require.NoError(t, node.Start())
					require.NoError(t, node.WaitUntilReady(t.Context()))
					version++
					owners[fmt.Sprint("eu-", version)], owners[fmt.Sprint("us-", version)] = "europe", "america"
					added := []string{fmt.Sprint("moved:", version), fmt.Sprint("eu-", version, ":1"), fmt.Sprint("us-", version, ":1")}
					sendViolations(t, operator, added...)
					ids = append(ids, added...)
				}
			}
			for _, cell := range fleet.Cells {
				waitForGrant(t, cell, 0)
				harness.WaitUntil(t, func(c *assert.CollectT) {
					cellMap, err := cell.Nodes[0].Client.CellMap(t.Context())
					require.NoError(c, err)
					require.Len(c, cellMap.Moves, len(owners))
					for cluster, owner := range owners {
						require.Equal(c, owner, cellmap.NewIndex(cellMap).FindRoute(cluster).Cell, cluster)
					}
				})
			}
			moveCluster(t, operator, "moved", "america")
			harness.WaitUntil(t, func(c *assert.CollectT) {
				var alertIDs []string
				require.NoError(c, operator.ScanFleetAlerts(t.Context(), "", api.AlertQuery{}, func(line api.FleetAlert) error {
					if line.Alert != nil {
						alertIDs = append(alertIDs, line.ID)
					}
					return nil
				}))
				require.ElementsMatch(c, ids, alertIDs)
			})

			// A backup of the earlier release names its cell, and gets a later term from the fleet.
			replaced := waitForGrant(t, fleet.Cells[1], 0)
			restoreCell(t, fleet.Cells[1], oldBackupPath)
			require.Equal(t, replaced.FleetID, waitForGrant(t, fleet.Cells[1], replaced.Term).FleetID)
		})
	}
}

// The original has made a key since the backup, and no other cell has one, so no term orders the two instances.
func TestUpgradeWithALostDirectoryLeavesOneInstance(t *testing.T) {
	if *release020Flag == "" {
		t.Skip("make test-upgrade sets -release-0.2.0")
	}
	noFaults := "PLIMSOLL_FAULT_FILE=" + harness.WriteFile(t, "faults.json", "{}")
	fleet, operator := startFleet(t, regions[:2], localcell.Options{Binary: *release020Flag, NodeCount: 1, Environment: []string{noFaults}})
	original, america := fleet.Cells[0], fleet.Cells[1]
	upgradeCell := func(cell *localcell.Cell) {
		require.NoError(t, cell.Nodes[0].Stop(t.Context()))
		cell.Nodes[0].Command = []string{harness.Binary}
		require.NoError(t, cell.Start(t.Context()))
	}
	sendViolations(t, operator, "eu-1:1", "us-1:1")
	backupPath := backUpCell(t, original)
	upgradeCell(original)
	originalToken := waitForGrant(t, original, 0)
	original.Kill()

	restored, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1, Arguments: original.Nodes[0].Arguments})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restored.Close()) })
	restoreCell(t, restored, backupPath)
	runCommand(t, restored, 0, "cells", "add", "europe", restored.URLs()[0])
	restoredToken := waitForGrant(t, restored, 0)
	require.NotEqual(t, originalToken.FleetID, restoredToken.FleetID)
	upgradeCell(america)
	require.Equal(t, restoredToken.FleetID, waitForGrant(t, america, 0).FleetID)
	waitForReply(t, america, "us-2:1", "200")

	require.NoError(t, original.Start(t.Context()))
	requireLastingRefusal(t, original, "eu-1:2", "503")
	waitForReply(t, restored, "eu-1:2", "200")
}
