package ledger

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func (s *script) switchRulesOff(names ...api.Rule) {
	s.t.Helper()
	var evaluation config.Evaluation
	for _, name := range names {
		require.NoError(s.t, json.Unmarshal(fmt.Appendf(nil, `{"rules":{%q:{"mode":"off"}}}`, name), &evaluation))
	}
	s.output = s.Configure(&evaluation, 0)
}

func TestReportedConditionIsFindingWhileAnotherRuleIsOff(t *testing.T) {
	s := newScript(t)
	s.switchRulesOff(api.RuleUnallocatedClaim, api.RuleNodeOvercommit)
	s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":8}}`, `"put_node":{"name":"node2"}`, formatBind("p1", "node1", 8), formatBind("p2", "node2", 8),
		formatClaim("c1"), formatClosedPod("p3", "acme", "c1"))
	s.requireRules(`"release":{"claim":"c1"}`, api.RuleReleaseInUse)
	s.requireRules(`"put_node":{"name":"node1","capacity":{"cpu":4}}`, api.RuleCapacityShrunk)
	require.Len(t, s.Findings(), 2)
	require.Equal(t, []FindingCount{
		{Rule: api.RuleNodeOvercommit, Severity: api.SeverityCritical, Count: 1}, {Rule: api.RuleReleaseInUse, Severity: api.SeverityCritical, Count: 1},
	}, s.CountFindings())
}

func TestReportedConditionOutlastsCoverageGap(t *testing.T) {
	const node = `"put_node":{"name":"node1"}`
	s := newScript(t)
	key := s.requireRules(formatSnapshot(node, formatBind("p1", "node1", 1)), api.RuleNodeOvercommit).Evidence[0].Condition
	s.requireSafe(formatUncoveredSnapshot(api.RuleNodeOvercommit, node))
	require.Empty(t, s.output.Cleared)
	s.reloadLedger()
	finding, _ := s.GetFinding(key)
	require.Contains(t, finding.Summary, "coverage gap")
	s.requireSafe(formatSnapshot(node))
	require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
}

func TestUnprotectedNamespaceAlertsOnceRuleIsOn(t *testing.T) {
	s := newScript(t)
	s.switchRulesOff(api.RuleNetworkUnprotected)
	s.requireSafe(`"put_namespace":{"name":"batch","tenant":"acme"}`, formatBind("p1", "node1", 1), formatBind("p2", "node1", 1))
	s.switchRulesOff()
	s.reloadLedger()
	s.requireSafe(`"unbind":{"pod":"p1"}`, `"unbind":{"pod":"p2"}`)
	s.requireRules(formatBind("p3", "node1", 1), api.RuleNetworkUnprotected)
	s.requireSafe(formatBind("p4", "node1", 1))
}

func TestTransferredNamespaceAlertsForNewOwner(t *testing.T) {
	s := newScript(t)
	s.requireRules(formatSnapshot(formatTenantNamespace("partner"), `"put_namespace":{"name":"batch","tenant":"acme"}`,
		`"put_policy":{"namespace":"batch","name":"open","from_namespaces":[{}]}`, formatBind("p1", "node1", 1)), api.RuleNetworkExposed, api.RuleNetworkUnprotected)
	s.requireSafe(`"unbind":{"pod":"p1"}`)
	s.requireRules(`"put_namespace":{"name":"batch","tenant":"bank"}`, api.RuleNetworkExposed)
	s.requireRules(formatBind("p2", "node1", 1), api.RuleNetworkUnprotected)
}

func TestForeignWriteOutlastsSnapshotThatRestatesIt(t *testing.T) {
	const namespace = `"put_namespace":{"name":"bank","tenant":"bank"}`
	for rightful, foreign := range map[string]string{
		namespace: `"put_namespace":{"name":"bank","tenant":"bank","labels":{"team":"ml"}}`,
		`"put_quota":{"tenant":"bank","limits":{"cpu":8}}`:                `"put_quota":{"tenant":"bank","limits":{"cpu":0}}`,
		`"put_policy":{"namespace":"bank","name":"deny","all_pods":true}`: `"put_policy":{"namespace":"bank","name":"deny"}`,
		`"put_node":{"name":"node1","tenant":"bank"}`:                     `"put_node":{"name":"node1"}`,
		`"put_pool":{"name":"gpu","tenant":"bank"}`:                       `"put_pool":{"name":"gpu","tenant":"globex"}`,
	} {
		s := newScript(t)
		s.requireSafe(namespace, rightful, `"tenant":"bank",`+rightful)
		key := s.requireRules(`"tenant":"globex",`+foreign, api.RuleCrossTenantWrite).Evidence[0].Condition
		s.reloadLedger()
		s.requireRules(`"tenant":"globex",`+foreign, api.RuleCrossTenantWrite)
		s.requireSafe(formatSnapshot(namespace, foreign))
		require.Len(t, s.Findings(), 1, foreign)
		s.requireSafe(formatSnapshot(namespace, rightful))
		require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
	}
}
