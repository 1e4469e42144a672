package cluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/chain/chaintest"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// The cluster "bulk" has enough actions to seal blocks of digests.
var protocolNames = []string{"a", "b", "bulk"}

// protocolModel is a cell whose log is a slice. The reference evaluates each entry at once and never restarts. The
// nodes evaluate, publish, write checkpoints, crash and reload at random, and must compute the same steps.
type protocolModel struct {
	t         *rapid.T
	random    *rand.Rand
	now       time.Time
	reference *clustertest.Cell
	// steps has the reference's results by name, and stepVerdicts stores them one by one.
	steps        map[string][]*cluster.Result
	stepVerdicts *verdict.Store

	nodes []*protocolNode
	// published and verdicts are the state of the control log.
	published map[string]cluster.Position
	verdicts  *verdict.Store
	// expectedVersions has the acknowledged versions by epoch, since the last deletion.
	expectedVersions map[string]map[int64]bool
	bulkEnd          int64
	transferCount    uint64
	eventCounts      map[string]int
}

type protocolNode struct {
	fs       vfs.FS
	options  cluster.Options
	clusters map[string]*cluster.Cluster
	// unpublished has the results since each cluster was loaded.
	unpublished map[string][]cluster.Result
	frozen      map[string]*cluster.Frozen
	// files and directory are the newest durable checkpoint.
	files           map[string][]byte
	directory       string
	checkpointCount int
}

func openVerdicts(t require.TestingT) *verdict.Store {
	store, err := verdict.Open("", verdict.Options{})
	require.NoError(t, err)
	return store
}

func newProtocolModel(t *rapid.T, eventCounts map[string]int) *protocolModel {
	options := cluster.Options{MinDigestCount: -1, StepActionCount: rapid.SampledFrom([]int{3, 1, 0}).Draw(t, "stepActionCount")}
	m := &protocolModel{
		t: t, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1)), now: startTime, reference: clustertest.NewCell(options),
		steps: map[string][]*cluster.Result{}, stepVerdicts: openVerdicts(t), published: map[string]cluster.Position{}, verdicts: openVerdicts(t),
		expectedVersions: map[string]map[int64]bool{}, eventCounts: eventCounts,
	}
	for _, name := range protocolNames {
		m.reference.Clusters[name] = cluster.New(name, nil, m.reference.Options)
	}
	for range 2 {
		n := &protocolNode{fs: vfs.NewMem(), options: options, files: map[string][]byte{}}
		m.restartNode(n)
		m.nodes = append(m.nodes, n)
	}
	return m
}

func (m *protocolModel) appendInput(input *cluster.Input) {
	m.now = m.now.Add(time.Duration(m.random.IntN(12)-1) * time.Second)
	input.Time = m.now
	results, err := m.reference.Append(input)
	require.NoError(m.t, err)
	for _, result := range results {
		m.steps[result.Name] = append(m.steps[result.Name], result)
		m.storeResult(m.stepVerdicts, result)
		if change := result.Outcome.Lifecycle; change != nil && change.Kind == cluster.Delete {
			maps.DeleteFunc(m.expectedVersions, func(epoch string, _ map[int64]bool) bool { return action.SelectsCluster(change.Name, epoch) })
			m.eventCounts["deletion"]++
		}
	}
}

func (m *protocolModel) storeResult(store *verdict.Store, result *cluster.Result) {
	decoded, err := cluster.DecodeResult(result.Encode())
	require.NoError(m.t, err)
	_, err = store.Apply(decoded, startTime)
	require.NoError(m.t, err)
}

