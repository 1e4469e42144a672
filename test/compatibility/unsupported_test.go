package compatibility_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

const manifestFileName = "MANIFEST"

// writeDataDirectory returns a data directory of this release with one checkpoint, and its checkpoints.
func writeDataDirectory(t *testing.T) (string, *checkpoint.Directory) {
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendLines(t, cellClient, formatAction(tableCluster, 1, `"put_node":{"name":"n"}`))
	runOnCell(t, cell, "backup", filepath.Join(t.TempDir(), backupFileName))
	cell.Kill()
	dataDirectory := cell.Nodes[0].DataDirectory
	checkpoints, err := checkpoint.OpenDirectory(vfs.Default, filepath.Join(dataDirectory, "checkpoints"))
	require.NoError(t, err)
	return dataDirectory, checkpoints
}

// addEditedCheckpoint adds a copy of the newest checkpoint with valid checksums, and returns the edited file's path.
func addEditedCheckpoint(t *testing.T, checkpoints *checkpoint.Directory, fileName string, edit func(content []byte) []byte) string {
	source := checkpoints.Newest()
	writer, err := checkpoints.NewWriter(checkpoint.NewTableFS(vfs.Default, source))
	require.NoError(t, err)
	for _, file := range source.Files {
		content, err := os.ReadFile(filepath.Join(source.Path, file.Path))
		require.NoError(t, err)
		if file.Path == fileName {
			content = edit(content)
		}
		_, err = writer.WriteFile(file.Path, func(output io.Writer) error {
			_, err := output.Write(content)
			return err
		})
		require.NoError(t, err)
	}
	added, err := writer.Commit(source.Manifest)
	require.NoError(t, err)
	return filepath.Join(added.Path, fileName)
}

func editFile(t *testing.T, path string, edit func(content []byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, edit(content), 0o600))
}

func hashEntries(t *testing.T, dataDirectory string, names []string) (checksums []map[string]uint64) {
	for _, name := range names {
		checksums = append(checksums, harness.HashFiles(t, filepath.Join(dataDirectory, name)))
	}
	return checksums
}

// requireRefusal requires a node to exit with a single error that names path and matches errorPattern.
func requireRefusal(t *testing.T, dataDirectory, path, errorPattern string, unchangedEntries ...string) {
	expectedFiles := hashEntries(t, dataDirectory, unchangedEntries)
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, harness.Binary, "serve", "--name", "n1", "--data-dir", dataDirectory, "--runtime-dir", t.TempDir(), "--listen", "127.0.0.1:0")
	output, err := command.CombinedOutput()
	require.Positive(t, command.ProcessState.ExitCode(), "%v\n%s", err, output)
	require.Equal(t, 1, strings.Count(string(output), path), "%s", output)
	require.Regexp(t, errorPattern, string(output))
	require.Equal(t, expectedFiles, hashEntries(t, dataDirectory, unchangedEntries))
}

func TestUnsupportedStateFormatIsRefused(t *testing.T) {
	for _, fileName := range []string{"blocks/state", "verdicts/state", checkpoint.GetClusterPath(tableCluster)} {
		t.Run(fileName, func(t *testing.T) {
			dataDirectory, checkpoints := writeDataDirectory(t)
			path := addEditedCheckpoint(t, checkpoints, fileName, func([]byte) []byte {
				var content bytes.Buffer
				stream, err := codec.NewStreamWriter(&content, "plimsoll-later/99")
				require.NoError(t, err)
				require.NoError(t, stream.Close())
				return content.Bytes()
			})
			requireRefusal(t, dataDirectory, path, `unsupported format "plimsoll-later/99", expected "plimsoll-\w+/\d+"`, "checkpoints", "log")
		})
	}
}

func TestUnsupportedManifestFormatIsRefused(t *testing.T) {
	dataDirectory, checkpoints := writeDataDirectory(t)
	path := filepath.Join(checkpoints.Newest().Path, manifestFileName)
	editFile(t, path, func(content []byte) []byte {
		binary.LittleEndian.PutUint32(content[12:], 99)
		binary.LittleEndian.PutUint64(content[4:], xxh3.Hash(content[12:]))
		return content
	})
	requireRefusal(t, dataDirectory, path, `unsupported format version 99, expected \d+`, "checkpoints", "log")
}

// The node finds a nested format only while it loads the state, when its log has already started.
func TestUnsupportedNestedFormatIsRefused(t *testing.T) {
	dataDirectory, checkpoints := writeDataDirectory(t)
	path := addEditedCheckpoint(t, checkpoints, "state.json", func(content []byte) []byte {
		var saved map[string]any
		require.NoError(t, json.Unmarshal(content, &saved))
		saved["control"].(map[string]any)["machines"] = map[string][]byte{"leases": []byte(`{"version":99}`)}
		content, err := json.Marshal(saved)
		require.NoError(t, err)
		return content
	})
	requireRefusal(t, dataDirectory, path, `unsupported format version 99, expected \d+`, "checkpoints")
}
