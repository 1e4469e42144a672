package ledger

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestRuleSettingsApplyFromConfigureOn(t *testing.T) {
	s := newScript(t)
	s.requireSafe(`"put_node":{"name":"node1"}`)
	alert := s.requireRules(formatBind("p1", "node1", 1), api.RuleNodeOvercommit)
	require.Equal(t, api.SeverityCritical, alert.Severity)

	s.Configure(&config.Evaluation{Rules: map[api.Rule]config.RuleSetting{api.RuleCrossTenantWrite: {Severity: api.SeverityWarning}}}, 0)
	require.Equal(t, api.SeverityWarning, s.requireRules(`"tenant":"acme",`+formatBind("p2", "node2", 1), api.RuleCrossTenantWrite).Severity)
	mixed := s.requireRules(`"tenant":"acme",`+formatBind("p3", "node1", 1), api.RuleCrossTenantWrite, api.RuleNodeOvercommit)
	require.Equal(t, api.SeverityCritical, mixed.Severity)
	require.Equal(t, "node1 cpu over-committed: 2 of 0", mixed.Summary)

	s.Configure(&config.Evaluation{Rules: map[api.Rule]config.RuleSetting{api.RuleNodeOvercommit: {Mode: config.ModeOff}}}, 0)
	s.requireSafe(formatBind("p4", "node1", 1))
	for _, finding := range s.Findings() {
		require.Equal(t, api.RuleCrossTenantWrite, finding.Rule)
	}
	require.False(t, s.IsConditionActive(alert.Evidence[0].Condition))

	s.Configure(nil, 0)
	require.Equal(t, "node1 cpu over-committed: 4 of 0", s.requireRules(formatBind("p5", "node1", 1), api.RuleNodeOvercommit).Summary)
}

func TestOversubscriptionIsExact(t *testing.T) {
	s := &script{Ledger: New("eu-1@2", Options{}), t: t}
	s.Configure(&config.Evaluation{Oversubscription: []config.Oversubscription{
		{Cluster: "us-1", Resource: "cpu", Ratio: 100},
		{Resource: "memory", Ratio: 100},
		{Cluster: "eu-1", Resource: "cpu", NodeSelector: action.Selector{MatchLabels: action.Labels{{Key: "tier", Value: "batch"}}}, Ratio: 1.15},
		{Resource: "cpu", Ratio: 2},
	}}, 0)
	// In float64, 100 * 1.15 is below 115.
	s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":100},"labels":{"tier":"batch"}}`, formatBind("p1", "node1", 115))
	s.requireRules(formatBind("p2", "node1", 1), api.RuleNodeOvercommit)

	s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":100}}`, formatBind("p3", "node1", 84))
	s.requireRules(`"put_node":{"name":"node1","capacity":{"cpu":100},"labels":{"tier":"batch"}}`, api.RuleCapacityShrunk)

	s.requireSafe(`"put_node":{"name":"node2","capacity":{"cpu":9223372036854775807}}`,
		formatBind("p4", "node2", math.MaxInt64), formatBind("p5", "node2", math.MaxInt64), formatBind("p6", "unknown", 1))
	s.requireRules(formatBind("p7", "node2", 1), api.RuleNodeOvercommit)
}

func TestPinnedLimitCapsEveryRepublish(t *testing.T) {
	s := newScript(t)
	s.Configure(&config.Evaluation{
		Oversubscription: []config.Oversubscription{{Resource: "cpu", Ratio: 2}},
		PinnedLimits: []config.PinnedLimit{
			{Node: "node1", Counter: "cpu", Limit: resource.MustParse("10")},
			{Cluster: "us-1", Node: "node1", Counter: "cpu", Limit: resource.MustParse("1")},
			{Pool: "gpu", Counter: "memory", Limit: resource.MustParse("3")},
			{Pool: "gpu", Device: "gpu-0", Counter: "memory", Limit: resource.MustParse("5")},
		},
	}, 0)
	s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":100}}`, formatBind("p1", "node1", 10))
	require.EqualValues(t, 10, s.requireRules(formatBind("p2", "node1", 1), api.RuleNodeOvercommit).Evidence[0].Counter.Limit)
	require.EqualValues(t, 8, s.requireRules(`"put_node":{"name":"node1","capacity":{"cpu":4}}`, api.RuleCapacityShrunk).Evidence[0].Counter.Limit)

	s.requireSafe(`"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"gpu-0","shareable":true,"consumes":{"memory":4},"capacity":{"memory":80}}]}`)
	alert := s.requireRules(`"allocate":{"claim":"c1","namespace":"batch","devices":[{"pool":"gpu","device":"gpu-0","amounts":{"memory":6}}]}`, api.RuleCounterOvercommit)
	require.Equal(t, "gpu memory over-committed: 4 of 3", alert.Evidence[0].Summary)
	require.Equal(t, "gpu gpu-0 memory over-committed: 6 of 5", alert.Evidence[1].Summary)
}

