package cells_test

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/fleet"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/agent"
	"github.com/to-harbor/plimsoll/internal/source/kube"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/recording"
)

var (
	lostClusterCount = flag.Int("lost-clusters", movedClusterCount, "number of clusters that TestFailoverUnderLoad moves to the cell that it destroys")
	timeBeforeLoss   = flag.Duration("time-before-loss", 0, "time for which that cell then runs, which lengthens the logs to replay")
)

// breachFormat is the format of a breach, whose argument is the cluster.
const breachFormat = `{"cluster":%[1]q,"version":1,"put_node":{"name":"node","capacity":{"cpu":10}}}
{"cluster":%[1]q,"version":2,"actor":"scheduler","bind":{"pod":"pod","namespace":"tenant","node":"node","requests":{"cpu":11}}}
`

// archivedFleet is a fleet with an archive, of which one cell is to be lost. The clusters lost-* are pinned to that cell.
type archivedFleet struct {
	*localcell.Fleet
	t                *testing.T
	archiveDirectory string
	lostName         string
	lost, survivor   *localcell.Cell
	// operator calls survivor.
	operator *client.Client
}

// runForEachLostCell runs test in parallel for the index of the directory's cell, and for that of another.
func runForEachLostCell(t *testing.T, test func(t *testing.T, lostIndex int)) {
	t.Parallel()
	for name, lostIndex := range map[string]int{"directory": 0, "other cell": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, lostIndex)
		})
	}
}

func startArchivedFleet(t *testing.T, lostIndex int, options localcell.Options, settings string) *archivedFleet {
	// The directory is removed after the nodes that write to it have ended.
	f, cells := &archivedFleet{t: t, archiveDirectory: t.TempDir()}, localcell.NewDefaultCells(3)
	cells[lostIndex].Clusters = []string{"lost-*"}
	f.Fleet, _ = startFleet(t, cells, options)
	f.lostName, f.lost, f.survivor = cells[lostIndex].Name, f.Cells[lostIndex], f.Cells[2]
	f.operator = newClient(t, f.survivor)
	runCommand(t, f.survivor, 0, "config", "apply", harness.WriteFile(t, "config.yaml", fmt.Sprintf("archive: {url: '%s'}\n%s", f.archiveDirectory, settings)))
	f.waitUntilArchived(f.Cells...)
	return f
}

// waitUntilArchived returns once the archive has all that cells had acknowledged before the call.
func (f *archivedFleet) waitUntilArchived(cells ...*localcell.Cell) {
	calledAt := time.Now()
	for _, cell := range cells {
		harness.WaitUntil(f.t, func(c *assert.CollectT) {
			status, err := cell.Nodes[0].Client.Status(f.t.Context())
			require.NoError(c, err)
			require.True(c, status.Archive != nil && status.Archive.ArchivedUntil.After(calledAt))
		})
	}
}

func (f *archivedFleet) moveToLostCell(cluster string) api.Move {
	f.t.Helper()
	move, err := fleet.MoveCluster(f.t.Context(), f.operator, cluster, f.lostName)
	require.NoError(f.t, err)
	return move
}

// stopArchiving keeps all that the lost cell acknowledges from now on out of the archive.
func (f *archivedFleet) stopArchiving() {
	store, err := bucket.Open(f.t.Context(), f.archiveDirectory)
	require.NoError(f.t, err)
	defer store.Close()
	timelines, err := archive.SelectLineage(f.t.Context(), store, f.lostName)
	require.NoError(f.t, err)
	require.NoError(f.t, timelines[len(timelines)-1].Fence(f.t.Context(), store))
}

func (f *archivedFleet) buildFailoverArguments(flags ...string) []string {
	arguments := slices.Concat([]string{"cells", "failover", f.lostName, "--timeout", "2m", "--work-dir", f.Directory}, f.survivor.ClientArguments(), flags)
	if credentials := f.survivor.Credentials; credentials != nil {
		files := security.GetCertificateFiles(credentials.Directory, "n1")
		arguments = append(arguments, "--tls-cert", files.Certificate, "--tls-key", files.Key, "--tokens", credentials.TokensFile)
	}
	return arguments
}

func (f *archivedFleet) runFailover(exitCode int, flags ...string) string {
	f.t.Helper()
	stdout, stderr := harness.RunCommand(f.t, exitCode, f.buildFailoverArguments(flags...)...)
	f.t.Log(stdout + stderr)
	return stdout + stderr
}

