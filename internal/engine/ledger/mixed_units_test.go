package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// unitScope is a quota over nodes, or a queue over its children.
type unitScope struct {
	rule                    api.Rule
	formatTotal, formatPart func(name string, limit int64, unit string) string
	formatCharge            func(holder, part string, amount int64) string
	removalFormat           string
}

func formatLimitIn(format string) func(name string, limit int64, unit string) string {
	return func(name string, limit int64, unit string) string {
		return fmt.Sprintf(format, name, limit*unitScales[unit], unit)
	}
}

var unitScopes = map[string]unitScope{
	"quota": {
		rule:          api.RuleQuotaExceeded,
		formatTotal:   formatLimitIn(`"put_quota":{"tenant":%q,"limits":{"cpu":%d},"units":{"cpu":%q}}`),
		formatPart:    formatLimitIn(`"put_node":{"name":%q,"capacity":{"cpu":%d},"units":{"cpu":%q}}`),
		formatCharge:  func(pod, node string, cpu int64) string { return formatTenantBind(pod, node, cpu, false) },
		removalFormat: `"unbind":{"pod":%q}`,
	},
	"queue": {
		rule:        api.RuleQueueExceeded,
		formatTotal: formatLimitIn(`"put_counter":{"family":"queue","name":%q,"limits":{"cpu":%d},"units":{"cpu":%q}}`),
		formatPart:  formatLimitIn(`"put_counter":{"family":"queue","name":%q,"parent":"acme","limits":{"cpu":%d},"units":{"cpu":%q}}`),
		formatCharge: func(holder, queue string, cpu int64) string {
			return fmt.Sprintf(`"put_charges":{"holder":%q,"charges":[{"family":"queue","counter":%q,"amounts":{"cpu":%d}}]}`, holder, queue, cpu)
		},
		removalFormat: `"delete_charges":{"holder":%q}`,
	},
}

// A definition may misstate its unit and correct it later, so 3 and 3000 are either 6 of 4 or 3003 of 4000.
func TestSumOfTwoUnitsIsUncheckedIfTheyDecideTheVerdict(t *testing.T) {
	for name, scope := range unitScopes {
		t.Run(name, func(t *testing.T) {
			start := func(version int, totalUnit string) *script {
				s := newScript(t)
				s.Configure(nil, version)
				s.requireChecked(formatTenantNamespace("acme"), scope.formatTotal("acme", 4, totalUnit),
					scope.formatPart("n", 9, "count"), scope.formatPart("m", 9, "milli"), scope.formatCharge("a", "n", 3))
				return s
			}
			s := start(feature.Release031, "milli")
			s.requireChecked(scope.formatCharge("b", "m", 1000))
			s.reloadLedger()
			s.requireRules(scope.formatCharge("c", "m", 1))
			require.Equal(t, []int64{s.Version()}, s.output.Unchecked)
			s.requireAlertReason(scope.formatCharge("d", "m", 3000), scope.rule, "")

			start(feature.Release031, "count").requireUnchecked(scope.formatCharge("b", "m", 1000), scope.rule, "mixed-units")
			start(feature.Release030, "milli").requireChecked(scope.formatCharge("b", "m", 3000))
		})
	}
}

func TestUnitsThatChangeOneAtATimeGiveNoWrongVerdict(t *testing.T) {
	for name, scope := range unitScopes {
		t.Run(name, func(t *testing.T) {
			rapid.Check(t, func(drawing *rapid.T) { checkStaggeredUnits(t, drawing, scope) })
		})
	}
}

// checkStaggeredUnits compares a ledger that is loaded again after each action with the sum in whole units, and with a ledger that
// gets all actions in one parallel batch.
func checkStaggeredUnits(t *testing.T, drawing *rapid.T, scope unitScope) {
	const totalLimit, partLimit = 5, 100
	s, units, amounts := newScript(t), map[string]string{"acme": "count", "n": "count", "m": "count"}, map[string]int64{}
	var history []*action.Action
	var unchecked, violations []int64
	apply := func(fields string) {
		if s.applyAction(fields).Rules != nil {
			violations = append(violations, s.Version())
		}
		unchecked = append(unchecked, s.output.Unchecked...)
		parsed, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%q,"version":%d,%s}`, scriptCluster, s.Version(), fields))
		require.NoError(drawing, err)
		history = append(history, &parsed[0])
		if rapid.IntRange(0, 3).Draw(drawing, "reload") == 0 {
			s.reloadLedger()
		}
	}
	apply(formatTenantNamespace("acme"))
	apply(formatTransaction(scope.formatTotal("acme", totalLimit, "count"), scope.formatPart("n", partLimit, "count"), scope.formatPart("m", partLimit, "count")))
	for range 30 {
		holder, part := rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(drawing, "holder"), rapid.SampledFrom([]string{"n", "m"}).Draw(drawing, "part")
		switch unit := rapid.SampledFrom([]string{"count", "milli"}).Draw(drawing, "unit"); {
		case rapid.IntRange(0, 5).Draw(drawing, "total") == 0:
			units["acme"] = unit
			apply(scope.formatTotal("acme", totalLimit, unit))
		case rapid.IntRange(0, 3).Draw(drawing, "definition") == 0:
			units[part] = unit
			apply(scope.formatPart(part, partLimit, unit))
		case amounts[holder] > 0:
			delete(amounts, holder)
			apply(fmt.Sprintf(scope.removalFormat, holder))
		default:
			amounts[holder] = rapid.Int64Range(1, 3).Draw(drawing, "amount")
			apply(scope.formatCharge(holder, part, amounts[holder]*unitScales[units[part]]))
			if len(s.output.Unchecked) > 0 {
				require.False(drawing, units["n"] == units["acme"] && units["m"] == units["acme"], "one unit is never unchecked")
			} else {
				require.Equal(drawing, amounts["a"]+amounts["b"]+amounts["c"]+amounts["d"] > totalLimit, len(s.output.Alerts) > 0)
			}
			continue
		}
		require.Empty(drawing, s.output.Alerts)
	}
	output := New(scriptCluster, Options{ParallelBatchSize: 1}).Apply(history, time.Time{})
	require.Equal(drawing, unchecked, output.Unchecked)
	require.Len(drawing, output.Alerts, len(violations))
}