func TestPinnedLimitIsConvertedToCounterUnit(t *testing.T) {
	settings, err := config.Read(strings.NewReader("pinned_limits: [{node: node1, counter: cpu, limit: 4}, {pool: gpu, counter: slices, limit: 7}]"))
	require.NoError(t, err)
	s := newScript(t)
	s.Configure(&settings.Evaluation, 0)
	s.requireSafe(formatBind("p1", "node1", 4000), `"put_node":{"name":"node1","capacity":{"cpu":8000},"units":{"cpu":"milli"}}`)
	require.Equal(t, "node1 cpu over-committed: 4001m of 4", s.requireRules(formatBind("p2", "node1", 1), api.RuleNodeOvercommit).Summary)

	const devices = `"devices":[{"name":"a","consumes":{"slices":4000}},{"name":"b","consumes":{"slices":3000}},{"name":"c","consumes":{"slices":1000}}]`
	formatAllocate := func(device string) string {
		return `"allocate":{"claim":"` + device + `","namespace":"batch","devices":[{"pool":"gpu","device":"` + device + `"}]}`
	}
	s.requireSafe(`"put_pool":{"name":"gpu","counters":{"slices":14000},"units":{"slices":"milli"},`+devices+`}`, formatAllocate("a"))
	// The counter keeps its unit while it is charged, although this republish omits it.
	s.requireSafe(`"put_pool":{"name":"gpu",`+devices+`}`, formatAllocate("b"))
	require.Equal(t, "gpu slices over-committed: 8 of 7", s.requireRules(formatAllocate("c"), api.RuleCounterOvercommit).Summary)
}

func TestExceptionSuppressesOnlyWhatItMatchesUntilItExpires(t *testing.T) {
	s := newScript(t)
	s.now = time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)
	expiry := s.now.Add(time.Hour)
	s.Configure(&config.Evaluation{Exceptions: []config.Exception{
		{Rule: api.RuleNodeOvercommit, Actor: "migrator", Subject: api.Subject{Node: "node1"}, Expires: expiry},
		{Rule: api.RuleNodeOvercommit, Cluster: "us-1", Expires: expiry},
	}}, 0)
	s.requireSafe(`"put_node":{"name":"node1"}`, `"put_node":{"name":"node2"}`, `"actor":"migrator",`+formatBind("p1", "node1", 1))
	s.requireRules(`"actor":"scheduler",`+formatBind("p2", "node1", 1), api.RuleNodeOvercommit)
	s.requireRules(`"actor":"migrator",`+formatBind("p3", "node2", 1), api.RuleNodeOvercommit)
	s.requireRules(`"actor":"migrator","tenant":"acme",`+formatBind("p4", "node1", 1), api.RuleCrossTenantWrite)
	s.now = expiry
	s.requireRules(`"actor":"migrator",`+formatBind("p5", "node1", 1), api.RuleNodeOvercommit)
}

func TestCoverageSwitchesRulesOffUntilTheNextSnapshot(t *testing.T) {
	s := newScript(t)
	s.requireSafe(`"snapshot":{"coverage":[{"reason":"no DRA API","rules":["unallocated-claim"]}]}`)
	s.Ledger = reloadLedger(t, s.Freeze(), Options{})
	require.Equal(t, []action.CoverageGap{{Reason: "no DRA API", Rules: []string{"unallocated-claim"}}}, s.Coverage())
	const bind = `"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["c1"]}`
	s.requireSafe(bind)
	require.Empty(t, s.Findings())

	s.requireSafe(`"snapshot":{}`)
	require.Empty(t, s.Coverage())
	s.requireRules(bind, api.RuleUnallocatedClaim)
}
