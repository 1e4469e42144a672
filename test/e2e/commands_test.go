package e2e_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestQueryCommands(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	path := harness.WriteFile(t, "actions.jsonl", overcommitActions)
	stdout, _ := runOnCell(t, cell, 0, "send", "--encoding", "json", "--compress", path)
	require.Contains(t, stdout, "2 actions acknowledged")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/status"), `"reason":"source-silent","checked_version":2`)
	})

	for arguments, expectedOutput := range map[string]string{
		"status":               `has quorum(.*\n)+CLUSTER +STATE.*\neu-1 +unchecked +source-silent +2`,
		"status --output json": `^\{.*"quorum":true`,
		"alerts":               `^SEQ .*\n1 .* critical +eu-1:2 +node-overcommit +node\\x1b`,
		"alerts -o text --since 1h --cluster eu-1": `^CRITICAL eu-1:2 node\\x1b`,
		"alerts -o json --actor scheduler":         `^\{"seq":1,"id":"eu-1:2"`,
		"alerts --until 1h":                        `^Cluster eu-1 is unchecked .*\nNo alerts`,
		"alerts --after 1":                         `^Cluster eu-1 is unchecked .*\nNo alerts`,
		"findings":                                 `^CRITICAL eu-1 node\\x1b(.*\n)+Cluster eu-1 is unchecked`,
		"findings -o table --cluster eu-1":         `^CLUSTER .*\neu-1 +critical +node-overcommit`,
		"findings -o json":                         `^\{"cluster":"eu-1","version":2`,
		"cells list":                               `no cell map`,
	} {
		stdout, stderr := runOnCell(t, cell, 0, strings.Fields(arguments)...)
		require.Regexp(t, expectedOutput, stdout+stderr, arguments)
		require.NotContains(t, stdout+stderr, "\x1b", arguments)
	}
	for arguments, expectedError := range map[string]string{
		"alerts --rule overcommit": "expected one of address-conflict, admission-overcommit",
		"alerts --since yesterday": "expected a time such as",
		"alerts --limit -1":        "parameter limit",
		"alerts --fleet":           "without --cell-map",
		"findings --cluster eu-2":  "no cluster named",
		"status --output xml":      "expected one of table",
		"send --rate -1 " + path:   "must not be negative",
	} {
		_, stderr := runOnCell(t, cell, 2, strings.Fields(arguments)...)
		require.Contains(t, stderr, expectedError)
	}

	runOnCell(t, cell, 3, "status", "--exit-code")
	startCommand(t, nil, slices.Concat([]string{"send", "--heartbeat", path}, cell.ClientArguments())...)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/status"), `"state":"current"`)
	})
	runOnCell(t, cell, 1, "status", "--exit-code")
}

func TestSendHonorsRateAndTimeout(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	path := harness.WriteFile(t, "actions.jsonl", strings.Repeat(overcommitActions, 26))
	startTime := time.Now()
	runOnCell(t, cell, 0, "send", "--rate", "100", path)
	require.Greater(t, time.Since(startTime), 500*time.Millisecond)

	cell.Kill()
	_, stderr := runOnCell(t, cell, 2, "send", "--timeout", "200ms", path)
	require.Contains(t, stderr, "stopped before every action was acknowledged (--timeout of 200ms)")
	_, stderr = runOnCell(t, cell, 2, "status")
	require.Contains(t, stderr, "connection refused")
}

func TestSendAndFollowSurviveEachPausedNode(t *testing.T) {
	cell, _ := harness.StartCell(t, localcell.Options{})
	follower := startCommand(t, nil, slices.Concat([]string{"alerts", "--follow", "-o", "json"}, cell.ClientArguments())...)
	for _, node := range cell.Nodes {
		harness.PauseNode(t, node)
		input := strings.ReplaceAll(overcommitActions, "eu-1", node.Name)
		harness.RunCommandWithInput(t, input, 0, slices.Concat([]string{"send", "-"}, cell.ClientArguments())...)
		require.Equal(t, node.Name+":2", follower.readUntil(t, `"id":"([^"]+)"`)[1])
		require.NoError(t, node.Resume())
		require.NoError(t, cell.WaitUntilReady(t.Context()))
	}
	require.NoError(t, follower.Process.Signal(os.Interrupt))
	require.False(t, follower.lines.Scan(), "an alert was repeated: %s", follower.lines.Text())
	require.NoError(t, follower.Wait())
}
