package export_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func sendAction(t *testing.T, cellClient *client.Client, version int, body string) {
	actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":"eu-1","version":%d,%s}`, version, body))
	require.NoError(t, err)
	require.NoError(t, cellClient.Send(t.Context(), actions))
}

func sendBind(t *testing.T, cellClient *client.Client, version int) {
	sendAction(t, cellClient, version, fmt.Sprintf(`"bind":{"pod":"p%d","namespace":"batch","node":"n","requests":{"cpu":6}}`, version))
}

func runExport(t *testing.T, cell *localcell.Cell, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	return harness.RunCommand(t, expectedExitCode, slices.Concat([]string{"export", "--cluster", "eu-1"}, cell.ClientArguments(), arguments)...)
}

func TestCheckReproducesWindowAcrossConfigurationChange(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{})
	sendAction(t, cellClient, 1, `"put_node":{"name":"n","capacity":{"cpu":10}}`)
	sendBind(t, cellClient, 2)
	sendBind(t, cellClient, 3)
	wholeExport, _ := runExport(t, cell, 0, "-")
	stdout, _ := harness.RunCommandWithInput(t, wholeExport, 1, "check", "--output", "json", "-")
	require.JSONEq(t, `{"id":"eu-1:3","verdict":"violation","rules":["node-overcommit"]}`, stdout)

	settings := harness.WriteFile(t, "config.yaml", "oversubscription: [{resource: cpu, ratio: 2}]")
	harness.RunCommand(t, 0, append([]string{"config", "apply", settings}, cell.ClientArguments()...)...)
	for version := 4; version <= 6; version++ {
		sendBind(t, cellClient, version)
	}
	for _, name := range []string{"window.jsonl", "window.jsonl.gz", "window.jsonl.zst"} {
		path := filepath.Join(t.TempDir(), name)
		runExport(t, cell, 0, "--from", "3", "--to", "5", path)
		stdout, _ = harness.RunCommand(t, 1, "check", "--all", "--output", "json", path)
		require.Equal(t, `{"id":"eu-1:3","verdict":"violation","rules":["node-overcommit"]}
{"id":"eu-1:4","verdict":"safe"}
{"id":"eu-1:5","verdict":"violation","rules":["node-overcommit"]}
`, stdout)
	}

	_, stderr := runExport(t, cell, 2, "--from", "7", "-")
	require.Contains(t, stderr, "verdicts of cluster eu-1 from version 7 on: not found")
	_, stderr = harness.RunCommandWithInput(t, wholeExport[:len(wholeExport)-5], 2, "check", "-")
	require.Contains(t, stderr, "truncated")
}

// A restored cell has a checkpoint, and no log before it.
func TestExportStartsAtOldestCheckpoint(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendAction(t, cellClient, 1, `"put_node":{"name":"n","capacity":{"cpu":10}}`)
	sendBind(t, cellClient, 2)
	backupPath, node := filepath.Join(t.TempDir(), "backup.tar"), cell.Nodes[0]
	harness.RunCommand(t, 0, append([]string{"backup", backupPath}, cell.ClientArguments()...)...)
	node.Kill()
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	harness.RunCommand(t, 0, "restore", "--replace", "standalone", "--data-dir", node.DataDirectory, backupPath)
	require.NoError(t, cell.Start(t.Context()))
	sendBind(t, cellClient, 3)

	_, stderr := runExport(t, cell, 2, "--from", "2", "-")
	require.Contains(t, stderr, "410 Gone: this node's history of cluster eu-1 up to version 2 has expired: export from version 3 on")
	lines, _ := runExport(t, cell, 0, "-")
	stdout, _ := harness.RunCommandWithInput(t, lines, 1, "check", "--all", "--output", "json", "-")
	require.JSONEq(t, `{"id":"eu-1:3","verdict":"violation","rules":["node-overcommit"]}`, stdout)
}

func TestExportBeyondTheLastKnownVersionIsRefused(t *testing.T) {
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendBind(t, cellClient, 1)
	runExport(t, cell, 0, "--to", "1", "-")
	_, stderr := runExport(t, cell, 2, "--to", "2", "-")
	require.Contains(t, stderr, "its last known version is 1")
}
