package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestCursorOfLostHistoryIsRefused(t *testing.T) {
	t.Parallel()
	original, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	postActions(t, original.Nodes[0], overcommitActions, http.StatusOK)
	stdout, _ := runOnCell(t, original, 0, "alerts", "--follow", "--limit", "1", "--output", "json")
	var first api.Alert
	require.NoError(t, json.Unmarshal([]byte(stdout), &first))
	backupPath := filepath.Join(t.TempDir(), "cell.tar")
	runOnCell(t, original, 0, "backup", backupPath)
	original.Kill()

	restored, err := localcell.New(localcell.Options{Binary: harness.Binary, ParentDirectory: t.TempDir(), NodeCount: 1})
	require.NoError(t, err)
	defer restored.Close()
	harness.RunCommand(t, 0, "restore", "--replace", "standalone", "--data-dir", restored.Nodes[0].DataDirectory, backupPath)
	require.NoError(t, restored.Start(t.Context()))
	requireSecondOvercommitIsDetected(t, restored.Nodes[0])

	stdout, _ = runOnCell(t, restored, 0, "alerts", "--after", "1", "--generation", fmt.Sprint(first.Generation), "--output", "json")
	var second api.Alert
	require.NoError(t, json.Unmarshal([]byte(stdout), &second))
	runOnCell(t, restored, 0, "alerts", "--after", "2", "--generation", fmt.Sprint(second.Generation))
	_, stderr := runOnCell(t, restored, 2, "alerts", "--after", "2")
	require.Contains(t, stderr, "--generation")
	runOnCell(t, restored, 0, "alerts", "--after", "1")
	for _, generation := range []uint32{0, first.Generation, second.Generation + 1} {
		_, stderr := runOnCell(t, restored, 2, "alerts", "--after", "2", "--generation", fmt.Sprint(generation))
		require.Contains(t, stderr, "409")
	}
}
