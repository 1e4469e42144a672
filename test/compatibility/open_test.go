// Package compatibility_test opens the data directory, the backup, the export and the archive that each release has written.
// The files of a published release never change. `make fixture RELEASE=NAME` writes those of a new one.
package compatibility_test

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// The entries of testdata/RELEASE.
const (
	dataDirectoryName    = "data"
	archiveDirectoryName = "archive"
	backupFileName       = "backup.tar"
	exportFileName       = "export.jsonl.gz"
	expectationsFileName = "expected.json.gz"
)

// expectations is what the release answered when it wrote the files, and how its chains continue.
type expectations struct {
	BackupState, DirectoryState cellState
	// LoggedActions follow the backup, and the data directory has them only in its log. LaterActions follow those.
	LoggedActions, LaterActions string
	FinalVerdicts               []api.Verdict
	ExportedVerdicts            []api.Verdict
}

func TestMain(m *testing.M) { harness.RunTests(m) }

func runForEachRelease(t *testing.T, test func(t *testing.T, directory string, expected *expectations)) {
	releases, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.NotEmpty(t, releases)
	for _, release := range releases {
		directory := filepath.Join("testdata", release.Name())
		t.Run(release.Name(), func(t *testing.T) { test(t, directory, readExpectations(t, directory)) })
	}
}

func readExpectations(t *testing.T, directory string) (expected *expectations) {
	file, err := os.Open(filepath.Join(directory, expectationsFileName))
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(decompressor).Decode(&expected))
	return expected
}

func sendLines(t *testing.T, cellClient *client.Client, lines string) {
	actions, err := action.ParseJSONLines([]byte(lines))
	require.NoError(t, err)
	require.NoError(t, cellClient.Send(t.Context(), actions))
}

// startNode starts a cell of one on the data directory that fillDirectory has written.
func startNode(t *testing.T, fillDirectory func(dataDirectory string)) *localcell.Cell {
	cell, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cell.Close()) })
	fillDirectory(cell.Nodes[0].DataDirectory)
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	require.NoError(t, cell.Start(ctx))
	require.NotContains(t, cell.Nodes[0].ReadLogTail(), "damaged", "the node must not skip the checkpoint and replay the log instead")
	require.NotContains(t, cell.Nodes[0].ReadLogTail(), "differs", "the replay must decide as the release did")
	waitForEvaluation(t, cell)
	return cell
}

func runOnCell(t *testing.T, cell *localcell.Cell, arguments ...string) {
	harness.RunCommand(t, 0, append(arguments, cell.ClientArguments()...)...)
}

// waitForEvaluation waits until only gaps hold back acknowledged actions. An export first waits for the results of its
// cluster. The second pass covers the clusters that the node has listed only during the first.
func waitForEvaluation(t *testing.T, cell *localcell.Cell) {
	cellClient := cell.Nodes[0].Client
	for range 2 {
		harness.WaitUntil(t, func(collected *assert.CollectT) {
			status, err := cellClient.Status(t.Context())
			require.NoError(collected, err)
			require.NotEmpty(collected, status.Clusters)
			for _, cluster := range status.Clusters {
				if body, err := cellClient.DownloadExport(t.Context(), cluster.Cluster, math.MaxInt64, math.MaxInt64); err == nil {
					require.NoError(collected, body.Close())
				} else {
					require.ErrorContains(collected, err, "not found")
				}
			}
		})
	}
}

func requireChainsContinue(t *testing.T, cell *localcell.Cell, expected *expectations) {
	cellClient := cell.Nodes[0].Client
	sendLines(t, cellClient, expected.LaterActions)
	waitForEvaluation(t, cell)
	require.Equal(t, expected.FinalVerdicts, readState(t, cellClient).Verdicts)

	// Only the stored digest shows that this action differs from the first with its ID.
	sendLines(t, cellClient, formatAction(tableCluster, 1, `"unbind":{"pod":"other"}`))
	waitForEvaluation(t, cell)
	window, err := cellClient.Window(t.Context(), tableCluster, 1, 1)
	require.NoError(t, err)
	require.Equal(t, api.WindowUnchecked, window)
	window, err = cellClient.Window(t.Context(), tableCluster, 2, 2)
	require.NoError(t, err)
	require.Equal(t, api.WindowClear, window, "LaterActions has an identical duplicate of this action")
}

func TestDataDirectoryOpens(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, directory string, expected *expectations) {
		cell := startNode(t, func(dataDirectory string) {
			require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(directory, dataDirectoryName))))
		})
		requireState(t, directory, expected.DirectoryState, cell)
		requireChainsContinue(t, cell, expected)
	})
}

