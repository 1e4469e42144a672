package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestCoverageGapKeepsFrozenCharges(t *testing.T) {
	for _, rule := range []api.Rule{api.RuleDeviceConflict, api.RuleCounterOvercommit} {
		s, repriced := newScript(t), formatPartitionedPool("memory", 80, 10, 40, 10)
		s.requireSafe(formatPartitionedPool("memory", 80, 60, 40, 10), formatClaim("held", "d0"), formatClaim("released", "d2"), repriced,
			formatUncoveredSnapshot(rule), formatSnapshot(repriced, formatClaim("held", "d0")))
		alert := s.requireRules(formatClaim("added", "d1"), api.RuleCounterOvercommit)
		require.EqualValues(t, "100", alert.Evidence[0].Counter.Used)
	}
}

func TestSnapshotThatListsClaimsReleasesOthersWhileCountersAreCovered(t *testing.T) {
	pool := formatPartitionedPool("memory", 80, 60, 40)
	newScript(t).requireSafe(pool, formatClaim("released", "d0"), formatUncoveredSnapshot(api.RuleDeviceConflict, pool, formatClaim("added", "d1")))
}

func TestSnapshotReportsWhatItAddsToStandingCondition(t *testing.T) {
	objects := []string{formatTenantNamespace("acme"), formatTenantNamespace("globex"), `"put_node":{"name":"node1","tenant":"bank"}`,
		formatPartitionedPool("memory", 80, 10), formatClaim("c1", "d0")}
	s := newScript(t)
	s.requireSafe(objects...)
	for _, step := range []struct {
		object string
		rule   api.Rule
	}{
		{formatClosedPod("p1", "acme"), api.RuleDedicatedResource},
		{formatClosedPod("p2", "globex"), api.RuleDedicatedResource},
		{formatClosedPod("p3", "globex"), api.RuleDedicatedResource},
		{formatClaim("c2", "d0"), api.RuleDeviceConflict},
		{formatClaim("c3", "d0"), api.RuleDeviceConflict},
		{formatClaim("c4", "d8"), api.RuleUnknownDevice},
		{formatClaim("c4", "d8", "d9"), api.RuleUnknownDevice},
		{formatClosedPod("p4", "system", "missing"), api.RuleUnallocatedClaim},
	} {
		objects = append(objects, step.object)
		s.requireRules(formatSnapshot(objects...), step.rule)
		s.requireSafe(formatSnapshot(objects...))
	}
}

func TestLegacySnapshotKeepsVerdictsOfFirstRelease(t *testing.T) {
	objects := []string{formatTenantNamespace("acme"), formatTenantNamespace("globex"), `"put_node":{"name":"node1","tenant":"bank"}`, formatClosedPod("p1", "acme")}
	s := newScript(t)
	s.Configure(nil, 1)
	s.requireRules(formatSnapshot(objects...), api.RuleDedicatedResource)
	s.requireSafe(formatSnapshot(append(objects, formatClosedPod("p2", "globex", "missing"))...))
}

func TestSnapshotIgnoresNamespacesThatItRemoves(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatTenantNamespace("acme"), formatTenantNamespace("globex"), `"put_policy":{"namespace":"globex","name":"deny","all_pods":true}`,
		formatSnapshot(formatTenantNamespace("acme"), `"put_policy":{"namespace":"acme","name":"open","from_namespaces":[{}]}`,
			`"put_role_binding":{"namespace":"acme","name":"edit","subject_namespaces":["globex"]}`))
	require.Empty(t, s.output.Activations)
	require.Empty(t, s.Findings())
}