// killFailover kills the command once it has printed a line with text.
func (f *archivedFleet) killFailover(text string) {
	command := exec.CommandContext(f.t.Context(), harness.Binary, f.buildFailoverArguments()...)
	command.Stderr = f.t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	isFound := false
	for lines := bufio.NewScanner(stdout); !isFound && lines.Scan(); {
		// An earlier run can have got further before its signal arrived.
		isFound = strings.Contains(lines.Text(), text) || strings.Contains(lines.Text(), "is removed")
	}
	_ = command.Process.Kill() // It fails only if the command has finished.
	_ = command.Wait()
	require.True(f.t, isFound, "the command has ended without %q", text)
}

// waitUntilRemoved waits until every surviving cell is current, and has the lost one as removed.
func (f *archivedFleet) waitUntilRemoved() {
	for _, cell := range slices.DeleteFunc(slices.Clone(f.Cells), func(cell *localcell.Cell) bool { return cell == f.lost }) {
		harness.WaitUntil(f.t, func(c *assert.CollectT) {
			status, err := cell.Nodes[0].Client.FleetStatus(f.t.Context())
			require.NoError(c, err)
			for _, listed := range status.Cells {
				require.NotEqual(c, f.lostName, listed.Cell)
				require.Equal(c, api.StateCurrent, listed.State, "%+v", listed)
			}
		})
	}
}

// listAlerts returns the fleet's feed, which must be complete.
func (f *archivedFleet) listAlerts(c *assert.CollectT) (alerts []api.Alert) {
	require.NoError(c, f.operator.ScanFleetAlerts(f.t.Context(), "", api.AlertQuery{}, func(line api.FleetAlert) error {
		require.NotNil(c, line.Alert, "%+v", line)
		alerts = append(alerts, *line.Alert)
		return nil
	}))
	return alerts
}

// waitForAlerts waits until the fleet's feed has exactly the expected IDs.
func (f *archivedFleet) waitForAlerts(expected ...string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(c *assert.CollectT) {
		var actual []string
		for _, alert := range f.listAlerts(c) {
			actual = append(actual, alert.ID)
		}
		require.ElementsMatch(c, expected, actual)
	})
}

func TestFailoverUnderLoad(t *testing.T) {
	runForEachLostCell(t, func(t *testing.T, lostIndex int) {
		f := startArchivedFleet(t, lostIndex, localcell.Options{Secure: true}, "")
		running := startWorkload(t, newClient(t, f.lost))
		fetchOwners(t, f.operator, running)
		for _, cluster := range running.simulation.Clusters[:min(*lostClusterCount, len(running.simulation.Clusters))] {
			f.moveToLostCell(cluster.Name)
		}
		time.Sleep(*timeBeforeLoss)
		f.waitUntilArchived(f.lost)
		eraseNodes(t, f.lost.Nodes...)

		startTime := time.Now()
		require.Contains(t, f.runFailover(0), "Cell "+f.lostName+" is removed")
		t.Logf("the command took %v", time.Since(startTime))
		f.waitUntilRemoved()
		harness.WaitUntil(t, func(c *assert.CollectT) {
			status, err := f.operator.FleetStatus(t.Context())
			require.NoError(c, err)
			require.Equal(c, api.StateCurrent, status.State)
			require.Len(c, status.Clusters, len(running.simulation.Clusters))
		})
		t.Logf("the fleet was current %v after the start of the command", time.Since(startTime))

		running.stopLoad()
		require.NoError(t, <-running.loadErrors)
		require.NoError(t, load.WaitUntilChecked(t.Context(), f.operator, running.simulation))
		require.NoError(t, load.VerifyVerdicts(t.Context(), f.operator, running.simulation))
		harness.WaitUntil(t, func(c *assert.CollectT) { require.NoError(c, running.simulation.CompareAlerts(f.listAlerts(c)).Err()) })
	})
}

