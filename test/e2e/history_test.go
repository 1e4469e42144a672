package e2e_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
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

// formulaTenant would be evaluated by a spreadsheet.
const formulaTenant = "=acme"

func sendBodies(t *testing.T, cell *localcell.Cell, version int, bodies ...string) {
	var lines strings.Builder
	for offset, body := range bodies {
		fmt.Fprintf(&lines, `{"cluster":"eu-1","version":%d,%s}`+"\n", version+offset, body)
	}
	sendLines(t, cell, lines.String())
}

// sendHolders sends versions 1 to 6. The pod p and the claim c start at 4 and 5, and the pool is repriced at 6.
func sendHolders(t *testing.T, cell *localcell.Cell) {
	const pool = `"put_pool":{"name":"n1/gpu","node":"n1","counters":{"memory":80},"devices":[{"name":"d","consumes":{"memory":%d}}]}`
	sendBodies(t, cell, 1, `"put_namespace":{"name":"web","tenant":"`+formulaTenant+`"}`, `"put_node":{"name":"n1","capacity":{"gpu":8}}`, fmt.Sprintf(pool, 40),
		`"bind":{"pod":"p","namespace":"web","node":"n1","requests":{"gpu":2}}`, `"allocate":{"claim":"c","namespace":"web","devices":[{"pool":"n1/gpu","device":"d"}]}`,
		fmt.Sprintf(pool, 10))
}

func runHolders(t *testing.T, cell *localcell.Cell, flags ...string) (holders []api.Holding) {
	t.Helper()
	output, _ := runOnCell(t, cell, 0, append([]string{"holders", "--cluster", "eu-1", "--output", "json"}, flags...)...)
	for line := range strings.Lines(output) {
		holders = append(holders, api.Holding{})
		require.NoError(t, json.Unmarshal([]byte(line), &holders[len(holders)-1]))
	}
	return holders
}

func requireGPUHours(t *testing.T, cell *localcell.Cell, expected float64, since, until time.Time) {
	t.Helper()
	output, _ := runOnCell(t, cell, 0, "usage", "--tenant", formulaTenant, "--output", "csv", "--since", since.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano))
	records, err := csv.NewReader(strings.NewReader(output)).ReadAll()
	require.NoError(t, err)
	last := records[len(records)-1]
	require.Equal(t, []string{"'" + formulaTenant, "eu-1", "request", "gpu", "count"}, last[:5], output)
	hours, err := strconv.ParseFloat(last[5], 64)
	require.NoError(t, err)
	require.InEpsilon(t, expected, hours, 1e-9)
}

func TestHoldersAndUsageNeedNoConfiguration(t *testing.T) {
	cell, admin := harness.StartCell(t, localcell.Options{})
	sendHolders(t, cell)
	present := runHolders(t, cell, "--node", "n1")
	require.Len(t, present, 2)
	require.Equal(t, []any{"p", int64(4), "c", map[string]int64{"memory": 40}}, []any{present[0].Pod, present[0].StartVersion, present[1].Claim, present[1].Devices[0].Consumes})
	onDevice := runHolders(t, cell, "--device", "d")
	require.Len(t, onDevice, 1)
	require.Equal(t, present[1].Devices, onDevice[0].Devices)
	ctx := t.Context()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		list, err := admin.ListHolders(ctx, api.HolderQuery{Cluster: "eu-1"})
		require.NoError(t, err)
		present = list.Holders
		require.False(t, present[0].StartTime.IsZero())
	})

	// In one command with the pods, a later batch could overtake these, and the moment before them would be in a gap.
	sendBodies(t, cell, 7, `"unbind":{"pod":"p"}`, `"release":{"claim":"c"}`)
	// So many pods are listed from a copy of the ledger.
	const podCount = 1100
	var bodies []string
	for index := range podCount {
		bodies = append(bodies, fmt.Sprintf(`"bind":{"pod":"q%d","namespace":"batch","node":"n2"}`, index))
	}
	sendBodies(t, cell, 9, bodies...)
	past := runHolders(t, cell, "--version", "6")
	require.Equal(t, []int64{7, 8}, []int64{past[0].EndVersion, past[1].EndVersion})
	start, end := past[0].StartTime, past[0].EndTime
	require.Equal(t, present[0].StartTime, start)

	cell.Kill()
	require.NoError(t, cell.Start(t.Context()))
	for _, node := range cell.Nodes {
		harness.WaitUntil(t, func(t *assert.CollectT) {
			list, err := node.Client.ListHolders(ctx, api.HolderQuery{Cluster: "eu-1", Time: end.Add(-time.Microsecond)})
			require.NoError(t, err)
			require.Equal(t, past, list.Holders)
			list, err = node.Client.ListHolders(ctx, api.HolderQuery{Cluster: "eu-1"})
			require.NoError(t, err)
			require.Len(t, list.Holders, podCount)
			require.Equal(t, []int64{9, 8 + podCount}, []int64{list.Holders[0].StartVersion, list.Holders[podCount-1].StartVersion})
		})
	}
	require.Empty(t, runHolders(t, cell, "--tenant", formulaTenant, "--at", "now"))
	requireGPUHours(t, cell, 2*end.Sub(start).Hours(), start.Add(-time.Hour), end.Add(time.Hour))
	table, _ := runOnCell(t, cell, 0, "holders", "--cluster", "eu-1", "--version", "6")
	require.Regexp(t, `claim +web/c +=acme +n1/gpu/d +exclusive memory=40 +20.* UTC, version 5 +20.* UTC, version 8\n`, table)

	_, stderr := runOnCell(t, cell, 2, "usage", "--tenant", formulaTenant, "--since", "2020-01-01", "--until", "2020-01-02")
	require.Contains(t, stderr, "the oldest retained time is 20")
	for expected, flags := range map[string][]string{
		"the oldest retained time of cluster eu-1 is 20": {"--cluster", "eu-1", "--at", "2020-01-01"},
		"is after the cell's time":                       {"--cluster", "eu-1", "--at", "9000-01-01"},
		"the last known version is 1108":                 {"--cluster", "eu-1", "--version", "5000"},
		"--version is 0":                                 {"--cluster", "eu-1", "--version", "0"},
		"404 Not Found":                                  {"--cluster", "unknown"},
	} {
		_, stderr := runOnCell(t, cell, 2, append([]string{"holders"}, flags...)...)
		require.Contains(t, stderr, expected)
	}
}

