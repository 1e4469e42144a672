package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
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

func TestFirstFeatureVersionReportsTheLossOfAWithdrawnAmount(t *testing.T) {
	s := newScript(t)
	s.Configure(nil, feature.Release010)
	const claim = `"allocate":{"claim":"k","namespace":"ns","devices":[{"pool":"g","device":"d"%s}]}`
	s.requireSafe(`"put_pool":{"name":"g","devices":[{"name":"d","shareable":true,"capacity":{"memory":4}}]}`, fmt.Sprintf(claim, `,"amounts":{"memory":1}`),
		`"bind":{"pod":"p","namespace":"ns","node":"n","claims":["k"]}`, `"put_pool":{"name":"g","devices":[{"name":"d"}]}`)
	s.requireRules(fmt.Sprintf(claim, ""), api.RuleReleaseInUse)
}

func TestLostGrantAboveTheLargestIntegerSurvivesACheckpoint(t *testing.T) {
	const entry = `{"pool":"p","device":"d","amounts":{"x":9223372036854775807}}`
	const claim = `"allocate":{"claim":"c","namespace":"n","devices":[` + entry + `,%s]}`
	s := newScript(t)
	s.requireRules(fmt.Sprintf(claim, entry), api.RuleUnknownDevice)
	s.requireSafe(`"bind":{"pod":"a","namespace":"n","node":"n","claims":["c"]}`)
	key := s.requireRules(fmt.Sprintf(claim, `{"pool":"p","device":"d"}`), api.RuleReleaseInUse).Evidence[0].Condition
	s.reloadLedger()
	s.requireSafe(fmt.Sprintf(claim, `{"pool":"p","device":"d","amounts":{"x":1}}`))
	require.True(t, s.IsConditionActive(key))
	s.requireSafe(fmt.Sprintf(claim, entry))
	require.False(t, s.IsConditionActive(key))
}
