package e2e_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

func TestReportListsEachViolationOnceAfterARestore(t *testing.T) {
	t.Parallel()
	for _, usesBackup := range []bool{false, true} {
		t.Run(map[bool]string{false: "backlog of the outage", true: "resent after a backup"}[usesBackup], func(t *testing.T) {
			t.Parallel()
			cell, admin, url := startIndexingCell(t, 1, "")
			sendLines(t, cell, `{"cluster":"eu-1","version":1,`+formatNode("first")+"}")
			since, source := getTimeAfterActions(t, admin, "eu-1"), []string{"--from", url}
			if usesBackup {
				source = []string{filepath.Join(t.TempDir(), "backup.tar")}
				runOnCell(t, cell, 0, "backup", source[0])
				sendLines(t, cell, formatBreach(2))
			}
			waitUntilArchived(t, admin)
			waitUntilArchived(t, admin)
			destroyCell(t, cell)
			harness.RunCommand(t, 0, append([]string{"restore", "--data-dir", cell.Nodes[0].DataDirectory, "--replace", "standalone"}, source...)...)
			require.NoError(t, cell.Start(t.Context()))
			if usesBackup {
				waitUntilArchived(t, admin)
			}
			sendLines(t, cell, formatBreach(2))
			until := getTimeAfterActions(t, admin, "eu-1")
			waitUntilIndexed(t, url, until)

			report := runReport(t, cell, listWindowFlags(since, until)...)
			require.Len(t, report.Violations, 1)
			var violationCount int64
			for _, checked := range report.Rules {
				violationCount += checked.ViolationCount
			}
			require.EqualValues(t, 1, violationCount)
		})
	}
}

func TestFollowersOfARestoredCellDoNotWaitForAFailedStore(t *testing.T) {
	t.Parallel()
	cell, _, url := startIndexingCell(t, 3, "")
	backupPath := filepath.Join(t.TempDir(), "backup.tar")
	runOnCell(t, cell, 0, "backup", backupPath)
	destroyCell(t, cell)
	require.NoError(t, os.RemoveAll(url))
	require.NoError(t, os.WriteFile(url, nil, 0o600))
	for _, node := range cell.Nodes {
		harness.RunCommand(t, 0, "restore", "--data-dir", node.DataDirectory, "--replace", "standalone", backupPath)
	}
	require.NoError(t, cell.Start(t.Context()))
	// A request that waits for the timeline is refused after 10 s, with a message that names the checkpoint.
	for _, node := range cell.Nodes {
		harness.WaitUntil(t, func(collect *assert.CollectT) {
			response, err := http.Post(node.URL+"/v1/actions", "", strings.NewReader(`{"cluster":"eu-1","version":1,`+formatNode("first")+"}"))
			require.NoError(collect, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(collect, err)
			assert.NotContains(t, string(body), "first checkpoint")
			require.Equal(collect, http.StatusOK, response.StatusCode)
		})
	}
}
