package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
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

func applyArchiveConfig(t *testing.T, cell *localcell.Cell, url, settings string) {
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s', checkpoint_interval: 1s}\n%s", url, settings)))
}

// waitUntilArchived returns a status whose archive has all that was acknowledged before the call.
func waitUntilArchived(t *testing.T, cell *client.Client) (status api.Status) {
	t.Helper()
	calledAt, ctx := time.Now(), t.Context()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		var err error
		status, err = cell.Status(ctx)
		require.NoError(t, err)
		require.NotNil(t, status.Archive)
		require.True(t, status.Archive.ArchivedUntil.After(calledAt), "%+v %q", status.Archive, status.Warnings)
	})
	return status
}

func destroyCell(t *testing.T, cell *localcell.Cell) {
	cell.Kill()
	for _, node := range cell.Nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
}

// restoreCell restores the further nodes with the --until that the first one has printed, and starts the cell.
func restoreCell(t *testing.T, cell *localcell.Cell, flags ...string) {
	t.Helper()
	for index, node := range cell.Nodes {
		output, _ := harness.RunCommand(t, 0, append([]string{"restore", "--data-dir", node.DataDirectory}, flags...)...)
		if index == 0 {
			flags = append(flags, "--until", regexp.MustCompile(`--until (\S+)\. `).FindStringSubmatch(output)[1])
		}
	}
	require.NoError(t, cell.Start(t.Context()))
}

func sendLines(t *testing.T, cell *localcell.Cell, lines string) {
	runOnCell(t, cell, 0, "send", harness.WriteFile(t, "actions.jsonl", lines))
}

// formatBreach over-commits a new node with versions version and version+1.
func formatBreach(version int) string {
	node := fmt.Sprint("node-", version)
	return fmt.Sprintf(`{"cluster":"eu-1","version":%d,%s}`+"\n"+`{"cluster":"eu-1","version":%d,"actor":"scheduler",%s}`+"\n",
		version, formatNode(node), version+1, formatCPUBind(node, node, 11))
}

func waitForAlertLines(t *testing.T, cell *localcell.Cell, count int) (lines []string) {
	t.Helper()
	harness.WaitUntil(t, func(c *assert.CollectT) {
		output, _ := runOnCell(t, cell, 0, "alerts", "--output", "json")
		lines = slices.Collect(strings.Lines(output))
		require.Len(c, lines, count)
	})
	// A restore starts a new generation of the feed.
	for index := range lines {
		lines[index] = regexp.MustCompile(`"generation":"?\w+"?,?`).ReplaceAllString(lines[index], "")
	}
	return lines
}

func listObjects(t *testing.T, directory, kind string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*/*/*/*", kind, "*"))
	require.NoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") })
}

// checkLossOfCell loses a secured cell twice, with a trial beside it and a change of leader.
func checkLossOfCell(t *testing.T, url string) {
	cell, admin := harness.StartCell(t, localcell.Options{Secure: true, Arguments: []string{"--checkpoint-interval", "1s"}})
	sendLines(t, cell, formatBreach(1))
	applyArchiveConfig(t, cell, url, "")
	first := waitUntilArchived(t, admin)
	for _, node := range cell.Nodes {
		if node.Name == first.ControlLeader {
			node.Kill()
		}
	}
	sendLines(t, cell, formatBreach(3))
	ctx := t.Context()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := admin.Status(ctx)
		require.NoError(t, err)
		require.True(t, status.Archive != nil && status.Archive.CheckpointTime.After(first.Archive.ArchivedUntil))
	})
	sendLines(t, cell, formatBreach(5))
	expected := waitForAlertLines(t, cell, 3)
	require.Equal(t, int64(6), waitUntilArchived(t, admin).Clusters[0].ArchivedVersion)

	trial, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1})
	require.NoError(t, err)
	defer trial.Close()
	restoreCell(t, trial, "--trial", "--from", url)
	require.Equal(t, expected, waitForAlertLines(t, trial, 3))
	sendLines(t, trial, formatBreach(7)+formatBreach(9))

	for alertCount := 3; alertCount <= 4; alertCount++ {
		destroyCell(t, cell)
		restoreCell(t, cell, "--replace", "standalone", "--from", url)
		require.Equal(t, expected, waitForAlertLines(t, cell, alertCount), "the alerts must keep their seq and raised_at")
		// Only the frozen charge of 11 on node-1 makes this bind a violation.
		sendLines(t, cell, fmt.Sprintf(`{"cluster":"eu-1","version":%d,"actor":"scheduler",%s}`, alertCount+4, formatCPUBind(fmt.Sprint("late-", alertCount), "node-1", 1)))
		expected = waitForAlertLines(t, cell, alertCount+1)
		replacement, err := cell.NewClient()
		require.NoError(t, err)
		status := waitUntilArchived(t, replacement)
		replacement.Close()
		require.NotEqual(t, first.Archive.Timeline, status.Archive.Timeline)
		require.Empty(t, status.Clusters[0].DisputedWindows)
		require.Empty(t, status.Clusters[0].LostWindows)
	}
}

