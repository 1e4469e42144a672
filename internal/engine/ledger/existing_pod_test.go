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
