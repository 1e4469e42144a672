package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// requireFindingReason requires that the only finding of rule has the uncertainty reason, or none if reason is empty.
func (s *script) requireFindingReason(rule api.Rule, reason string) {
	s.t.Helper()
	findings, _ := s.ListFindings(FindingQuery{Rule: rule})
	require.Len(s.t, findings, 1)
	require.Equal(s.t, reason, getReason(findings[0].Evidence))
}

func getReason(evidence api.Evidence) string {
	if evidence.Uncertainty == nil {
		return ""
	}
	return evidence.Uncertainty.Reason
}

// requireUnchecked applies the next action. It requires the verdict unchecked, and an activation of rule with the uncertainty reason.
func (s *script) requireUnchecked(fields string, rule api.Rule, reason string) {
	s.t.Helper()
	s.requireRules(fields)
	require.Equal(s.t, []int64{s.Version()}, s.output.Unchecked, fields)
	require.Len(s.t, s.output.Activations, 1, fields)
	require.Equal(s.t, CauseUncertainty, s.output.Activations[0].Cause)
	require.Equal(s.t, reason, getReason(s.output.Activations[0].Evidence[0]))
	s.reloadLedger()
	s.requireFindingReason(rule, reason)
}

// requireChecked requires that each action has the verdict safe.
func (s *script) requireChecked(actions ...string) {
	s.t.Helper()
	for _, fields := range actions {
		s.requireRules(fields)
		require.Empty(s.t, s.output.Unchecked, fields)
	}
}

// requireAlertReason applies the next action, and requires that it breaks only rule, with the uncertainty reason.
func (s *script) requireAlertReason(fields string, rule api.Rule, reason string) {
	s.t.Helper()
	require.Equal(s.t, reason, getReason(s.requireRules(fields, rule).Evidence[0]), fields)
}

// hardware is a node or a named device, with the actions that state it and its holders.
type hardware struct {
	definitionFormat, removalFormat string
	formatHolder                    func(id string, amount int64) string
}

func (h hardware) formatDefinition(uid string, limit int) string {
	return fmt.Sprintf(h.definitionFormat, uid, limit)
}

func (h hardware) formatRemoval(id string) string { return fmt.Sprintf(h.removalFormat, id) }

func runForHardware(t *testing.T, test func(s *script, h hardware, rule api.Rule)) {
	for rule, h := range map[api.Rule]hardware{
		api.RuleNodeOvercommit: {
			`"put_node":{"name":"n","uid":%q,"capacity":{"cpu":%d}}`, `"unbind":{"pod":%q}`,
			func(id string, amount int64) string { return formatBind(id, "n", amount) },
		},
		api.RuleCounterOvercommit: {
			`"put_counter":{"family":"device","name":"k","uid":%q,"limits":{"m":%d}}`, `"delete_charges":{"holder":%q}`, formatDeviceCharge,
		},
	} {
		t.Run(string(rule), func(t *testing.T) { test(newScript(t), h, rule) })
	}
}

func TestSmallerReplacementIsUnchecked(t *testing.T) {
	runForHardware(t, func(s *script, h hardware, rule api.Rule) {
		prefix := []string{h.formatDefinition("first", 8), h.formatHolder("old", 7)}
		// A source that knew the history would state that the holder has ended, or that the hardware is the same.
		newScript(s.t).requireChecked(append(prefix, h.formatRemoval("old"), h.formatDefinition("second", 4))...)
		registeredAgain := newScript(s.t)
		registeredAgain.requireChecked(prefix...)
		registeredAgain.requireAlertReason(h.formatDefinition("first", 4), api.RuleCapacityShrunk, "")

		s.requireChecked(prefix...)
		s.requireUnchecked(h.formatDefinition("second", 4), rule, "replaced-hardware")
		key := s.output.Activations[0].Evidence[0].Condition
		s.requireChecked(h.formatRemoval("old"))
		require.Equal(s.t, []api.ConditionKey{key}, s.listClearedKeys())
	})
}

func TestReplacementWithoutALimitIsSafeAndActivated(t *testing.T) {
	runForHardware(t, func(s *script, h hardware, rule api.Rule) {
		s.requireChecked(h.formatDefinition("first", 8), h.formatHolder("old", 7), h.formatDefinition("second", 0))
		require.Equal(s.t, CauseUncertainty, s.output.Activations[0].Cause)
		s.requireFindingReason(rule, "awaited-limit")
	})
}

