package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestSnapshotReportsReleaseInUse(t *testing.T) {
	objects := []string{formatQuarteredPool(80), formatClosedPod("p1", "acme", "c1")}
	for _, claim := range []string{formatClaim("c2", "d0"), formatClaim("c1", "d1")} {
		s := newScript(t)
		s.requireSafe(formatSnapshot(append(objects, formatClaim("c1", "d0"))...))
		s.requireRules(formatSnapshot(append(objects, claim)...), api.RuleReleaseInUse)
		s.requireSafe(formatSnapshot(append(objects, claim)...))
		require.Empty(t, s.output.Cleared)
	}
}

func TestReleaseInUseLastsUntilDeviceReturnsOrPodEnds(t *testing.T) {
	for _, breach := range []string{`"release":{"claim":"c1"}`, formatClaim("c1")} {
		for _, repair := range []string{`"unbind":{"pod":"p1"}`, formatClaim("c1", "d0", "d1")} {
			s := newScript(t)
			s.requireSafe(formatQuarteredPool(80), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"))
			evidence := s.requireRules(breach, api.RuleReleaseInUse).Evidence[0]
			require.Equal(t, []api.Holder{{Pod: "p1", Namespace: "acme", Version: 3}}, evidence.Holders)
			s.reloadLedger()
			s.requireSafe(formatClaim("c1", "d1"))
			require.True(t, s.IsConditionActive(evidence.Condition))
			require.Len(t, s.Findings(), 1)
			s.requireSafe(repair)
			require.Equal(t, []api.ConditionKey{evidence.Condition}, s.listClearedKeys())
		}
	}
}

func TestForeignClaimIsReportedInEitherOrder(t *testing.T) {
	const adminClaim = `"allocate":{"claim":"c1","namespace":"system","devices":[{"pool":"gpu","device":"d0","admin":true}]}`
	for _, claim := range []string{formatClaim("c1", "d0"), adminClaim} {
		s := newScript(t)
		s.requireSafe(formatTenantNamespace("acme"), formatTenantNamespace("globex"), formatQuarteredPool(80))
		s.requireRules(formatClosedPod("p1", "globex", "c1"), api.RuleUnallocatedClaim)
		s.requireRules(claim, api.RuleForeignClaim)
		s.reloadLedger()
		s.requireSafe(claim, formatClosedPod("monitor", "system", "c1"))
		s.requireRules(formatClosedPod("p2", "globex", "c1"), api.RuleForeignClaim)
	}
}