func TestKilledFailoverIsRepeatedAndKeepsFrozenCharges(t *testing.T) {
	runForEachLostCell(t, func(t *testing.T, lostIndex int) {
		f := startArchivedFleet(t, lostIndex, localcell.Options{NodeCount: 1, Secure: true}, "")
		actions, err := recording.ReadAll(t.Context(), "../conformance/testdata/held-device-dropped-from-inventory.jsonl")
		require.NoError(t, err)
		var republishIndex int
		for index := range actions {
			if actions[index].Cluster = "lost-charged"; actions[index].Body.Kind() == action.KindPutPool {
				republishIndex = index
			}
		}
		var expected []string
		for index := range 30 {
			expected = append(expected, fmt.Sprintf("lost-%d:1", index))
		}
		// This source is never redirected, and sends nothing after the loss.
		ended, idle := newClient(t, f.lost), newClient(t, f.lost)
		sendViolations(t, idle, expected...)
		require.NoError(t, ended.Send(t.Context(), actions[:republishIndex+1]))
		ended.Close()
		f.waitUntilArchived(f.lost)
		f.stopArchiving()
		sendViolations(t, idle, "lost-0:2")
		eraseNodes(t, f.lost.Nodes...)

		f.killFailover("Restored every action")
		if lostIndex == 0 {
			f.killFailover("keeps the directory now")
		}
		f.killFailover("A temporary instance")
		f.killFailover("owns cluster")
		f.runFailover(0)
		require.Equal(t, "Cell "+f.lostName+" is removed. Stop any of its nodes that still run.\n", f.runFailover(0))
		f.waitUntilRemoved()
		f.waitForAlerts(append(expected, "lost-0:2")...)

		require.NoError(t, f.operator.Send(t.Context(), actions[republishIndex+1:]))
		query := api.AlertQuery{Limit: 1, AlertFilter: api.AlertFilter{Cluster: "lost-charged"}}
		require.NoError(t, f.operator.FollowFleetAlerts(t.Context(), "", query, func(line api.FleetAlert) error {
			require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, line.Rules)
			require.Equal(t, actions[republishIndex].Version, line.Evidence[0].Republishes[0].Version)
			return nil
		}))
		sendViolations(t, f.operator, "lost-new:1")
	})
}

// pageReceiver follows the rules that the manual gives a webhook.
type pageReceiver struct {
	mutex      sync.Mutex
	messageIDs map[string]bool
	open       map[string]api.NotificationData
	openedIDs  map[string]bool
}

func (r *pageReceiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var message api.Notification
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.messageIDs[request.Header.Get("webhook-id")] {
		return
	}
	r.messageIDs[request.Header.Get("webhook-id")] = true
	switch data := message.Data; message.Type {
	case api.NotificationIncidentOpened:
		r.open[data.Incident.ID], r.openedIDs[data.Incident.ID] = data, true
	case api.NotificationIncidentResolved:
		delete(r.open, data.Incident.ID)
	case api.NotificationIncidentsReconciled:
		maps.DeleteFunc(r.open, func(id string, opening api.NotificationData) bool {
			key := opening.Incident.Cluster
			if key == "" {
				key = "cell:" + opening.Cell
			}
			listed, isCovered := data.OpenIncidents[key]
			return isCovered && !slices.Contains(listed, id) && opening.Incident.OpenedAt.Before(data.OpenedBefore)
		})
	default:
	}
}

// listOpenIDs returns the sorted IDs of the open pages that contain text.
func (r *pageReceiver) listOpenIDs(text string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.open)), func(id string) bool { return !strings.Contains(id, text) })
}

