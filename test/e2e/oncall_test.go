package e2e_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestOperatorSilencesAcknowledgesAndClosesAnIncident(t *testing.T) {
	t.Parallel()
	const id = "eu-1:2:node-overcommit"
	cell, _ := harness.StartCell(t, localcell.Options{Secure: true})
	stdout, _ := runOnCell(t, cell, 0, "silences", "add", "--rule", "node-overcommit", "--for", "2h", "--comment", "upgrade")
	silenceID := regexp.MustCompile(`(?m)^(\w+) +rule node-overcommit .* upgrade$`).FindStringSubmatch(stdout)[1]
	_, stderr := runOnCell(t, cell, 2, "silences", "add", "--cluster", "misspelled", "--comment", "upgrade")
	require.Contains(t, stderr, `no cluster named "misspelled"`)

	runOnCell(t, cell, 0, "send", harness.WriteFile(t, "actions.jsonl", overcommitActions))
	waitForOutput := func(pattern string, arguments ...string) {
		t.Helper()
		harness.WaitUntil(t, func(c *assert.CollectT) {
			stdout, _ := runOnCell(t, cell, 0, arguments...)
			require.Regexp(c, pattern, stdout)
			require.NotContains(c, stdout, "\x1b")
		})
	}
	waitForOutput(id+` +open, active, muted +critical`, "incidents", "--rule", "node-overcommit")
	runOnCell(t, cell, 0, "silences", "expire", silenceID)
	waitForOutput(id+` +open, active +critical`, "incidents")

	runOnCell(t, cell, 0, "incidents", "acknowledge", id, "--comment", "draining\x1b[2J")
	waitForOutput(`(?s)unchecked after version 2, at which it had 1 condition.*Acknowledged by \w+ at .*: draining`, "explain", id)
	runOnCell(t, cell, 0, "incidents", "close", id)
	waitForOutput(id+` +closed`, "incidents", "--resolved")
	waitForOutput(`eu-1 .* 1 critical finding`, "status", "--cluster", "eu-1")
}

func TestCommandsFailOnANodeThatCannotProveItsAnswerComplete(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{})
	harness.PauseNode(t, cell.Nodes[1])
	harness.PauseNode(t, cell.Nodes[2])
	for _, command := range []string{"alerts", "findings", "incidents", "silences"} {
		stdout, stderr := harness.RunCommand(t, 2, command, "--server", cell.Nodes[0].URL)
		require.Empty(t, stdout)
		require.Contains(t, stderr, "503", command)
	}
}

