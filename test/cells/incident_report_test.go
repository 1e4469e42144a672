package cells_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/response"
	"github.com/to-harbor/plimsoll/test/harness"
)

const breachID = "eu-1:3:node-overcommit"

// breachStart is the commit time of version 0. Each action commits one second after its predecessor.
var breachStart = time.Now().UTC().Add(-time.Minute).Truncate(time.Second)

// breachBodies has an over-commit from version 3 until version 8, with alerts at versions 3, 4 and 5.
var breachBodies = []string{
	`"put_node":{"name":"n","capacity":{"gpu":8}}`,
	`"bind":{"pod":"victim","namespace":"system","node":"n","requests":{"gpu":8}}`,
	`"bind":{"pod":"first","namespace":"system","node":"n","requests":{"gpu":1}}`,
	`"bind":{"pod":"second","namespace":"system","node":"n","requests":{"gpu":1}}`,
	`"bind":{"pod":"third","namespace":"system","node":"n","requests":{"gpu":1}}`,
	`"unbind":{"pod":"first"}`, `"unbind":{"pod":"second"}`, `"unbind":{"pod":"third"}`,
}

var exactExposures = []string{"first offender 3s 6s", "second offender 4s 7s", "third offender 5s 8s", "victim victim 3s 8s"}

// sendBreach sends the versions of breachBodies from firstVersion through lastVersion, and waits for their verdicts and the incident.
func sendBreach(t *testing.T, operator *client.Client, firstVersion, lastVersion int64) {
	t.Helper()
	for version := firstVersion; version <= lastVersion; version++ {
		at := breachStart.Add(time.Duration(version) * time.Second).Format(time.RFC3339)
		actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":"eu-1","version":%d,"time":%q,%s}`, version, at, breachBodies[version-1]))
		require.NoError(t, err)
		require.NoError(t, operator.Send(t.Context(), actions))
	}
	harness.WaitUntil(t, func(c *assert.CollectT) {
		verdicts, err := operator.Verdicts(t.Context(), "eu-1", lastVersion, lastVersion)
		require.NoError(c, err)
		require.Len(c, verdicts, 1)
		incident, err := operator.Incident(t.Context(), breachID)
		require.NoError(c, err)
		require.Equal(c, 3, incident.AlertCount)
		require.Equal(c, lastVersion == int64(len(breachBodies)), incident.ActiveCount == 0)
	})
}

// listExposures returns the pod, the role, the start and the end of each exposure in the report of breachID, sorted.
func listExposures(t *testing.T, cell *localcell.Cell) (exposures, limitations []string) {
	t.Helper()
	var report response.Report
	// A node that has just started has no checkpoint from which to export.
	harness.WaitUntil(t, func(c *assert.CollectT) {
		output, err := exec.CommandContext(t.Context(), harness.Binary, append([]string{"incidents", "report", breachID, "--output=json"}, cell.ClientArguments()...)...).Output()
		require.NoError(c, err)
		require.NoError(c, json.Unmarshal(output, &report))
	})
	for _, exposure := range report.Exposures {
		role, end := "victim", "unknown"
		if exposure.IsOffender {
			role = "offender"
		}
		if exposure.IsRoleUnknown {
			role = "unknown"
		}
		if !exposure.Until.IsZero() {
			end = exposure.Until.Sub(breachStart).String()
		} else if !exposure.EndedBy.IsZero() {
			end = "bounded"
		}
		exposures = append(exposures, fmt.Sprint(exposure.Object[len("pod system/"):], " ", role, " ", exposure.From.Sub(breachStart), " ", end))
	}
	return slices.Sorted(slices.Values(exposures)), report.Limitations
}

func TestIncidentReportSpansAMove(t *testing.T) {
	for _, moveVersion := range []int64{6, 8} {
		t.Run(fmt.Sprint("after version ", moveVersion), func(t *testing.T) {
			fleet, operator := startFleet(t, []api.Cell{{Name: "a", Default: true}, {Name: "b"}}, localcell.Options{NodeCount: 1})
			sendBreach(t, operator, 1, moveVersion)
			moveCluster(t, operator, "eu-1", "b")
			sendBreach(t, operator, moveVersion+1, 8)
			exposures, limitations := listExposures(t, fleet.Cells[0])
			require.Equal(t, exactExposures, exposures)
			require.Empty(t, limitations)
		})
	}
}

func TestIncidentReportUsesAllAlertsForExpiredActions(t *testing.T) {
	cell, operator := harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendBreach(t, operator, 1, 6)
	restoreCellInMode(t, cell, backUpCell(t, cell), "--replace=standalone")
	sendBreach(t, operator, 7, 8)
	exposures, limitations := listExposures(t, cell)
	require.Equal(t, append([]string{"first offender 3s bounded"}, exactExposures[1:]...), exposures)
	require.Contains(t, fmt.Sprint(limitations), "The versions from 3 to 6 could not be replayed")
	require.Regexp(t, `system/first +1 +offender .* UTC +by .* UTC +at most `, runCommand(t, cell, 0, "incidents", "report", breachID))
}

// waitUntilCellsAreArchived returns once the archive has all that cells had acknowledged before the call.
func waitUntilCellsAreArchived(t *testing.T, cells ...*client.Client) {
	t.Helper()
	calledAt := time.Now()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		for _, cell := range cells {
			status, err := cell.Status(t.Context())
			require.NoError(c, err)
			require.NotNil(c, status.Archive)
			require.True(c, status.Archive.ArchivedUntil.After(calledAt))
		}
	})
}

// startArchivedCell returns a cell of one node that has an archive.
func startArchivedCell(t *testing.T) (cell *localcell.Cell, operator *client.Client) {
	url := t.TempDir()
	cell, operator = harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s"}})
	runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}", url)))
	waitUntilCellsAreArchived(t, operator)
	return cell, operator
}

func TestIncidentReportReadsExpiredActionsFromTheArchive(t *testing.T) {
	cell, operator := startArchivedCell(t)
	sendBreach(t, operator, 1, 6)
	waitUntilCellsAreArchived(t, operator)
	restoreCellInMode(t, cell, backUpCell(t, cell), "--replace=standalone")
	sendBreach(t, operator, 7, 8)
	exposures, limitations := listExposures(t, cell)
	require.Equal(t, exactExposures, exposures)
	require.Empty(t, limitations)
}
