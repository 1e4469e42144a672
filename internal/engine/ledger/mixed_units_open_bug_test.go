package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestOpenBugFleetLimitsAndOwnRulesIgnoreUnits(t *testing.T) {
	const (
		rule       = api.Rule("own-at-most-two-cpus")
		fixedError = "the bug is fixed: remove its known issue"
	)
	s := newScript(t)
	s.Configure(&config.Evaluation{
		FleetLimits: []config.FleetLimit{{FleetMeasure: config.FleetMeasure{Resource: "cpu"}}},
		OwnRules:    []config.OwnRule{{Name: rule, Subject: "pod", Require: "pod.requests['cpu'] <= 2000"}},
	}, 0)
	getUsage := func() int64 { return s.ListUsage()[s.context.Settings.ListMeasures()[0].GetID()]["acme"] }
	s.requireSafe(formatTenantNamespace("acme"))
	for _, unit := range []string{"count", "milli"} {
		s.requireSafe(fmt.Sprintf(`"put_node":{"name":%q,"capacity":{"cpu":%d},"units":{"cpu":%q}}`, unit, 9*unitScales[unit], unit))
	}
	s.requireRules(formatTenantBind("a", "milli", 3000, false), rule)
	require.EqualValues(t, 3000, getUsage())

	// The second pod requests 3 CPUs too.
	require.Empty(t, s.applyAction(formatTenantBind("b", "count", 3, false)).Rules, fixedError)
	require.Empty(t, s.output.Unchecked, fixedError)
	require.EqualValues(t, 3003, getUsage(), fixedError)
	t.Skip("expected failure: the second pod is safe, and the usage is 3003 instead of 6000")
}