func (m *protocolModel) appendActions(actions ...action.Action) {
	actions = slices.Clone(actions)
	for index := range actions {
		next := &actions[index]
		// After a deletion the source continues in later epochs. Some of its actions still name a deleted one.
		if name, number := action.SplitEpoch(next.Cluster); m.random.IntN(10) > 0 {
			if deleted := m.reference.Clusters[name].State().DeletedEpoch; deleted > 0 {
				next.Cluster = fmt.Sprint(name, "@", deleted+number)
			}
		}
		name, number := action.SplitEpoch(next.Cluster)
		if state := m.reference.Clusters[name].State(); !next.IsHeartbeat() && !state.IsFenced && number > state.DeletedEpoch {
			if m.expectedVersions[next.Cluster] == nil {
				m.expectedVersions[next.Cluster] = map[int64]bool{}
			}
			m.expectedVersions[next.Cluster][next.Version] = true
		}
	}
	input := clustertest.NewInput(m.now, actions...)
	for index := range input.Batches {
		input.Batches[index].LedgerBudget = []int64{1, 1500, 0}[min(m.random.IntN(12), 2)]
	}
	m.appendInput(input)
}

func (m *protocolModel) timeOutGaps() {
	for _, state := range m.stepVerdicts.Clusters() {
		m.appendInput(&cluster.Input{GapTimeout: &cluster.GapTimeout{Cluster: state.Cluster, ChainEnd: state.End, TimeoutCount: state.TimeoutCount}})
	}
}

func (m *protocolModel) appendLifecycle(name string, kind cluster.LifecycleKind) {
	change := &cluster.Lifecycle{Kind: kind, Name: name, Generation: m.reference.Clusters[name].Ownership().Generation}
	if kind != cluster.Unfence {
		change.Generation++
	}
	m.appendInput(&cluster.Input{Lifecycle: change})
}

// appendOtherInput appends anything but the drawn arrivals.
func (m *protocolModel) appendOtherInput(name string) {
	switch event := m.random.IntN(40); {
	case event < 10:
		m.timeOutGaps()
	case event < 20:
		exception := config.Exception{Rule: api.RuleUnknownDevice, Reason: "test", Expires: m.now.Add(time.Minute)}
		evaluations := []*config.Evaluation{
			nil, {Exceptions: []config.Exception{exception}}, {RetiredClusters: []string{"b"}},
			{Rules: map[api.Rule]config.RuleSetting{api.RuleUnknownDevice: {Mode: config.ModeOff}}},
		}
		m.appendInput(&cluster.Input{Configure: &cluster.Configure{
			Revision: uint64(1 + m.random.IntN(len(m.reference.Log)+1)), Evaluation: evaluations[m.random.IntN(len(evaluations))],
			MaxLedgerBytes: []int64{0, 0, 0, 1, 1500}[m.random.IntN(5)],
		}})
	case event < 27:
		m.appendLifecycle(name, []cluster.LifecycleKind{cluster.Fence, cluster.Unfence, cluster.Unfence, cluster.Delete}[m.random.IntN(4)])
	case event < 39 && m.reference.Options.StepActionCount == 0:
		first := max(0, m.bulkEnd+m.random.Int64N(1000)-900)
		m.bulkEnd = max(m.bulkEnd, first+1200)
		m.appendActions(newSafeActions("bulk", first, 1200)...)
	case event == 39:
		// Most of the time for which digests are kept passes.
		for range 400 {
			m.now = m.now.Add(10 * time.Second)
			m.appendActions(newHeartbeat(name, 0))
		}
	}
}

func (m *protocolModel) restartNode(n *protocolNode) {
	blocks, err := cluster.OpenBlockStore(n.directory, kv.Options{FS: n.fs})
	require.NoError(m.t, err)
	n.options.Blocks = blocks
	n.clusters, n.unpublished, n.frozen = map[string]*cluster.Cluster{}, map[string][]cluster.Result{}, map[string]*cluster.Frozen{}
	for _, name := range protocolNames {
		m.reloadCluster(n, name)
	}
}

// reloadCluster loads the cluster's durable file on the live block store, with other local options.
func (m *protocolModel) reloadCluster(n *protocolNode, name string) {
	n.options.Ledger = ledger.Options{Shards: 1 + m.random.IntN(4)}
	n.options.SpillBytes = []int{0, 1, 3000}[m.random.IntN(3)]
	loaded := cluster.New(name, nil, n.options)
	if n.files[name] != nil {
		var err error
		loaded, err = cluster.Load(bytes.NewReader(n.files[name]), n.options)
		require.NoError(m.t, err)
	}
	n.replaceCluster(loaded)
}

