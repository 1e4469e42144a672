package incident_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/cell/scope"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// sendViolation is send for one action with an alert, which it returns as a node reads it from the control log.
func (c *ledgerCell) sendViolation(line string) api.Alert {
	c.version++
	parsed, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%q,"version":%d,%s}`, c.epoch, c.version, line))
	require.NoError(c.t, err)
	output := c.ledger.Apply([]*action.Action{&parsed[0]}, c.now)
	require.Len(c.t, output.Alerts, 1)
	result := cluster.Result{Name: c.epoch, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{{Cluster: c.epoch, Documents: cluster.Documents{Alerts: output.Alerts}}}}}
	decoded, err := cluster.DecodeResult(result.EncodeForVersion(feature.Release031))
	require.NoError(c.t, err)
	output.Alerts = decoded.Outcome.Epochs[0].Alerts
	c.applyOutput(output)
	return output.Alerts[0]
}

// One snapshot over-commits random nodes and exceeds random quotas, often more of them than an alert has evidence for.
func TestTenantGetsExactlyTheBreachesThatAffectIt(t *testing.T) {
	const tenantCount = 24
	for seed := range uint64(40) {
		random, c := rand.New(rand.NewPCG(seed, 1)), newLedgerCell(t)
		c.tracker.ApplyFeatureVersion(feature.Release031, c.now)
		c.send(formatNode("first", "", 1))
		var objects []string
		tenantsByRule := map[api.Rule]map[string]bool{api.RuleNodeOvercommit: {}, api.RuleQuotaExceeded: {}}
		tenantsByNode := map[string][]string{}
		objects = append(objects, formatNode("large", "", 1000))
		for index := range tenantCount {
			tenant := fmt.Sprint("tenant", index)
			objects = append(objects, formatNamespace(tenant), formatPolicy(tenant), formatBind(tenant, tenant, "large"))
			if index == 0 || random.IntN(6) == 0 {
				objects = append(objects, fmt.Sprintf(`"put_quota":{"tenant":%q,"limits":{"cpu":0}}`, tenant))
				tenantsByRule[api.RuleQuotaExceeded][tenant] = true
			}
		}
		for index := range 1 + random.IntN(6) {
			node := fmt.Sprint("node", index)
			objects = append(objects, formatNode(node, "", 1))
			for _, tenantIndex := range random.Perm(tenantCount)[:2+random.IntN(8)] {
				tenant := fmt.Sprint("tenant", tenantIndex)
				objects = append(objects, formatBind(node+tenant, tenant, node))
				tenantsByRule[api.RuleNodeOvercommit][tenant], tenantsByNode[node] = true, append(tenantsByNode[node], tenant)
			}
		}
		alert := c.sendViolation(formatSnapshot(objects...))
		incidents := c.reviewAfter(time.Hour)
		for rule, tenants := range tenantsByRule {
			require.Equal(t, slices.Sorted(maps.Keys(tenants)), rules.ListRuleTenants(&alert, rule), "seed %d", seed)
		}
		for index := range tenantCount {
			tenant := fmt.Sprint("tenant", index)
			own := &scope.Scope{Tenants: []string{tenant}}
			selected, _ := own.SelectAlert(alert)
			for rule, tenants := range tenantsByRule {
				hasIncident := slices.ContainsFunc(own.SelectIncidents(incidents), func(open api.Incident) bool { return open.Rule == rule })
				require.Equal(t, [2]bool{tenants[tenant], tenants[tenant]}, [2]bool{slices.Contains(selected.Rules, rule), hasIncident}, "seed %d: %s of %s", seed, rule, tenant)
			}
			for _, evidence := range alert.Evidence {
				if node := evidence.Subject.Node; node != "" {
					require.Equal(t, slices.Contains(tenantsByNode[node], tenant), (&api.AlertFilter{Node: node}).Matches(&selected), "seed %d: %s on %s", seed, tenant, node)
				}
			}
		}
	}
}

func TestSmallHolderOfAnEarlierAlertGetsOnlyTheSharedCounter(t *testing.T) {
	alert := api.Alert{
		Cluster: "eu-1", Rules: []api.Rule{api.RuleNodeOvercommit, api.RuleQuotaExceeded}, Tenants: []string{"acme", "small"},
		Evidence: []api.Evidence{
			{Rule: api.RuleNodeOvercommit, Subject: api.Subject{Node: "n1", Counter: "cpu"}, Tenants: []string{"acme"}, Counter: &api.CounterUsage{}, HolderCount: 9},
			{Rule: api.RuleQuotaExceeded, Subject: api.Subject{Tenant: "acme", Counter: "cpu"}, Tenants: []string{"acme"}, Counter: &api.CounterUsage{}, HolderCount: 9},
		},
	}
	selected, _ := (&scope.Scope{Tenants: []string{"small"}}).SelectAlert(alert)
	require.Equal(t, []api.Rule{api.RuleNodeOvercommit}, selected.Rules)
	require.True(t, (&api.AlertFilter{Node: "n1"}).Matches(&selected))
	require.Equal(t, alert.Tenants, rules.ListRuleTenants(&alert, api.RuleNodeOvercommit))
	require.Equal(t, []string{"acme"}, rules.ListRuleTenants(&alert, api.RuleQuotaExceeded))
}

func TestOwnerFindsIntruderByNodeAndForeignWriteByTenant(t *testing.T) {
	c, own := newLedgerCell(t), &scope.Scope{Tenants: []string{"acme"}}
	c.send(formatNamespace("acme"), formatPolicy("acme"), formatNamespace("globex"), formatPolicy("globex"), formatNode("n1", "acme", 9))
	alert, _ := own.SelectAlert(c.sendViolation(formatBind("intruder", "globex", "n1")))
	require.True(t, (&api.AlertFilter{Node: "n1"}).Matches(&alert))
	c.send(`"tenant":"globex",` + formatPolicy("acme"))
	findings, _ := c.ledger.ListFindings(ledger.FindingQuery{})
	require.Len(t, findings, 2)
	for _, finding := range findings {
		selected, isVisible := own.SelectFinding(finding)
		require.True(t, isVisible, finding.Rule)
		require.NotContains(t, fmt.Sprint(selected), "globex")
		require.Equal(t, finding.Rule == api.RuleDedicatedResource, (&api.FindingQuery{IncidentFilter: api.IncidentFilter{Node: "n1"}}).Matches(&selected))
	}
}
