package model_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/test/model"
)

// evaluatorMachine sends the actions of two clusters through a network that reorders, duplicates and loses them,
// to the model and to replicas that differ in shard count, batch boundaries, storage and checkpoint points.
type evaluatorMachine struct {
	sources             []*source
	inFlight, delivered []action.Action
	chains              map[string]*model.Chain
	replicas            []*replica
	cutNumber           uint64
	// transcript lists the input of every cut, for failure messages.
	transcript strings.Builder
}

func (m *evaluatorMachine) drawSource(t *rapid.T) *source {
	return m.sources[rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "source_index")]
}

func (m *evaluatorMachine) commitActions(t *rapid.T) {
	source := m.drawSource(t)
	for range rapid.IntRange(1, 8).Draw(t, "action_count") {
		next := *source.drawAction(t)
		snapshot, isSnapshot := next.Body.(*action.Snapshot)
		if !isSnapshot {
			m.inFlight = append(m.inFlight, next)
			continue
		}
		if rapid.Bool().Draw(t, "gives_up_history") {
			next.PrevVersion = rapid.Int64Range(0, next.PrevVersion).Draw(t, "prev_version")
		}
		parts := drawSplit(t, snapshot.Objects)
		for partIndex, objects := range parts {
			next.Body = &action.Snapshot{Part: partIndex, Parts: len(parts), Objects: objects}
			m.inFlight = append(m.inFlight, next)
		}
	}
	if rarelyTrue.Draw(t, "sends_heartbeat") {
		m.inFlight = append(m.inFlight, action.Action{Cluster: source.cluster, Version: source.lastVersion, Body: &action.Heartbeat{}})
	}
}

// drawSplit splits list into 1 to 3 consecutive parts, which may be empty.
func drawSplit[Element any](t *rapid.T, list []Element) [][]Element {
	var parts [][]Element
	for range rapid.IntRange(0, 2).Draw(t, "split_count") {
		length := rapid.IntRange(0, len(list)).Draw(t, "part_length")
		parts, list = append(parts, list[:length:length]), list[length:]
	}
	return append(parts, list)
}

// deliverActions delivers most of what is in flight, in any order, together with some duplicates.
func (m *evaluatorMachine) deliverActions(t *rapid.T) {
	shuffled := rapid.Permutation(m.inFlight).Draw(t, "arrival_order")
	delayedCount := rapid.IntRange(0, min(2, len(shuffled))).Draw(t, "delayed_count")
	m.inFlight = slices.Clone(shuffled[:delayedCount])
	arrivals := shuffled[delayedCount:]
	m.delivered = append(m.delivered, arrivals...)
	if len(m.delivered) > 0 {
		arrivals = append(arrivals, listOf(rapid.SampledFrom(m.delivered), 3).Draw(t, "duplicates")...)
	}
	m.applyArrivals(t, arrivals)
}

// injectSourceFault loses an action, or delivers one that the source's chain does not contain. Depending on its
// version, that one is a conflicting duplicate or has a skipped version.
func (m *evaluatorMachine) injectSourceFault(t *rapid.T) {
	source := m.drawSource(t)
	if rarelyTrue.Draw(t, "is_loss") && len(m.inFlight) > 0 {
		m.inFlight = m.inFlight[1:]
	} else if source.lastVersion > 0 {
		version := rapid.Int64Range(1, source.lastVersion).Draw(t, "version")
		prevVersion := max(0, version-rapid.Int64Range(1, 3).Draw(t, "version_step"))
		body := drawBodyOfKind(t, action.KindAllocate)
		m.applyArrivals(t, []action.Action{{Cluster: source.cluster, Version: version, PrevVersion: prevVersion, Body: body}})
	}
}

func (m *evaluatorMachine) declareGapLost(t *rapid.T) {
	cluster := m.drawSource(t).cluster
	chain := m.chains[cluster]
	if !chain.HasWaitingAction() {
		t.Skip("no gap")
	}
	timeoutCount := chain.TimeOutGap()
	m.evaluateCut(t, evaluator.Cut{DeclareLost: []evaluator.Gap{{Cluster: cluster, ChainEnd: chain.End(), TimeoutCount: timeoutCount}}}, nil)
}

// applyArrivals spreads arrivals over several cuts and grants the snapshot barrier only after the last, as a
// node does for actions that were all acknowledged. No snapshot among them may overtake any of them.
func (m *evaluatorMachine) applyArrivals(t *rapid.T, arrivals []action.Action) {
	for _, part := range drawSplit(t, arrivals) {
		m.evaluateCut(t, evaluator.Cut{}, part)
	}
	for _, chain := range m.chains {
		chain.ReleaseSnapshots()
	}
	m.evaluateCut(t, evaluator.Cut{SnapshotBarrier: m.cutNumber}, nil)
}