func (n *protocolNode) replaceCluster(loaded *cluster.Cluster) {
	n.clusters[loaded.Name()] = loaded
	delete(n.unpublished, loaded.Name())
	delete(n.frozen, loaded.Name())
}

// copyFromPeer repairs a cluster. The peer must have published its steps, since the copy has no results.
func (m *protocolModel) copyFromPeer(n, peer *protocolNode, name string) {
	if peer.clusters[name].Position().Step > m.published[name].Step {
		return
	}
	var transfer bytes.Buffer
	require.NoError(m.t, freezeCluster(m.t, peer.clusters[name]).WriteTransfer(&transfer))
	m.transferCount++
	// The shift leaves room for the key spaces that later deletions start.
	loaded, err := cluster.LoadTransfer(&transfer, n.options, m.transferCount<<32)
	require.NoError(m.t, err)
	n.replaceCluster(loaded)
	m.eventCounts["repair"]++
}

// evaluate adds up to inputCount inputs, and calls RunSteps up to callCount times.
func (m *protocolModel) evaluate(n *protocolNode, name string, inputCount, callCount int) {
	target := n.clusters[name]
	for index := target.AddedIndex(); inputCount > 0 && index < uint64(len(m.reference.Log)); index++ {
		if share := m.reference.Log[index].Select(name); share != nil {
			decoded, err := share.Decode()
			require.NoError(m.t, err)
			target.AddInput(index+1, decoded)
			inputCount--
		}
	}
	for ; callCount > 0 && target.HasWork(); callCount-- {
		results, err := target.RunSteps([]int{0, 0, 2000, 1 << 20}[m.random.IntN(4)])
		require.NoError(m.t, err)
		for _, actual := range results {
			expected := m.steps[name][actual.To.Step-1]
			if !bytes.Equal(expected.Encode(), actual.Encode()) {
				require.Failf(m.t, "a node's step differs from the reference", "expected %+v\nactual %+v", *expected, actual)
			}
		}
		n.unpublished[name] = append(n.unpublished[name], results...)
	}
}

// publish commits the node's next results, if it has those that follow the published position.
func (m *protocolModel) publish(n *protocolNode, name string) (isPublished bool) {
	results := slices.DeleteFunc(n.unpublished[name], func(result cluster.Result) bool { return result.To.Step <= m.published[name].Step })
	if n.unpublished[name] = results; len(results) == 0 {
		return false
	}
	merged, _ := cluster.MergeResults(results, []int{0, 1000, math.MaxInt}[m.random.IntN(3)])
	require.Equal(m.t, m.published[name], merged.From, "published steps are contiguous")
	m.published[name] = merged.To
	m.storeResult(m.verdicts, &merged)
	return true
}

// writeCheckpoint makes the frozen files that are published durable, with the block store as it is now.
func (m *protocolModel) writeCheckpoint(n *protocolNode) {
	checkpoint, err := n.options.Blocks.Freeze()
	require.NoError(m.t, err)
	n.checkpointCount++
	n.directory = fmt.Sprint("checkpoint-", n.checkpointCount)
	require.NoError(m.t, checkpoint.WriteTo(n.directory))
	for _, name := range protocolNames {
		if frozen := n.frozen[name]; frozen != nil && frozen.Position.Step <= m.published[name].Step {
			n.files[name] = writeFile(m.t, frozen)
			require.NoError(m.t, frozen.ReleaseBlocks())
			delete(n.frozen, name)
			m.eventCounts["file"]++
		}
	}
}

