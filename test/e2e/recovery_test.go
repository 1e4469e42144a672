package e2e_test

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func simulateReboot(t *testing.T, node *localcell.Node) {
	require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
	require.NoError(t, node.Start())
}

func TestRebootWhileAPeerIsDown(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 3})
	survivor, rebooted, absent := cell.Nodes[0], cell.Nodes[1], cell.Nodes[2]
	postActions(t, survivor, overcommitActions, http.StatusOK)
	absent.Kill()

	require.NoError(t, rebooted.Stop(t.Context()))
	simulateReboot(t, rebooted)
	require.NoError(t, rebooted.WaitUntilReady(t.Context()))
	requireSecondOvercommitIsDetected(t, rebooted)

	rebooted.Kill()
	simulateReboot(t, rebooted)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, survivor.URL+"/metrics"), `plimsoll_awaited_peer{peer="n3",reason="unproven-disk",waiting_node="n2"} 1`)
		require.Contains(t, getBody(t, rebooted.URL+"/v1/status"), "node n2 waits for n3")
	})
	require.NoError(t, absent.Start())
	require.NoError(t, cell.WaitUntilReady(t.Context()))
}

func TestNodeThatMissedAReplacementServesWithTheNewMember(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	failed, absent, replaced := cell.Nodes[0], cell.Nodes[1], cell.Nodes[2]
	postActions(t, failed, overcommitActions, http.StatusOK)
	absent.Kill()
	added, err := cell.AddNode()
	require.NoError(t, err)
	for _, node := range cell.Nodes {
		added.Peers[node.Name] = node.PeerAddress
	}
	require.NoError(t, added.Start())
	harness.RunCommand(t, 0, "members", "add", added.Name+"="+added.PeerAddress, "--server", failed.URL)
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := added.Client.Status(t.Context())
		require.NoError(c, err)
		require.True(c, slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Name == added.Name && member.Voter }))
	})
	harness.RunCommand(t, 0, "members", "remove", replaced.Name, "--server", failed.URL)
	// A node that calls a cluster current has applied its log up to a later entry. These names cover every log.
	const clusterCount = 32
	harness.WaitUntil(t, func(c *assert.CollectT) {
		postActions(t, failed, strings.Join(formatRange(`{"cluster":"c%[1]d","version":0,"heartbeat":{}}`, 0, clusterCount), "\n"), http.StatusOK)
		require.GreaterOrEqual(c, strings.Count(getBody(c, added.URL+"/v1/status"), `"state":"current"`), clusterCount)
	})
	replaced.Kill()
	failed.Kill()

	absent.Peers = map[string]string{failed.Name: failed.PeerAddress, absent.Name: absent.PeerAddress, added.Name: added.PeerAddress}
	require.NoError(t, absent.Start())
	waitForAlert(t, absent, "eu-1:2")
	requireSecondOvercommitIsDetected(t, absent)
}

func waitForAlert(t *testing.T, node *localcell.Node, id string) {
	t.Helper()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		getBody(t, node.URL+"/readyz")
		require.Contains(t, getBody(t, node.URL+"/v1/alerts"), id)
	})
}

func TestCellWaitsWhenBothCopiesOfAnAcknowledgedActionAreLost(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	first, second, lagging := cell.Nodes[0], cell.Nodes[1], cell.Nodes[2]
	lagging.Kill()
	postActions(t, first, overcommitActions, http.StatusOK)
	require.NoError(t, first.Stop(t.Context()))
	second.Kill()
	savedDirectory := first.DataDirectory + "-saved"
	require.NoError(t, os.Rename(first.DataDirectory, savedDirectory))
	require.NoError(t, os.RemoveAll(second.DataDirectory))
	simulateReboot(t, first)
	simulateReboot(t, second)
	require.NoError(t, lagging.Start())
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.ErrorIs(t, lagging.WaitUntilReady(ctx), context.DeadlineExceeded, "the cell serves without its acknowledged actions")

	first.Kill()
	require.NoError(t, os.RemoveAll(first.DataDirectory))
	require.NoError(t, os.Rename(savedDirectory, first.DataDirectory))
	simulateReboot(t, first)
	waitForAlert(t, lagging, "eu-1:2")
}
