//go:build linux

package cells_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
	"github.com/to-harbor/plimsoll/internal/security"
)

func TestSecuredDirectoryIsRestoredOnAnotherHost(t *testing.T) {
	fleet, _ := startFleet(t, localcell.NewDefaultCells(1), localcell.Options{NodeCount: 1, Secure: true})
	directory := fleet.Cells[0]
	node := directory.Nodes[0]
	// Every certificate is valid for 127.0.0.1, so neither host is that one.
	replaceHost := func(host string) {
		eraseNodes(t, node)
		_, port, err := net.SplitHostPort(node.APIAddress)
		require.NoError(t, err)
		node.APIAddress = net.JoinHostPort(host, port)
		node.URL = "https://" + node.APIAddress
		node.Client.Close()
		node.Client = newClient(t, directory)
		require.NoError(t, security.IssueNodeCertificate(directory.Credentials.Directory, node.Name, []string{host}, time.Hour))
		require.NoError(t, cellmap.WriteFile(fleet.CellMapFile, []api.Cell{{Name: "c1", Servers: directory.URLs(), Default: true}}))
	}
	replaceHost("127.0.0.2")
	require.NoError(t, directory.Start(t.Context()))
	sendAndGetAlert(t, node.Client, "eu-1:1")
	backupPath := backUpCell(t, directory)

	replaceHost("127.0.0.3")
	restoreCell(t, directory, backupPath)
	runCommand(t, directory, 0, "cells", "add", "c1", node.URL)
	runCommand(t, directory, 0, "cells", "confirm", "c1")
	sendViolations(t, node.Client, "eu-1:2")
	waitForFleetAlerts(t, node.Client, "", api.AlertQuery{}, "eu-1:1", "eu-1:2")
}