func TestRestoreFromArchiveSurvivesLossOfCell(t *testing.T) {
	t.Parallel()
	checkLossOfCell(t, t.TempDir())
}

func TestFailedStorePagesAndLeavesCheckingAlone(t *testing.T) {
	t.Parallel()
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1})
	directory := filepath.Join(t.TempDir(), "unmounted")
	applyArchiveConfig(t, cell, directory, "incidents: {unchecked_after: 1s}")
	postActions(t, cell.Nodes[0], overcommitActions, http.StatusOK)
	waitForAlert(t, cell.Nodes[0], "eu-1:2")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/incidents"), `"rule":"archive-behind"`)
		require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/status"), "the archive has no checkpoint of this instance yet: open the archive: stat "+directory)
	})
	require.NoError(t, os.Mkdir(directory, 0o700))
	waitUntilArchived(t, admin)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.NotContains(t, getBody(t, cell.Nodes[0].URL+"/v1/incidents"), "archive-behind")
	})
}

func TestReplacedCellStopsOnceItSeesLaterTimeline(t *testing.T) {
	t.Parallel()
	old, admin := harness.StartCell(t, localcell.Options{NodeCount: 1})
	directory := t.TempDir()
	applyArchiveConfig(t, old, directory, "")
	waitUntilArchived(t, admin)
	replacement, err := localcell.New(localcell.Options{Binary: harness.Binary, NodeCount: 1})
	require.NoError(t, err)
	defer replacement.Close()
	restoreCell(t, replacement, "--replace", "standalone", "--from", directory)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, old.Nodes[0].URL+"/v1/status"), `"replaced":true`)
	})
}

func TestRestoreNamesDamagedMissingAndForeignObjects(t *testing.T) {
	t.Parallel()
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1})
	directory := t.TempDir()
	runOnCell(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", "archive: {url: "+directory+"}"))
	for version := 1; version <= 7; version += 2 {
		waitUntilArchived(t, admin)
		sendLines(t, cell, formatBreach(version))
	}
	waitUntilArchived(t, admin)
	destroyCell(t, cell)
	// A day that starts during the test has a checkpoint of its own.
	for _, later := range listObjects(t, directory, "checkpoints")[1:] {
		require.NoError(t, os.Remove(later))
	}
	requireFailure := func(expected string, flags ...string) string {
		t.Helper()
		_, stderr := harness.RunCommand(t, 2, append([]string{"restore", "--trial", "--data-dir", cell.Nodes[0].DataDirectory, "--from", directory}, flags...)...)
		require.Regexp(t, expected, stderr)
		return stderr
	}
	requireFailure("missing from the archive, whose oldest time is", "--until", "2020-01-01")
	requireFailure(`"europe" is missing from the archive, which has standalone/`, "--timeline", "europe")
	requireFailure("every timeline is missing", "--from", t.TempDir())

	part := listObjects(t, directory, "parts")[0]
	require.NoError(t, os.Rename(part, part+".tmp"))
	requireFailure(filepath.Base(part) + " is missing from the archive")
	require.NoError(t, os.Rename(part+".tmp", part))

	segments := listObjects(t, directory, "log")
	segment := segments[len(segments)-2]
	// The last hexadecimal digits of the name are the checksum, so the copy matches its name.
	foreign := segment[:len(segment)-64] + segments[0][len(segments[0])-64:]
	require.NoError(t, os.WriteFile(segment, []byte("overwritten"), 0o600))
	requireFailure(filepath.Base(segment) + " is damaged")
	require.NoError(t, os.Remove(segment))
	require.NoError(t, os.Link(segments[0], foreign))
	requireFailure(filepath.Base(foreign) + " is foreign")
	require.NoError(t, os.Remove(foreign))
	stderr := requireFailure(`log entries between segments \d+ and \d+ .* are missing from the archive`)

	restoreCell(t, cell, "--trial", "--from", directory, "--until", regexp.MustCompile(`--until (\S+)`).FindStringSubmatch(stderr)[1])
	waitForAlert(t, cell.Nodes[0], "eu-1:2")
}

