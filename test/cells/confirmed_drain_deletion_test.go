package cells_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// The backup is the same in both cases, so the restored directory cannot omit the cluster in only one.
func TestConfirmedDrainListsADeletedClusterUntilItIsDeletedAgain(t *testing.T) {
	for _, isRecreated := range []bool{true, false} {
		t.Run(fmt.Sprint("recreated=", isRecreated), func(t *testing.T) {
			fleet, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
			directory := fleet.Cells[0]
			sendViolations(t, operator, "eu-1:1")
			runCommand(t, directory, 0, "clusters", "delete", "eu-1", "--yes")
			added := startAndAddCell(t, fleet, "added")
			require.NoError(t, added.WaitUntilConfirmed(t.Context()))
			moveCluster(t, operator, "eu-1", "added")
			backupPath := backUpCell(t, directory)
			if isRecreated {
				sendViolations(t, operator, "eu-1@2:1")
			}
			runCommand(t, directory, 0, "cells", "drain", "added")
			added.Kill()
			restoreCell(t, directory, backupPath)
			runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
			waitForReply(t, directory, "eu-1:2", "send to eu-1@2")
			require.Regexp(t, `eu-1 +unchecked`, runCommand(t, directory, 0, "status"))
			require.Contains(t, runCommand(t, directory, 0, "status"), "what became of eu-1, which no source has reported since: such a cluster is either unchecked or was deleted")

			runCommand(t, directory, 0, "clusters", "delete", "eu-1", "--yes")
			harness.WaitUntil(t, func(c *assert.CollectT) {
				status, err := operator.Status(t.Context())
				require.NoError(c, err)
				require.Empty(c, status.Clusters)
			})
			waitForReply(t, directory, "eu-1:2", "send to eu-1@2")
			waitForReply(t, directory, "eu-1@2:1", "200")
		})
	}
}

// The backup precedes the deletion, so it is the same in both cases.
func TestClusterThatMayHaveBeenDeletedInADrainedCellIsUncheckedUntilItIsRetired(t *testing.T) {
	for _, isDeleted := range []bool{true, false} {
		t.Run(fmt.Sprint("deleted=", isDeleted), func(t *testing.T) {
			fleet, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
			directory := fleet.Cells[0]
			sendViolations(t, operator, "eu-1:1")
			added := startAndAddCell(t, fleet, "added")
			require.NoError(t, added.WaitUntilConfirmed(t.Context()))
			moveCluster(t, operator, "eu-1", "added")
			backupPath := backUpCell(t, directory)
			if isDeleted {
				runCommand(t, added, 0, "clusters", "delete", "eu-1", "--yes")
			}
			added.Kill()
			restoreCell(t, directory, backupPath)
			runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
			const warning = "either unchecked or was deleted; list a deleted one in retired_clusters"
			harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, directory, 0, "status"), warning) })

			runCommand(t, directory, 0, "config", "apply", "--fleet", harness.WriteFile(t, "config.yaml", "retired_clusters: [eu-1]"))
			harness.WaitUntil(t, func(c *assert.CollectT) {
				status := runCommand(t, directory, 0, "status")
				require.Regexp(c, "eu-1 .*retired", status)
				require.NotContains(c, status, warning)
			})
		})
	}
}