// evaluateCut gives actions to the model and to the replicas, followed by the empty cuts that the replicas ask for.
func (m *evaluatorMachine) evaluateCut(t *rapid.T, cut evaluator.Cut, actions []action.Action) {
	for index := range actions {
		m.chains[actions[index].Cluster].Receive(&actions[index])
	}
	for _, chain := range m.chains {
		chain.Evaluate()
	}
	for result := m.applyCut(t, cut, actions); result.NeedsCut; result = m.applyCut(t, evaluator.Cut{}, nil) {
		require.Less(t, m.cutNumber, uint64(100_000), "the evaluator keeps asking for cuts")
	}
}

func (m *evaluatorMachine) applyCut(t *rapid.T, cut evaluator.Cut, actions []action.Action) *evaluator.Result {
	m.cutNumber++
	cut.Number, cut.Time = m.cutNumber, time.UnixMilli(1_800_000_000_000+int64(m.cutNumber))
	fmt.Fprintf(&m.transcript, "# cut %d, barrier %d, lost %v\n", cut.Number, cut.SnapshotBarrier, cut.DeclareLost)
	for index := range actions {
		m.transcript.Write(action.AppendJSON(nil, &actions[index]))
	}
	cut.Batches = [][]action.Action{actions}
	result, expected := m.replicas[0].applyCut(t, cut)
	for _, other := range m.replicas[1:] {
		cut.Batches = drawSplit(t, actions)
		_, actual := other.applyCut(t, cut)
		require.Equal(t, expected, actual, "the encoded results of two replicas differ:\n%s", &m.transcript)
	}
	return result
}

func (m *evaluatorMachine) drawReplica(t *rapid.T) *replica {
	return m.replicas[rapid.IntRange(0, len(m.replicas)-1).Draw(t, "replica_index")]
}

func (m *evaluatorMachine) compareWithModel(t *rapid.T) {
	replica := m.drawReplica(t)
	for _, source := range m.sources {
		chain := m.chains[source.cluster]
		require.Equal(t, chain.Verdicts(), replica.readVerdicts(t, source.cluster), "verdicts after:\n%s", &m.transcript)

		from := rapid.Int64Range(1, source.lastVersion+1).Draw(t, "window_from")
		to := from + rapid.Int64Range(0, 6).Draw(t, "window_length")
		window, err := replica.store.Window(source.cluster, from, to)
		require.NoError(t, err)
		require.Equal(t, chain.JudgeWindow(from, to), window, "window %d to %d of %s after:\n%s", from, to, source.cluster, &m.transcript)
	}
	for _, state := range replica.store.Clusters() {
		chain := m.chains[state.Cluster]
		require.Equal(t, chain.End(), state.End, "chain end after:\n%s", &m.transcript)
		require.ElementsMatch(t, chain.LostWindows(), state.LostWindows, "lost windows after:\n%s", &m.transcript)
		require.True(t, state.Gap || !chain.HasWaitingAction(), "no gap is reported after:\n%s", &m.transcript)
	}
}

func TestEvaluatorMatchesModel(t *testing.T) {
	counts, outcomeCounts := ruleCounts{}, map[api.Outcome]int{}
	rapid.Check(t, func(t *rapid.T) {
		machine := &evaluatorMachine{chains: map[string]*model.Chain{}}
		for _, cluster := range []string{"eu-1", "eu-10"} {
			machine.sources = append(machine.sources, drawSource(t, cluster))
			machine.chains[cluster] = model.NewChain(model.PricingFrozen)
		}
		budget := rapid.SampledFrom([]int{0, 2, 5}).Draw(t, "budget")
		for _, shardCount := range shardCounts {
			added := &replica{fileSystem: vfs.NewMem(), budget: budget, usesPebble: rarelyTrue.Draw(t, "uses_pebble")}
			added.openState(t, shardCount, "", "")
			defer added.closeState(t)
			machine.replicas = append(machine.replicas, added)
		}
		t.Repeat(map[string]func(*rapid.T){
			"":                   machine.compareWithModel,
			"commit":             machine.commitActions,
			"deliver":            machine.deliverActions,
			"commit and deliver": func(t *rapid.T) { machine.commitActions(t); machine.deliverActions(t) },
			"source fault":       machine.injectSourceFault,
			"gap timeout":        machine.declareGapLost,
			"restart":            func(t *rapid.T) { machine.drawReplica(t).restartFromCheckpoint(t) },
		})
		violationCount := 0
		for _, chain := range machine.chains {
			for _, expected := range chain.Verdicts() {
				counts.addRules(expected.Rules)
				outcomeCounts[expected.Verdict]++
				violationCount += min(1, len(expected.Rules))
			}
		}
		feed := machine.replicas[0].readFeed(t)
		require.Equal(t, violationCount, strings.Count(feed, "\n"), "alert count")
		for _, other := range machine.replicas[1:] {
			require.Equal(t, feed, other.readFeed(t))
		}
	})
	counts.requireEveryRule(t)
	t.Logf("verdicts: %v", outcomeCounts)
	require.Positive(t, outcomeCounts[api.OutcomeUnchecked])
}
