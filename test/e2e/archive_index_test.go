package e2e_test

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/cell/archiveindex"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/test/harness"
)

// startIndexingCell returns a cell whose archive is the directory url, and has an index period of 2 s.
func startIndexingCell(t *testing.T, nodeCount int, settings string) (cell *localcell.Cell, admin *client.Client, url string) {
	cell, admin = harness.StartCell(t, localcell.Options{NodeCount: nodeCount, Arguments: []string{"--checkpoint-interval", "1s", "--archive-index-period", "2s"}})
	url = t.TempDir()
	t.Cleanup(cell.Kill) // The nodes write to url.
	applyArchiveConfig(t, cell, url, settings)
	waitUntilArchived(t, admin)
	waitUntilIndexed(t, url, time.Time{})
	return cell, admin, url
}

// waitUntilIndexed returns once an index of the archive ends after until.
func waitUntilIndexed(t *testing.T, url string, until time.Time) {
	t.Helper()
	ctx := t.Context()
	store, err := bucket.Open(ctx, url)
	require.NoError(t, err)
	defer store.Close()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		timelines, err := archive.SelectLineage(ctx, store, "")
		require.NoError(t, err)
		names, err := timelines[len(timelines)-1].ListIndexes(ctx, store, until, archive.EndOfTime)
		require.NoError(t, err)
		require.NotEmpty(t, names)
	})
}

// getTimeAfterActions returns a time of the cell after it has evaluated every acknowledged action of cluster.
func getTimeAfterActions(t *testing.T, cell *client.Client, cluster string) (at time.Time) {
	t.Helper()
	ctx := t.Context()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		list, err := cell.ListHolders(ctx, api.HolderQuery{Cluster: cluster, HolderFilter: api.HolderFilter{Node: "absent"}})
		require.NoError(t, err)
		at = list.Time.Truncate(time.Microsecond)
	})
	return at
}

func listWindowFlags(since, until time.Time) []string {
	return []string{"--since", since.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano)}
}

