//go:build faults

package faults_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/faults/recorder"
	"github.com/to-harbor/plimsoll/test/harness"
)

// The phases in which a scriptedCluster gets its actions. Release 0.1.0 evaluates the first two.
const (
	beforeCheckpoint = iota
	afterCheckpoint
	afterMigration
	phaseCount
)

type scriptedAction struct {
	version int64
	line    []byte
}

type scriptedCluster struct {
	name    string
	actions [phaseCount][]scriptedAction
	// lastVersions has the end of the chain after each phase.
	lastVersions [phaseCount]int64
	// reference gets the same case, and its probe from release 0.1.0. It is nil in that cluster itself.
	reference *scriptedCluster
	hasProbe  bool
}

// clusterRecord is what a node has stored about one cluster.
type clusterRecord struct {
	Verdicts []api.Verdict
	Alerts   []api.Alert
}

// TestMigrationKeepsStoredVerdicts covers the actions that this build evaluates differently from release 0.1.0. The
// first node replays all of them during the migration, the second a part, and the third none.
func TestMigrationKeepsStoredVerdicts(t *testing.T) {
	if *previousBinaryFlag == "" {
		t.Skip("make test-migration sets -release-0.1.0")
	}
	r := &run{setup: setup{t: t, cellOptions: localcell.Options{
		Binary: harness.Binary, NodeCount: 3, Secure: *secureFlag, Arguments: []string{"--checkpoint-interval", "100000h"},
	}}}
	startPreviousRelease()(&r.setup)
	r.startCell()
	// The recorder only supplies load: its checker knows no scripted cluster.
	fleet, err := recorder.NewFleetConfig(simulator.PresetReference, float64(shortRatePerCore)/simulator.ReferenceRate)
	require.NoError(t, err)
	r.recorder, err = recorder.Start(t.Context(), recorder.Options{Client: r.cell.ClientOptions(), Fleet: fleet})
	require.NoError(t, err)
	var steps sync.WaitGroup
	steps.Go(func() {
		r.waitUntilHealthy()
		r.recorder.SetRate(shortRatePerCore)
		migrateChangedCases(r)
	})
	steps.Wait()
	require.NoError(t, errors.Join(r.failures...))
}

func migrateChangedCases(r *run) {
	clusters, backupPath := r.buildScriptedClusters(), filepath.Join(r.cell.Directory, "release.backup")
	// Only a backup makes a node write a checkpoint.
	var checkpoints [][]string
	for index, node := range r.members {
		if index > 0 {
			r.sendPhase(node, clusters, index-1)
		}
		r.runCommand("backup", "--server", node.URL, backupPath)
		checkpoints = append(checkpoints, r.listCheckpoints(node))
	}
	stored, incidents := r.readRecords(r.members[2], clusters, afterCheckpoint), r.readIncidentKeys(r.members[2], clusters)
	require.NotEmpty(r, incidents)
	r.compareExports(clusters, stored)
	r.killNodes(r.members...)
	for index, node := range r.members {
		require.Equal(r, checkpoints[index], r.listCheckpoints(node), "checkpoints of %s since its backup", node.Name)
	}

	r.startUpgradedNodes(r.members...)
	r.waitUntilHealthy()
	options := r.cellOptions
	options.NodeCount = 1
	restored := r.createCell(r, options)
	r.restoreCell(restored, backupPath)
	for _, node := range slices.Concat(r.members, restored.Nodes) {
		r.compareRecords(node, stored, r.readRecords(node, clusters, afterCheckpoint))
		assert.Subset(r, r.readIncidentKeys(node, clusters), incidents, "incidents of %s", node.URL)
	}

	r.sendPhase(r.members[0], clusters, afterMigration)
	r.sendPhase(restored.Nodes[0], clusters, afterMigration)
	continued := r.readRecords(r.members[0], clusters, afterMigration)
	r.compareFrozenCharges(clusters, continued)
	for _, node := range r.members[1:] {
		r.compareRecords(node, continued, r.readRecords(node, clusters, afterMigration))
	}
	r.compareRecords(restored.Nodes[0], clearFeedFields(continued), clearFeedFields(r.readRecords(restored.Nodes[0], clusters, afterMigration)))
	r.requireNoDivergence(clusters, slices.Concat(r.members, restored.Nodes))
}