func TestStopAndReturnOfTheLeaderRepeatNoWebhook(t *testing.T) {
	t.Parallel()
	const alertCount = 1000
	var mutex sync.Mutex
	counts := map[string]int{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		counts[r.Header.Get("webhook-id")]++
		mutex.Unlock()
		time.Sleep(200 * time.Millisecond)
	}))
	defer receiver.Close()
	waitForCount := func(expected int) {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			mutex.Lock()
			defer mutex.Unlock()
			require.GreaterOrEqual(c, len(counts), expected)
		})
	}
	keyPath := harness.WriteFile(t, "key", "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u")
	cell, cellClient := harness.StartCell(t, localcell.Options{Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}})
	settings := fmt.Sprintf("receivers: [{name: archive, webhook: {url: '%s', signing_secret: key, mode: alerts}}]", receiver.URL)
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", settings))
	var lines strings.Builder
	for version := 1; version <= alertCount; version++ {
		fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,"tenant":"acme","put_quota":{"tenant":"globex"}}`+"\n", version)
	}
	postActions(t, cell.Nodes[0], lines.String(), http.StatusOK)

	waitForCount(50)
	status, err := cellClient.Status(t.Context())
	require.NoError(t, err)
	leader := cell.Nodes[slices.IndexFunc(cell.Nodes, func(node *localcell.Node) bool { return node.Name == status.ControlLeader })]
	require.NoError(t, leader.Stop(t.Context()))
	require.NoError(t, leader.Start())
	waitForCount(alertCount)
	mutex.Lock()
	defer mutex.Unlock()
	maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 1 })
	require.Empty(t, counts)
}

// pagedCell is a cell with a webhook, and the source of its cluster eu-1.
type pagedCell struct {
	*localcell.Cell
	t        *testing.T
	options  localcell.Options
	received sync.Map
	lines    []string
}

func startPagedCell(t *testing.T) *pagedCell {
	keyPath := harness.WriteFile(t, "key", "whsec_dGVzdC1rZXktb2YtMjQtYnl0ZXMtLi4u")
	p := &pagedCell{t: t, options: localcell.Options{Binary: harness.Binary, ParentDirectory: t.TempDir(), Arguments: []string{"--secrets-dir", filepath.Dir(keyPath)}}}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { p.received.Store(r.Header.Get("webhook-id"), true) }))
	t.Cleanup(receiver.Close)
	p.Cell, _ = harness.StartCell(t, p.options)
	settings := fmt.Sprintf("incidents: {resolve_after: 1s}\nreceivers: [{name: pager, webhook: {url: '%s', signing_secret: key}}]", receiver.URL)
	runOnCell(t, p.Cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", settings))
	return p
}

// sendUntilReceived sends all versions so far, as a source does after a restore, and heartbeats.
func (p *pagedCell) sendUntilReceived(pattern string, bodies ...string) {
	p.t.Helper()
	for _, body := range bodies {
		p.lines = append(p.lines, fmt.Sprintf(`{"cluster":"eu-1","version":%d,%s}`, len(p.lines)+1, body))
	}
	harness.WaitUntil(p.t, func(c *assert.CollectT) {
		heartbeat := fmt.Sprintf(`{"cluster":"eu-1","version":%d,"heartbeat":{}}`, len(p.lines))
		postActions(p.t, p.Nodes[0], strings.Join(p.lines, "\n")+"\n"+heartbeat, http.StatusOK)
		var ids []string
		for id := range p.received.Range {
			ids = append(ids, id.(string))
		}
		require.Regexp(c, pattern, strings.Join(ids, " "))
	})
}

func formatBind(pod, node string) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":"n","node":%q,"requests":{"cpu":1}}`, pod, node)
}

func TestForcedRecoveryAnnouncesAnOpenIncidentAgain(t *testing.T) {
	t.Parallel()
	cell := startPagedCell(t)
	cell.sendUntilReceived(`eu-1:2:node-overcommit:at-\d+:opened`, `"put_node":{"name":"a"}`, formatBind("p1", "a"))
	rebooted := cell.Nodes[0]
	cell.Nodes[2].Kill()
	rebooted.Kill()
	require.NoError(t, os.RemoveAll(rebooted.RuntimeDirectory))
	require.NoError(t, rebooted.Start())
	harness.WaitUntil(t, func(c *assert.CollectT) {
		_, stderr := harness.RunCommand(t, 2, "recover", "--server", rebooted.URL)
		require.Contains(c, stderr, "waiting for n3;")
	})
	harness.RunCommand(t, 0, "recover", "--server", rebooted.URL, "--accept-data-loss")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := rebooted.Client.Status(t.Context())
		require.NoError(c, err)
		require.True(c, status.Ready && !slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool { return !shard.Available }))
	})
	cell.sendUntilReceived(`eu-1:2:node-overcommit:restored-\d+:opened`, formatBind("p2", "a"))
}

