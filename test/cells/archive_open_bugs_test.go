package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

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
