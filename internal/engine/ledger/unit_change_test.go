package ledger

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func formatNodeInUnit(cpu int64, unit string) string {
	return fmt.Sprintf(`"put_node":{"name":"n","capacity":{"cpu":%d},"units":{"cpu":%q}}`, cpu*unitScales[unit], unit)
}

func formatCounterInUnit(limit int64, unit string) string {
	return fmt.Sprintf(`"put_counter":{"family":"device","name":"k","limits":{"m":%d},"units":{"m":%q}}`, limit*unitScales[unit], unit)
}

func formatDeviceCharge(holder string, amount int64) string {
	return fmt.Sprintf(`"put_charges":{"holder":%q,"charges":[{"family":"device","counter":"k","amounts":{"m":%d}}]}`, holder, amount)
}

func TestChargesOutsidePoolsFollowChangedUnit(t *testing.T) {
	for name, test := range map[string]struct {
		formatLimit  func(limit int64, unit string) string
		formatCharge func(holder string, amount int64) string
		rule         api.Rule
	}{
		"node":          {formatNodeInUnit, func(pod string, cpu int64) string { return formatBind(pod, "n", cpu) }, api.RuleNodeOvercommit},
		"named counter": {formatCounterInUnit, formatDeviceCharge, api.RuleCounterOvercommit},
	} {
		for before, after := range map[string]string{"count": "milli", "milli": "count"} {
			t.Run(name+" to "+after, func(t *testing.T) {
				scale := unitScales[after]
				newCharged := func() *script {
					s := newScript(t)
					s.requireSafe(test.formatLimit(4, before), test.formatCharge("a", 3*unitScales[before]))
					s.reloadLedger()
					return s
				}
				s := newCharged()
				s.requireSafe(test.formatLimit(4, after), test.formatCharge("b", scale))
				s.reloadLedger()
				s.requireRules(test.formatCharge("c", scale), test.rule)
				s.requireSafe(test.formatLimit(4, before), test.formatCharge("a", 2*unitScales[before]))
				require.Empty(t, s.Findings())

				newCharged().requireRules(test.formatLimit(2, after), api.RuleCapacityShrunk)
				newCharged().requireSafe(formatSnapshot(test.formatLimit(4, after), test.formatCharge("a", 3*scale)))
				newCharged().requireRules(formatSnapshot(test.formatLimit(4, after), test.formatCharge("a", 5*scale)), test.rule)
				newCharged().requireRules(formatTransaction(test.formatCharge("a", 5*scale), test.formatLimit(4, after)), test.rule)

				s = newCharged()
				s.requireSafe(formatTransaction(test.formatCharge("a", 3*scale), test.formatLimit(4, after)), test.formatCharge("b", scale))
				s.requireRules(test.formatCharge("c", scale), test.rule)
				newCharged().requireRules(formatTransaction(test.formatLimit(4, after), test.formatCharge("b", 2*scale)), test.rule)
			})
		}
	}
}

func TestFirstStatedUnitConvertsNoCharge(t *testing.T) {
	newScript(t).requireSafe(`"put_node":{"name":"n","capacity":{"cpu":4100}}`, formatBind("a", "n", 3000), formatNodeInUnit(4, "milli"), formatBind("b", "n", 1000))
}

func TestConvertedPodCountsForQuotaAndFleetLimit(t *testing.T) {
	s := newScript(t)
	s.Configure(&config.Evaluation{FleetLimits: []config.FleetLimit{{FleetMeasure: config.FleetMeasure{Resource: "cpu"}}}}, 0)
	s.requireSafe(formatTenantNamespace("acme"), formatNodeInUnit(8, "count"), `"put_quota":{"tenant":"acme","limits":{"cpu":4}}`, formatTenantBind("a", "n", 3, false),
		`"delete_node":{"name":"n"}`, formatNodeInUnit(8, "milli"), `"put_quota":{"tenant":"acme","limits":{"cpu":4000}}`)
	require.Equal(t, map[string]int64{"acme": 3000}, s.ownRules.ListUsage()[s.context.Settings.ListMeasures()[0].GetID()])
	s.requireRules(formatTenantBind("b", "n", 2000, false), api.RuleQuotaExceeded)
}

