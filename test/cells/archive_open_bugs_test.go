package cells_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestOpenBugGrowingACellOfOneLeavesAHoleInTheArchive(t *testing.T) {
	cell, operator, url, since := startArchiveWithPod(t)
	if !*isControl {
		original := waitForGrant(t, cell, 0)
		added, err := cell.AddNode()
		require.NoError(t, err)
		harness.RunCommand(t, 0, "members", "add", fmt.Sprint(added.Name, "=", added.PeerAddress), "--server", cell.Nodes[0].URL)
		require.NoError(t, added.Start())
		waitForGrant(t, cell, original.Term)
	}
	skipExpectedFailure(t, countArchiveHoles(t, cell, operator, url, since) > 0, "the archive lacks the time in which a cell of one took a new term")
}

func TestOpenBugCellWithoutAnArchiveLosesItsAlertsSinceTheBackup(t *testing.T) {
	cell, operator := harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendViolations(t, operator, "eu-1:1")
	backupPath := backUpCell(t, cell)
	sendViolations(t, operator, "eu-2:1")
	if !*isControl {
		restoreCellInMode(t, cell, backupPath, "--replace=standalone")
	}
	var alerts []api.Alert
	harness.WaitUntil(t, func(c *assert.CollectT) {
		var err error
		alerts, err = operator.Alerts(t.Context(), api.AlertQuery{})
		require.NoError(c, err)
		require.True(c, len(alerts) == 2 || len(alerts) == 1 && !*isControl)
	})
	skipExpectedFailure(t, len(alerts) == 1, "a restore from a backup loses the later alerts")
}
