package model_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// unlistedMachine applies one history to a ledger without a limit, and to two with the same limits, of which one is restored from checkpoints.
type unlistedMachine struct {
	source                       source
	evaluation                   *config.Evaluation
	unlimited, limited, restored *ledger.Ledger
	unlistedCount                *int
}

func (m *unlistedMachine) runCall(t *rapid.T, call func(*ledger.Ledger) ledger.Output) {
	limitBytes := rapid.SampledFrom([]int64{1, 1, m.limited.CountBytes() + 2000, m.limited.CountBytes() + 5000, 1 << 20}).Draw(t, "limit_bytes")
	m.limited.SetLimit(limitBytes)
	m.restored.SetLimit(limitBytes)
	expected, actual := call(m.unlimited), call(m.limited)
	requireSameJSON(t, []ledger.Output{actual}, []ledger.Output{call(m.restored)})
	requireSameJSON(t, m.limited.Findings(), m.restored.Findings())
	require.Equal(t, m.limited.CountBytes(), m.restored.CountBytes())

	require.Equal(t, expected.Unchecked, actual.Unchecked)
	requireSameJSON(t, removeConditionKeys(t, expected.Alerts), removeConditionKeys(t, actual.Alerts))
	requireSameJSON(t, m.unlimited.Coverage(), m.limited.Coverage())
	require.Equal(t, m.countFindings(t, m.unlimited), m.countFindings(t, m.limited))
}

// removeConditionKeys requires that each violation of an own rule names a condition, without which its incident could not end.
func removeConditionKeys(t *rapid.T, alerts []api.Alert) []api.Alert {
	for _, alert := range alerts {
		for index := range alert.Evidence {
			evidence := &alert.Evidence[index]
			require.True(t, evidence.Condition != "" || !rules.IsOwn(evidence.Rule))
			evidence.Condition = ""
		}
	}
	return alerts
}

// countFindings includes the unlisted ones.
func (m *unlistedMachine) countFindings(t *rapid.T, counted *ledger.Ledger) map[api.Rule]int {
	counts := map[api.Rule]int{}
	for _, finding := range counted.Findings() {
		count := 1
		if finding.Subject == report.UnlistedSubject {
			_, err := fmt.Sscan(finding.Summary, &count)
			require.NoError(t, err)
			require.Positive(t, count)
			*m.unlistedCount++
		}
		counts[finding.Rule] += count
	}
	return counts
}

func (m *unlistedMachine) commitActions(t *rapid.T) {
	actions := make([]*action.Action, rapid.IntRange(1, 8).Draw(t, "action_count"))
	for index := range actions {
		actions[index] = m.source.drawAction(t)
		completeChanges(t, actions[index])
		require.NoError(t, actions[index].Normalize())
	}
	m.runCall(t, func(target *ledger.Ledger) ledger.Output { return target.Apply(actions, time.Time{}) })
}

func (m *unlistedMachine) replaceRules(t *rapid.T) {
	m.evaluation = drawOwnRules(t)
	m.runCall(t, func(target *ledger.Ledger) ledger.Output { return target.Configure(m.evaluation, 0) })
}

func (m *unlistedMachine) restoreCheckpoint(t *rapid.T) {
	var checkpoint bytes.Buffer
	_, err := m.restored.Freeze().WriteTo(&checkpoint)
	require.NoError(t, err)
	m.restored, err = ledger.Load(&checkpoint, ledgerCluster, drawLedgerOptions(t, rapid.SampledFrom(shardCounts).Draw(t, "shard_count")))
	require.NoError(t, err)
	m.restored.SetLimit(1 << 20)
	requireSameJSON(t, []ledger.Output{{}}, []ledger.Output{m.restored.Configure(m.evaluation, 0)})
}

func TestUnlistedFindingsChangeNoVerdict(t *testing.T) {
	t.Parallel()
	unlistedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		machine := &unlistedMachine{
			source: source{cluster: ledgerCluster, kinds: ownRuleActionKinds, families: action.Families}, unlistedCount: &unlistedCount,
			unlimited: ledger.New(ledgerCluster, ledger.Options{Shards: 1}), limited: ledger.New(ledgerCluster, ledger.Options{Shards: 1}),
			restored: ledger.New(ledgerCluster, drawLedgerOptions(t, 4)),
		}
		machine.replaceRules(t)
		t.Repeat(map[string]func(*rapid.T){
			"commit": machine.commitActions, "commit again": machine.commitActions, "replace": machine.replaceRules, "restore": machine.restoreCheckpoint,
		})
	})
	require.Positive(t, unlistedCount)
}
