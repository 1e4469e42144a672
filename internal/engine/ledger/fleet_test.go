package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// generateTrace returns the first actions of one simulated cluster with every bug, and the rules that each breaks.
func generateTrace(t testing.TB, actionCount int) (actions []*action.Action, expectedRules map[int64][]api.Rule) {
	configuration, err := simulator.NewConfig(simulator.PresetDemo)
	require.NoError(t, err)
	configuration.ClusterCount, configuration.NodeCount, configuration.TenantCount = 1, 30, 10
	configuration.Bugs, configuration.SnapshotRate, configuration.LossRate = simulator.NewBugRates(0.002), 0.0005, 0
	fleet, err := simulator.NewFleet(configuration)
	require.NoError(t, err)
	expectedRules = map[int64][]api.Rule{}
	for range actionCount {
		commit := takeCommit(fleet.Clusters[0])
		if actions = append(actions, &commit.Action); commit.Rules != nil {
			expectedRules[commit.Action.Version] = commit.Rules
		}
	}
	return actions, expectedRules
}

// takeCommit returns a cluster's next commit, with the parts of a snapshot merged.
func takeCommit(cluster *simulator.Cluster) simulator.Commit {
	commit := cluster.Next(0)
	if first, isSnapshot := commit.Action.Body.(*action.Snapshot); isSnapshot {
		merged := &action.Snapshot{Parts: 1, Objects: append([]action.Body(nil), first.Objects...)}
		for range first.Parts - 1 {
			merged.Objects = append(merged.Objects, cluster.Next(0).Action.Body.(*action.Snapshot).Objects...)
		}
		commit.Action.Body = merged
	}
	return commit
}

func encodeCheckpoint(t testing.TB, frozen *Frozen) []byte {
	var buffer bytes.Buffer
	byteCount, err := frozen.WriteTo(&buffer)
	require.NoError(t, err)
	require.EqualValues(t, buffer.Len(), byteCount)
	return buffer.Bytes()
}

func reloadLedger(t testing.TB, frozen *Frozen, options Options) *Ledger {
	cluster := frozen.cluster
	loaded, err := Load(bytes.NewReader(encodeCheckpoint(t, frozen)), cluster, options)
	require.NoError(t, err)
	return loaded
}

func collectRules(alerts []api.Alert) map[int64][]api.Rule {
	rules := map[int64][]api.Rule{}
	for _, alert := range alerts {
		rules[alert.Version] = alert.Rules
	}
	return rules
}

func TestAlertsDoNotDependOnShardsBatchesOrCheckpoints(t *testing.T) {
	actions, expectedRules := generateTrace(t, 40_000)
	reference := New(actions[0].Cluster, Options{Shards: 1})
	expected := reference.Apply(actions, time.Time{}).Alerts
	require.Equal(t, expectedRules, collectRules(expected))
	require.Greater(t, len(expected), 100)

	random := rand.New(rand.NewPCG(1, 2))
	drawOptions := func() Options { return Options{Shards: 1 << random.IntN(5), ParallelBatchSize: 1 + random.IntN(200)} }
	for _, checkpointProbability := range []float64{0, 0.02, 0.3} {
		varied := New(actions[0].Cluster, Options{Shards: 16, ParallelBatchSize: 1})
		var actual []api.Alert
		for rest := actions; len(rest) > 0; {
			count := min(len(rest), 1+random.IntN(1<<random.IntN(14)))
			actual, rest = append(actual, varied.Apply(rest[:count], time.Time{}).Alerts...), rest[count:]
			if random.Float64() < checkpointProbability {
				varied = reloadLedger(t, varied.Freeze(), drawOptions())
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, reference.Findings(), varied.Findings())
	}
}

func TestFrozenViewIsWrittenWhileTheLedgerChanges(t *testing.T) {
	actions, _ := generateTrace(t, 20_000)
	live := New(actions[0].Cluster, Options{ParallelBatchSize: 1})
	for start := 0; start < len(actions); start += 5000 {
		frozen, writtenLater, batch := live.Freeze(), live.Freeze(), actions[start:start+5000]
		expected := make(chan []api.Alert)
		go func() { expected <- live.Apply(batch, time.Time{}).Alerts }()
		loadedDuring := reloadLedger(t, frozen, Options{})
		expectedAlerts := <-expected
		require.Equal(t, expectedAlerts, loadedDuring.Apply(batch, time.Time{}).Alerts)
		require.Equal(t, expectedAlerts, reloadLedger(t, writtenLater, Options{}).Apply(batch, time.Time{}).Alerts)
	}
}

func TestPanicInAWorkerReachesTheCaller(t *testing.T) {
	// Validation refuses this name, so only a defect can pass it on. The tenant ledger cannot store it.
	invalid := &action.Allocate{Claim: "c1", Namespace: "batch", Devices: []action.Entry{{Pool: "gpu", Device: strings.Repeat("x", 1<<16)}}}
	valid := &action.Unbind{Pod: "p1"}
	for name, bodies := range map[string][]action.Body{"beside the router": {invalid, valid, valid}, "last segment": {valid, invalid}} {
		t.Run(name, func(t *testing.T) {
			defer func() { require.Contains(t, fmt.Sprint(recover()), "key is longer than 65535 bytes") }()
			New(scriptCluster, Options{ParallelBatchSize: 1}).Apply(wrapBodies(bodies...), time.Time{})
		})
	}
}

func TestOnlyALargeBatchHasAWorkerForEachShard(t *testing.T) {
	sharded, workers := New(scriptCluster, Options{Shards: 3, ParallelBatchSize: 2}), new(workspace)
	for actionCount, expected := range map[int]int{1: 1, 2: 3} {
		bodies := slices.Repeat([]action.Body{&action.Unbind{Pod: "p1"}}, actionCount)
		sharded.applyActions(workers, renumberActions(sharded, wrapBodies(bodies...)), new(Output))
		require.Len(t, workers.owners, expected)
	}
}

func TestParallelBatchLeavesNoSerialRemainder(t *testing.T) {
	sharded := New(scriptCluster, Options{})
	for actionCount, expected := range map[int]int{
		defaultParallelBatchSize - 1:                 inlineChunkSize,
		defaultParallelBatchSize:                     defaultParallelBatchSize,
		parallelChunkSize + 1:                        parallelChunkSize + 1,
		parallelChunkSize + defaultParallelBatchSize: parallelChunkSize,
	} {
		actions := slices.Repeat(wrapBodies(&action.Unbind{Pod: "p1"}), actionCount)
		require.Len(t, sharded.selectBatch(actions), expected)
	}
}