func TestHistoryBeyondTheNodesIsReadFromTheArchive(t *testing.T) {
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s"}})
	url := t.TempDir()
	t.Cleanup(cell.Kill) // The node writes to url.
	applyArchiveConfig(t, cell, url, "")
	waitUntilArchived(t, admin)
	getCellTime := func() time.Time {
		list, err := admin.ListHolders(t.Context(), api.HolderQuery{Cluster: "eu-1"})
		require.NoError(t, err)
		return list.Time.Truncate(time.Microsecond)
	}
	sendHolders(t, cell)
	since := getCellTime()
	sendBodies(t, cell, 7, `"unbind":{"pod":"p"}`)
	at := getCellTime()
	sendBodies(t, cell, 8, `"release":{"claim":"c"}`)
	until := waitUntilArchived(t, admin).Archive.ArchivedUntil
	waitUntilArchived(t, admin)

	// A restored node has no history.
	destroyCell(t, cell)
	restoreCell(t, cell, "--replace", "standalone", "--from", url)
	waitUntilArchived(t, admin)
	ctx := t.Context()
	var expiry error
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, expiry = admin.MeasureUsage(ctx, api.UsageQuery{Tenant: formulaTenant, Since: at})
		require.Equal(t, http.StatusGone, client.GetStatusCode(expiry))
	})
	oldest, err := time.Parse(time.RFC3339, regexp.MustCompile(`the oldest retained time is (\S+Z)`).FindStringSubmatch(expiry.Error())[1])
	require.NoError(t, err)
	require.True(t, oldest.After(at))
	_, err = admin.ListHolders(ctx, api.HolderQuery{Cluster: "eu-1", Time: at})
	require.Equal(t, http.StatusGone, client.GetStatusCode(err))

	holders := runHolders(t, cell, "--at", at.Format(time.RFC3339Nano))
	require.Len(t, holders, 1)
	require.Equal(t, []any{"c", int64(5), int64(8)}, []any{holders[0].Claim, holders[0].StartVersion, holders[0].EndVersion})
	output, _ := runOnCell(t, cell, 0, "usage", "--tenant", formulaTenant, "--pool-prefix", "n1/", "--output", "json",
		"--since", since.Format(time.RFC3339Nano), "--until", at.Format(time.RFC3339Nano))
	var row api.ResourceHours
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&row))
	require.InEpsilon(t, 40*at.Sub(since).Hours(), row.Hours, 1e-9)
	require.NotContains(t, output, `"kind":"request"`)
	output, _ = runOnCell(t, cell, 0, "usage", "--tenant", formulaTenant, "--output", "json", "--since", at.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano))
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&row))
	require.InEpsilon(t, 40*holders[0].EndTime.Sub(at).Hours(), row.Hours, 1e-9)

	// The node continues from its checkpoint.
	sendBodies(t, cell, 9, `"bind":{"pod":"r","namespace":"web","node":"n1","requests":{"gpu":3}}`)
	sendBodies(t, cell, 10, `"unbind":{"pod":"r"}`)
	restored := runHolders(t, cell, "--version", "9")[0]
	requireGPUHours(t, cell, 3*restored.EndTime.Sub(restored.StartTime).Hours(), restored.StartTime, restored.EndTime.Add(time.Hour))
	require.Empty(t, runHolders(t, cell, "--version", "8"))

	_, stderr := runOnCell(t, cell, 2, "holders", "--cluster", "eu-1", "--at", "2020-01-01")
	require.Regexp(t, `the oldest retained time .* The archive has no answer either: the time from 2020.* until 20.* is missing from the archive`, stderr)
}

func TestUsageReportsALostWindowThatEndsLaterAndAnUnknownCluster(t *testing.T) {
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s"}})
	url := t.TempDir()
	t.Cleanup(cell.Kill) // The node writes to url.
	applyArchiveConfig(t, cell, url, "")
	waitUntilArchived(t, admin)
	getCellTime := func() string {
		list, err := admin.ListHolders(t.Context(), api.HolderQuery{Cluster: "eu-1"})
		require.NoError(t, err)
		return list.Time.Truncate(time.Microsecond).Format(time.RFC3339Nano)
	}
	sendHolders(t, cell)
	since := getCellTime()
	waitUntilArchived(t, admin)
	until := getCellTime()
	waitUntilArchived(t, admin)
	sendBodies(t, cell, 20, `"prev_version":6,"snapshot":{}`)
	getCellTime() // The snapshot is evaluated.
	waitUntilArchived(t, admin)

	for _, source := range [][]string{nil, {"--archive", url}} {
		arguments := append([]string{"usage", "--tenant", formulaTenant, "--since", since, "--until", until}, source...)
		output, stderr := runOnCell(t, cell, 0, arguments...)
		require.Contains(t, stderr, "cluster eu-1 has a lost window, versions 7 to 19")
		require.Contains(t, output, "(uncertain)")
		_, stderr = runOnCell(t, cell, 2, append(arguments, "--cluster", "unknown")...)
		require.Contains(t, stderr, "there was no ledger of cluster unknown")
	}
}
