package cluster_test

import (
	"bytes"
	"log/slog"
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

var (
	newSafeAction   = chaintest.NewSafeAction
	newViolation    = chaintest.NewViolation
	newSnapshotPart = chaintest.NewSnapshotPart
	newHeartbeat    = chaintest.NewHeartbeat

	startTime = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
)

// testCluster is the cluster "a" with its log.
type testCluster struct {
	*cluster.Cluster
	t       require.TestingT
	options cluster.Options
	now     time.Time
}

func newTestCluster(t require.TestingT, options cluster.Options) *testCluster {
	options.Logger = slog.New(slog.DiscardHandler)
	options = clustertest.NewCell(options).Options
	return &testCluster{cluster.New("a", nil, options), t, options, startTime}
}

// runInput returns the result of each step of input.
func (c *testCluster) runInput(input *cluster.DecodedInput) (results []cluster.Result) {
	input.Time = c.now
	c.AddInput(c.AddedIndex()+1, input)
	for c.HasWork() {
		steps, err := c.RunSteps(math.MaxInt)
		require.NoError(c.t, err)
		results = append(results, steps...)
	}
	return results
}

// apply returns the merged outcome of input.
func (c *testCluster) apply(input cluster.Input, actions ...action.Action) cluster.Outcome {
	results := c.runInput(&cluster.DecodedInput{Input: input, Groups: clustertest.GroupActions(actions)})
	merged, count := cluster.MergeResults(results, math.MaxInt)
	require.Len(c.t, results, count)
	return merged.Outcome
}

func (c *testCluster) applyActions(actions ...action.Action) []cluster.EpochOutcome {
	return c.apply(cluster.Input{}, actions...).Epochs
}

func (c *testCluster) applyConfigure(configure cluster.Configure) []cluster.EpochOutcome {
	configure.Revision = c.AddedIndex() + 1
	return c.apply(cluster.Input{Configure: &configure}).Epochs
}

func (c *testCluster) applyTimeout(name string, chainEnd, timeoutCount int64) []cluster.EpochOutcome {
	return c.apply(cluster.Input{GapTimeout: &cluster.GapTimeout{Cluster: name, ChainEnd: chainEnd, TimeoutCount: timeoutCount}}).Epochs
}

func (c *testCluster) applyLifecycle(kind cluster.LifecycleKind, generation uint64) cluster.Outcome {
	return c.apply(cluster.Input{Lifecycle: &cluster.Lifecycle{Kind: kind, Name: "a", Generation: generation}})
}

func writeFile(t require.TestingT, frozen *cluster.Frozen) []byte {
	var file bytes.Buffer
	size, err := frozen.WriteTo(&file)
	require.NoError(t, err)
	require.EqualValues(t, file.Len(), size)
	return file.Bytes()
}

func freezeCluster(t require.TestingT, source *cluster.Cluster) *cluster.Frozen {
	frozen, err := source.Freeze()
	require.NoError(t, err)
	return frozen
}

func (c *testCluster) reload() {
	loaded, err := cluster.Load(bytes.NewReader(writeFile(c.t, freezeCluster(c.t, c.Cluster))), c.options)
	require.NoError(c.t, err)
	c.Cluster = loaded
}

func (c *testCluster) listKeys() []string {
	keys, err := c.options.Blocks.ListKeys()
	require.NoError(c.t, err)
	return keys
}

func newAction(name string, version int64, body action.Body) action.Action {
	return action.Action{Cluster: name, Version: version, PrevVersion: version - 1, Body: body}
}

func newSnapshot(name string, prevVersion, version int64, objects ...action.Body) action.Action {
	return action.Action{Cluster: name, Version: version, PrevVersion: prevVersion, Body: &action.Snapshot{Parts: 1, Objects: objects}}
}

// newSafeActions returns a chain of count actions after prevVersion.
func newSafeActions(name string, prevVersion int64, count int) (actions []action.Action) {
	for version := prevVersion; len(actions) < count; version++ {
		actions = append(actions, newSafeAction(name, version, version+1))
	}
	return actions
}
