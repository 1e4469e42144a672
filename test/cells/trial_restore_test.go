package cells_test

import (
	"encoding/base64"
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
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

// pagingFleet has a receiver that only the backups of backUpWithReceiver list, so each request is from a restored instance.
type pagingFleet struct {
	*localcell.Fleet
	requestCount atomic.Int64
}

func startPagingFleet(t *testing.T, isSecure bool) *pagingFleet {
	keyPath := harness.WriteFile(t, "key", "whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32)))
	running, _ := startFleet(t, regions[:2], localcell.Options{NodeCount: 1, Secure: isSecure, Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	return &pagingFleet{Fleet: running}
}

func (f *pagingFleet) backUpWithReceiver(t *testing.T, cell *localcell.Cell) (backupPath string) {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { f.requestCount.Add(1) }))
	t.Cleanup(receiver.Close)
	document := fmt.Sprintf("receivers: [{name: pager, webhook: {url: '%s', signing_secret: key, mode: watchdog}}]", receiver.URL)
	runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", document))
	f.waitForRequest(t)
	backupPath = backUpCell(t, cell)
	runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "receivers: []"))
	f.requestCount.Store(0)
	return backupPath
}

func (f *pagingFleet) waitForRequest(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Positive(c, f.requestCount.Load()) })
}

// requireSilentTrial restores backupPath on other addresses, with the arguments that buildArguments returns for those.
func (f *pagingFleet) requireSilentTrial(t *testing.T, backupPath string, buildArguments func(servers []string) []string) {
	t.Helper()
	trial, err := f.StartCell(t.Context(), "trial")
	require.NoError(t, err)
	trial.Nodes[0].Arguments = buildArguments(trial.URLs())
	restoreCell(t, trial, backupPath)
	time.Sleep(4 * time.Second)
	require.Zero(t, f.requestCount.Load())
	trial.Kill()
}

func TestRestoredCellWithRefusedCredentialsPagesOnlyAtItsServers(t *testing.T) {
	f := startPagingFleet(t, true)
	america := f.Cells[1]
	backupPath, node := f.backUpWithReceiver(t, america), america.Nodes[0]
	node.Arguments = slices.Concat(node.Arguments, []string{"--fleet-token-file", harness.WriteFile(t, "token", "revoked")})
	f.requireSilentTrial(t, backupPath, func([]string) []string { return node.Arguments })
	restoreCell(t, america, backupPath)
	f.waitForRequest(t)
}

func TestTrialRestoreIsSilentWhileTheDirectoryIsDown(t *testing.T) {
	f := startPagingFleet(t, false)
	america := f.Cells[1]
	backupPath := f.backUpWithReceiver(t, america)
	f.Cells[0].Kill()
	f.requireSilentTrial(t, backupPath, func([]string) []string { return america.Nodes[0].Arguments })
	restoreCell(t, america, backupPath)
	f.waitForRequest(t)
}

func TestTrialRestoreOfABackupFromBeforeTheJoinIsSilent(t *testing.T) {
	f := startPagingFleet(t, false)
	added, err := f.StartCell(t.Context(), "added")
	require.NoError(t, err)
	node := added.Nodes[0]
	fleetArguments, standaloneArguments := node.Arguments, node.Arguments[:2]
	eraseNodes(t, node)
	node.Arguments = standaloneArguments
	require.NoError(t, added.Start(t.Context()))
	backupPath := f.backUpWithReceiver(t, added)

	// The directory refuses a restored cell that awaits 'cells add' too, and that one must page.
	node.Arguments = fleetArguments
	restoreCell(t, added, backupPath)
	f.waitForRequest(t)
	runCommand(t, f.Cells[0], 0, "cells", "add", "added", node.URL)
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	runCommand(t, added, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "receivers: []"))
	f.requestCount.Store(0)

	f.requireSilentTrial(t, backupPath, func([]string) []string { return fleetArguments })
	f.requireSilentTrial(t, backupPath, func(servers []string) []string {
		path := filepath.Join(t.TempDir(), "cells.yaml")
		require.NoError(t, cellmap.WriteFile(path, []api.Cell{f.CellMap.Cells[0], {Name: "added", Servers: servers}}))
		return slices.Concat(standaloneArguments, []string{"--cell-map", path, "--cell", "added"})
	})
}
