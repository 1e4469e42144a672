package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/exposure"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// formatTenant returns the actions that give a tenant a protected namespace of the same name.
func formatTenant(name string) []string {
	return []string{
		fmt.Sprintf(`"put_namespace":{"name":%q,"tenant":%[1]q}`, name),
		fmt.Sprintf(`"put_policy":{"namespace":%q,"name":"deny","all_pods":true}`, name),
	}
}

func formatList(kind, field string, bodies ...string) string {
	if len(bodies) == 0 {
		return fmt.Sprintf(`%q:{}`, kind)
	}
	return fmt.Sprintf(`%q:{%q:[{%s}]}`, kind, field, strings.Join(bodies, "},{"))
}

func formatSnapshot(objects ...string) string { return formatList("snapshot", "objects", objects...) }

func formatTransaction(changes ...string) string {
	return formatList("transaction", "changes", changes...)
}

func requireActivation(t *testing.T, output Output, cause Cause, expected ...api.Rule) Activation {
	t.Helper()
	require.Len(t, output.Activations, 1)
	activation := output.Activations[0]
	var actual []api.Rule
	for _, evidence := range activation.Evidence {
		require.NotEmpty(t, evidence.Condition)
		actual = append(actual, evidence.Rule)
	}
	require.Equal(t, expected, actual)
	require.Equal(t, cause, activation.Cause)
	return activation
}

// reload replaces the ledger by its checkpoint, which must change nothing.
func (s *script) reload(evaluation *config.Evaluation) {
	s.t.Helper()
	byteCount, findings := s.CountBytes(), s.Findings()
	s.Ledger = reloadLedger(s.t, s.Freeze(), Options{Shards: 3})
	require.Zero(s.t, s.Configure(evaluation, 0))
	require.Equal(s.t, byteCount, s.CountBytes())
	require.Equal(s.t, findings, s.Findings())
}

func TestAlertNamesEveryTenantOfACounter(t *testing.T) {
	for _, tenantCount := range []int{9, 100, api.MaxAlertTenants + 50} {
		s := newScript(t)
		s.requireSafe(fmt.Sprintf(`"put_node":{"name":"node1","capacity":{"cpu":%d,"memory":1}}`, tenantCount-1))
		s.requireSafe(append(formatTenant("other"), `"bind":{"pod":"other","namespace":"other","node":"node1","requests":{"memory":1}}`)...)
		var tenants []string
		bindTenant := func(index int) api.Alert {
			name := fmt.Sprintf("tenant-%04d", index)
			tenants = append(tenants, name)
			slices.Sort(tenants)
			s.requireSafe(formatTenant(name)...)
			return s.applyAction(fmt.Sprintf(`"bind":{"pod":%q,"namespace":%[1]q,"node":"node1","requests":{"cpu":1}}`, name))
		}
		var alert api.Alert
		for index := tenantCount; index > 0; index-- {
			alert = bindTenant(index)
		}
		expected := slices.Clone(tenants)
		require.Equal(t, expected, alert.Tenants)
		for _, tenant := range expected {
			require.True(t, (&api.AlertFilter{Tenant: tenant}).Matches(&alert))
		}

		s.requireSafe(`"unbind":{"pod":"tenant-0002"}`)
		tenants = slices.Delete(tenants, 1, 2)
		alert = bindTenant(0)
		require.Equal(t, tenants, alert.Tenants)
	}
}

func TestAlertNamesEveryTenantThatSharesADevice(t *testing.T) {
	s, devices := newScript(t), []string{`{"name":"shared","shareable":true,"consumes":{"power":1}}`}
	for index := range 40 {
		devices = append(devices, fmt.Sprintf(`{"name":"d%d","consumes":{"power":1}}`, index))
	}
	s.requireSafe(`"put_pool":{"name":"gpu","counters":{"power":38},"devices":[` + strings.Join(devices, ",") + `]}`)
	s.requireSafe(slices.Concat(formatTenant("acme"), formatTenant("bank"), formatTenant("globex"))...)
	allocate := func(claim, namespace, device string) api.Alert {
		return s.applyAction(fmt.Sprintf(`"allocate":{"claim":%q,"namespace":%q,"devices":[{"pool":"gpu","device":%q}]}`, claim, namespace, device))
	}
	allocate("s1", "acme", "shared")
	allocate("s2", "bank", "shared")
	for index := range 37 {
		allocate(fmt.Sprint("c", index), "acme", fmt.Sprint("d", index))
	}
	require.Equal(t, []string{"acme", "bank"}, allocate("c37", "acme", "d37").Tenants)
	s.requireSafe(`"release":{"claim":"s2"}`)
	allocate("s3", "globex", "shared")
	require.Equal(t, []string{"acme", "globex"}, allocate("c38", "acme", "d38").Tenants)
}