func TestSenderResendsWhatTheArchiveLacksAndNothingPagesTwice(t *testing.T) {
	c := startSingleNode(t, "")
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	c.applyConfig("/pager", "incidents", "archive: {url: "+directory+"}")
	source, err := c.cell.NewClient()
	require.NoError(t, err)
	defer source.Close()
	sender := source.NewSender(client.SenderOptions{})
	defer sender.Close()
	sendActions := func(lines string) {
		actions, err := action.ParseJSONLines([]byte(lines))
		require.NoError(t, err)
		require.NoError(t, sender.Add(t.Context(), actions...))
		require.NoError(t, sender.Flush(t.Context()))
	}
	// This breach has paged, resolved, and been archived with both deliveries.
	waitUntilArchived(t, source)
	c.send("archived", formatNode("node"), formatCPUBind("pod", "node", 11))
	c.waitForKey("archived", `archived:2:node-overcommit:at-\d+:opened`)
	c.send("archived", `"unbind":{"pod":"pod"}`)
	c.waitForKey("archived", `archived:2:node-overcommit:at-\d+:resolved`)
	sendActions(formatBreach(1))
	c.waitForKey("archived", `eu-1:2:node-overcommit:at-\d+:opened`)
	waitUntilArchived(t, source)

	require.NoError(t, os.Rename(directory, directory+"-unreachable"))
	sendActions(formatBreach(3))
	sendActions(formatBreach(5))
	destroyCell(t, c.cell)
	require.NoError(t, os.Rename(directory+"-unreachable", directory))
	restoreCell(t, c.cell, "--replace", "standalone", "--from", directory)
	waitForAlertLines(t, c.cell, 4)
	keys := c.waitForKey("archived", `eu-1:6:node-overcommit:restored-\d+:opened`)
	slices.Sort(keys)
	require.Len(t, slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return !strings.Contains(key, "archived:2") }), 2, "%q", keys)
	status := new(waitUntilArchived(t, source)).IndexNewestEpochs()["eu-1"]
	require.Equal(t, int64(6), status.CheckedVersion)
	require.Empty(t, status.LostWindows)
}