// The log of each fixture is complete, so the same state must result without the checkpoint.
func TestLogAloneOpens(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, directory string, expected *expectations) {
		cell := startNode(t, func(dataDirectory string) {
			require.NoError(t, os.CopyFS(filepath.Join(dataDirectory, "log"), os.DirFS(filepath.Join(directory, dataDirectoryName, "log"))))
		})
		requireState(t, directory, expected.DirectoryState, cell)
		requireChainsContinue(t, cell, expected)
	})
}

func TestMigratedStateSurvivesARestart(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, directory string, expected *expectations) {
		cell := startNode(t, func(dataDirectory string) {
			require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(directory, dataDirectoryName))))
		})
		runOnCell(t, cell, "backup", filepath.Join(t.TempDir(), backupFileName)) // This writes a checkpoint.
		cell.Kill()
		require.NoError(t, cell.Start(t.Context()))
		waitForEvaluation(t, cell)
		requireState(t, directory, expected.DirectoryState, cell)
		requireChainsContinue(t, cell, expected)
	})
}

func TestBackupRestores(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, directory string, expected *expectations) {
		cell := startNode(t, func(dataDirectory string) {
			harness.RunCommand(t, 0, "restore", "--replace", "standalone", "--data-dir", dataDirectory, filepath.Join(directory, backupFileName))
		})
		// A restored incident no longer follows the conditions that ended before the backup.
		for _, incident := range expected.BackupState.Incidents {
			for index := range incident.Subjects {
				if !incident.Subjects[index].Active {
					incident.Subjects[index].Condition = ""
				}
			}
		}
		requireState(t, directory, expected.BackupState, cell)
		// The backup precedes the replacement of that node, so the present feature version evaluates it.
		for index, verdict := range expected.FinalVerdicts {
			if filepath.Base(directory) == "v0.2.0" && verdict.ID == replacedNodeCluster+":5" {
				expected.FinalVerdicts[index].Verdict = api.OutcomeUnchecked
			}
		}
		sendLines(t, cell.Nodes[0].Client, expected.LoggedActions)
		requireChainsContinue(t, cell, expected)
	})
}

func TestExportOfAWindowFromBeforeTheUpgradeNamesTheCause(t *testing.T) {
	cell := startNode(t, func(dataDirectory string) {
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join("testdata", "v0.1.0", dataDirectoryName))))
	})
	waitForEvaluation(t, cell)
	for _, from := range []int64{0, 1} {
		_, err := cell.Nodes[0].Client.DownloadExport(t.Context(), tableCluster, from, 2)
		require.ErrorContains(t, err, "release 0.1.0 evaluated cluster "+tableCluster)
		require.Equal(t, http.StatusGone, client.GetStatusCode(err))
	}
}

// A source sends from the moment that the node accepts actions, which is before its first checkpoint is durable.
func TestExportStartsAtTheUpgrade(t *testing.T) {
	const firstVersion = tableActionCount + 21
	cell, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cell.Close()) })
	node := cell.Nodes[0]
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join("testdata", "v0.1.0", dataDirectoryName))))
	startErrors := make(chan error, 1)
	go func() { startErrors <- cell.Start(t.Context()) }()
	lines := formatAction(tableCluster, firstVersion, `"unbind":{"pod":"p"}`) + formatAction("added", 1, `"unbind":{"pod":"p"}`)
	require.Eventually(t, func() bool {
		response, err := http.Post(node.URL+"/v1/actions", "application/jsonl", strings.NewReader(lines))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, harness.WaitTimeout, time.Millisecond)
	require.NoError(t, <-startErrors)
	waitForEvaluation(t, cell)

	for name, version := range map[string]int{tableCluster: firstVersion, "added": 1} {
		path := filepath.Join(t.TempDir(), exportFileName)
		runOnCell(t, cell, "export", "--cluster", name, path)
		stdout, _ := harness.RunCommand(t, 0, "check", "--all", "--output", "json", path)
		require.Contains(t, stdout, fmt.Sprintf(`"id":"%s:%d"`, name, version))
	}
}

func TestExportIsEvaluated(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, directory string, expected *expectations) {
		require.Equal(t, expected.ExportedVerdicts, runCheck(t, filepath.Join(directory, exportFileName)))
	})
}

// runCheck returns the verdicts of `plimsoll check` for input that has a violation.
func runCheck(t *testing.T, arguments ...string) (verdicts []api.Verdict) {
	stdout, _ := harness.RunCommand(t, 1, append([]string{"check", "--all", "--output", "json"}, arguments...)...)
	for line := range strings.Lines(stdout) {
		verdicts = append(verdicts, api.Verdict{})
		require.NoError(t, json.Unmarshal([]byte(line), &verdicts[len(verdicts)-1]))
	}
	return verdicts
}