func TestFailoverOfCutOffCellKeepsAgentAndPages(t *testing.T) {
	runForEachLostCell(t, func(t *testing.T, lostIndex int) {
		const cluster = "lost-agent"
		receiver := &pageReceiver{messageIDs: map[string]bool{}, open: map[string]api.NotificationData{}, openedIDs: map[string]bool{}}
		server := httptest.NewServer(receiver)
		t.Cleanup(server.Close)
		secretsDirectory := filepath.Dir(harness.WriteFile(t, "key", "whsec_"+strings.Repeat("A", 44)))
		f := startArchivedFleet(t, lostIndex, localcell.Options{NodeCount: 1, Secure: true, Arguments: []string{"--secrets-dir", secretsDirectory}},
			fmt.Sprintf("incidents: {unchecked_after: 1s, resolve_after: 1s}\nreceivers: [{name: pager, webhook: {url: '%s', signing_secret: key}}]", server.URL))

		store, agentClient := kubetest.NewStore(), newClient(t, f.lost)
		ctx, stopAgent := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() {
			result <- agent.SendToCell(ctx, agent.Options{
				Cluster: cluster, Source: kube.Source{Store: store, Options: adapters.NewDefaultOptions()},
				BufferBytes: agent.DefaultBufferBytes, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Monitor: agent.NewMonitor(),
			}, agentClient)
		}()
		defer func() {
			stopAgent()
			assert.NoError(t, <-result)
		}()
		commitNode := func(name string) (revision int64) {
			return store.CommitChange(watch.Modified, kubetest.NewNode(name, "8")).Revision
		}
		waitUntilChecked := func(revision int64) {
			harness.WaitUntil(t, func(c *assert.CollectT) {
				status, err := f.operator.ClusterStatus(t.Context(), cluster)
				require.NoError(c, err)
				require.GreaterOrEqual(c, status.IndexNewestEpochs()[cluster].CheckedVersion, revision)
			})
		}
		waitUntilChecked(commitNode("snapshot"))
		source := newClient(t, f.survivor)
		sendOvercommit := func(name string) {
			actions, err := action.ParseJSONLines(fmt.Appendf(nil, breachFormat, name))
			require.NoError(t, err)
			require.NoError(t, source.Send(t.Context(), actions))
		}
		sendOvercommit("lost-archived")
		first := commitNode("archived")
		waitUntilChecked(first)
		f.waitUntilArchived(f.lost)
		f.stopArchiving()
		sendOvercommit("lost-resent")
		waitUntilChecked(commitNode("resent"))
		expectedIDs := []string{"lost-archived:2:node-overcommit", "lost-resent:2:node-overcommit"}
		// The archive has no record of the page archive-behind, which has no cluster.
		harness.WaitUntil(t, func(c *assert.CollectT) {
			require.Equal(c, expectedIDs, receiver.listOpenIDs("node-overcommit"))
			require.NotEmpty(c, receiver.listOpenIDs("archive-behind"))
		})

		harness.PauseNode(t, f.lost.Nodes[0])
		commitNode("buffered")
		f.runFailover(0, "--secrets-dir", secretsDirectory)
		require.NoError(t, f.lost.Nodes[0].Resume())
		harness.WaitUntil(t, func(c *assert.CollectT) {
			status, err := f.lost.Nodes[0].Client.Status(t.Context())
			require.NoError(c, err)
			require.True(c, status.Replaced)
		})
		f.waitUntilRemoved()

		last := commitNode("after")
		waitUntilChecked(last)
		window, err := f.operator.Window(t.Context(), cluster, first, last)
		require.NoError(t, err)
		require.Equal(t, api.WindowClear, window)
		harness.WaitUntil(t, func(c *assert.CollectT) {
			for _, id := range expectedIDs {
				_, err := f.operator.Incident(t.Context(), id)
				require.NoError(c, err)
			}
			require.Equal(c, expectedIDs, receiver.listOpenIDs("node-overcommit"))
			require.Empty(c, receiver.listOpenIDs("archive-behind"))
		})
		for _, id := range expectedIDs {
			_, err := f.operator.CloseIncident(t.Context(), id, "repaired")
			require.NoError(t, err)
		}
		harness.WaitUntil(t, func(c *assert.CollectT) { require.Empty(c, receiver.listOpenIDs("node-overcommit")) })
	})
}

func TestFailoverRefusesWhatWouldLoseData(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 1, localcell.Options{NodeCount: 1}, "")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		status, err := f.operator.FleetStatus(t.Context())
		require.NoError(c, err)
		require.Equal(c, api.StateCurrent, status.State)
	})
	require.Contains(t, f.runFailover(2), "cell c2 is current")
	require.Contains(t, runCommand(t, f.survivor, 2, "cells", "failover", "unknown"), `the cell map has no cell "unknown"`)
	require.Contains(t, runCommand(t, f.lost, 2, "cells", "failover", "c2"), "--server is cell c2 itself")
	listSegments := func() []string {
		paths, err := filepath.Glob(filepath.Join(f.archiveDirectory, "c2/*/*/*/log/*"))
		require.NoError(t, err)
		return slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".") })
	}
	source := newClient(t, f.lost)
	sendViolations(t, source, "lost-1:1")
	f.waitUntilArchived(f.lost)
	damagedIndex := len(listSegments())
	sendViolations(t, source, "lost-1:2")
	source.Close()
	harness.WaitUntil(t, func(c *assert.CollectT) { require.Greater(c, len(listSegments()), damagedIndex+1) })
	eraseNodes(t, f.lost.Nodes...)

	require.Contains(t, f.runFailover(2, "--from", t.TempDir()), "every timeline is missing")
	foreignDirectory := t.TempDir()
	fleetDirectories, err := filepath.Glob(filepath.Join(f.archiveDirectory, "c2/*"))
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(filepath.Join(foreignDirectory, "c2/0123456789abcdef"), os.DirFS(fleetDirectories[0])))
	require.Contains(t, f.runFailover(2, "--from", foreignDirectory), "which has c2/0123456789abcdef")

	damagedPath := listSegments()[damagedIndex]
	require.NoError(t, os.Remove(damagedPath))
	require.Contains(t, f.runFailover(2), "are missing")
	require.NoError(t, os.WriteFile(damagedPath, []byte("damage"), 0o600))
	refusal := f.runFailover(2)
	require.Contains(t, refusal, filepath.Base(damagedPath)+" is damaged")
	require.Contains(t, runCommand(t, f.survivor, 0, "cells", "list"), f.lost.Nodes[0].URL, "a refusal must not change the cell map")

	f.runFailover(0, "--until", regexp.MustCompile(`--until (\S+)`).FindStringSubmatch(refusal)[1])
	sendViolations(t, f.operator, "lost-1:3")
	waitForFleetAlerts(t, f.operator, "", api.AlertQuery{AlertFilter: api.AlertFilter{Cluster: "lost-1"}}, "lost-1:1")
	window, err := f.operator.Window(t.Context(), "lost-1", 2, 2)
	require.NoError(t, err)
	require.Equal(t, api.WindowUnchecked, window)
}