func TestRestoredCellPagesAgainAndResolvesWhatOpenedAfterTheBackup(t *testing.T) {
	t.Parallel()
	cell := startPagedCell(t)
	original, options := cell.Cell, cell.options
	cell.sendUntilReceived(`eu-1:4:node-overcommit:at-\d+:opened`, `"put_node":{"name":"a"}`, `"put_node":{"name":"b"}`, formatBind("p1", "a"), formatBind("p2", "b"))
	cell.sendUntilReceived(`eu-1:3:node-overcommit:at-\d+:resolved`, `"unbind":{"pod":"p1"}`)
	backupPath := filepath.Join(t.TempDir(), "cell.tar")
	runOnCell(t, original, 0, "backup", backupPath)
	cell.sendUntilReceived(`eu-1:4:node-overcommit:at-\d+:resolved`, `"unbind":{"pod":"p2"}`)
	cell.sendUntilReceived(`eu-1:7:node-overcommit:at-\d+:opened`, formatBind("p3", "a"))
	original.Kill()

	restored, err := localcell.New(options)
	require.NoError(t, err)
	defer restored.Close()
	for _, node := range restored.Nodes {
		harness.RunCommand(t, 0, "restore", "--replace", "standalone", "--data-dir", node.DataDirectory, backupPath)
	}
	require.NoError(t, restored.Start(t.Context()))
	cell.Cell = restored
	// The backup has a recent heartbeat, which says nothing of the versions since. Neither does one beyond a gap.
	for _, lines := range []string{"", `{"cluster":"eu-1","version":7,"heartbeat":{}}`} {
		if lines != "" {
			postActions(t, restored.Nodes[0], lines, http.StatusOK)
		}
		for range 3 {
			for _, node := range restored.Nodes {
				stdout, _ := harness.RunCommand(t, 0, "status", "--server", node.URL)
				require.Regexp(t, `eu-1 +unchecked`, stdout)
			}
		}
	}
	cell.sendUntilReceived(`eu-1:[48]:node-overcommit:restored-\d+:opened`, formatBind("p4", "b"))
	cell.sendUntilReceived(`eu-1:7:node-overcommit:restored-\d+:resolved`, `"unbind":{"pod":"p3"}`)
}

func TestStatusExitCodeIsZeroOnlyIfNothingStandsOrWasLost(t *testing.T) {
	t.Parallel()
	cell, cellClient := harness.StartCell(t, localcell.Options{NodeCount: 1})
	for _, step := range []struct {
		version  int64
		body     string
		exitCode int
	}{
		{10, `"prev_version":0,"snapshot":{"objects":[{"put_node":{"name":"a"}}]}`, 0},
		{11, formatBind("p1", "a"), 1},
		{12, `"unbind":{"pod":"p1"}`, 0},
		{20, `"prev_version":0,"snapshot":{}`, 4},
	} {
		postActions(t, cell.Nodes[0], fmt.Sprintf(`{"cluster":"eu-1","version":%d,%s}`, step.version, step.body), http.StatusOK)
		harness.WaitUntil(t, func(c *assert.CollectT) {
			postActions(t, cell.Nodes[0], fmt.Sprintf(`{"cluster":"eu-1","version":%d,"heartbeat":{}}`, step.version), http.StatusOK)
			status, err := cellClient.Status(t.Context())
			require.NoError(c, err)
			require.True(c, status.Clusters[0].State == api.StateCurrent && status.Clusters[0].CheckedVersion == step.version)
		})
		runOnCell(t, cell, step.exitCode, "status", "--exit-code")
	}
}

func TestExpectedClusterThatNeverReportsPages(t *testing.T) {
	t.Parallel()
	cell, _ := harness.StartCell(t, localcell.Options{NodeCount: 1})
	applyAndWait := func(names, pattern string) {
		settings := "incidents: {unchecked_after: 1s, resolve_after: 1s}\nexpected_clusters: " + names
		runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", settings))
		harness.WaitUntil(t, func(c *assert.CollectT) {
			postActions(t, cell.Nodes[0], `{"cluster":"eu-1@2","version":1,"snapshot":{}}`+"\n"+`{"cluster":"eu-1@2","version":1,"heartbeat":{}}`, http.StatusOK)
			stdout, _ := runOnCell(t, cell, 0, "incidents", "--resolved")
			require.Regexp(c, pattern, stdout)
		})
	}
	applyAndWait("[eu-1, us-1]", `us-1:0:cluster-unchecked:\d+ +open`)
	stdout, _ := runOnCell(t, cell, 3, "status", "--exit-code")
	require.Regexp(t, `NOTES\neu-1@2 .*\nus-1 +unchecked +source-silent`, stdout)
	runOnCell(t, cell, 2, "findings", "--cluster", "us-1")
	applyAndWait("[eu-1]", `us-1:0:cluster-unchecked:\d+ +retired`)
}