func (m *protocolModel) runRandomEvent() {
	nodeIndex, name := m.random.IntN(2), protocolNames[m.random.IntN(len(protocolNames))]
	switch n, event := m.nodes[nodeIndex], m.random.IntN(100); {
	case event < 4:
		m.appendOtherInput(name)
	case event < 45:
		m.evaluate(n, name, []int{1, 3, 500}[m.random.IntN(3)], 1+m.random.IntN(6))
	case event < 70:
		m.publish(n, name)
	case event < 82:
		n.frozen[name] = freezeCluster(m.t, n.clusters[name])
	case event < 92:
		m.writeCheckpoint(n)
	case event < 96:
		m.reloadCluster(n, name)
	case event < 98:
		m.copyFromPeer(n, m.nodes[1-nodeIndex], name)
	default:
		m.restartNode(n)
	}
}

// finish ends every gap with two timeouts, and lets every node catch up.
func (m *protocolModel) finish() {
	for _, name := range protocolNames {
		m.appendLifecycle(name, cluster.Unfence)
	}
	m.timeOutGaps()
	m.timeOutGaps()
	for _, n := range m.nodes {
		for _, name := range protocolNames {
			m.evaluate(n, name, math.MaxInt, math.MaxInt)
			for m.publish(n, name) {
				m.eventCounts["final result"]++
			}
			n.frozen[name] = freezeCluster(m.t, n.clusters[name])
		}
		m.writeCheckpoint(n)
	}
}

func readVerdictLines(t require.TestingT, store *verdict.Store, name string) string {
	var text strings.Builder
	require.NoError(t, store.ScanVerdicts(name, 1, math.MaxInt64, func(lines []byte) error {
		text.Write(lines)
		return nil
	}))
	return text.String()
}

func (m *protocolModel) requireOneVerdictForEachAction() {
	for name, versions := range m.expectedVersions {
		lines := readVerdictLines(m.t, m.verdicts, name)
		require.Equal(m.t, readVerdictLines(m.t, m.stepVerdicts, name), lines, "merging results changes no verdict")
		var actual []int64
		for line := range strings.Lines(lines) {
			_, version, err := action.ParseID(strings.Split(line, `"`)[3])
			require.NoError(m.t, err)
			actual = append(actual, version)
		}
		require.Equal(m.t, slices.Sorted(maps.Keys(versions)), actual, "verdicts of %s", name)
	}
	for _, expected := range m.stepVerdicts.Clusters() {
		actual, _ := m.verdicts.FindCluster(expected.Cluster)
		// The status lists the newest faults, whose order within a result is by version.
		actual.SourceFaults = expected.SourceFaults
		require.Equal(m.t, expected, actual)
	}
}

func (m *protocolModel) requireDistinctAlertIDs() {
	isListed := map[string]bool{}
	_, err := m.verdicts.ScanAlerts(api.AlertQuery{}, func(_ uint64, line []byte) error {
		var alert api.Alert
		require.NoError(m.t, json.Unmarshal(line, &alert))
		require.False(m.t, isListed[alert.ID], "alert %s is repeated", alert.ID)
		isListed[alert.ID] = true
		return nil
	})
	require.NoError(m.t, err)
}

func (m *protocolModel) requireNoLeakedActions() {
	for _, n := range m.nodes {
		keys, err := n.options.Blocks.ListKeys()
		require.NoError(m.t, err)
		for _, key := range keys {
			_, table, _ := strings.Cut(key, "\x00")
			require.NotContains(m.t, "wp", table[:1], "no action waits, but the store has key %q", key)
		}
	}
}

func TestNodesAgreeThroughCrashesAndReloads(t *testing.T) {
	eventCounts := map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		m := newProtocolModel(t, eventCounts)
		for _, batch := range chaintest.DrawBatches(t, chaintest.DrawArrivals(t, "a", "a@2", "b")) {
			m.appendActions(batch...)
			for range m.random.IntN(20) {
				m.runRandomEvent()
			}
		}
		m.finish()
		m.requireOneVerdictForEachAction()
		m.requireDistinctAlertIDs()
		m.requireNoLeakedActions()
	})
	t.Log(eventCounts)
	require.Len(t, eventCounts, 4)
}
