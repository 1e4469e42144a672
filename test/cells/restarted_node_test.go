package cells_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/test/harness"
)

// postUntilDecided sends id from the start of the node of cell until the reply is an acknowledgement or contains refusal.
func postUntilDecided(t *testing.T, cell *localcell.Cell, id, refusal string) (reply string) {
	require.NoError(t, cell.Nodes[0].Start())
	harness.WaitUntil(t, func(c *assert.CollectT) {
		reply = postViolation(c, cell, id)
		require.True(c, strings.HasPrefix(reply, "200") || strings.Contains(reply, refusal), reply)
	})
	return reply
}

func TestReplacedCellReadsTheArchiveBeforeItsFirstAcknowledgement(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	original, originalClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	replacement, replacementClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	runCommand(t, original, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}", directory)))
	waitForReply(t, original, "c:1", "200")
	waitUntilCellsAreArchived(t, originalClient)
	backupPath := backUpCell(t, original)
	original.Kill()
	restoreCellInMode(t, replacement, backupPath, "--replace=standalone")
	waitUntilCellsAreArchived(t, replacementClient)
	require.Contains(t, postUntilDecided(t, original, "c:2", replacedMessage), replacedMessage)
}

func TestRolledBackCellWithoutTheDirectoryAsksTheOtherCells(t *testing.T) {
	t.Parallel()
	running, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	america := running.Cells[1]
	sendViolations(t, operator, "us-1:1")
	rollBack := copyDisk(t, america.Nodes[0])
	require.NoError(t, america.Start(t.Context()))
	moveCluster(t, operator, "us-1", regions[2].Name)
	running.Cells[0].Kill()
	rollBack()
	require.Regexp(t, "^307", postUntilDecided(t, america, "us-1:2", "owned by cell"))
}

func TestKeyOfABackupStopsACellOnlyWithAWritersCredentials(t *testing.T) {
	t.Parallel()
	running, operator := startFleet(t, regions[:1], localcell.Options{NodeCount: 1, Secure: true})
	var report fleet.Report
	require.NoError(t, operator.Call(t.Context(), http.MethodGet, "/v1/directory", nil, &report))
	forged := report.Authority.IssueToken(report.Cell, report.Authority.Grant.Term+1).String()

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, running.Cells[0].Nodes[0].URL+"/readyz", nil)
	require.NoError(t, err)
	request.Header.Set(api.HeaderGrant, forged)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	status, err := operator.Status(t.Context())
	require.NoError(t, err)
	require.False(t, status.Replaced)

	operator.RecordGrant(forged)
	_ = operator.Call(t.Context(), http.MethodGet, "/readyz", nil, nil) // A replaced instance need not be ready.
	waitUntilReplaced(t, running.Cells[0])
}

// loseDirectoryOfGrownFleet returns the directory's cell, restored from before the cell added got the cluster late. That cell is down.
func loseDirectoryOfGrownFleet(t *testing.T, hasArchive bool) (directory *localcell.Cell) {
	archiveDirectory := t.TempDir()
	running, operator := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1})
	directory = running.Cells[0]
	if hasArchive {
		runCommand(t, directory, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}", archiveDirectory)))
	}
	backupPath := backUpCell(t, directory)
	added := startAndAddCell(t, running, "added")
	require.NoError(t, cellmap.WriteFile(running.CellMapFile, running.CellMap.Cells[:1]))
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	moveCluster(t, operator, "late", "added") // With an archive, the target has a timeline afterwards.
	sendViolations(t, operator, "late:1")
	added.Kill()
	restoreCell(t, directory, backupPath)
	return directory
}

func TestConfirmationThatOmitsACellOfTheArchiveIsRefused(t *testing.T) {
	t.Parallel()
	directory := loseDirectoryOfGrownFleet(t, true)
	require.Contains(t, runCommand(t, directory, 2, "cells", "confirm", "c1"), "the archive also has cell added")
	runCommand(t, directory, 0, "cells", "confirm", "c1", "--drained", "added")
}
