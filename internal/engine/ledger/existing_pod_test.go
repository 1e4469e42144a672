package ledger

import (
	"fmt"
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func formatTenantBind(pod, node string, cpu int64, isExisting bool) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":"acme","node":%q,"ingress":"closed","requests":{"cpu":%d},"existing":%t}`, pod, node, cpu, isExisting)
}

func TestLoweredRequestBesideExistingPodIsSafe(t *testing.T) {
	namespace, node, quota := formatTenantNamespace("acme"), `"put_node":{"name":"n","capacity":{"cpu":10}}`, `"put_quota":{"tenant":"acme","limits":{"cpu":10}}`
	for _, formatAction := range []func(...string) string{formatSnapshot, formatTransaction} {
		for cpu, expected := range map[int64][]api.Rule{2: nil, 5: {api.RuleNodeOvercommit, api.RuleQuotaExceeded}} {
			s := newScript(t)
			s.requireSafe(namespace, node, quota, formatTenantBind("a", "n", 4, false))
			s.requireRules(formatAction(namespace, node, quota, formatTenantBind("a", "n", cpu, false), formatTenantBind("b", "n", 9, true)), expected...)
		}
		// A pod that moves with a lower request is new on its node, but not in its quota.
		s := newScript(t)
		s.requireSafe(namespace, node, quota, formatTenantBind("a", "other", 4, false))
		s.requireRules(formatAction(namespace, node, quota, formatTenantBind("a", "n", 2, false), formatTenantBind("b", "n", 9, true)), api.RuleNodeOvercommit)
	}
}

func TestTransactionBlamesOnlyRequestsThatStayRaised(t *testing.T) {
	formatPod := func(pod string, cpu int64) string { return formatTenantBind(pod, "n", cpu, false) }
	existing, overcommit := formatTenantBind("e", "n", 9, true), []api.Rule{api.RuleNodeOvercommit, api.RuleQuotaExceeded}
	for name, test := range map[string]struct {
		changes  []string
		expected []api.Rule
	}{
		"unbound":              {changes: []string{formatPod("b", 1), `"unbind":{"pod":"b"}`, existing}},
		"resized back":         {changes: []string{existing, formatPod("a", 6), formatPod("a", 4)}},
		"lowered and restored": {changes: []string{formatPod("a", 0), existing, formatPod("a", 4)}},
		"bound again":          {changes: []string{`"unbind":{"pod":"a"}`, formatPod("a", 4), existing}},
		"existing pod lowered": {changes: []string{existing, formatPod("e", 8)}},
		"moved back":           {changes: []string{formatTenantBind("a", "other", 4, false), formatPod("a", 4), existing}},
		"partly resized back":  {[]string{formatPod("a", 6), formatPod("a", 5), existing}, overcommit},
		"restated as existing": {[]string{formatPod("e", 10), existing}, overcommit},
		"one of two unbound":   {[]string{formatPod("c", 1), formatPod("b", 1), `"unbind":{"pod":"b"}`, existing}, overcommit},
		"existing pod unbound": {[]string{existing, `"unbind":{"pod":"e"}`, `"put_node":{"name":"n","capacity":{"cpu":3}}`}, []api.Rule{api.RuleCapacityShrunk}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatTenantNamespace("acme"), `"put_node":{"name":"n","capacity":{"cpu":10}}`, `"put_quota":{"tenant":"acme","limits":{"cpu":10}}`, formatPod("a", 4))
			s.requireRules(formatTransaction(test.changes...), test.expected...)
		})
	}
}

func TestTransactionLowersAdoptedPod(t *testing.T) {
	newScript(t).requireSafe(`"put_namespace":{"name":"acme","adoptable":true}`, `"put_quota":{"tenant":"acme","limits":{"cpu":2}}`,
		formatTransaction(formatTenantBind("a", "n", 5, false), formatTenantNamespace("acme"), formatTenantBind("a", "n", 4, false)))
}