func TestExportAndConfigTestReadWindowOfTime(t *testing.T) {
	t.Parallel()
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1, Arguments: []string{"--checkpoint-interval", "1s"}})
	directory := t.TempDir()
	sendLines(t, cell, formatBreach(1))
	_, stderr := runOnCell(t, cell, 2, "export", "--cluster", "eu-1", "--since", "1h", "-")
	require.Contains(t, stderr, "has no archive.url")
	applyArchiveConfig(t, cell, directory, "")
	// The second call passes the end of the first checkpoint.
	waitUntilArchived(t, admin)
	waitUntilArchived(t, admin)
	readClock := func() string { return time.Now().Format("2006-01-02 15:04:05.000000 -07:00") }
	sendLines(t, cell, formatBreach(3))
	since := readClock()
	// Only the charge from before the window makes version 7 a violation. Version 9 waits behind a gap.
	sendLines(t, cell, formatBreach(5)+`{"cluster":"eu-1","version":7,`+formatCPUBind("late", "node-3", 1)+"}\n"+`{"cluster":"us-1","version":1,`+formatNode("node")+"}")
	until := readClock()
	sendLines(t, cell, `{"cluster":"eu-1","version":9,`+formatNode("late")+"}")
	waitUntilArchived(t, admin)

	path := filepath.Join(t.TempDir(), "window.jsonl.zst")
	runOnCell(t, cell, 0, "export", "--cluster", "eu-1", "--since", since, "--until", until, path)
	stdout, stderr := harness.RunCommand(t, 1, "check", path)
	require.Equal(t, []string{"CRITICAL eu-1:6", "CRITICAL eu-1:7"}, regexp.MustCompile(`CRITICAL eu-1:\d+`).FindAllString(stdout, -1))
	require.Contains(t, stdout+stderr, "3 actions in 1 cluster: 1 safe, 2 violations, 0 unchecked")
	runOnCell(t, cell, 0, "export", "--cluster", "eu-1", "--since", until, path)
	harness.RunCommand(t, 3, "check", path)
	_, stderr = runOnCell(t, cell, 2, "export", "--cluster", "eu-2", "--since", since, path)
	require.Contains(t, stderr, "cluster eu-2 has no action in that time")
	_, stderr = runOnCell(t, cell, 2, "export", "--cluster", "eu-1", "--since", "2020-01-01", path)
	require.Regexp(t, `the time from \S+ until \S+ is missing from the archive\n`, stderr)

	destroyCell(t, cell)
	candidate := harness.WriteFile(t, "candidate.yaml", "rules: {node-overcommit: {severity: warning}}")
	stdout, stderr = harness.RunCommand(t, 1, "config", "test", candidate, "--archive", directory, "--since", since, "--until", until)
	require.Contains(t, stdout, "eu-1 node-overcommit (warning, page): alerts +2 -0, findings +3 -0")
	require.Contains(t, stderr, "Replayed 4 actions.\nTested on 2 clusters.")
	unchanged := harness.WriteFile(t, "unchanged.yaml", "{}")
	harness.RunCommand(t, 0, "config", "test", unchanged, "--archive", directory, "--since", since, "--until", until)
	_, stderr = harness.RunCommand(t, 3, "config", "test", unchanged, "--archive", directory, "--since", since)
	require.Contains(t, stderr, "Cluster eu-1 is not tested in its gap delayed.")
	_, stderr = harness.RunCommand(t, 3, "config", "test", unchanged, "--archive", directory, "--since", "7d")
	require.Regexp(t, `Not tested: the time from .* is missing from the archive.\nCluster eu-1 is not tested in its gap delayed.\nReplayed 6 actions`, stderr)

	// The later timeline continues the test after the time in which no cell ran.
	restoreCell(t, cell, "--replace", "standalone", "--from", directory)
	replacement, err := cell.NewClient()
	require.NoError(t, err)
	defer replacement.Close()
	waitUntilArchived(t, replacement)
	waitUntilArchived(t, replacement)
	sendLines(t, cell, `{"cluster":"eu-1","version":8,`+formatCPUBind("later", "node-1", 1)+"}")
	waitUntilArchived(t, replacement)
	_, stderr = runOnCell(t, cell, 3, "config", "test", unchanged, "--since", since)
	require.Regexp(t, `Not tested: the time from .* is missing from the archive.\nReplayed 6 actions`, stderr)
	_, stderr = runOnCell(t, cell, 2, "export", "--cluster", "eu-1", "--since", since, path)
	require.Contains(t, stderr, "is missing from the archive")
}

func TestEachCellOfFleetIsRestoredFromSharedArchive(t *testing.T) {
	t.Parallel()
	definitions := []api.Cell{{Name: "c1", Default: true}, {Name: "c2", Clusters: []string{"eu-1"}}}
	fleet, err := localcell.StartFleet(t.Context(), definitions, localcell.Options{Binary: harness.Binary, NodeCount: 1})
	require.NoError(t, err)
	defer fleet.Close()
	directory := t.TempDir()
	applyArchiveConfig(t, fleet.Cells[0], directory, "")
	waitForCell := func(cell *localcell.Cell) api.Status {
		admin, err := cell.NewClient()
		require.NoError(t, err)
		defer admin.Close()
		return waitUntilArchived(t, admin)
	}
	waitForCell(fleet.Cells[0])
	waitForCell(fleet.Cells[1])
	// The assignments of both clusters are only in the archived control logs.
	sendLines(t, fleet.Cells[0], formatBreach(1)+strings.ReplaceAll(formatBreach(1), "eu-1", "us-1"))
	for index, cluster := range []string{"us-1", "eu-1"} {
		cell := fleet.Cells[index]
		expected := waitForAlertLines(t, cell, 1)
		waitForCell(cell)
		destroyCell(t, cell)
		restoreCell(t, cell, "--replace", definitions[index].Name, "--from", directory)
		require.NoError(t, cell.WaitUntilConfirmed(t.Context()))
		sendLines(t, cell, fmt.Sprintf(`{"cluster":%q,"version":3,%s}`, cluster, formatCPUBind("late", "node-1", 1)))
		require.Equal(t, expected, waitForAlertLines(t, cell, 2)[:1])
		require.True(t, strings.HasPrefix(waitForCell(cell).Archive.Timeline, definitions[index].Name+"/"))
	}
	_, stderr := harness.RunCommand(t, 2, "restore", "--trial", "--data-dir", t.TempDir(), "--from", directory)
	require.Regexp(t, `select one with --timeline: c1/\w+ \(last checkpoint \S+\), c2/`, stderr)
}

