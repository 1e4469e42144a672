package cells_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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

func TestHoldersAndUsageSpanAMove(t *testing.T) {
	_, operator := startFleet(t, []api.Cell{{Name: "a", Default: true}, {Name: "b"}}, localcell.Options{NodeCount: 1})
	ctx, version := t.Context(), 0
	sendBody := func(body string) {
		version++
		actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":"eu-1","version":%d,%s}`, version, body))
		require.NoError(t, err)
		require.NoError(t, operator.Send(ctx, actions))
	}
	listHolders := func(query api.HolderQuery) (list api.HolderList) {
		query.Cluster = "eu-1"
		harness.WaitUntil(t, func(t *assert.CollectT) {
			var err error
			list, err = operator.ListHolders(ctx, query)
			require.NoError(t, err)
		})
		return list
	}
	startTime := time.Now()
	sendBody(`"put_namespace":{"name":"web","tenant":"acme"}`)
	sendBody(`"bind":{"pod":"ended","namespace":"web","node":"n","requests":{"cpu":1}}`)
	sendBody(`"bind":{"pod":"moved","namespace":"web","node":"n","requests":{"gpu":1}}`)
	sendBody(`"unbind":{"pod":"ended"}`)
	before := listHolders(api.HolderQuery{Version: 3})
	_, err := operator.MoveCluster(ctx, "eu-1", "b")
	require.NoError(t, err)
	require.Equal(t, int64(3), listHolders(api.HolderQuery{}).Holders[0].StartVersion)
	sendBody(`"put_node":{"name":"other"}`)
	sendBody(`"unbind":{"pod":"moved"}`)

	require.Equal(t, before, listHolders(api.HolderQuery{Version: 3}))
	require.Equal(t, before.Holders, listHolders(api.HolderQuery{Time: before.Holders[0].EndTime.Add(-time.Microsecond)}).Holders)
	after := listHolders(api.HolderQuery{Version: 5}).Holders[0]
	require.Equal(t, int64(6), after.EndVersion)

	var report api.UsageReport
	harness.WaitUntil(t, func(t *assert.CollectT) {
		report, err = operator.MeasureUsage(ctx, api.UsageQuery{Tenant: "acme", Since: before.Holders[0].StartTime})
		require.NoError(t, err)
		require.True(t, report.Until.After(after.EndTime))
	})
	// The source sends no heartbeats, so a step of over 5 s is a silence.
	mayBeSilent := time.Since(startTime) > 5*time.Second
	report.Gaps = slices.DeleteFunc(report.Gaps, func(gap api.HistoryGap) bool { return mayBeSilent && gap.Reason == api.GapSilent })
	require.Len(t, report.Gaps, 2)
	fenced, unfenced := report.Gaps[0], report.Gaps[1]
	require.Equal(t, []api.GapReason{api.GapMoved, api.GapMoved}, []api.GapReason{fenced.Reason, unfenced.Reason})
	require.Len(t, report.Rows, 2)
	require.InEpsilon(t, before.Holders[0].EndTime.Sub(before.Holders[0].StartTime).Hours(), report.Rows[0].Hours, 1e-9)
	require.InEpsilon(t, (fenced.Since.Sub(before.Holders[1].StartTime) + after.EndTime.Sub(unfenced.Until)).Hours(), report.Rows[1].Hours, 1e-9)
}

func TestHistoryIsFoundInTheArchiveOfAFormerCell(t *testing.T) {
	url := t.TempDir()
	fleet, operator := startFleet(t, []api.Cell{{Name: "a", Default: true}, {Name: "b"}}, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s"}})
	ctx, directory, second := t.Context(), fleet.Cells[0], newClient(t, fleet.Cells[1])
	waitUntilArchived := func() {
		calledAt := time.Now()
		harness.WaitUntil(t, func(t *assert.CollectT) {
			for _, cellClient := range []*client.Client{operator, second} {
				status, err := cellClient.Status(ctx)
				require.NoError(t, err)
				require.NotNil(t, status.Archive)
				require.True(t, status.Archive.ArchivedUntil.After(calledAt))
			}
		})
	}
	runCommand(t, directory, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}", url)))
	waitUntilArchived()
	actions, err := action.ParseJSONLines([]byte(`{"cluster":"returned","version":1,"put_namespace":{"name":"web","tenant":"acme"}}
{"cluster":"returned","version":2,"bind":{"pod":"p","namespace":"web","node":"n","requests":{"gpu":3600}}}`))
	require.NoError(t, err)
	require.NoError(t, operator.Send(ctx, actions))
	runCommand(t, directory, 0, "cells", "move", "returned", "b")
	waitUntilArchived()
	since := time.Now().Truncate(time.Microsecond)
	at := since.Format(time.RFC3339Nano)
	waitUntilArchived()
	until := time.Now().Truncate(time.Microsecond)
	waitUntilArchived()

	runCommand(t, directory, 0, "cells", "drain", "b")
	fleet.Cells[1].Kill()
	// A cell that has joined the fleet has also archived below the ID of its former one.
	for _, name := range []string{"a", "b"} {
		require.NoError(t, os.MkdirAll(filepath.Join(url, name, "0123456789abcdef", fmt.Sprintf("%016d-%016x-%032x", 1, 1, 1)), 0o700))
	}
	require.Contains(t, runCommand(t, directory, 0, "holders", "--cluster", "returned", "--at", at), "web/p")

	// Only the removed cell had the cluster from since until until.
	stdout, stderr := harness.RunCommand(t, 0, slices.Concat(
		[]string{"usage", "--tenant=acme", "--since", at, "--until", until.Format(time.RFC3339Nano), "--output=json"}, directory.ClientArguments())...)
	require.Regexp(t, `^(Warning: cluster returned had a silent source.*\n)*$`, stderr)
	var row api.ResourceHours
	require.NoError(t, json.Unmarshal([]byte(stdout), &row))
	require.InEpsilon(t, until.Sub(since).Seconds(), row.Hours, 1e-9)
	// This time starts before the archive of the removed cell, and ends after it.
	for _, arguments := range [][]string{{"usage", "--tenant=acme"}, {"report"}} {
		output := runCommand(t, directory, 0, append(arguments, "--since=1h")...)
		require.Contains(t, output, "returned")
		require.NotRegexp(t, "removed.cell", output)
	}
}
