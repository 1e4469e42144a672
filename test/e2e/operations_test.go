package e2e_test

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

// secondOvercommit follows overcommitActions, and is a violation only if the ledger still holds their pod.
const secondOvercommit = `{"cluster":"eu-1","version":3,"bind":{"pod":"q","namespace":"system","node":"node\u001b[2J","requests":{"cpu":1}}}`

func requireSecondOvercommitIsDetected(t *testing.T, node *localcell.Node) {
	t.Helper()
	postActions(t, node, secondOvercommit, http.StatusOK)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Regexp(t, `^{"seq":1,"id":"eu-1:2".*\n{"seq":2,"id":"eu-1:3".*\n$`, getBody(t, node.URL+"/v1/alerts"))
	})
}

func TestNodeIsReplacedUnderANewName(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	postActions(t, cell.Nodes[0], overcommitActions, http.StatusOK)
	_, stderr := runOnCell(t, cell, 2, "members", "remove", "n9")
	require.Contains(t, stderr, `no member named "n9"`)
	_, stderr = runOnCell(t, cell, 2, "members", "add", "n4")
	require.Contains(t, stderr, "HOST:PORT")
	waitForMembers := func(pattern string) {
		harness.WaitUntil(t, func(collect *assert.CollectT) {
			stdout, _ := harness.RunCommand(t, 0, "members", "--server", cell.Nodes[1].URL)
			require.Regexp(collect, pattern, stdout)
		})
	}

	added, err := cell.AddNode()
	require.NoError(t, err)
	runOnCell(t, cell, 0, "members", "add", added.Name+"="+added.PeerAddress)
	require.NoError(t, added.Start())
	waitForMembers(`^NAME.*\n(n[1-4] .* voter +serving.*\n){4}$`)
	runOnCell(t, cell, 0, "members", "remove", "n1")
	waitForMembers(`^NAME.*\n(n[2-4] .* voter +serving.*\n){3}$`)
	cell.Nodes[0].Kill()
	cell.Nodes[1].Kill()
	requireSecondOvercommitIsDetected(t, added)
}

func TestOperatorOverridesRecovery(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	rebooted := cell.Nodes[0]
	postActions(t, rebooted, overcommitActions, http.StatusOK)
	_, stderr := harness.RunCommand(t, 2, "recover", "--server", rebooted.URL, "--accept-data-loss")
	require.Contains(t, stderr, "is not waiting")

	cell.Nodes[2].Kill()
	rebooted.Kill()
	require.NoError(t, os.RemoveAll(rebooted.RuntimeDirectory))
	require.NoError(t, rebooted.Start())
	harness.WaitUntil(t, func(collect *assert.CollectT) {
		_, stderr := harness.RunCommand(t, 2, "recover", "--server", rebooted.URL)
		require.Contains(collect, stderr, "waiting for n3; pass --accept-data-loss")
	})
	harness.RunCommand(t, 0, "recover", "--server", rebooted.URL, "--accept-data-loss")
	requireSecondOvercommitIsDetected(t, rebooted)
}

func TestRecoveryRevisionEndsOnlyItsOwnWait(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	rebooted := cell.Nodes[0]
	postActions(t, rebooted, overcommitActions, http.StatusOK)
	rebootWithout := func(absent *localcell.Node) (status api.Status) {
		absent.Kill()
		require.NoError(t, os.RemoveAll(rebooted.RuntimeDirectory))
		require.NoError(t, rebooted.Start())
		harness.WaitUntil(t, func(collect *assert.CollectT) {
			var err error
			status, err = rebooted.Client.Status(t.Context())
			require.NoError(collect, err)
			require.Equal(collect, []string{absent.Name}, status.AwaitedPeers)
		})
		return status
	}
	rebooted.Kill()
	earlier := rebootWithout(cell.Nodes[2])
	rebooted.Kill()
	require.NoError(t, cell.Nodes[2].Start())
	rebootWithout(cell.Nodes[1])
	require.Equal(t, http.StatusConflict, client.GetStatusCode(rebooted.Client.ForceRecoveryFromStatus(t.Context(), earlier)))
}

func TestBackupOfOneNodeRestoresACellOfThree(t *testing.T) {
	t.Parallel()
	original, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	postActions(t, original.Nodes[0], overcommitActions, http.StatusOK)
	backupPath := filepath.Join(t.TempDir(), "cell.tar")
	runOnCell(t, original, 0, "backup", backupPath)
	original.Kill()
	_, stderr := harness.RunCommand(t, 2, "restore", "--replace", "standalone", "--data-dir", original.Nodes[0].DataDirectory, backupPath)
	require.Contains(t, stderr, "is not empty")

	restored, err := localcell.New(localcell.Options{Binary: harness.Binary, ParentDirectory: t.TempDir()})
	require.NoError(t, err)
	defer restored.Close()
	backup := readFile(t, backupPath)
	truncatedPath := harness.WriteFile(t, "truncated.tar", backup[:len(backup)/2])
	harness.RunCommandWithInput(t, backup, 0, "restore", "--replace", "standalone", "--data-dir", restored.Nodes[0].DataDirectory, "-")
	for _, node := range restored.Nodes[1:] {
		harness.RunCommand(t, 2, "restore", "--replace", "standalone", "--data-dir", node.DataDirectory, truncatedPath)
		harness.RunCommand(t, 0, "restore", "--replace", "standalone", "--data-dir", node.DataDirectory, backupPath)
	}
	require.NoError(t, restored.Start(t.Context()))
	requireSecondOvercommitIsDetected(t, restored.Nodes[2])
}

func TestServeRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	for flag, expected := range map[string]string{
		"--peers=n2=127.0.0.1:1": "no entry for --name n1",
		"--peers=n1=localhost":   "is not HOST:PORT",
		"--name=Node 1":          "does not match",
		"--shards=65":            "expected 1 to 64",
		"--ledger-shards=257":    "expected at most 256",
		"--memory-limit=much":    "--memory-limit",
		"--gap-timeout=-1s":      "negative",
		"--disk-reserve=much":    "--disk-reserve",
	} {
		_, stderr := harness.RunCommand(t, 2, "serve", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir(), "--listen", "127.0.0.1:0", flag)
		require.Contains(t, stderr, expected)
	}
}

func TestConfigurationThatWaitedForAPausedNodeDoesNotApply(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	paused, other := cell.Nodes[0], cell.Nodes[1]
	harness.PauseNode(t, paused)
	// The connection stays open, as behind a proxy or after the loss of the client's machine.
	connection, err := net.Dial("tcp", strings.TrimPrefix(paused.URL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, paused.URL+"/v1/config", strings.NewReader("console_url: https://abandoned"))
	require.NoError(t, err)
	require.NoError(t, request.Write(connection))
	time.Sleep(time.Second)
	harness.RunCommand(t, 0, "config", "apply", "--server", other.URL, harness.WriteFile(t, "config.yaml", "console_url: https://later"))
	require.NoError(t, paused.Resume())

	reply, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.Equal(t, http.StatusConflict, reply.StatusCode)
	stdout, _ := harness.RunCommand(t, 0, "config", "get", "--server", other.URL)
	require.Contains(t, stdout, "https://later")
}
