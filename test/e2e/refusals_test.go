package e2e_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestConfigurationMeansWhatItSaysOrIsRefused(t *testing.T) {
	t.Parallel()
	const input = `{"cluster":"a","version":1,"put_node":{"name":"gpu-1","capacity":{"cpu":100},"labels":{"day":"2026-11-01"}}}
{"cluster":"a","version":2,"bind":{"pod":"p","namespace":"system","node":"gpu-1","requests":{"cpu":150}}}`
	formatException := func(subject string) string {
		return "exceptions: [{rule: node-overcommit, reason: r, expires: 2200-01-01T00:00:00Z, subject: " + subject + "}]"
	}
	for name, test := range map[string]struct {
		settings string
		exitCode int
		message  string
	}{
		"BlankSubject":    {formatException("{node: }"), 2, `"node" has no value`},
		"Glob":            {formatException(`{node: "gpu-*"}`), 0, ""},
		"ForeignField":    {formatException("{policy: open}"), 2, "never matches"},
		"DateAsLabel":     {"oversubscription: [{resource: cpu, ratio: 2, node_selector: {match_labels: {day: 2026-11-01}}}]", 0, ""},
		"LeadingZero":     {"oversubscription: [{resource: cpu, ratio: 2}]\npinned_limits: [{node: gpu-1, counter: cpu, limit: 0150}]", 0, ""},
		"DecimalComma":    {"oversubscription:\n- resource: cpu\n  ratio: 1,5", 2, "decimal point"},
		"UnsignedWebhook": {"receivers: [{name: a, webhook: {url: 'http://127.0.0.1:1'}}]", 2, "signing key"},
		"TerminalEscape":  {`rules: {"\e[2J": {}}`, 2, `rules[\x1b[2J]`},
	} {
		t.Run(name, func(t *testing.T) {
			_, stderr := harness.RunCommandWithInput(t, input, test.exitCode, "check", "--config", harness.WriteFile(t, "config.yaml", test.settings), "-")
			require.Contains(t, stderr, test.message)
			require.NotContains(t, stderr, "\x1b")
		})
	}
}

func TestCompressedStandardInputIsRead(t *testing.T) {
	t.Parallel()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprint(writer, overcommitActions)
	require.NoError(t, writer.Close())
	harness.RunCommandWithInput(t, compressed.String(), 1, "check", "-")
}

func TestNodeReadsUnusualInputOrNamesTheCause(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	node := cell.Nodes[0]
	postActions(t, node, overcommitActions, http.StatusOK)
	t.Run("UTF16", func(t *testing.T) {
		encoded := "\xff\xfe" + strings.Join(strings.Split(overcommitActions, ""), "\x00") + "\x00"
		require.Contains(t, postActions(t, node, encoded, http.StatusOK), `"acknowledged":2`)
	})
	t.Run("CursorBeyondTheFeed", func(t *testing.T) {
		response, err := http.Get(node.URL + "/v1/alerts?after=999999")
		require.NoError(t, err)
		require.Contains(t, readReply(t, response, http.StatusConflict), "999999")
	})
	t.Run("TinyRetention", func(t *testing.T) {
		_, stderr := runOnCell(t, cell, 2, "config", "apply", harness.WriteFile(t, "config.yaml", "retention: {alert_bytes: 8}"))
		require.Contains(t, stderr, "--allow-deletion")
	})
}

func TestCellOfOneRefusesToRestartWithPeers(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	node := cell.Nodes[0]
	require.NoError(t, node.Stop(t.Context()))
	for range 2 {
		added, err := cell.AddNode()
		require.NoError(t, err)
		node.Peers[added.Name] = added.PeerAddress
	}
	require.NoError(t, node.Start())
	require.ErrorContains(t, node.WaitUntilReady(t.Context()), "--peers")
}

func TestRestartWithoutQuorumReportsTheLastCheckedVersion(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	node := cell.Nodes[0]
	for version := 1; version <= 3; version++ {
		postActions(t, node, fmt.Sprintf(`{"cluster":"eu-1","version":%d,"unbind":{"pod":"p"}}`, version), http.StatusOK)
		harness.WaitUntil(t, func(t *assert.CollectT) {
			require.Contains(t, getBody(t, node.URL+"/v1/status"), fmt.Sprintf(`"checked_version":%d`, version))
		})
	}
	cell.Kill()
	require.NoError(t, node.Start())
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, node.URL+"/v1/status"), `"unchecked_up_to_version":3`)
	})
}

func TestConfigurationThatFailedOverDoesNotApplyWhenItsNodeResumes(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	harness.PauseNode(t, cell.Nodes[0])
	const exception = "exceptions: [{rule: node-overcommit, reason: r, expires: 2200-01-01T00:00:00Z}]"
	for _, settings := range []string{exception, "{}"} {
		// Only the first command tries the paused node.
		servers := cell.URLs()[strings.Count(settings, "{}"):]
		harness.RunCommand(t, 0, "config", "apply", harness.WriteFile(t, "config.yaml", settings), "--server", strings.Join(servers, ","))
	}
	// A program that does not use the Go client gives up in the same way.
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, cell.Nodes[0].URL+"/v1/config", strings.NewReader(exception))
	require.NoError(t, err)
	_, err = http.DefaultClient.Do(request) //nolint:bodyclose // There is no reply.
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, cell.Nodes[0].Resume())
	require.NoError(t, cell.WaitUntilReady(t.Context()))
	// require.Never would leave its last request running while the cell stops.
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(harness.PollInterval) {
		require.NotContains(t, getBody(t, cell.Nodes[1].URL+"/v1/config"), "node-overcommit")
	}
}

func TestEmptyTokenFileRevokesNoToken(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1, Secure: true})
	require.NoError(t, os.WriteFile(cell.Credentials.TokensFile, nil, 0o600))
	time.Sleep(2500 * time.Millisecond)
	runOnCell(t, cell, 0, "alerts")
}

func TestIdleConnectionsLeaveDescriptorsForCheckpoints(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s"}})
	node := cell.Nodes[0]
	require.NoError(t, node.Stop(t.Context()))
	node.Command = []string{"sh", "-c", `ulimit -n 256 && exec "$0" "$@"`, harness.Binary}
	require.NoError(t, cell.Start(t.Context()))
	postActions(t, node, overcommitActions, http.StatusOK)
	var connections []net.Conn
	for range 300 {
		connection, err := net.Dial("tcp", node.APIAddress)
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	time.Sleep(3 * time.Second)
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	require.NotContains(t, readFile(t, node.LogPath), "too many open files")
	require.NoError(t, node.Stop(t.Context()))
	require.NoError(t, cell.Start(t.Context()))
	require.Contains(t, getBody(t, node.URL+"/v1/alerts"), "eu-1:2")
}

func TestUnwritableDataDirectoryIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	node := cell.Nodes[0]
	require.NoError(t, node.Stop(t.Context()))
	// Permissions do not bind root, but nobody can open a directory for writing.
	lockPath := filepath.Join(node.DataDirectory, "LOCK")
	require.NoError(t, os.Remove(lockPath))
	require.NoError(t, os.Mkdir(lockPath, 0o700))
	require.ErrorContains(t, cell.Start(t.Context()), "is not writable")
}