func TestConditionThatOutlastsItsExceptionIsActivated(t *testing.T) {
	s := newScript(t)
	s.now = time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)
	expiry := s.now.Add(time.Hour)
	evaluation := &config.Evaluation{Exceptions: []config.Exception{
		{Rule: api.RuleNodeOvercommit, Actor: "migr*", Subject: api.Subject{Node: "node*"}, Expires: expiry},
		{Rule: api.RuleNodeOvercommit, Subject: api.Subject{Node: "node3"}, Expires: expiry.Add(time.Hour)},
	}}
	s.Configure(evaluation, 0)
	for _, node := range []string{"node1", "node2", "node3"} {
		s.requireSafe(fmt.Sprintf(`"put_node":{"name":%q}`, node), `"actor":"migrator",`+formatBind("pod-"+node, node, 1))
		require.Zero(t, s.output)
	}
	s.requireSafe(`"unbind":{"pod":"pod-node2"}`)
	require.Zero(t, s.output, "nothing has named that condition")
	require.Equal(t, []FindingCount{{Rule: api.RuleNodeOvercommit, Severity: api.SeverityCritical, Count: 2, ExceptedCount: 2}}, s.CountFindings())
	s.reload(evaluation)

	require.Zero(t, s.Apply(nil, expiry.Add(-time.Nanosecond)))
	activation := requireActivation(t, s.Apply(nil, expiry), CauseExceptionExpired, api.RuleNodeOvercommit)
	require.Equal(t, "node1 cpu over-committed: 1 of 0", activation.Evidence[0].Summary)
	require.Equal(t, api.SeverityCritical, activation.Severity)
	require.Zero(t, s.Apply(nil, expiry.Add(time.Minute)))

	removed := requireActivation(t, s.Configure(nil, 0), CauseConfiguration, api.RuleNodeOvercommit)
	require.Equal(t, "node3", removed.Evidence[0].Node)
	s.requireSafe(`"unbind":{"pod":"pod-node1"}`)
	require.Equal(t, []api.ConditionKey{activation.Evidence[0].Condition}, s.listClearedKeys())
}

func TestConfigurationBeginsAndEndsConditions(t *testing.T) {
	s := newScript(t)
	s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":10}}`, formatBind("p1", "node1", 5))
	pinned := &config.Evaluation{PinnedLimits: []config.PinnedLimit{
		{Node: "node*", Counter: "*", Limit: resource.MustParse("4")},
		{Pool: "*", Counter: "cpu", Limit: resource.MustParse("1")},
	}}
	evidence := requireActivation(t, s.Configure(pinned, 0), CauseConfiguration, api.RuleNodeOvercommit).Evidence[0]
	require.Equal(t, "node1 cpu over-committed: 5 of 4", evidence.Summary)
	s.reload(pinned)
	cleared := Output{Cleared: []Cleared{{Version: 2, Key: evidence.Condition}}}

	off := *pinned
	off.Rules = map[api.Rule]config.RuleSetting{api.RuleNodeOvercommit: {Mode: config.ModeOff}}
	require.Equal(t, cleared, s.Configure(&off, 0))
	requireActivation(t, s.Configure(pinned, 0), CauseConfiguration, api.RuleNodeOvercommit)
	require.Equal(t, cleared, s.Configure(nil, 0))
}

func TestRuleOfALaterFeatureVersionIsOff(t *testing.T) {
	s := newScript(t)
	s.Configure(nil, 1)
	s.requireSafe(`"put_namespace":{"name":"kube-system","system":true,"tenant":"acme"}`)
	require.Empty(t, s.Findings())
	requireActivation(t, s.Configure(nil, 2), CauseConfiguration, api.RuleSystemNamespaceOwned)
}

