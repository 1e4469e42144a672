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
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/test/model"
)

// cellMachine sends the actions of two clusters through a network that reorders, duplicates and loses them,
// to the model and to replicas that differ in shard count, storage and checkpoint points.
type cellMachine struct {
	sources             []*source
	inFlight, delivered []action.Action
	chains              map[string]*model.Chain
	replicas            []*replica
	inputCount          int64
	// transcript lists every input, for failure messages.
	transcript strings.Builder
}

func (m *cellMachine) drawSource(t *rapid.T) *source {
	return m.sources[rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "source_index")]
}

func (m *cellMachine) commitActions(t *rapid.T) {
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
func (m *cellMachine) deliverActions(t *rapid.T) {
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

// injectSourceFault loses an action, or delivers a wrong heartbeat or an action that the source's chain does not contain.
// Depending on its version, that one is a conflicting duplicate or has a skipped version.
func (m *cellMachine) injectSourceFault(t *rapid.T) {
	source := m.drawSource(t)
	switch {
	case rarelyTrue.Draw(t, "is_loss") && len(m.inFlight) > 0:
		m.inFlight = m.inFlight[1:]
	case rarelyTrue.Draw(t, "is_heartbeat"):
		version := rapid.Int64Range(0, source.lastVersion+3).Draw(t, "version")
		m.applyArrivals(t, []action.Action{{Cluster: source.cluster, Version: version, Body: &action.Heartbeat{}}})
	case source.lastVersion > 0:
		version := rapid.Int64Range(1, source.lastVersion).Draw(t, "version")
		prevVersion := max(0, version-rapid.Int64Range(1, 3).Draw(t, "version_step"))
		body := drawBodyOfKind(t, action.KindAllocate)
		m.applyArrivals(t, []action.Action{{Cluster: source.cluster, Version: version, PrevVersion: prevVersion, Body: body}})
	}
}

func (m *cellMachine) declareGapLost(t *rapid.T) {
	name := m.drawSource(t).cluster
	chain := m.chains[name]
	if !chain.HasWaitingAction() {
		t.Skip("no gap")
	}
	timeout := &cluster.GapTimeout{Cluster: name, ChainEnd: chain.End(), TimeoutCount: chain.TimeOutGap()}
	fmt.Fprintf(&m.transcript, "# gap timeout %+v\n", timeout)
	m.appendInput(t, &cluster.Input{GapTimeout: timeout})
}

// applyArrivals spreads arrivals over several log entries.
func (m *cellMachine) applyArrivals(t *rapid.T, arrivals []action.Action) {
	for _, actions := range drawSplit(t, arrivals) {
		m.transcript.WriteString("# entry\n")
		for index := range actions {
			m.chains[actions[index].Cluster].Receive(&actions[index])
			m.transcript.Write(action.AppendJSON(nil, &actions[index]))
		}
		m.appendInput(t, clustertest.NewInput(time.Time{}, actions...))
	}
}

// appendInput gives the replicas input, which the model has received.
func (m *cellMachine) appendInput(t *rapid.T, input *cluster.Input) {
	for _, chain := range m.chains {
		chain.ReleaseSnapshots()
		chain.Evaluate()
	}
	m.inputCount++
	input.Time = time.UnixMilli(1_800_000_000_000 + m.inputCount)
	expected := m.replicas[0].appendInput(t, input)
	for _, other := range m.replicas[1:] {
		require.Equal(t, expected, other.appendInput(t, input), "the results of two replicas differ:\n%s", &m.transcript)
	}
}

func (m *cellMachine) drawReplica(t *rapid.T) *replica {
	return m.replicas[rapid.IntRange(0, len(m.replicas)-1).Draw(t, "replica_index")]
}

func (m *cellMachine) compareWithModel(t *rapid.T) {
	replica := m.drawReplica(t)
	for _, source := range m.sources {
		chain := m.chains[source.cluster]
		require.Equal(t, chain.Verdicts(), replica.readVerdicts(t, source.cluster), "verdicts after:\n%s", &m.transcript)

		from := rapid.Int64Range(1, source.lastVersion+1).Draw(t, "window_from")
		to := from + rapid.Int64Range(0, 6).Draw(t, "window_length")
		window, err := replica.store.Window(source.cluster, from, to)
		require.NoError(t, err)
		require.Equal(t, chain.EvaluateWindow(from, to), window, "window %d to %d of %s after:\n%s", from, to, source.cluster, &m.transcript)
	}
	for _, state := range replica.store.Clusters() {
		chain := m.chains[state.Cluster]
		require.Equal(t, chain.End(), state.End, "chain end after:\n%s", &m.transcript)
		require.ElementsMatch(t, chain.LostWindows(), state.LostWindows, "lost windows after:\n%s", &m.transcript)
		require.True(t, state.Gap || !chain.HasWaitingAction(), "no gap is reported after:\n%s", &m.transcript)
	}
}

func TestClustersMatchModel(t *testing.T) {
	t.Parallel()
	counts, outcomeCounts := ruleCounts{}, map[api.Outcome]int{}
	rapid.Check(t, func(t *rapid.T) {
		machine := &cellMachine{chains: map[string]*model.Chain{}}
		for _, name := range []string{"eu-1", "eu-10"} {
			machine.sources = append(machine.sources, drawSource(t, name))
			machine.chains[name] = model.NewChain(model.PricingFrozen)
		}
		stepActionCount := rapid.SampledFrom([]int{0, 2, 5}).Draw(t, "step_action_count")
		for _, shardCount := range shardCounts {
			added := &replica{fileSystem: vfs.NewMem(), stepActionCount: stepActionCount, usesPebble: rarelyTrue.Draw(t, "uses_pebble")}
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
	counts.requireRules(t, listBasicRules())
	t.Logf("verdicts: %v", outcomeCounts)
	require.Positive(t, outcomeCounts[api.OutcomeUnchecked])
}
