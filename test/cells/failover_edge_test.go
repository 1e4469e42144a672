package cells_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestFailoverKeepsAnArrivedClusterWhoseNextMoveWasInterrupted(t *testing.T) {
	t.Parallel()
	const cluster = "arrived"
	f := startArchivedFleet(t, 1, localcell.Options{NodeCount: 1}, "")
	runCommand(t, f.survivor, 0, "cells", "pin", cluster, "c3")
	putNode, bind, _ := strings.Cut(fmt.Sprintf(breachFormat, cluster), "\n")
	source := newClient(t, f.survivor)
	sendLines(t, source, putNode+"\n")
	source.Close()
	runCommand(t, f.survivor, 0, "cells", "unpin", cluster)
	var report fleet.Report
	require.NoError(t, newClient(t, f.lost).Call(t.Context(), http.MethodGet, "/v1/directory", nil, &report))

	// The archive ends with the prepared arrival, unless the periodic upload falls between these two calls.
	arrival := f.moveToLostCell(cluster)
	f.stopArchiving()
	eraseNodes(t, f.lost.Nodes...)
	// The lost cell, or the instance of a killed command, has told the directory of a further move.
	update := fleet.Update{Moves: map[string]api.Move{cluster: {Generation: arrival.Generation + 1, From: f.lostName, To: "c3"}}}
	update.Sender.Cell, update.Sender.Instance = report.Cell, report.Instance
	require.NoError(t, newClient(t, f.Cells[0]).Call(t.Context(), http.MethodPost, "/v1/directory", update, nil))

	f.runFailover(0)
	f.waitUntilRemoved()
	sendLines(t, f.operator, bind)
	f.waitForAlerts(cluster + ":2")
}

func TestAlertsOfARemovedCellSurviveTheLossOfTheDirectory(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 1, localcell.Options{NodeCount: 1}, "")
	source := newClient(t, f.lost)
	sendViolations(t, source, "lost-1:1")
	f.waitForAlerts("lost-1:1")
	f.waitUntilArchived(f.lost)
	source.Close()
	eraseNodes(t, f.lost.Nodes...)

	// With --from, the temporary instance also uploads at that URL, since the command may not reach archive.url.
	otherDirectory := t.TempDir()
	require.NoError(t, os.Rename(filepath.Join(f.archiveDirectory, f.lostName), filepath.Join(otherDirectory, f.lostName)))
	f.runFailover(0, "--from", otherDirectory)
	f.waitUntilRemoved()
	assert.NoDirExists(t, filepath.Join(f.archiveDirectory, f.lostName))

	f.lostName, f.lost = "c1", f.Cells[0]
	eraseNodes(t, f.lost.Nodes...)
	f.runFailover(0)
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Len(c, f.listAlerts(c), 1) })
}

// openFullPipe returns a pipe on which the next write blocks.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close() })
	connection, err := writer.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, connection.Write(func(descriptor uintptr) bool {
		for err == nil {
			_, err = syscall.Write(int(descriptor), make([]byte, 4096))
		}
		return true
	}))
	require.ErrorIs(t, err, syscall.EAGAIN)
	return reader, writer
}

func TestSlowFailoverYieldsToOneThatHasOvertakenIt(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 1, localcell.Options{NodeCount: 1}, "")
	eraseNodes(t, f.lost.Nodes...)
	// The slow command blocks when it reports its restore.
	reader, writer := openFullPipe(t)
	var stderr strings.Builder
	slow := exec.CommandContext(t.Context(), harness.Binary, f.buildFailoverArguments("--timeout", "1s")...)
	slow.Stdout, slow.Stderr = writer, &stderr
	require.NoError(t, slow.Start())
	require.NoError(t, writer.Close())
	harness.WaitUntil(t, func(c *assert.CollectT) {
		fences, err := filepath.Glob(filepath.Join(f.archiveDirectory, f.lostName, "*/*/fence-*"))
		require.NoError(c, err)
		require.NotEmpty(c, fences)
	})

	f.runFailover(0)
	_, err := io.Copy(io.Discard, reader)
	require.NoError(t, err)
	require.Error(t, slow.Wait())
	require.Contains(t, stderr.String(), "another failover or restore has started timeline")
}