func runReport(t *testing.T, cell *localcell.Cell, flags ...string) (report api.Report) {
	t.Helper()
	output, _ := runOnCell(t, cell, 0, append([]string{"report", "--output", "json"}, flags...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	report.OldestTime = time.Time{}
	return report
}

func runUsage(t *testing.T, cell *localcell.Cell, flags ...string) (hours map[string]float64, stderr string) {
	t.Helper()
	return runUsageWithExitCode(t, cell, 0, flags...)
}

func runUsageWithExitCode(t *testing.T, cell *localcell.Cell, expectedExitCode int, flags ...string) (hours map[string]float64, stderr string) {
	t.Helper()
	output, stderr := runOnCell(t, cell, expectedExitCode, append([]string{"usage", "--output", "json"}, flags...)...)
	hours = map[string]float64{}
	for line := range strings.Lines(output) {
		var row api.ResourceHours
		require.NoError(t, json.Unmarshal([]byte(line), &row))
		hours[string(row.Kind)+" "+row.Resource] = row.Hours
	}
	return hours, stderr
}

func listArchivedFiles(t *testing.T, url, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(url, "*/*/*/*", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths
}

// writeIndexInPasses indexes the archive up to until as a node would that is short of memory.
func writeIndexInPasses(t *testing.T, url string, until time.Time) {
	store, err := bucket.Open(t.Context(), url)
	require.NoError(t, err)
	defer store.Close()
	source := node.ArchiveSource{Store: store, Warn: func(err error) { t.Log(err) }}
	source.Timelines, err = archive.SelectLineage(t.Context(), store, "")
	require.NoError(t, err)
	writer := archiveindex.Writer{Source: node.ArchiveReplay{ArchiveSource: source}, Period: 2 * time.Second, PassCount: 3, CheckTurn: func(context.Context) error { return nil }}
	_, err = writer.WriteDuePeriods(t.Context(), until)
	require.NoError(t, err)
}

func TestIndexAnswersAsAReplayDoes(t *testing.T) {
	t.Parallel()
	cell, admin, url := startIndexingCell(t, 1, "rules: {quota-exceeded: {mode: 'off'}}\n")
	sendHolders(t, cell)
	since := getTimeAfterActions(t, admin, "eu-1")
	waitUntilIndexed(t, url, since.Add(2*time.Second))
	sendBodies(t, cell, 7, `"put_namespace":{"name":"other","tenant":"bravo"}`, `"bind":{"pod":"q","namespace":"other","node":"n1","requests":{"gpu":7}}`, `"release":{"claim":"c"}`)
	until := getTimeAfterActions(t, admin, "eu-1")
	// The lost window is declared after the time that a replay looks ahead.
	waitUntilIndexed(t, url, until.Add(6*time.Second))
	sendBodies(t, cell, 20, `"prev_version":9,"snapshot":{}`)
	// A period is shorter than 4 s, so the one with the snapshot has ended by then.
	indexedUntil := getTimeAfterActions(t, admin, "eu-1").Add(4 * time.Second)
	waitUntilIndexed(t, url, indexedUntil)

	window := listWindowFlags(since, until)
	tenantFlags := slices.Concat(window, []string{"--tenant", formulaTenant})
	expectedHours, _ := runUsage(t, cell, tenantFlags...)
	require.InEpsilon(t, 2*until.Sub(since).Hours(), expectedHours["request gpu"], 1e-9)
	expectedReport := runReport(t, cell, window...)
	require.Len(t, expectedReport.Violations, 2)
	require.Equal(t, []any{"eu-1:8", []string{formulaTenant, "bravo"}}, []any{expectedReport.Violations[1].ID, expectedReport.Violations[1].Tenants})
	require.Contains(t, expectedReport.RulePeriods, api.RulePeriod{Cluster: "eu-1", Rule: api.RuleQuotaExceeded, State: api.RuleOff, Since: since, Until: until})
	text, _ := runOnCell(t, cell, 0, append([]string{"report"}, tenantFlags...)...)
	require.Regexp(t, `eu-1 +quota-exceeded +0s +0% +0\n(?s:.*)eu-1 +lost-window .* 10 to 19\n(?s:.*)eu-1:8 +critical +node-overcommit`, text)
	require.NotContains(t, text, "bravo")
	_, stderr := runOnCell(t, cell, 2, "report", "--since", "2020-01-01", "--archive", url)
	require.Contains(t, stderr, "is missing from the archive")
	cell.Kill()

	requireSameAnswers := func(url string) (stderr string) {
		t.Helper()
		hours, stderr := runUsage(t, cell, append(tenantFlags, "--archive", url)...)
		require.InDeltaMapValues(t, expectedHours, hours, 1e-12)
		require.Contains(t, stderr, "cluster eu-1 has a lost window, versions 10 to 19")
		hours, _ = runUsage(t, cell, append(tenantFlags, "--archive", url, "--pool-prefix", "n1/")...)
		require.Len(t, hours, 2)
		require.InEpsilon(t, expectedHours["counter memory"], hours["counter memory"], 1e-9)
		report := runReport(t, cell, append(window, "--archive", url)...)
		require.Equal(t, []any{expectedReport.Violations, expectedReport.RulePeriods}, []any{report.Violations, report.RulePeriods})
		require.True(t, slices.ContainsFunc(report.Gaps, func(gap api.HistoryGap) bool { return gap.Reason == api.GapLostWindow && gap.To == 19 }), report.Gaps)
		return stderr
	}
	copyArchiveWithout := func(url, pattern string) string {
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(url)))
		for _, path := range listArchivedFiles(t, copied, pattern) {
			require.NoError(t, os.RemoveAll(path))
		}
		return copied
	}
	require.NotContains(t, requireSameAnswers(copyArchiveWithout(url, "log")), "replayed")
	unindexedURL := copyArchiveWithout(url, "index")
	requireSameAnswers(unindexedURL)
	writeIndexInPasses(t, unindexedURL, indexedUntil)
	requireSameAnswers(copyArchiveWithout(unindexedURL, "log"))
	for _, path := range listArchivedFiles(t, url, "*/*/*.parquet") {
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	require.Regexp(t, `that time is replayed: object \S+\.parquet is damaged`, requireSameAnswers(url))
}

func TestIndexAndReportContinueAfterARestore(t *testing.T) {
	t.Parallel()
	cell, admin, url := startIndexingCell(t, 1, "")
	sendHolders(t, cell)
	since := getTimeAfterActions(t, admin, "eu-1")
	waitUntilArchived(t, admin)
	waitUntilArchived(t, admin)
	destroyCell(t, cell)
	restoreCell(t, cell, "--replace", "standalone", "--from", url)
	waitUntilArchived(t, admin)
	restoredAt := waitUntilArchived(t, admin).Archive.ArchivedUntil
	sendBodies(t, cell, 7, `"bind":{"pod":"q","namespace":"web","node":"n1","requests":{"gpu":7}}`)
	until := getTimeAfterActions(t, admin, "eu-1")
	waitUntilIndexed(t, url, until)

	report := runReport(t, cell, listWindowFlags(since, until)...)
	require.Len(t, report.Violations, 1)
	index := slices.IndexFunc(report.Gaps, func(gap api.HistoryGap) bool { return gap.Reason == api.GapUnarchived })
	require.GreaterOrEqual(t, index, 0, report.Gaps)
	require.WithinRange(t, report.Gaps[index].Since, since, restoredAt)
	require.WithinRange(t, report.Gaps[index].Until, report.Gaps[index].Since, until)
	hours, stderr := runUsageWithExitCode(t, cell, 3, append(listWindowFlags(since, until), "--tenant", formulaTenant)...)
	require.Contains(t, stderr, "a time that the archive lacks")
	gap := report.Gaps[index]
	require.InEpsilon(t, 2*(until.Sub(since)-gap.Until.Sub(gap.Since)).Hours()+7*until.Sub(report.Violations[0].Time).Hours(), hours["request gpu"], 1e-6)
}
