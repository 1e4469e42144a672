package cells_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestSurvivingCellPagesUntilTheOtherAnswers(t *testing.T) {
	for lostIndex, name := range []string{"directory", "other cell"} {
		t.Run(name, func(t *testing.T) {
			running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
			lost, survivor := running.Cells[lostIndex], running.Cells[1-lostIndex]
			runCommand(t, survivor, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "incidents: {unchecked_after: 1s, resolve_after: 1s}"))
			lost.Kill()
			expectedID := "cell:0:cell-unreachable:" + regions[lostIndex].Name
			harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, survivor, 0, "incidents"), expectedID) })
			require.NoError(t, lost.Start(t.Context()))
			harness.WaitUntil(t, func(c *assert.CollectT) { require.NotContains(c, runCommand(t, survivor, 0, "incidents"), expectedID) })
		})
	}
}
