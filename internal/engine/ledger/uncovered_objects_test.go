package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestCoverageGapKeepsObjectsOfItsRule(t *testing.T) {
	namespaces := []string{formatTenantNamespace("acme"), formatTenantNamespace("globex")}
	for rule, objects := range map[api.Rule][]string{
		api.RuleForeignRoleBinding: {`"put_role_binding":{"namespace":"acme","name":"edit","subject_namespaces":["globex"]}`},
		api.RuleClusterRoleBinding: {`"put_role_binding":{"name":"edit","subject_namespaces":["globex"]}`},
		api.RuleNetworkExposed:     {`"put_policy":{"namespace":"acme","name":"open","from_namespaces":[{}]}`},
		api.RuleQuotaExceeded: {`"put_counter":{"family":"quota","name":"q1","limits":{"cpu":1}}`,
			`"put_charges":{"holder":"h1","charges":[{"family":"quota","counter":"q1","amounts":{"cpu":2}}]}`},
	} {
		s, complete := newScript(t), formatSnapshot(slices.Concat(namespaces, objects)...)
		key := s.requireRules(complete, rule).Evidence[0].Condition
		s.requireSafe(strings.Replace(formatUncoveredSnapshot(rule, namespaces...), `"rules":[`, `"rules":["network-unprotected",`, 1), complete)
		require.Empty(t, s.output)
		s.requireSafe(formatSnapshot(namespaces...))
		require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
	}
}

func TestCoverageGapDoesNotEraseVolume(t *testing.T) {
	formatObjects := func(namespace string) string {
		return formatSnapshot(formatTenantNamespace("acme"), formatTenantNamespace("globex"),
			`"put_charges":{"holder":"h1","namespace":"`+namespace+`","charges":[{"family":"volume","counter":"disk","erases":true}]}`)
	}
	s := newScript(t)
	s.requireSafe(formatObjects("acme"), formatUncoveredSnapshot(api.RuleVolumeConflict))
	s.requireRules(formatObjects("globex"), api.RuleVolumeConflict)
}

func TestStatingIngressOfReportedPodIsSafe(t *testing.T) {
	s := newScript(t)
	s.requireSafe(`"put_namespace":{"name":"batch","tenant":"acme"}`)
	s.requireRules(formatBind("p1", "node1", 1), api.RuleNetworkUnprotected)
	s.requireSafe(`"bind":{"pod":"p1","namespace":"batch","node":"node1","ingress":"open"}`)
	s.requireRules(`"bind":{"pod":"p2","namespace":"batch","node":"node1","ingress":"open"}`, api.RuleNetworkUnprotected)
}

func TestCoverageGapKeepsNoHolderOfPartlyListedFamily(t *testing.T) {
	const queue = `"put_counter":{"family":"queue","name":"q1","limits":{"cpu":2}}`
	const holder = `"put_charges":{"holder":%q,"charges":[{"family":"queue","counter":"q1","amounts":{"cpu":2}}]}`
	newScript(t).requireSafe(queue, fmt.Sprintf(holder, "h1"), formatUncoveredSnapshot(api.RuleQueueExceeded, queue), `"put_coverage":{}`, fmt.Sprintf(holder, "h2"))
}

func TestSnapshotEvaluatesAnAdoptedClaimThatItKeeps(t *testing.T) {
	s := newScript(t)
	s.requireSafe(`"put_namespace":{"name":"ns","adoptable":true}`, `"allocate":{"claim":"c","namespace":"ns","devices":[{"pool":"p","device":"d","admin":true}]}`)
	s.applyAction(`"snapshot":{"objects":[{"put_namespace":{"name":"ns","tenant":"acme"}}],"coverage":[{"reason":"r","rules":["counter-overcommit"]}]}`)
	findings, _ := s.ListFindings(FindingQuery{Rule: api.RuleTenantAdminAccess})
	require.Len(t, findings, 1)
}