func TestNewDirectoryKeepsRemovedCellsAndServesARestoredCell(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 0, localcell.Options{NodeCount: 1}, "")
	drained, restored := addCell(t, f.Fleet, "drained"), f.Cells[1]
	for _, cell := range []string{"drained", "c2", "c3"} {
		runCommand(t, f.survivor, 0, "cells", "pin", "in-"+cell, cell)
	}
	expected := []string{"in-drained:1", "in-c2:1", "in-c3:1", "lost-1:1"}
	sendViolations(t, f.operator, expected...)
	runCommand(t, f.survivor, 0, "cells", "unpin", "in-drained")
	f.waitUntilArchived(drained, restored, f.lost)
	runCommand(t, f.survivor, 0, "cells", "drain", "drained")
	drained.Kill()
	f.Cells = f.Cells[:3]
	t.Cleanup(func() { require.NoError(t, drained.Close()) })
	backupPaths := map[*localcell.Cell]string{restored: backUpCell(t, restored), f.survivor: backUpCell(t, f.survivor)}
	f.waitUntilArchived(f.lost)
	eraseNodes(t, f.lost.Nodes...)

	// The successor checks its own clusters while it waits for the lost cell's copy.
	require.NoError(t, f.operator.ChangeCell(t.Context(), "c3", api.CellChange{ReplacesDirectory: "c1"}))
	sendViolations(t, f.operator, "in-c3:2")
	// The command follows that takeover, although it is given another cell.
	f.survivor, restored = restored, f.survivor
	require.Contains(t, f.runFailover(0), "Cell c3 keeps the directory now")
	f.waitUntilRemoved()
	f.waitForAlerts(append(expected, "in-c3:2")...)

	// Each backup names the lost directory.
	for index, cell := range []*localcell.Cell{f.survivor, restored} {
		restoreCell(t, cell, backupPaths[cell])
		f.waitUntilRemoved()
		runCommand(t, cell, 0, "cells", "pin", fmt.Sprint("new-", index), "c2")
		sendViolations(t, newClient(t, cell), fmt.Sprintf("new-%d:1", index))
	}
}

func TestTwoLostCellsFailOverTogether(t *testing.T) {
	t.Parallel()
	f := startArchivedFleet(t, 0, localcell.Options{NodeCount: 1}, "incidents: {unchecked_after: 1s, resolve_after: 1s}")
	second := *f
	second.lostName, second.lost = "c2", f.Cells[1]
	runCommand(t, f.survivor, 0, "cells", "pin", "in-c2", "c2")
	sendViolations(t, f.operator, "lost-1:1", "in-c2:1")
	f.waitUntilArchived(f.Cells...)
	eraseNodes(t, f.lost.Nodes[0], second.lost.Nodes[0])
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.Contains(c, runCommand(t, f.survivor, 0, "incidents"), "cell-unreachable:c1")
	})

	command := exec.CommandContext(t.Context(), harness.Binary, second.buildFailoverArguments()...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Start())
	f.runFailover(0)
	require.NoError(t, command.Wait())
	sendViolations(t, f.operator, "lost-1:2", "in-c2:2")
	f.waitForAlerts("lost-1:1", "in-c2:1", "lost-1:2", "in-c2:2")
	harness.WaitUntil(t, func(c *assert.CollectT) {
		require.NotContains(c, runCommand(t, f.survivor, 0, "incidents"), "cell-unreachable")
	})
}
