package response_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/response"
)

func TestOnlyAnotherTenantsObjectIsNoLossForAnIncident(t *testing.T) {
	lacksCoverage := func(rules ...string) bool {
		status := api.ClusterStatus{CoverageLost: true, Coverage: []action.CoverageGap{{Rules: append(rules, string(api.RuleCrossTenantWrite))}}}
		return response.LacksCoverage(&status, &api.Incident{Tenants: []string{"globex"}})
	}
	other := action.FormatUnevaluatedRule("acme")
	require.False(t, lacksCoverage(other))
	require.True(t, lacksCoverage())
	for _, further := range []string{action.FormatUnevaluatedRule("globex"), action.FormatUnevaluatedRule(""), string(api.RuleDeviceConflict)} {
		require.True(t, lacksCoverage(other, further), further)
	}
}
