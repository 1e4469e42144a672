package compatibility_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

var releaseName = flag.String("write-release", "", "write the fixture of the release with this `name`")

func TestWriteFixture(t *testing.T) {
	if *releaseName == "" {
		t.Skip("-write-release is not set")
	}
	directory := filepath.Join("testdata", *releaseName)
	require.NoDirExists(t, directory, "the fixture of a release is written once")
	require.NoError(t, os.MkdirAll(directory, 0o755))

	actions, configPath := buildWorkload(t), harness.WriteFile(t, "config.yaml", fixtureConfig)
	expected := expectations{LoggedActions: actions.logged, LaterActions: actions.later}
	expected.FinalVerdicts = runCheck(t, "--config", configPath, harness.WriteFile(t, "all.jsonl", actions.checkpointed+actions.logged+actions.later))

	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "24h"}})
	runOnCell(t, cell, "config", "apply", configPath)
	_, err := cellClient.SwapLease(t.Context(), tableCluster, api.Lease{Holder: "agent", Cursor: "checkpointed"})
	require.NoError(t, err)
	sendLines(t, cellClient, actions.checkpointed)
	waitForEvaluation(t, cell)
	runOnCell(t, cell, "backup", filepath.Join(directory, backupFileName)) // This writes the only checkpoint.
	expected.BackupState = readState(t, cellClient)

	_, err = cellClient.SwapLease(t.Context(), tableCluster, api.Lease{Generation: 1, Holder: "agent", Cursor: "logged"})
	require.NoError(t, err)
	sendLines(t, cellClient, actions.logged)
	waitForEvaluation(t, cell)
	runOnCell(t, cell, "export", "--cluster", tableCluster, "--from", strconv.Itoa(tableActionCount), filepath.Join(directory, exportFileName))
	expected.ExportedVerdicts, err = cellClient.Verdicts(t.Context(), tableCluster, tableActionCount, math.MaxInt64)
	require.NoError(t, err)
	expected.DirectoryState = readState(t, cellClient)

	cell.Kill()
	for _, name := range []string{"log", "checkpoints"} {
		source := os.DirFS(filepath.Join(cell.Nodes[0].DataDirectory, name))
		require.NoError(t, os.CopyFS(filepath.Join(directory, dataDirectoryName, name), source))
	}
	writeArchive(t, directory, actions)
	writeExpectations(t, directory, &expected)
}

func writeExpectations(t *testing.T, directory string, expected *expectations) {
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	require.NoError(t, json.NewEncoder(compressor).Encode(expected))
	require.NoError(t, compressor.Close())
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectationsFileName), encoded.Bytes(), 0o644))
}
