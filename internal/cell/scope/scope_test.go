package scope

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// selectTwice returns the selected document as JSON, and requires that a second selection changes nothing.
func selectTwice(t *testing.T, own *Scope, document any) string {
	t.Helper()
	var encodings [2]string
	for index := range encodings {
		var isVisible bool
		document, isVisible = own.SelectDocument(document)
		require.True(t, isVisible)
		encoded, err := json.Marshal(document)
		require.NoError(t, err)
		encodings[index] = string(encoded)
	}
	require.Equal(t, encodings[0], encodings[1])
	return encodings[0]
}

func TestRuleNamesShowNoOtherTenant(t *testing.T) {
	cluster := api.ClusterStatus{Cluster: "eu-1", Coverage: []action.CoverageGap{{Rules: []string{"host-access/birch-prod", "own-birch-in-eu", "foreign-claim"}}}}
	for expected, document := range map[string]any{
		`"rules":["foreign-claim","host-access/withheld","own"]`: api.Status{Clusters: []api.ClusterStatus{cluster}},
		`"disabled_rules":["host-access","own"]`:                 api.Window{DisabledRules: []api.Rule{"host-access", "own-birch-in-eu", "own-birch-in-us"}},
		`"state":"unchecked","reason":"findings-uncounted"`: api.FleetStatus{
			Cells: []api.CellStatus{{Cell: "c1", State: api.StateUnchecked}},
			Clusters: []api.FleetClusterStatus{{Cell: "c1", ClusterStatus: api.ClusterStatus{
				Cluster: "eu-1", State: api.StateCurrent, Findings: []api.FindingCount{{Rule: "own-birch-in-eu", Severity: api.SeverityCritical, Count: 2}},
			}}},
		},
		`"rules":["node-overcommit","own"]`: api.Alert{
			Cluster: "eu-1", Rules: []api.Rule{api.RuleNodeOvercommit, "own-birch-in-eu"}, Tenants: []string{"acme", "birch"}, OmittedEvidenceCount: 1,
		},
	} {
		actual := selectTwice(t, &Scope{Tenants: []string{"acme"}}, document)
		require.Contains(t, actual, expected)
		require.NotContains(t, actual, "birch")
		require.Contains(t, selectTwice(t, &Scope{Clusters: []string{"eu-1"}}, document), "birch")
	}
}

func TestTenantOutsideTheLargestHoldersSeesTheCounter(t *testing.T) {
	newEvidence := func(node, counter string) api.Evidence {
		return api.Evidence{
			Rule: api.RuleNodeOvercommit, Subject: api.Subject{Node: node, Counter: counter}, Condition: api.ConditionKey(node + counter),
			Counter: &api.CounterUsage{Used: "9", Limit: 8}, Tenants: []string{"birch"}, Holders: []api.Holder{{Tenant: "birch"}}, HolderCount: 6,
		}
	}
	own := &Scope{Tenants: []string{"acme"}}
	alert := api.Alert{
		Cluster: "eu-1", Rules: []api.Rule{api.RuleNodeOvercommit}, Tenants: []string{"acme", "birch"},
		Evidence: []api.Evidence{newEvidence("n1", "cpu"), newEvidence("n1", "memory")},
	}
	actual := selectTwice(t, own, alert)
	require.Contains(t, actual, "node-overcommit at node n1, counter cpu: 9 of 8")
	require.Contains(t, actual, `"condition":"n1memory"`)
	require.NotContains(t, actual, "birch")

	// The alert does not say on which of two nodes the tenant is.
	alert.Evidence[1] = newEvidence("n2", "cpu")
	require.NotRegexp(t, "n1|n2", selectTwice(t, own, alert))
}