func TestSuccessorsAreJudgedWithoutStaleHolders(t *testing.T) {
	runForHardware(t, func(s *script, h hardware, rule api.Rule) {
		s.requireChecked(h.formatDefinition("first", 8), h.formatHolder("old1", 4), h.formatHolder("old2", 4))
		s.requireUnchecked(h.formatDefinition("second", 4), rule, "replaced-hardware")
		s.requireChecked(formatTransaction(h.formatRemoval("old1"), h.formatHolder("new1", 3)))
		s.requireAlertReason(h.formatHolder("new2", 1), rule, "stale-holders")
		s.reloadLedger()
		s.requireAlertReason(formatTransaction(h.formatRemoval("old2"), h.formatHolder("new3", 1)), rule, "")
		s.requireFindingReason(rule, "")
		s.requireChecked(formatTransaction(h.formatRemoval("new3"), h.formatHolder("new4", 1)))
	})
}

func TestSnapshotsOfReplacedHardwareAreUnchecked(t *testing.T) {
	runForHardware(t, func(s *script, h hardware, rule api.Rule) {
		successor := h.formatDefinition("second", 4)
		s.requireChecked(h.formatDefinition("first", 8), h.formatHolder("stale", 1), h.formatHolder("old", 7))
		s.requireUnchecked(formatSnapshot(successor, h.formatHolder("stale", 1), h.formatHolder("new", 6)), rule, "replaced-hardware")
		s.requireChecked(formatSnapshot(successor, h.formatHolder("stale", 1), h.formatHolder("new", 6)))
		s.requireRules(formatSnapshot(successor, h.formatHolder("newer", 6)))
		require.Equal(s.t, []int64{s.Version()}, s.output.Unchecked)
		require.Empty(s.t, s.output.Cleared)
	})
}

func TestPodOfAnotherTenantOnAReplacedNodeIsUnchecked(t *testing.T) {
	const node = `"put_node":{"name":"n","uid":%q,"tenant":%q,"capacity":{"cpu":8}}`
	prefix := []string{formatTenantNamespace("acme"), fmt.Sprintf(node, "first", ""), formatTenantBind("old", "n", 1, false)}
	s := newScript(t)
	s.requireChecked(prefix...)
	s.requireUnchecked(fmt.Sprintf(node, "second", "globex"), api.RuleDedicatedResource, "replaced-hardware")
	s.requireAlertReason(formatTenantBind("new", "n", 1, false), api.RuleDedicatedResource, "")

	s = newScript(t)
	s.requireChecked(append(prefix, fmt.Sprintf(node, "second", ""))...)
	s.requireAlertReason(fmt.Sprintf(node, "second", "globex"), api.RuleDedicatedResource, "stale-holders")
}

func TestUpgradeActivatesTheExcessOfAnEarlierReplacement(t *testing.T) {
	runForHardware(t, func(s *script, h hardware, rule api.Rule) {
		s.Configure(nil, feature.Release020)
		s.requireChecked(h.formatDefinition("first", 8), h.formatHolder("old", 7), h.formatDefinition("second", 4))
		require.Empty(s.t, s.output.Activations)
		s.requireFindingReason(rule, "")
		require.Equal(s.t, "replaced-hardware", getReason(s.Configure(nil, feature.Release030).Activations[0].Evidence[0]))
		require.Empty(s.t, s.Configure(nil, feature.Release030))
	})
}

func TestUseOfAnUnconfirmedRaiseIsUnchecked(t *testing.T) {
	const device = `"put_counter":{"family":"device","name":"k","uid":%q,"limits":{"m":%d}}`
	for name, raise := range map[string]string{
		"repriced charge": formatTransaction(fmt.Sprintf(device, "first", 160), formatDeviceCharge("a", 120)),
		"new UID":         fmt.Sprintf(device, "second", 160),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireChecked(fmt.Sprintf(device, "first", 80), formatDeviceCharge("a", 60), raise, formatDeviceCharge("fits", 20))
			s.requireUnchecked(formatDeviceCharge("b", 20), api.RuleCapacityInflated, "unconfirmed-raise")
			s.requireChecked(`"delete_charges":{"holder":"a"}`, `"delete_charges":{"holder":"fits"}`, `"delete_charges":{"holder":"b"}`, formatDeviceCharge("c", 160))
		})
	}
}

