package compatibility_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// releasesWithoutArchive precede that feature.
var releasesWithoutArchive = []string{"v0.1.0", "v0.2.0"}

// writeArchive uses a cell of its own, because a node that opens the fixture's data directory must have no archive.url.
// The archive has the same actions as that directory.
func writeArchive(t *testing.T, directory string, actions workload) {
	url := t.TempDir()
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "24h"}})
	runOnCell(t, cell, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("%sarchive: {url: '%s'}\n", fixtureConfig, url)))
	for _, lines := range []string{actions.checkpointed, actions.logged} {
		sendLines(t, cellClient, lines)
		waitForEvaluation(t, cell)
		evaluatedAt := time.Now()
		harness.WaitUntil(t, func(collected *assert.CollectT) {
			status, err := cellClient.Status(t.Context())
			require.NoError(collected, err)
			require.NotNil(collected, status.Archive)
			require.True(collected, status.Archive.ArchivedUntil.After(evaluatedAt))
		})
	}
	cell.Kill()
	require.NoError(t, os.CopyFS(filepath.Join(directory, archiveDirectoryName), os.DirFS(url)))
}

func TestArchiveRestores(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, directory string, expected *expectations) {
		if slices.Contains(releasesWithoutArchive, filepath.Base(directory)) {
			t.Skip("the release has no archive")
		}
		url := t.TempDir()
		require.NoError(t, os.CopyFS(url, os.DirFS(filepath.Join(directory, archiveDirectoryName))))
		cell := startNode(t, func(dataDirectory string) {
			harness.RunCommand(t, 0, "restore", "--trial", "--data-dir", dataDirectory, "--from", url)
		})
		require.Equal(t, expected.DirectoryState.Verdicts, readState(t, cell.Nodes[0].Client).Verdicts)
		requireChainsContinue(t, cell, expected)
	})
}
