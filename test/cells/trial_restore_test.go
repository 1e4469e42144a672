package cells_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// pagingFleet has a receiver that only the backups of backUpWithReceiver list, so each counted request is from a restored instance.
type pagingFleet struct {
	*localcell.Fleet
	requestCount atomic.Int64
	// document is the configuration with the receiver.
	document string
}

func startPagingFleet(t *testing.T, isSecure bool) *pagingFleet {
	keyPath := harness.WriteFile(t, "key", "whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32)))
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1, Secure: isSecure, Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	return &pagingFleet{Fleet: running}
}

func (f *pagingFleet) backUpWithReceiver(t *testing.T, cell *localcell.Cell) (backupPath string) {
	otherCells := f.listOtherCells(cell)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var notification api.Notification
		if err := json.NewDecoder(request.Body).Decode(&notification); err != nil || !slices.Contains(otherCells, notification.Data.Cell) {
			f.requestCount.Add(1)
		}
	}))
	t.Cleanup(receiver.Close)
	f.document = fmt.Sprintf("receivers: [{name: pager, webhook: {url: '%s', signing_secret: key, mode: watchdog}}]", receiver.URL)
	runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", f.document))
	f.waitForRequest(t)
	backupPath = backUpCell(t, cell)
	runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "receivers: []"))
	f.requestCount.Store(0)
	return backupPath
}

// listOtherCells names the cells that send their own watchdog at any time, because the configuration is fleet-wide.
func (f *pagingFleet) listOtherCells(cell *localcell.Cell) (names []string) {
	if f.Fleet == nil {
		return nil
	}
	for index, other := range f.Cells {
		if other != cell {
			names = append(names, regions[index].Name)
		}
	}
	return names
}

func (f *pagingFleet) waitForRequest(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Positive(c, f.requestCount.Load()) })
}

// startSpareCell returns a stopped cell at addresses that no cell map lists, whose nodes run with arguments.
func startSpareCell(t *testing.T, running *localcell.Fleet, arguments ...string) *localcell.Cell {
	spare, err := running.StartCell(t.Context(), "unlisted")
	require.NoError(t, err)
	spare.Kill()
	for _, node := range spare.Nodes {
		node.Arguments = arguments
	}
	return spare
}

func TestReplacementAtUnlistedServersPagesWithRefusedCredentials(t *testing.T) {
	f := startPagingFleet(t, true)
	america := f.Cells[1]
	backupPath := f.backUpWithReceiver(t, america)
	america.Kill()
	arguments := slices.Concat(america.Nodes[0].Arguments, []string{"--fleet-token-file", harness.WriteFile(t, "token", "revoked")})
	restoreCell(t, startSpareCell(t, f.Fleet, arguments...), backupPath)
	f.waitForRequest(t)
}

// The trial runs at the listed servers of the stopped cell, where a replacement would be confirmed.
func TestTrialNeitherPagesNorJoinsTheFleet(t *testing.T) {
	for index, name := range []string{"europe", "america"} {
		t.Run(name, func(t *testing.T) {
			f := startPagingFleet(t, false)
			cell := f.Cells[index]
			backupPath := f.backUpWithReceiver(t, cell)
			restoreCellInMode(t, cell, backupPath, "--trial")
			requireLastingRefusal(t, cell, "eu-1:1", "restored with --trial")
			require.Contains(t, runCommand(t, f.Cells[0], 2, "cells", "add", name, cell.URLs()[0]), "restored with --trial")

			// The mode outlasts the restore marker, and without a cell map the trial takes actions.
			cell.Kill()
			fleetArguments := cell.Nodes[0].Arguments
			cell.Nodes[0].Arguments = fleetArguments[:2]
			require.NoError(t, cell.Start(t.Context()))
			waitForReply(t, cell, "eu-1:1", "200")
			require.Contains(t, runCommand(t, cell, 0, "status"), "restored with --trial")
			time.Sleep(2 * time.Second)
			require.Zero(t, f.requestCount.Load())

			cell.Nodes[0].Arguments = fleetArguments
			restoreCell(t, cell, backupPath)
			require.NoError(t, cell.WaitUntilConfirmed(t.Context()))
			runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", f.document))
			f.waitForRequest(t)
		})
	}
}

func TestTrialOfASingleCellIsSilentOnANodeWithAnEmptyDisk(t *testing.T) {
	keyPath := harness.WriteFile(t, "key", "whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32)))
	cell, _ := harness.StartCell(t, localcell.Options{Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	f := &pagingFleet{}
	restoreCellInMode(t, cell, f.backUpWithReceiver(t, cell), "--trial")
	eraseNodes(t, cell.Nodes[0])
	require.NoError(t, cell.Start(t.Context()))
	status, err := cell.Nodes[0].Client.Status(t.Context())
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(status.Warnings), "restored with --trial")
	time.Sleep(2 * time.Second)
	require.Zero(t, f.requestCount.Load())
}

func TestRestoreRefusesTheBackupOfAnotherCell(t *testing.T) {
	fleet, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	backupPath, node := backUpCell(t, fleet.Cells[0]), fleet.Cells[1].Nodes[0]
	eraseNodes(t, node)
	restore := func(exitCode int, flags ...string) string {
		_, stderr := harness.RunCommand(t, exitCode, append([]string{"restore", "--data-dir", node.DataDirectory, backupPath}, flags...)...)
		return stderr
	}
	require.Contains(t, restore(2), "pass either --replace CELL")
	require.Contains(t, restore(2, "--trial", "--replace=europe"), "pass either --replace CELL")
	require.Contains(t, restore(2, "--replace=america"), "the backup is from cell europe")
	require.Contains(t, restore(2, "--replace=standalone"), "the backup is from cell europe")
	restore(0, "--replace=europe")
	require.Error(t, fleet.Cells[1].Start(t.Context()))
	require.Contains(t, node.ReadLogTail(), `restored to replace cell europe, but --cell is "america"`)
}