func TestEndOfACoverageGapActivatesItsConditions(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatTransaction(`"put_node":{"name":"node1"}`, `"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["c1"]}`,
		`"put_coverage":{"gaps":[{"reason":"no DRA API","rules":["unallocated-claim"]}]}`))
	require.Zero(t, s.output)
	s.reload(nil)
	s.requireSafe(`"put_coverage":{}`)
	requireActivation(t, s.output, CauseCoverage, api.RuleUnallocatedClaim)
	require.Empty(t, s.Coverage())
}

func TestRelatedRulesShareACondition(t *testing.T) {
	s := newScript(t)
	s.requireSafe(`"put_node":{"name":"node1","capacity":{"cpu":10}}`, formatBind("p1", "node1", 5))
	key := s.requireRules(`"put_node":{"name":"node1","capacity":{"cpu":4}}`, api.RuleCapacityShrunk).Evidence[0].Condition
	require.Empty(t, s.output.Activations)
	require.Equal(t, key, s.requireRules(formatBind("p2", "node1", 1), api.RuleNodeOvercommit).Evidence[0].Condition)
	require.Equal(t, key, rules.NewConditionKey(api.RuleAdmissionOvercommit, api.Subject{Node: "node1", Counter: "cpu"}))
	finding, found := s.GetFinding(key)
	require.True(t, found)
	require.Equal(t, "node1 cpu over-committed: 6 of 4", finding.Summary)
}

// newUnallocatedLedger returns a ledger in which each of podCount binds has listed a claim that is not live.
func newUnallocatedLedger(t testing.TB, podCount int) (*script, Output) {
	s := newScript(t)
	return s, s.Apply(wrapBodies(generateBodies(podCount, func(name string, _ int) action.Body {
		return &action.Bind{Pod: name, Namespace: "batch", Node: "node1", Claims: []string{name}}
	})...), time.Time{})
}

func TestClearedKeysAreBoundedByAGroup(t *testing.T) {
	s, output := newUnallocatedLedger(t, 3*report.MaxNamedConditions)
	group := rules.NewConditionKey(api.RuleUnallocatedClaim, api.Subject{})
	expected := []api.ConditionKey{group}
	for index, alert := range output.Alerts {
		key := alert.Evidence[0].Condition
		require.Equal(t, index >= report.MaxNamedConditions, key == group)
		expected = append(expected, key)
	}
	s.reload(nil)
	s.requireSafe(`"unbind":{"pod":"n002000"}`)
	require.Empty(t, s.listClearedKeys())
	require.True(t, s.IsConditionActive(group))
	s.requireSafe(formatSnapshot())
	require.ElementsMatch(t, expected[:1+report.MaxNamedConditions], s.listClearedKeys())
	require.False(t, s.IsConditionActive(group))
}

func TestOmittedSubjectsClearWithTheirGroup(t *testing.T) {
	s := newScript(t)
	alert := s.requireRules(`"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["a","b","c","d","e","f"]}`, api.RuleUnallocatedClaim)
	group := rules.NewConditionKey(api.RuleUnallocatedClaim, api.Subject{})
	require.Equal(t, []api.OmittedEvidence{{Rule: api.RuleUnallocatedClaim, Count: 2, Condition: group, AffectsNoTenant: true}}, alert.OmittedEvidence)
	s.requireSafe(`"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["f"]}`)
	require.Len(t, s.listClearedKeys(), 4)
	require.NotContains(t, s.listClearedKeys(), group)
	s.requireSafe(`"allocate":{"claim":"f","namespace":"batch"}`)
	require.Equal(t, []api.ConditionKey{group}, s.listClearedKeys())
}

func TestFindingsArePaged(t *testing.T) {
	s, _ := newUnallocatedLedger(t, 25)
	s.requireRules(`"tenant":"acme","put_quota":{"tenant":"globex"}`, api.RuleCrossTenantWrite)
	s.requireRules(`"allocate":{"claim":"c1","namespace":"batch","devices":[{"pool":"gpu","device":"gpu-0"}]}`, api.RuleUnknownDevice)
	all := s.Findings()
	require.Len(t, all, 27)
	for _, limit := range []int{1, 13, 26, 27, 28} {
		var paged []api.Finding
		for query := (FindingQuery{Limit: limit}); ; {
			page, next := s.ListFindings(query)
			require.Len(t, page, min(limit, len(all)-len(paged)))
			paged = append(paged, page...)
			if query.After = next; next == "" {
				break
			}
		}
		require.Equal(t, all, paged)
	}

	page, next := s.ListFindings(FindingQuery{Rule: api.RuleUnallocatedClaim, Limit: 3})
	require.Equal(t, all[1:4], page)
	s.requireSafe(`"unbind":{"pod":"n000002"}`)
	page, _ = s.ListFindings(FindingQuery{Rule: api.RuleUnallocatedClaim, After: next, Limit: 1})
	require.Equal(t, "n000003", page[0].Subject.Pod, "a cursor outlives its finding")
}

