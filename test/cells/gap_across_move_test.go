package cells_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// Only the new cell learns that the former one has lacked version 3.
func TestFormerCellReportsAGapThatIsFoundAfterAMove(t *testing.T) {
	t.Parallel()
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	former, archiveURL := fleet.Cells[0], t.TempDir()
	applyArchiveURL(t, former, archiveURL)
	t.Cleanup(func() { fleet.Cells[0].Kill(); fleet.Cells[1].Kill() }) // The nodes write to that directory.
	waitUntilCellsAreArchived(t, operator)
	names := []string{"eu-complete", "eu-lost", "eu-skipped"}
	for _, name := range names {
		checkBodies(t, operator, name, 1, formatGPUNode("n"), formatGPUPod("p", "a", "n", 1))
	}
	checkBodies(t, operator, "eu-skipped", 4, `"prev_version":2,`+formatGPUNode("m"))
	since := time.Now()
	for _, name := range names {
		moveCluster(t, operator, name, "america")
	}
	checkBodies(t, operator, "eu-complete", 3, formatGPUNode("m"))
	checkBodies(t, operator, "eu-lost", 4, `"prev_version":2,"snapshot":{}`)
	require.NoError(t, operator.Send(t.Context(), []action.Action{{Cluster: "eu-skipped", Version: 3, PrevVersion: 2, Body: &action.Unbind{Pod: "p"}}}))

	for _, name := range slices.Backward(names) {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			list, err := operator.ListHolders(t.Context(), api.HolderQuery{Cluster: name, Time: since})
			require.NoError(c, err)
			require.Len(c, list.Holders, 1)
			require.Equal(c, name != "eu-complete", list.Holders[0].Uncertain, name)
		})
	}
	harness.WaitUntil(t, func(c *assert.CollectT) {
		report, err := operator.BuildReport(t.Context(), api.ReportQuery{Cluster: "eu-skipped", Since: since})
		require.NoError(c, err)
		require.NotEmpty(c, report.Rules)
		require.Zero(c, report.Rules[0].CheckedSeconds)
	})

	// The archive of the former cell cannot know what followed.
	waitUntilCellsAreArchived(t, operator)
	output := runCommand(t, former, 0, "holders", "--cluster=eu-lost", "--at", since.Format(time.RFC3339Nano), "--archive", archiveURL, "--timeline=europe", "--output=json")
	require.Contains(t, output, `"uncertain":true`)

	// A limited token gets this error too.
	fleet.Cells[1].Kill()
	_, err := operator.BuildReport(t.Context(), api.ReportQuery{Since: since})
	require.ErrorContains(t, err, "a cluster has moved")
	require.NotRegexp(t, "eu-|america", err.Error())
}
