package cells_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet/membership"
	"github.com/to-harbor/plimsoll/test/harness"
)

const replacedMessage = "a later instance has replaced this one"

func waitUntilReplaced(t *testing.T, cell *localcell.Cell) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Contains(c, runCommand(t, cell, 0, "status"), replacedMessage) })
}

// postWithGrant sends no action to the first node of cell.
func postWithGrant(t require.TestingT, cell *localcell.Cell, grant string) (replied membership.Token, statusCode int) {
	request, err := http.NewRequest(http.MethodPost, cell.Nodes[0].URL+"/v1/actions", http.NoBody)
	require.NoError(t, err)
	request.Header.Set(api.HeaderGrant, grant)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	replied, _ = membership.ParseToken(response.Header.Get(api.HeaderGrant))
	return replied, response.StatusCode
}

// waitForGrant returns the token of cell once its term is above previousTerm.
func waitForGrant(t *testing.T, cell *localcell.Cell, previousTerm uint64) (token membership.Token) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		token, _ = postWithGrant(c, cell, "")
		require.Greater(c, token.Term, previousTerm)
	})
	return token
}

// copyDisk stops node, and returns a function that stops it again and puts the present contents of its disk back.
func copyDisk(t *testing.T, node *localcell.Node) (rollBack func()) {
	node.Kill()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	return func() {
		eraseNodes(t, node)
		require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
	}
}

// addEmptyCell accepts cell in place of the cell name. It must refuse id until then.
func addEmptyCell(t *testing.T, cell *localcell.Cell, name, id string) {
	t.Helper()
	requireLastingRefusal(t, cell, id, "plimsoll cells add")
	runCommand(t, cell, 0, "cells", "add", name, strings.Join(cell.URLs(), ","))
}

// requireUnacknowledged lets source retry id for a second.
func requireUnacknowledged(t *testing.T, source *client.Client, id string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	actions, err := action.ParseJSONLines([]byte(formatViolations(id)))
	require.NoError(t, err)
	require.Error(t, source.Send(ctx, actions), "%s was acknowledged", id)
}

func TestSourceNeverReturnsToAReplacedSingleCell(t *testing.T) {
	keyPath := harness.WriteFile(t, "key", "whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32)))
	options := localcell.Options{NodeCount: 1, Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}}
	original, _ := harness.StartCell(t, options)
	replacement, _ := harness.StartCell(t, options)
	replacement.Kill()
	source, err := client.New(client.Options{Servers: slices.Concat(original.URLs(), replacement.URLs())})
	require.NoError(t, err)
	defer source.Close()
	sendViolations(t, source, "c:1")
	pages := &pagingFleet{}
	backupPath := pages.backUpWithReceiver(t, original)
	original.Kill()
	restoreCellInMode(t, replacement, backupPath, "--replace=standalone")
	sendViolations(t, source, "c:2")
	replacement.Kill()

	require.NoError(t, original.Start(t.Context()))
	requireUnacknowledged(t, source, "c:3")
	waitUntilReplaced(t, original)
	require.Regexp(t, `c +unchecked +replaced`, runCommand(t, original, 3, "status", "--exit-code"))
	require.Contains(t, postViolation(t, original, "c:3"), replacedMessage, "a source without the token is refused too")

	// The replaced instance sends no watchdog, and becomes the cell again only by a restore.
	pages.requestCount.Store(0)
	runCommand(t, original, 0, "config", "apply", harness.WriteFile(t, "config.yaml", pages.document))
	time.Sleep(2 * time.Second)
	require.Zero(t, pages.requestCount.Load())
	restoreCellInMode(t, original, backUpCell(t, original), "--replace=standalone")
	sendViolations(t, source, "c:3")
	pages.waitForRequest(t)
}

func TestSourceRefusesATrialAndTakesANewCellAtTheSameAddress(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	waitForGrant(t, cell, 0)
	restoreCellInMode(t, cell, backUpCell(t, cell), "--replace=standalone")
	source := newClient(t, cell)
	sendViolations(t, source, "c:1")
	restoreCellInMode(t, cell, backUpCell(t, cell), "--trial")
	requireUnacknowledged(t, source, "c:2")
	eraseNodes(t, cell.Nodes...)
	require.NoError(t, cell.Start(t.Context()))
	sendViolations(t, source, "c:2")
}

