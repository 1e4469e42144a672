//go:build linux

package cells_test

import (
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/test/harness"
)

// replaceDirectoryHost leaves the only node of fleet stopped and empty at host, for which only its own certificate is valid.
func replaceDirectoryHost(t *testing.T, fleet *localcell.Fleet, host string) {
	directory := fleet.Cells[0]
	node := directory.Nodes[0]
	eraseNodes(t, node)
	_, port, err := net.SplitHostPort(node.APIAddress)
	require.NoError(t, err)
	node.APIAddress = net.JoinHostPort(host, port)
	node.URL = "https://" + node.APIAddress
	node.Client.Close()
	node.Client = newClient(t, directory)
	require.NoError(t, security.IssueNodeCertificate(directory.Credentials.Directory, "directory", []string{node.Name, host}, time.Hour))
	files := security.GetCertificateFiles(directory.Credentials.Directory, "directory")
	node.Arguments = slices.Concat(node.Arguments, []string{"--tls-cert", files.Certificate, "--tls-key", files.Key})
	fleet.CellMap.Cells[0].Servers = directory.URLs()
	require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, fleet.CellMap.Cells))
}

// startSecuredDirectory returns a fleet of one cell that is not at 127.0.0.1, for which every certificate is valid.
func startSecuredDirectory(t *testing.T) (*localcell.Fleet, *localcell.Cell) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1, Secure: true})
	replaceDirectoryHost(t, fleet, "127.0.0.2")
	require.NoError(t, fleet.Cells[0].Start(t.Context()))
	runCommand(t, fleet.Cells[0], 0, "cells", "init")
	sendAndGetAlert(t, fleet.Cells[0].Nodes[0].Client, "eu-1:1")
	return fleet, fleet.Cells[0]
}

func TestSecuredDirectoryIsRestoredOnAnotherHost(t *testing.T) {
	fleet, directory := startSecuredDirectory(t)
	node, backupPath := directory.Nodes[0], backUpCell(t, directory)
	replaceDirectoryHost(t, fleet, "127.0.0.3")
	restoreCell(t, directory, backupPath)
	runCommand(t, directory, 0, "cells", "add", "c1", node.URL)
	runCommand(t, directory, 0, "cells", "confirm", "c1")
	sendViolations(t, node.Client, "eu-1:2")
	waitForFleetAlerts(t, node.Client, "", api.AlertQuery{}, "eu-1:1", "eu-1:2")
}

func TestRolledBackSecuredDirectoryLearnsAnAddedCell(t *testing.T) {
	fleet, directory := startSecuredDirectory(t)
	node, copyDirectory := directory.Nodes[0], t.TempDir()
	node.Kill()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(node.DataDirectory)))
	require.NoError(t, directory.Start(t.Context()))
	require.NoError(t, startAndAddCell(t, fleet, "added").WaitUntilConfirmed(t.Context()))
	moveCluster(t, node.Client, "eu-1", "added")

	eraseNodes(t, node)
	require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(copyDirectory)))
	require.NoError(t, directory.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		cellMap, err := node.Client.CellMap(t.Context())
		require.NoError(c, err)
		require.Equal(c, "added", cellMap.Moves["eu-1"].To)
	})
}

func TestEmptySecuredDirectoryWaitsUntilItsFileListsAnAddedCell(t *testing.T) {
	fleet, directory := startSecuredDirectory(t)
	require.NoError(t, startAndAddCell(t, fleet, "added").WaitUntilConfirmed(t.Context()))
	eraseNodes(t, directory.Nodes...)
	require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, fleet.CellMap.Cells[:1]))
	require.NoError(t, directory.Start(t.Context()))
	time.Sleep(2 * time.Second)
	status, err := directory.Nodes[0].Client.Status(t.Context())
	require.NoError(t, err)
	require.True(t, status.AwaitsDirectory)

	directory.Kill()
	require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, fleet.CellMap.Cells))
	require.NoError(t, directory.Start(t.Context()))
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, directory, 0, "status"), "has started empty")
	})
	runCommand(t, directory, 0, "cells", "add", "c1", directory.URLs()[0])
	require.NoError(t, directory.WaitUntilConfirmed(t.Context()))
	require.Contains(t, runCommand(t, directory, 0, "cells", "list"), "added")
}

// The other cell neither knows the new host nor trusts its certificate.
func TestSecuredDirectoryAnnouncesItsNewHost(t *testing.T) {
	fleet, directory := startSecuredDirectory(t)
	added := startAndAddCell(t, fleet, "added")
	require.NoError(t, added.WaitUntilConfirmed(t.Context()))
	node := directory.Nodes[0]
	rollBack := copyDisk(t, node)
	replaceDirectoryHost(t, fleet, "127.0.0.3")
	rollBack()
	require.NoError(t, directory.Start(t.Context()))
	runCommand(t, directory, 0, "cells", "add", "c1", node.URL)
	waitForCopiedCell(t, added, "127.0.0.3")
}
