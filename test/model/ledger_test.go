package model_test

import (
	"bytes"
	"encoding/json"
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

const ledgerCluster = "eu-1"

var shardCounts = []int{1, 4, 16}

// ruleCounts counts the verdicts of the model by rule, over all checks of a test.
type ruleCounts map[api.Rule]int

func (c ruleCounts) addRules(rules []api.Rule) {
	for _, rule := range rules {
		c[rule]++
	}
}

// requireRules requires that the generator has reached each rule. A short run has too few histories for the rare ones.
func (c ruleCounts) requireRules(t *testing.T, names []api.Rule) {
	t.Logf("violations by rule: %v", c)
	if testing.Short() {
		return
	}
	for _, rule := range names {
		require.Positive(t, c[rule], "no generated action broke rule %s", rule)
	}
}

// listBasicRules returns the rules that the actions of drawSource can break.
func listBasicRules() []api.Rule {
	return slices.DeleteFunc(rules.ListNames(), func(name api.Rule) bool { return rules.Find(name).FeatureVersion > 1 })
}

// ledgerMachine applies one history to the model, to a reference ledger that gets one action at a time, and to
// variants that differ from the reference in shard count, batch boundaries and checkpoint points.
type ledgerMachine struct {
	source          *source
	history         []*action.Action
	model           *model.Ledger
	reference       *ledger.Ledger
	referenceAlerts []api.Alert
	variants        []*ledgerVariant
	ruleCounts      ruleCounts
}

type ledgerVariant struct {
	ledger       *ledger.Ledger
	appliedCount int
	alerts       []api.Alert
}

func drawLedgerOptions(t *rapid.T, shardCount int) ledger.Options {
	return ledger.Options{Shards: shardCount, ParallelBatchSize: rapid.IntRange(0, 1).Draw(t, "parallel_batch_size")}
}

func (m *ledgerMachine) commitActions(t *rapid.T) {
	for range rapid.IntRange(1, 6).Draw(t, "action_count") {
		next := m.source.drawAction(t)
		m.history = append(m.history, next)
		expected := m.model.Apply(next)
		m.ruleCounts.addRules(expected)

		var actual []api.Rule
		for _, alert := range m.reference.Apply([]*action.Action{next}, time.Time{}).Alerts {
			actual = append(actual, alert.Rules...)
			requireCompleteAlert(t, next, alert)
			m.referenceAlerts = append(m.referenceAlerts, alert)
		}
		require.Equal(t, expected, actual, "rules of %s", next.ID())
	}
}

func requireCompleteAlert(t require.TestingT, violating *action.Action, alert api.Alert) {
	require.Equal(t, violating.ID(), alert.ID)
	require.NotEmpty(t, alert.Summary)
	expectedSeverity := api.SeverityWarning
	for _, rule := range alert.Rules {
		hasEvidence := slices.ContainsFunc(alert.Evidence, func(evidence api.Evidence) bool { return evidence.Rule == rule })
		require.True(t, hasEvidence, "alert %s has no evidence for rule %s", alert.ID, rule)
		if rules.Find(rule).Severity == api.SeverityCritical {
			expectedSeverity = api.SeverityCritical
		}
	}
	require.Equal(t, expectedSeverity, alert.Severity)
}

// applyBatch applies everything that variant lacks as one batch.
func (m *ledgerMachine) applyBatch(variant *ledgerVariant) {
	variant.alerts = append(variant.alerts, variant.ledger.Apply(m.history[variant.appliedCount:], time.Time{}).Alerts...)
	variant.appliedCount = len(m.history)
}

// restoreCheckpoint freezes a variant, lets it run ahead, and then replaces it with the frozen state.
func (m *ledgerMachine) restoreCheckpoint(t *rapid.T) {
	variant := m.drawVariant(t)
	frozen := variant.ledger.Freeze()
	variant.ledger.Apply(m.history[variant.appliedCount:], time.Time{})
	var checkpoint bytes.Buffer
	_, err := frozen.WriteTo(&checkpoint)
	require.NoError(t, err)
	shardCount := rapid.SampledFrom(shardCounts).Draw(t, "shard_count")
	variant.ledger, err = ledger.Load(&checkpoint, ledgerCluster, drawLedgerOptions(t, shardCount))
	require.NoError(t, err)
}

func (m *ledgerMachine) drawVariant(t *rapid.T) *ledgerVariant {
	return m.variants[rapid.IntRange(0, len(m.variants)-1).Draw(t, "variant_index")]
}

func requireSameJSON[Element any](t require.TestingT, expected, actual []Element) {
	require.Len(t, actual, len(expected))
	for index := range expected {
		expectedJSON, err := json.Marshal(expected[index])
		require.NoError(t, err)
		actualJSON, err := json.Marshal(actual[index])
		require.NoError(t, err)
		require.Equal(t, string(expectedJSON), string(actualJSON), "a variant differs from the reference")
	}
}

func TestLedgerMatchesModel(t *testing.T) {
	t.Parallel()
	counts := ruleCounts{}
	rapid.Check(t, func(t *rapid.T) {
		machine := &ledgerMachine{
			source:     drawSource(t, ledgerCluster),
			model:      model.NewLedger(model.PricingFrozen),
			reference:  ledger.New(ledgerCluster, ledger.Options{Shards: 1}),
			ruleCounts: counts,
		}
		for _, shardCount := range shardCounts {
			machine.variants = append(machine.variants, &ledgerVariant{ledger: ledger.New(ledgerCluster, drawLedgerOptions(t, shardCount))})
		}
		defer func() { t.Logf("history:\n%s", formatActions(machine.history)) }()
		t.Repeat(map[string]func(*rapid.T){
			"commit":     machine.commitActions,
			"batch":      func(t *rapid.T) { machine.applyBatch(machine.drawVariant(t)) },
			"checkpoint": machine.restoreCheckpoint,
		})
		for _, variant := range machine.variants {
			machine.applyBatch(variant)
			requireSameJSON(t, machine.referenceAlerts, variant.alerts)
			requireSameJSON(t, machine.reference.Findings(), variant.ledger.Findings())
		}
	})
	counts.requireRules(t, listBasicRules())
}