func TestInventedTermDoesNotStopACell(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	token := waitForGrant(t, cell, 0)
	token.Term++
	for _, grant := range []string{token.String(), "a:b", ":::"} {
		_, statusCode := postWithGrant(t, cell, grant)
		require.Equal(t, http.StatusOK, statusCode, grant)
		require.Regexp(t, "^200", postViolation(t, cell, "c:1"), grant)
	}
}

func TestSourceNeverReturnsToTheOldDiskOfAGrownCell(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	first, source := cell.Nodes[0], newClient(t, cell)
	sendViolations(t, source, "c:1")
	waitForGrant(t, cell, 0)
	rollBack, ownPeers := copyDisk(t, first), map[string]string{first.Name: first.PeerAddress}
	first.Peers = ownPeers
	require.NoError(t, cell.Start(t.Context()))
	for range 2 {
		added, err := cell.AddNode()
		require.NoError(t, err)
		harness.RunCommand(t, 0, "members", "add", fmt.Sprint(added.Name, "=", added.PeerAddress), "--server", first.URL)
		require.NoError(t, added.Start())
		harness.WaitUntil(t, func(c *assert.CollectT) {
			status, err := added.Client.Status(t.Context())
			require.NoError(c, err)
			require.True(c, status.Ready && !status.MembershipChanging)
		})
	}
	waitForGrant(t, cell, membership.FirstTerm)
	sendViolations(t, source, "c:2")

	cell.Kill()
	rollBack()
	alone := &localcell.Cell{Nodes: cell.Nodes[:1]}
	require.NoError(t, alone.Start(t.Context()))
	requireUnacknowledged(t, source, "c:3")
	waitUntilReplaced(t, alone)

	// With an empty disk the node is a member of the grown cell again.
	eraseNodes(t, first)
	first.Peers = cell.Nodes[2].Peers
	require.NoError(t, cell.Start(t.Context()))
	sendViolations(t, source, "c:3")
}

func TestReplacedCellDoesNotRegisterAgainAtItsListedServers(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	america := fleet.Cells[1]
	waitForGrant(t, america, 0)
	sendViolations(t, operator, "us-1:1")
	rollBack := copyDisk(t, america.Nodes[0])
	eraseNodes(t, america.Nodes...)
	require.NoError(t, america.Start(t.Context()))
	addEmptyCell(t, america, "america", "us-1:2")
	waitForReply(t, america, "us-1:2", "200")
	time.Sleep(2 * time.Second) // The directory collects the term.

	rollBack()
	require.NoError(t, america.Start(t.Context()))
	waitForReply(t, america, "us-1:3", replacedMessage)
	requireLastingRefusal(t, america, "us-1:3", replacedMessage)
	waitForFleetStatus(t, fleet.Cells[0], `us-1 +unchecked +replaced`)
}

func TestRolledBackCellNeverAcknowledgesAClusterThatHasLeft(t *testing.T) {
	for index, cluster := range []string{"eu-1", "us-1"} {
		t.Run(cluster, func(t *testing.T) {
			fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
			former, owner := fleet.Cells[index], regions[1-index].Name
			sendViolations(t, operator, cluster+":1")
			rollBack := copyDisk(t, former.Nodes[0])
			require.NoError(t, former.Start(t.Context()))
			moveCluster(t, operator, cluster, owner)

			// The other cell is slow, but answers within the timeout of the first synchronization.
			rollBack()
			slow := fleet.Cells[1-index].Nodes[0]
			require.NoError(t, slow.Pause())
			require.NoError(t, former.Start(t.Context()))
			defer time.AfterFunc(200*time.Millisecond, func() { _ = slow.Resume() }).Stop()
			waitForReply(t, former, cluster+":2", "owned by cell "+owner)
		})
	}
}

func TestEmptyStartAtTheListedServersDoesNotReplaceACell(t *testing.T) {
	for index, cluster := range []string{"eu-1", "us-1"} {
		t.Run(cluster, func(t *testing.T) {
			fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
			cell := fleet.Cells[index]
			sendViolations(t, operator, cluster+":1")
			rollBack := copyDisk(t, cell.Nodes[0])
			eraseNodes(t, cell.Nodes...)
			require.NoError(t, cell.Start(t.Context()))
			requireLastingRefusal(t, cell, cluster+":2", "plimsoll cells add")

			rollBack()
			require.NoError(t, cell.Start(t.Context()))
			sendViolations(t, operator, cluster+":2")
			waitForFleetAlerts(t, operator, "", api.AlertQuery{}, cluster+":1", cluster+":2")
		})
	}
}
