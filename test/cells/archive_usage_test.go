package cells_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func sendTenantPod(t *testing.T, operator *client.Client, cluster string) {
	actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%[1]q,"version":1,"put_namespace":{"name":"web","tenant":"acme"}}
{"cluster":%[1]q,"version":2,"bind":{"pod":"p","namespace":"web","node":"n","requests":{"gpu":1}}}`, cluster))
	require.NoError(t, err)
	require.NoError(t, operator.Send(t.Context(), actions))
}

func applyArchiveURL(t *testing.T, cell *localcell.Cell, url string) {
	runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}", url)))
}

// startFleetWithPod returns two cells without an archive. The first period of their index is also the last.
func startFleetWithPod(t *testing.T) (fleet *localcell.Fleet, europe, america *client.Client) {
	fleet, europe = startFleet(t, []api.Cell{{Name: "europe", Default: true}, {Name: "america"}},
		localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s", "--archive-index-period", "1h"}})
	sendTenantPod(t, europe, "us-1")
	runCommand(t, fleet.Cells[0], 0, "cells", "move", "us-1", "america")
	return fleet, europe, newClient(t, fleet.Cells[1])
}

func TestUsageSumsBothSidesOfARestore(t *testing.T) {
	cell, operator := startArchivedCell(t)
	sendTenantPod(t, operator, "eu-1")
	waitUntilCellsAreArchived(t, operator)
	since := time.Now()
	waitUntilCellsAreArchived(t, operator)
	restoreCellInMode(t, cell, backUpCell(t, cell), "--replace=standalone")
	waitUntilCellsAreArchived(t, operator)
	waitUntilCellsAreArchived(t, operator)
	output := runCommand(t, cell, 3, "usage", "--tenant=acme", "--output=json", "--since", since.Format(time.RFC3339Nano))
	require.Contains(t, output, "a time that the archive lacks")
	require.Contains(t, output, `"uncertain":true`)
}

func TestDirectoryIndexesTheLastPeriodOfADrainedCell(t *testing.T) {
	url := t.TempDir()
	fleet, europe, america := startFleetWithPod(t)
	applyArchiveURL(t, fleet.Cells[0], url)
	waitUntilCellsAreArchived(t, europe, america)
	waitUntilCellsAreArchived(t, america)
	runCommand(t, fleet.Cells[0], 0, "cells", "drain", "america")
	fleet.Cells[1].Kill()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		paths, err := filepath.Glob(filepath.Join(url, "america/*/*/*/intervals/*/*.parquet"))
		require.NoError(c, err)
		require.NotEmpty(c, paths)
	})
}

func TestUsageWarnsOfADrainedCellsTimeBeforeItsArchive(t *testing.T) {
	url := t.TempDir()
	fleet, europe, america := startFleetWithPod(t)
	since := time.Now()
	runCommand(t, fleet.Cells[0], 0, "cells", "move", "us-1", "europe")
	applyArchiveURL(t, fleet.Cells[0], url)
	waitUntilCellsAreArchived(t, europe, america)
	runCommand(t, fleet.Cells[0], 0, "cells", "drain", "america")
	fleet.Cells[1].Kill()
	output := runCommand(t, fleet.Cells[0], 3, "usage", "--tenant=acme", "--since", since.Format(time.RFC3339Nano))
	require.Contains(t, output, "cannot read the archive of the removed cell america")
}

func TestRestoredCellHasNoHistoryAfterItsBackup(t *testing.T) {
	cell, operator := harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendTenantPod(t, operator, "eu-1")
	backupPath := backUpCell(t, cell)
	since := time.Now()
	restoreCellInMode(t, cell, backupPath, "--replace=standalone")
	require.Contains(t, runCommand(t, cell, 2, "usage", "--tenant=acme", "--since", since.Format(time.RFC3339Nano)), "the oldest retained time is")
	sendTenantPod(t, operator, "eu-2")
	require.Contains(t, runCommand(t, cell, 0, "usage", "--tenant=acme", "--since", time.Now().Format(time.RFC3339Nano)), "eu-1")
}

// countArchiveHoles returns the times that the archive at url lacks from since on.
func countArchiveHoles(t *testing.T, cell *localcell.Cell, operator *client.Client, url string, since time.Time) int {
	waitUntilCellsAreArchived(t, operator)
	waitUntilCellsAreArchived(t, operator)
	until := time.Now()
	waitUntilCellsAreArchived(t, operator)
	return strings.Count(runCommand(t, cell, 0, "usage", "--tenant=acme", "--archive", url, "--since", since.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano)), "the archive lacks")
}

func startArchiveWithPod(t *testing.T) (cell *localcell.Cell, operator *client.Client, url string, since time.Time) {
	url = t.TempDir()
	cell, operator = harness.StartCell(t, localcell.Options{NodeCount: 1})
	sendTenantPod(t, operator, "eu-1")
	applyArchiveURL(t, cell, url)
	waitUntilCellsAreArchived(t, operator)
	since = time.Now()
	waitUntilCellsAreArchived(t, operator)
	return cell, operator, url, since
}

func TestAnotherURLOfTheSameStoreContinuesTheArchive(t *testing.T) {
	cell, operator, url, since := startArchiveWithPod(t)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(url, link))
	applyArchiveURL(t, cell, "file://"+link)
	require.Zero(t, countArchiveHoles(t, cell, operator, url, since))
	cell.Kill() // It writes through link.
}

func TestGrowingACellOfOneLeavesNoHoleInTheArchive(t *testing.T) {
	cell, operator, url, since := startArchiveWithPod(t)
	original := waitForGrant(t, cell, 0)
	added, err := cell.AddNode()
	require.NoError(t, err)
	harness.RunCommand(t, 0, "members", "add", fmt.Sprint(added.Name, "=", added.PeerAddress), "--server", cell.Nodes[0].URL)
	require.NoError(t, added.Start())
	waitForGrant(t, cell, original.Term)
	require.Zero(t, countArchiveHoles(t, cell, operator, url, since))
}