func TestSharesOfUUIDFollowChangedUnit(t *testing.T) {
	formatPool := func(device, unit string) string {
		return fmt.Sprintf(`"put_pool":{"name":"gpu","units":{"m":%q},"devices":[{"name":%q,"uuid":"u","shareable":true,"capacity":{"m":%d}}]}`, unit, device, 4*unitScales[unit])
	}
	formatShare := func(claim, device string, amount int64) string {
		return fmt.Sprintf(`"allocate":{"claim":%q,"namespace":"acme","devices":[{"pool":"gpu","device":%q,"amounts":{"m":%d}}]}`, claim, device, amount)
	}
	for before, after := range map[string]string{"count": "milli", "milli": "count"} {
		s := newScript(t)
		s.requireSafe(formatPool("d0", before), formatShare("c1", "d0", 3*unitScales[before]), formatPool("d1", after), formatShare("c2", "d1", unitScales[after]))
		s.requireRules(formatShare("c3", "d1", unitScales[after]), api.RuleCounterOvercommit)
	}
}

func TestQuotaComparesUseInOneUnit(t *testing.T) {
	formatQuota := func(cpu int64) string { return fmt.Sprintf(`"put_quota":{"tenant":"acme","limits":{"cpu":%d}}`, cpu) }
	s := newScript(t)
	s.requireSafe(formatTenantNamespace("acme"), formatQuota(4000), formatNodeInUnit(9, "milli"), formatTenantBind("a", "n", 3000, false))
	s.requireRules(formatTransaction(formatQuota(4), formatNodeInUnit(9, "count"), formatTenantBind("b", "n", 3, false)), api.RuleQuotaExceeded)

	s = newScript(t)
	s.requireSafe(formatTenantNamespace("acme"), formatNodeInUnit(9, "count"), formatTenantBind("a", "n", 5, false), formatTenantBind("z", "n", 2, false), formatQuota(4),
		formatTransaction(formatQuota(4000), formatNodeInUnit(9, "milli"), `"unbind":{"pod":"z"}`, formatTenantBind("b", "n", 1000, false)))
}

func TestQuotaConvertsPodsThatChangeBeforeTheirNode(t *testing.T) {
	for before, after := range map[string]string{"count": "milli", "milli": "count"} {
		formatQuota := func(cpu int64, unit string) string {
			return fmt.Sprintf(`"put_quota":{"tenant":"acme","limits":{"cpu":%d}}`, cpu*unitScales[unit])
		}
		formatPod := func(pod string, cpu int64) string { return formatTenantBind(pod, "n", cpu*unitScales[after], false) }
		namespace, node, quota := formatTenantNamespace("acme"), formatNodeInUnit(9, after), formatQuota(2, after)
		for cpu, expected := range map[int64][]api.Rule{3: nil, 4: {api.RuleQuotaExceeded}} {
			for _, changes := range []string{
				formatTransaction(quota, formatPod("a", cpu), node),
				formatTransaction(quota, formatPod("a", 2), node, formatPod("b", cpu-2)),
				formatTransaction(quota, `"unbind":{"pod":"a"}`, node, formatPod("b", cpu)),
				formatTransaction(quota, node, `"unbind":{"pod":"a"}`, formatPod("b", cpu)),
				formatSnapshot(namespace, quota, node, formatPod("b", cpu)),
			} {
				s := newScript(t)
				s.requireSafe(namespace, formatNodeInUnit(9, before), formatTenantBind("a", "n", 3*unitScales[before], false), formatQuota(2, before))
				s.requireRules(changes, expected...)
			}
		}
	}
}

func TestChargesFollowUnitAcrossWithdrawal(t *testing.T) {
	for before, after := range map[string]string{"count": "milli", "milli": "count"} {
		for _, withdrawals := range [][]string{
			{`"put_node":{"name":"n"}`},
			{`"put_node":{"name":"n"}`, `"put_node":{"name":"n","retained":["cpu"]}`},
			{fmt.Sprintf(`"put_node":{"name":"n","retained":["cpu"],"units":{"cpu":%q}}`, after)},
		} {
			t.Run("node to "+after, func(t *testing.T) {
				s := newScript(t)
				s.requireSafe(formatNodeInUnit(4, before), formatBind("a", "n", 3*unitScales[before]))
				for _, withdrawal := range withdrawals {
					s.applyAction(withdrawal)
				}
				s.reloadLedger()
				s.requireSafe(formatNodeInUnit(4, after), formatBind("b", "n", unitScales[after]))
				s.requireRules(formatBind("c", "n", 1), api.RuleNodeOvercommit)
			})
		}
		formatQueue := func(name, unit string) string {
			return fmt.Sprintf(`"put_counter":{"family":"queue","name":%q,"limits":{"m":%d},"units":{"m":%q}}`, name, 4*unitScales[unit], unit)
		}
		formatCharge := func(holder string, amount int64) string {
			return strings.Replace(formatDeviceCharge(holder, amount), "device", "queue", 1)
		}
		const deletion, child = `"delete_counter":{"family":"queue","name":"k"}`, `"put_counter":{"family":"queue","name":"k","parent":"p"}`
		older, newer := formatCharge("a", 3*unitScales[before]), formatCharge("b", unitScales[after])
		for name, history := range map[string][2][]string{
			"deleted counter":      {{formatQueue("k", before), older, deletion}, {formatQueue("k", after), newer}},
			"charged in between":   {{formatQueue("k", before), older, deletion, newer}, {formatQueue("k", after)}},
			"withdrawn resource":   {{formatQueue("k", before), older, child}, {formatQueue("k", after), newer}},
			"child without limits": {{formatQueue("p", before), child, older}, {formatQueue("p", after), newer}},
		} {
			t.Run(name+" to "+after, func(t *testing.T) {
				s := newScript(t)
				s.requireSafe(history[0]...)
				s.reloadLedger()
				s.requireSafe(history[1]...)
				s.requireRules(formatCharge("c", 1), api.RuleQueueExceeded)
			})
		}
	}
}