// buildScriptedClusters returns, for each case, its reference and one cluster for each position of the checkpoint.
func (r *run) buildScriptedClusters() (clusters []*scriptedCluster) {
	cleanup := []string{`"unbind":{"pod":"p0"}`, `"release":{"claim":"probe"}`, `"release":{"claim":"c0"}`}
	for _, changed := range slices.Concat(listChargeCases(), listTenantCases()) {
		var probe []string
		if changed.probe != "" {
			probe = []string{changed.probe}
		}
		// This build then evaluates the case on the charges of release 0.1.0, releases some, and lists the remainder.
		repeated := slices.DeleteFunc(slices.Clone(changed.bodies), func(body string) bool { return strings.HasPrefix(body, `"version"`) })
		later := slices.Concat(repeated, cleanup, probe)
		reference := r.buildScriptedCluster(changed.name, nil, slices.Concat(changed.bodies, probe), later)
		clusters = append(clusters, reference)
		for index := 1; index < len(changed.bodies); index++ {
			cluster := r.buildScriptedCluster(fmt.Sprintf("%s-%d", changed.name, index), changed.bodies[:index], changed.bodies[index:], slices.Concat(probe, later))
			cluster.reference, cluster.hasProbe = reference, probe != nil
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

func (r *run) buildScriptedCluster(name string, bodiesByPhase ...[]string) *scriptedCluster {
	cluster, version := &scriptedCluster{name: name}, int64(0)
	for phase, bodies := range bodiesByPhase {
		for _, body := range bodies {
			members := map[string]any{"cluster": name, "version": float64(version + 1)}
			require.NoError(r, json.Unmarshal([]byte("{"+body+"}"), &members), body)
			version = int64(members["version"].(float64))
			line, err := json.Marshal(members)
			require.NoError(r, err)
			cluster.actions[phase] = append(cluster.actions[phase], scriptedAction{version, append(line, '\n')})
		}
		cluster.lastVersions[phase] = version
	}
	return cluster
}

// sendPhase sends an action only once its predecessor is checked, because the effect of a stale prev_version depends
// on the order of arrival.
func (r *run) sendPhase(node *localcell.Node, clusters []*scriptedCluster, phase int) {
	for index := 0; ; index++ {
		var body []byte
		versions := map[string]int64{}
		for _, cluster := range clusters {
			if actions := cluster.actions[phase]; index < len(actions) {
				body, versions[cluster.name] = append(body, actions[index].line...), actions[index].version
			}
		}
		if body == nil {
			return
		}
		require.NoError(r, node.Client.SendBatch(r.newContext(progressTimeout), client.Batch{Body: body, Encoding: client.EncodingJSON}))
		r.waitForVersions(node, versions)
	}
}

// waitForVersions removes each cluster from versions once node has checked its version.
func (r *run) waitForVersions(node *localcell.Node, versions map[string]int64) {
	for deadline := time.Now().Add(progressTimeout); len(versions) > 0; time.Sleep(pollInterval) {
		require.True(r, time.Now().Before(deadline), "%s has not checked %v", node.URL, versions)
		for _, status := range r.getStatus(node).Clusters {
			if status.CheckedVersion >= versions[status.Cluster] {
				delete(versions, status.Cluster)
			}
		}
	}
}

// retryRead repeats read while the node replies 503, as one does that lags on a busy machine.
func retryRead[T any](r *run, read func(context.Context) (T, error)) T {
	ctx := r.newContext(progressTimeout)
	for {
		result, err := read(ctx)
		if client.GetStatusCode(err) != http.StatusServiceUnavailable || ctx.Err() != nil {
			require.NoError(r, err)
			return result
		}
		time.Sleep(pollInterval)
	}
}

func (r *run) listCheckpoints(node *localcell.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "checkpoints", "*[0-9]"))
	require.NoError(r, err)
	require.NotEmpty(r, paths, "checkpoints of %s", node.Name)
	return paths
}

func (r *run) readRecords(node *localcell.Node, clusters []*scriptedCluster, phase int) map[string]clusterRecord {
	versions := map[string]int64{}
	for _, cluster := range clusters {
		versions[cluster.name] = cluster.lastVersions[phase]
	}
	r.waitForVersions(node, versions)
	feed := retryRead(r, func(ctx context.Context) ([]api.Alert, error) { return node.Client.Alerts(ctx, api.AlertQuery{}) })
	alerts, records := map[string][]api.Alert{}, map[string]clusterRecord{}
	for _, alert := range feed {
		alerts[alert.Cluster] = append(alerts[alert.Cluster], alert)
	}
	for _, cluster := range clusters {
		verdicts := retryRead(r, func(ctx context.Context) ([]api.Verdict, error) {
			return node.Client.Verdicts(ctx, cluster.name, 1, cluster.lastVersions[phase])
		})
		require.Len(r, verdicts, len(slices.Concat(cluster.actions[:phase+1]...)), "verdicts of %s", cluster.name)
		records[cluster.name] = clusterRecord{verdicts, alerts[cluster.name]}
	}
	return records
}

// clearFeedFields removes from records what differs between two cells that evaluate the same actions.
func clearFeedFields(records map[string]clusterRecord) map[string]clusterRecord {
	for _, record := range records {
		for index := range record.Alerts {
			alert := &record.Alerts[index]
			alert.Generation, alert.Seq, alert.RaisedAt = 0, 0, time.Time{}
		}
	}
	return records
}

func (r *run) compareRecords(node *localcell.Node, expected, actual map[string]clusterRecord) {
	for name, record := range expected {
		require.Equal(r, record, actual[name], "cluster %s on %s", name, node.URL)
	}
}

// readIncidentKeys describes each incident that an alert of clusters has opened.
func (r *run) readIncidentKeys(node *localcell.Node, clusters []*scriptedCluster) (keys []string) {
	for _, cluster := range clusters {
		incidents := retryRead(r, func(ctx context.Context) ([]api.Incident, error) {
			return node.Client.Incidents(ctx, cluster.name, true)
		})
		for _, incident := range incidents {
			if incident.AlertCount > 0 {
				keys = append(keys, fmt.Sprintln(incident.ID, incident.Severity, incident.OpenedAt.UnixMicro(), incident.AlertCount, incident.LastAlertID))
			}
		}
	}
	return keys
}

// compareExports requires that this build repeats the stored verdicts from the exports of release 0.1.0. The second
// export of a case starts with a ledger.
func (r *run) compareExports(clusters []*scriptedCluster, stored map[string]clusterRecord) {
	for _, cluster := range clusters {
		if cluster.reference != nil {
			continue
		}
		for _, firstVersion := range []int{1, 3} {
			path := filepath.Join(r.cell.Directory, fmt.Sprintf("%s-%d.jsonl", cluster.name, firstVersion))
			r.runCommand("export", "--server", r.members[0].URL, "--cluster", cluster.name, "--from", fmt.Sprint(firstVersion), path)
			command := exec.CommandContext(r.newContext(progressTimeout), r.nextBinary, "check", "--all", "--output", "json", path)
			var errorOutput strings.Builder
			command.Stderr = &errorOutput
			output, err := command.Output()
			require.Contains(r, []int{0, 1, 3}, command.ProcessState.ExitCode(), "check %s: %v: %s", path, err, &errorOutput)
			var verdicts []api.Verdict
			for line := range bytes.Lines(output) {
				verdicts = append(verdicts, api.Verdict{})
				require.NoError(r, json.Unmarshal(line, &verdicts[len(verdicts)-1]))
			}
			assert.Equal(r, stored[cluster.name].Verdicts[firstVersion-1:], verdicts, "export of %s from version %d", cluster.name, firstVersion)
		}
	}
}

// compareFrozenCharges requires that a probe finds the same charges after the migration as on release 0.1.0.
func (r *run) compareFrozenCharges(clusters []*scriptedCluster, records map[string]clusterRecord) {
	listCharges := func(cluster string, version int64) (charges []string) {
		for _, alert := range records[cluster].Alerts {
			for _, evidence := range alert.Evidence {
				if alert.Version != version || evidence.Rule != api.RuleCounterOvercommit {
					continue
				}
				charges = append(charges, fmt.Sprint("used ", evidence.Counter.Used))
				for _, holder := range evidence.Holders {
					charges = append(charges, fmt.Sprintf("%s holds %d since version %d", holder.Claim, holder.Charge, holder.Version))
				}
			}
		}
		return charges
	}
	for _, cluster := range clusters {
		if cluster.hasProbe {
			probeVersion := cluster.reference.lastVersions[afterCheckpoint]
			expected := listCharges(cluster.reference.name, probeVersion)
			require.NotEmpty(r, expected, "charges of %s", cluster.reference.name)
			assert.ElementsMatch(r, expected, listCharges(cluster.name, probeVersion), "charges of %s", cluster.name)
		}
	}
}

// requireNoDivergence compares the findings, which each of nodes takes from its own ledger, and looks for disputes.
func (r *run) requireNoDivergence(clusters []*scriptedCluster, nodes []*localcell.Node) {
	for _, cluster := range clusters {
		var expected []api.Finding
		for index, node := range nodes {
			actual := retryRead(r, func(ctx context.Context) ([]api.Finding, error) { return node.Client.Findings(ctx, cluster.name) })
			if index == 0 {
				expected = actual
			}
			require.Equal(r, expected, actual, "findings of %s on %s", cluster.name, node.URL)
		}
	}
	r.waitUntilHealthy()
	for _, node := range nodes {
		for _, status := range r.getStatus(node).Clusters {
			require.Empty(r, status.DisputedWindows, "disputed windows of %s on %s", status.Cluster, node.URL)
			require.False(r, status.EvaluationFailed, "evaluation of %s failed on %s", status.Cluster, node.URL)
		}
	}
	require.Zero(r, r.countLogMessages(digestMismatchMessage), "digest mismatches")
}