// startArchivedFleet returns c1, which has eu-1 with one breach, and c2. Both are archived in directory.
func startArchivedFleet(t *testing.T) (source, target *localcell.Cell, directory string) {
	definitions := []api.Cell{{Name: "c1", Default: true, Clusters: []string{"eu-1"}}, {Name: "c2"}}
	fleet, err := localcell.StartFleet(t.Context(), definitions, localcell.Options{Binary: harness.Binary, NodeCount: 1})
	require.NoError(t, err)
	directory = t.TempDir()
	t.Cleanup(func() { fleet.Close() })
	applyArchiveConfig(t, fleet.Cells[0], directory, "")
	sendLines(t, fleet.Cells[0], formatBreach(1))
	for _, cell := range fleet.Cells {
		admin, err := cell.NewClient()
		require.NoError(t, err)
		waitUntilArchived(t, admin)
		admin.Close()
	}
	return fleet.Cells[0], fleet.Cells[1], directory
}

func TestLedgerSurvivesLossOfTargetRightAfterMove(t *testing.T) {
	t.Parallel()
	source, target, directory := startArchivedFleet(t)
	runOnCell(t, source, 0, "cells", "move", "eu-1", "c2")
	destroyCell(t, target)
	restoreCell(t, target, "--replace", "c2", "--from", directory)
	require.NoError(t, target.WaitUntilConfirmed(t.Context()))
	// Only the frozen charge of 11 on node-1 makes this bind a violation.
	sendLines(t, target, fmt.Sprintf(`{"cluster":"eu-1","version":3,%s}`, formatCPUBind("late", "node-1", 1)))
	waitForAlert(t, target.Nodes[0], "eu-1:3")
	require.NotContains(t, getBody(t, target.Nodes[0].URL+"/v1/status?cluster=eu-1"), `"lost_windows":[{`)
	require.Contains(t, getBody(t, target.Nodes[0].URL+"/v1/incidents"), "eu-1:2:node-overcommit")
}

func TestMoveIsRefusedWhileTargetCannotArchive(t *testing.T) {
	t.Parallel()
	source, _, directory := startArchivedFleet(t)
	targetDirectory := filepath.Join(directory, "c2")
	require.NoError(t, os.Rename(targetDirectory, targetDirectory+"-unreachable"))
	_, stderr := runOnCell(t, source, 2, "cells", "move", "eu-1", "c2")
	require.Contains(t, stderr, "cell c2 cannot archive the arrival of cluster eu-1")
	sendLines(t, source, formatBreach(3))
	waitForAlert(t, source.Nodes[0], "eu-1:4")
}

// The store fails after the copy of the history, at the request that prepares the move of the fenced cluster.
func TestMoveIsCancelledIfTargetCannotArchivePreparation(t *testing.T) {
	t.Parallel()
	source, target, directory := startArchivedFleet(t)
	targetURL, err := url.Parse(target.Nodes[0].URL)
	require.NoError(t, err)
	forwarder, targetDirectory := httputil.NewSingleHostReverseProxy(targetURL), filepath.Join(directory, "c2")
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && r.URL.Path == "/v1/moves/eu-1" {
			_ = os.Rename(targetDirectory, targetDirectory+"-unreachable") // It fails for a repeated request.
		}
		forwarder.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	runOnCell(t, source, 0, "cells", "add", "c2", proxy.URL)
	admin, err := source.NewClient()
	require.NoError(t, err)
	defer admin.Close()
	_, err = admin.MoveCluster(t.Context(), "eu-1", "c2")
	require.Equal(t, http.StatusConflict, client.GetStatusCode(err), "%v", err)
	require.DirExists(t, targetDirectory+"-unreachable")
	sendLines(t, source, fmt.Sprintf(`{"cluster":"eu-1","version":3,%s}`, formatCPUBind("late", "node-1", 1)))
	waitForAlert(t, source.Nodes[0], "eu-1:3")
}

