package model_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/test/model"
)

// conditionMachine applies one history to the model and to two ledgers. After each action it compares the verdict, the
// findings, and the conditions that incidents would still wait for. The second ledger has several shards and is
// restored from checkpoints, and must give the same output as the first.
type conditionMachine struct {
	history             []*action.Action
	now                 time.Time
	model               *model.Ledger
	reference, restored *ledger.Ledger
	// namedRules has the rule of each condition that an alert or activation has named and that has not been cleared.
	namedRules map[api.ConditionKey]api.Rule
	ruleCounts ruleCounts
}

func (m *conditionMachine) commitAction(t require.TestingT, next *action.Action) {
	m.history = append(m.history, next)
	require.NoError(t, next.Normalize())
	expected := m.model.Apply(next)
	m.ruleCounts.addRules(expected)
	var actual []api.Rule
	output := m.applyActions(t, next)
	for _, alert := range output.Alerts {
		requireCompleteAlert(t, next, alert)
		actual = append(actual, alert.Rules...)
	}
	require.Equal(t, expected, actual, "rules of %s", next.ID())
	require.Equal(t, len(expected) == 0 && m.model.IsUnchecked(), len(output.Unchecked) > 0, "whether %s is unchecked", next.ID())
}

func (m *conditionMachine) advanceClock(t *rapid.T) {
	m.now = m.now.Add(rapid.SampledFrom([]time.Duration{time.Minute, 4 * time.Minute}).Draw(t, "duration"))
	m.model.AdvanceClock(m.now)
	m.applyActions(t)
}

func (m *conditionMachine) applyActions(t require.TestingT, actions ...*action.Action) ledger.Output {
	output := m.reference.Apply(actions, m.now)
	requireSameJSON(t, []ledger.Output{output}, []ledger.Output{m.restored.Apply(actions, m.now)})
	for _, cleared := range output.Cleared {
		require.False(t, m.model.IsUncovered(m.namedRules[cleared.Key]), "an incident resolves during a coverage gap")
		delete(m.namedRules, cleared.Key)
	}
	for _, alert := range output.Alerts {
		m.nameConditions(alert.Evidence)
	}
	for _, activation := range output.Activations {
		m.nameConditions(activation.Evidence)
	}
	m.compareConditions(t, output.Cleared)
	return output
}

func (m *conditionMachine) nameConditions(evidence []api.Evidence) {
	for _, item := range evidence {
		if item.Condition != "" {
			m.namedRules[item.Condition] = rules.Find(item.Rule).GetConditionRule(&item.Subject).Name
		}
	}
}

func (m *conditionMachine) compareConditions(t require.TestingT, cleared []ledger.Cleared) {
	active, expected, actual := map[api.ConditionKey]bool{}, map[api.ConditionKey]api.Rule{}, map[api.ConditionKey]api.Rule{}
	for _, condition := range m.model.ListConditions() {
		key := rules.NewConditionKey(condition.Rule, condition.Subject)
		active[key] = true
		if rules.Find(condition.Rule).HasFindings() && !m.model.IsUncovered(condition.Rule) {
			expected[key] = condition.Rule
		}
	}
	findings := m.reference.Findings()
	for _, finding := range findings {
		require.NotEmpty(t, finding.Summary)
		if finding.Rule != api.FindingInventoryDrift {
			actual[rules.NewConditionKey(finding.Rule, finding.Subject)] = finding.Rule
		}
	}
	require.Equal(t, expected, actual, "the model has %+v", m.model.ListConditions())
	requireSameJSON(t, findings, m.restored.Findings())
	require.Equal(t, m.reference.CountBytes(), m.restored.CountBytes())

	for _, key := range slices.Sorted(maps.Keys(m.namedRules)) {
		require.True(t, active[key] || m.model.IsUncovered(m.namedRules[key]), "an incident of %s never resolves", m.namedRules[key])
	}
	for _, ended := range cleared {
		require.False(t, active[ended.Key], "an incident resolves while its condition holds")
	}
}

func (m *conditionMachine) restoreCheckpoint(t *rapid.T) {
	var checkpoint bytes.Buffer
	_, err := m.restored.Freeze().WriteTo(&checkpoint)
	require.NoError(t, err)
	m.restored, err = ledger.Load(&checkpoint, ledgerCluster, drawLedgerOptions(t, rapid.SampledFrom(shardCounts).Draw(t, "shard_count")))
	require.NoError(t, err)
	require.Empty(t, m.restored.Configure(nil, 0))
}

func newConditionMachine(t *rapid.T, counts ruleCounts) *conditionMachine {
	machine := &conditionMachine{
		now: time.Unix(1_800_000_000, 0), model: model.NewLedger(model.PricingFrozen),
		reference: ledger.New(ledgerCluster, ledger.Options{Shards: 1}), restored: ledger.New(ledgerCluster, drawLedgerOptions(t, 4)),
		namedRules: map[api.ConditionKey]api.Rule{}, ruleCounts: counts,
	}
	machine.model.AdvanceClock(machine.now)
	return machine
}

func checkConditions(t *rapid.T, mix source, counts ruleCounts) {
	mix.cluster = ledgerCluster
	machine := newConditionMachine(t, counts)
	defer func() { t.Logf("history:\n%s", formatActions(machine.history)) }()
	commitActions := func(t *rapid.T) {
		for range rapid.IntRange(1, 6).Draw(t, "action_count") {
			machine.commitAction(t, mix.drawAction(t))
		}
	}
	t.Repeat(map[string]func(*rapid.T){"commit": commitActions, "clock": machine.advanceClock, "checkpoint": machine.restoreCheckpoint})
}

func TestTransactionsCountersAndConditionsMatchModel(t *testing.T) {
	t.Parallel()
	counts, finishedCount := ruleCounts{}, 0
	for _, name := range slices.Sorted(maps.Keys(extendedSources)) {
		t.Run(name, func(t *testing.T) {
			rapid.Check(t, func(t *rapid.T) { checkConditions(t, extendedSources[name], counts) })
			finishedCount++
		})
	}
	if finishedCount == len(extendedSources) {
		counts.requireRules(t, rules.ListNames())
	}
}