func TestPageOfFindingsCostsNoMoreWithMoreConditions(t *testing.T) {
	countAllocations := func(podCount int) float64 {
		s, _ := newUnallocatedLedger(t, podCount)
		return testing.AllocsPerRun(3, func() {
			s.CountFindings()
			s.ListFindings(FindingQuery{Limit: 10})
		})
	}
	require.Equal(t, countAllocations(20), countAllocations(5000))
}

func TestResetConditionsForgetsTheirHistory(t *testing.T) {
	const bind = `"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["c1"]}`
	released, unallocated := newScript(t), newScript(t)
	released.requireSafe(`"allocate":{"claim":"c1","namespace":"batch"}`, bind)
	key := released.requireRules(`"release":{"claim":"c1"}`, api.RuleReleaseInUse).Evidence[0].Condition
	unallocated.requireSafe(`"unbind":{"pod":"p1"}`, `"unbind":{"pod":"p1"}`)
	unallocated.requireRules(bind, api.RuleUnallocatedClaim)
	for _, s := range []*script{released, unallocated} {
		s.ResetConditions(time.Time{})
		s.reload(nil)
		s.requireSafe(`"unbind":{"pod":"p1"}`)
	}
	require.Contains(t, released.listClearedKeys(), key)
	require.Equal(t, released.output, unallocated.output)
}

func BenchmarkMillionConditions(b *testing.B) {
	s, _ := newUnallocatedLedger(b, 1_000_000)
	b.Run("count", func(b *testing.B) {
		for b.Loop() {
			require.Len(b, s.CountFindings(), 1)
		}
	})
	b.Run("page-of-1000", func(b *testing.B) {
		query := FindingQuery{Limit: 1000}
		for b.Loop() {
			_, query.After = s.ListFindings(query)
		}
	})
	b.Run("configure", func(b *testing.B) {
		for b.Loop() {
			require.Zero(b, s.Configure(nil, 0))
		}
	})
}

func TestNewTenantIsReportedForTheFirstPoliciesWithoutException(t *testing.T) {
	const policyCount = 3 * exposure.MaxReportedPolicies
	s, namespaces := newScript(t), generateNamespaces(policyCount)
	evaluation := &config.Evaluation{Exceptions: []config.Exception{
		{Rule: api.RuleNetworkExposed, Actor: "operator", Subject: api.Subject{Tenant: "n0000*"}, Expires: time.Unix(1, 0)},
	}}
	s.Configure(evaluation, 0)
	policies := generatePolicies(policyCount, newMatchingSelector())
	slices.Reverse(policies)
	s.Apply(wrapBodies(slices.Concat(namespaces, policies)...), s.now)
	for index, test := range []struct{ actor, expectedFirst string }{{"other", "n000000"}, {"operator", "n000100"}} {
		alert := s.requireRules(fmt.Sprintf(`"actor":%q,"put_namespace":{"name":"new%d","tenant":"new%[2]d"}`, test.actor, index), api.RuleNetworkExposed)
		require.Equal(t, test.expectedFirst, alert.Evidence[0].Subject.Namespace)
		require.Equal(t, exposure.MaxReportedPolicies, len(alert.Evidence)+alert.OmittedEvidenceCount)
		s.reload(evaluation)
	}
	require.Len(t, s.Findings(), policyCount)
}

func TestLegacyAllocationOfAListedClaimByAnotherTenantIsActivated(t *testing.T) {
	s := newScript(t)
	s.Configure(nil, 1)
	s.requireSafe(slices.Concat(formatTenant("acme"), formatTenant("globex"))...)
	key := s.requireRules(`"bind":{"pod":"p1","namespace":"acme","node":"node1","claims":["c1"]}`, api.RuleUnallocatedClaim).Evidence[0].Condition
	s.requireSafe(`"allocate":{"claim":"c1","namespace":"globex"}`)
	require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
	require.Equal(t, []string{"acme", "globex"}, requireActivation(t, s.output, CauseAction, api.RuleForeignClaim).Tenants)
}