func TestFirstLimitBelowUseKeepsItsAlertAndIsUncertain(t *testing.T) {
	s := newScript(t)
	s.requireChecked(formatBind("p1", "n", 1))
	s.requireAlertReason(`"put_node":{"name":"n","retained":["cpu"]}`, api.RuleCapacityShrunk, "first-limit")

	s = newScript(t)
	s.requireAlertReason(formatSnapshot(`"put_node":{"name":"n","uid":"second"}`,
		`"put_charges":{"holder":"stale","charges":[{"family":"device","counter":"kai/n/g","amounts":{"m":60}}]}`), api.RuleUnknownDevice, "unordered-withdrawal")
	s.requireAlertReason(`"put_counter":{"family":"device","name":"kai/n/g","uid":"second","limits":{"m":40}}`, api.RuleCapacityShrunk, "first-limit")
}

func TestQuotaThatOnlyASnapshotExceedsKeepsItsAlertAndIsUncertain(t *testing.T) {
	namespace, pod, quota := formatTenantNamespace("acme"), formatTenantBind("p", "n", 2, false), `"put_quota":{"tenant":"acme","limits":{"cpu":1}}`
	newScript(t).requireChecked(namespace, pod, quota)
	s := newScript(t)
	s.requireChecked(namespace, quota)
	s.requireAlertReason(pod, api.RuleQuotaExceeded, "")
	newScript(t).requireAlertReason(formatSnapshot(namespace, pod, quota), api.RuleQuotaExceeded, "unordered-limit")
}

func TestChargeThatAStepwiseRenameMovesIsUnchecked(t *testing.T) {
	const partial = `"put_pool":{"name":"gpu","partial":true,`
	prefix := []string{formatPartitionedPool("a/m", 80, 60, 60, 60), formatClaim("c0", "d0")}
	rename := []string{
		partial + `"counters":{"b/m":80},"dropped_devices":["d0"],"devices":[{"name":"d1","consumes":{"b/m":60}}]}`,
		partial + `"devices":[{"name":"d2","consumes":{"b/m":60}}]}`, partial + `"dropped_counters":["a/m"]}`,
	}
	s := newScript(t)
	for _, fields := range append(prefix, rename...) {
		s.requireChecked(fields)
		s.reloadLedger()
	}
	s.requireUnchecked(formatClaim("c1", "d1"), api.RuleCounterOvercommit, "stepwise-rename")
	s.requireAlertReason(formatClaim("c2", "d2"), api.RuleCounterOvercommit, "")

	// A source that knew the history would keep the counter's name, or give the devices of another card other names.
	s = newScript(t)
	s.requireChecked(append(prefix, partial+`"dropped_devices":["d0"]}`)...)
	s.requireAlertReason(formatClaim("c1", "d1"), api.RuleCounterOvercommit, "")
	newScript(t).requireChecked(append(prefix, `"put_pool":{"name":"gpu","counters":{"b/m":80},"devices":[{"name":"e1","consumes":{"b/m":60}}]}`, formatClaim("c1", "e1"))...)
}

func TestChargeThatARenameMovesKeepsItsAlertAndIsUncertain(t *testing.T) {
	s := newScript(t)
	s.requireChecked(formatPartitionedPool("a/m", 80, 60, 60), formatClaim("held", "d1"), formatPartitionedPool("b/m", 80, 60))
	s.reloadLedger()
	s.requireAlertReason(formatClaim("new", "d0"), api.RuleCounterOvercommit, "inferred-rename")

	s = newScript(t)
	s.requireChecked(formatPartitionedPool("a/m", 80, 60, 60), formatClaim("held", "d1"), formatPartitionedPool("b/m", 80, 60, 60), formatPartitionedPool("b/m", 80, 60))
	s.requireAlertReason(formatClaim("new", "d0"), api.RuleCounterOvercommit, "")
}

func TestShareOfAnUnlistedCapacityKeepsItsAlertAndIsUncertain(t *testing.T) {
	s := newScript(t)
	s.requireChecked(formatSharedPool(`"mem":80`, ""), formatSharedPool(`"vram":80`, ""))
	s.requireAlertReason(formatShare("c1", `"mem":10`), api.RuleCounterOvercommit, "unlisted-capacity")
	s.requireAlertReason(formatShare("c2", `"vram":90`), api.RuleCounterOvercommit, "")
}

func TestDeviceThatAProvisionalPoolLacksKeepsItsAlertAndIsUncertain(t *testing.T) {
	s := newScript(t)
	s.requireChecked(`"put_pool":{"name":"gpu","provisional":true,"devices":[{"name":"d0"}]}`)
	s.reloadLedger()
	s.requireAlertReason(formatClaim("c1", "d1"), api.RuleUnknownDevice, "provisional-inventory")
	s.requireChecked(`"put_pool":{"name":"gpu","devices":[{"name":"d0"}]}`)
	s.requireAlertReason(formatClaim("c2", "d2"), api.RuleUnknownDevice, "")
}