func TestWithdrawnResourceWithoutAUnitIsComparedWithItsLastLimit(t *testing.T) {
	// A limit that keeps its number only states the unit that the requests always had.
	for returnedLimit, freeAmount := range map[int64]int64{4000: 1000, 4: 1} {
		s := newScript(t)
		s.requireSafe(`"put_node":{"name":"n","capacity":{"cpu":4}}`, formatBind("a", "n", 3))
		s.requireRules(`"put_node":{"name":"n"}`, api.RuleCapacityShrunk)
		s.requireSafe(`"put_node":{"name":"n","capacity":{"disk":1}}`)
		byteCount := s.CountBytes()
		s.reloadLedger()
		require.Equal(t, byteCount, s.CountBytes())
		s.requireSafe(fmt.Sprintf(`"put_node":{"name":"n","capacity":{"cpu":%d},"units":{"cpu":"milli"}}`, returnedLimit), formatBind("b", "n", freeAmount))
		s.requireRules(formatBind("c", "n", 1), api.RuleNodeOvercommit)
	}
}

func formatDeviceInUnit(limit int64, unit string) string {
	return fmt.Sprintf(`"put_pool":{"name":"gpu","units":{"m":%q},"devices":[{"name":"d0","shareable":true,"capacity":{"m":%d}}]}`, unit, limit)
}

func TestBaselineOutlastsAUnitThatClampsIt(t *testing.T) {
	for returnedLimit, expected := range map[int64]api.Rule{1e17: api.RuleCounterOvercommit, 3e17: api.RuleCapacityInflated} {
		s := newScript(t)
		s.requireSafe(formatDeviceInUnit(1e17, "count"), formatShare("a", `"m":1`), formatDeviceInUnit(math.MaxInt64, "milli"))
		s.reloadLedger()
		s.requireSafe(formatDeviceInUnit(returnedLimit, "count"), formatShare("b", `"m":99999999999999999`))
		require.Empty(t, s.Findings())
		s.requireRules(formatShare("c", `"m":1`), expected)
	}
}

// A limit of 300P and one of 100P that is then raised to it give the same actions, because thousandths clamp both.
func TestUseAboveALimitThatWasPublishedClampedIsUnchecked(t *testing.T) {
	const formatNamed = `"put_counter":{"family":"device","name":"k","limits":{"m":%d},"units":{"m":%q}}`
	for name, test := range map[string]struct {
		formatLimit  func(limit int64, unit string) string
		formatCharge func(holder string, amount int64) string
	}{
		"pool":          {formatDeviceInUnit, func(claim string, amount int64) string { return formatShare(claim, fmt.Sprintf(`"m":%d`, amount)) }},
		"named counter": {func(limit int64, unit string) string { return fmt.Sprintf(formatNamed, limit, unit) }, formatDeviceCharge},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireChecked(test.formatLimit(math.MaxInt64, "milli"), test.formatCharge("a", 1000), test.formatLimit(3e17, "count"), test.formatCharge("b", 9e15))
			s.reloadLedger()
			s.requireUnchecked(test.formatCharge("c", 2e17), api.RuleCapacityInflated, "clamped-limit")
			s.requireChecked(test.formatLimit(4e17, "count"))
			s.requireAlertReason(test.formatCharge("d", 1e17), api.RuleCapacityInflated, "")

			newScript(t).requireChecked(test.formatLimit(math.MaxInt64, "milli"), test.formatLimit(3e17, "count"), test.formatCharge("c", 2e17))
		})
	}
}