// The old cell is only cut off from the operator. It acknowledges between the restore and the start of its replacement.
func TestRestoreFencesArchiveOfCellThatStillRuns(t *testing.T) {
	t.Parallel()
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1})
	directory := t.TempDir()
	applyArchiveConfig(t, cell, directory, "")
	waitUntilArchived(t, admin)
	harness.RunCommand(t, 0, "restore", "--trial", "--from", directory, "--data-dir", filepath.Join(t.TempDir(), "trial"))
	waitUntilArchived(t, admin)

	restoredDirectory := filepath.Join(t.TempDir(), "restored")
	harness.RunCommand(t, 0, "restore", "--replace", "standalone", "--from", directory, "--data-dir", restoredDirectory)
	actions, err := action.ParseJSONLines([]byte(formatBreach(1)))
	require.NoError(t, err)
	require.NoError(t, admin.Send(t.Context(), actions))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, getBody(t, cell.Nodes[0].URL+"/v1/status"), "is being replaced")
	})
	destroyCell(t, cell)
	require.NoError(t, os.Rename(restoredDirectory, cell.Nodes[0].DataDirectory))
	require.NoError(t, cell.Start(t.Context()))
	waitForAlert(t, cell.Nodes[0], "eu-1:2")
}

// The proxy holds a snapshot from before the loss of the cell until its replacement runs, and the resent actions until the
// snapshot has its reply.
func TestSnapshotInFlightDoesNotOvertakeResentActions(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cell, admin := harness.StartCell(t, localcell.Options{NodeCount: 1})
	applyArchiveConfig(t, cell, directory, "")
	sendLines(t, cell, formatBreach(1))
	waitUntilArchived(t, admin)
	require.NoError(t, os.Rename(filepath.Join(directory, "standalone"), filepath.Join(directory, "unreachable")))

	nodeURL, err := url.Parse(cell.Nodes[0].URL)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	var isSnapshotInFlight, isRestored atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		isSnapshot := bytes.Contains(body, []byte(`"snapshot"`))
		switch {
		case r.Header.Get("Upgrade") != "":
			w.WriteHeader(http.StatusNotFound)
		case isSnapshot && isRestored.Load():
			recorder := httptest.NewRecorder()
			forwarder.ServeHTTP(recorder, r)
			isSnapshotInFlight.Store(recorder.Code >= http.StatusInternalServerError)
			maps.Copy(w.Header(), recorder.Header())
			w.WriteHeader(recorder.Code)
			_, _ = w.Write(recorder.Body.Bytes())
		case isSnapshot:
			isSnapshotInFlight.Store(true)
			w.WriteHeader(http.StatusServiceUnavailable)
		case isSnapshotInFlight.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			forwarder.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	source, err := client.New(client.Options{Servers: []string{proxy.URL}, Encoding: client.EncodingJSON})
	require.NoError(t, err)
	defer source.Close()
	actions, err := action.ParseJSONLines([]byte(formatBreach(3) + `{"cluster":"eu-1","version":9,"prev_version":0,"snapshot":{"parts":1}}`))
	require.NoError(t, err)
	require.NoError(t, source.Send(t.Context(), actions[:2]))
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.WaitTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- source.Send(ctx, actions[2:]) }()
	harness.WaitUntil(t, func(t *assert.CollectT) { require.True(t, isSnapshotInFlight.Load()) })

	destroyCell(t, cell)
	// An upload that was in flight can have created the directory again.
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "standalone")))
	require.NoError(t, os.Rename(filepath.Join(directory, "unreachable"), filepath.Join(directory, "standalone")))
	restoreCell(t, cell, "--replace", "standalone", "--from", directory)
	isRestored.Store(true)
	require.NoError(t, <-result)
	waitForAlert(t, cell.Nodes[0], "eu-1:4")
}
