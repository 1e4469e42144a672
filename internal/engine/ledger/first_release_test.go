package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// upgradeAfter applies actions as release 0.1.0 does, and then upgrades the ledger. It also returns the stored state at the upgrade.
func upgradeAfter(t *testing.T, actions ...string) (*script, []byte) {
	s := newScript(t)
	s.Configure(nil, feature.Release010)
	for _, fields := range actions {
		s.applyAction(fields)
	}
	s.ResetConditions(time.Time{})
	var stored bytes.Buffer
	_, err := s.Freeze().WriteTo(&stored)
	require.NoError(t, err)
	s.Configure(nil, feature.Release030)
	return s, stored.Bytes()
}

// A pod of a bind over-commits its node, but one of a snapshot can belong to earlier hardware.
func TestFirstLimitAfterTheUpgradeStatesBothHistories(t *testing.T) {
	pod := formatBind("p", "n", 2)
	bound, storedAfterBind := upgradeAfter(t, pod)
	listed, storedAfterSnapshot := upgradeAfter(t, formatSnapshot(pod))
	require.Equal(t, storedAfterBind, storedAfterSnapshot)
	for _, s := range []*script{bound, listed} {
		s.requireAlertReason(`"put_node":{"name":"n","capacity":{"cpu":1}}`, api.RuleCapacityShrunk, "first-limit")
		findings, _ := s.ListFindings(FindingQuery{Rule: api.RuleNodeOvercommit})
		require.Len(t, findings, 1)
	}
}

func TestReleasedAndUnallocatedClaimLeaveEqualStateInTheFirstRelease(t *testing.T) {
	pool, pod := formatPartitionedPool("memory", 80, 40), formatClosedPod("p", "acme", "c")
	_, storedAfterRelease := upgradeAfter(t, formatSnapshot(pool, formatClaim("c", "d0"), pod), `"release":{"claim":"c"}`)
	_, storedWithoutAllocation := upgradeAfter(t, formatSnapshot(pool, formatClaim("x", "d0"), pod), `"release":{"claim":"x"}`)
	require.Equal(t, storedAfterRelease, storedWithoutAllocation)
}

// The named counter is the former quota, or one that the former agent left out of the tenant's sum. The input is the same.
func TestQuotaThatIsRestatedAsANamedCounterStatesBothHistories(t *testing.T) {
	namespace, pod := formatTenantNamespace("acme"), formatTenantBind("p1", "node1", 2, false)
	for formerLimit, expectedReason := range map[string]string{"1": "restated-quota", "2": "unordered-limit"} {
		s, _ := upgradeAfter(t, namespace, `"put_quota":{"tenant":"acme","limits":{"cpu":`+formerLimit+`}}`, pod)
		s.requireAlertReason(formatSnapshot(namespace, pod, `"put_counter":{"family":"quota","name":"acme/q1","limits":{"cpu":1}}`,
			`"put_charges":{"holder":"p1","namespace":"acme","charges":[{"family":"quota","counter":"acme/q1","amounts":{"cpu":2}}]}`),
			api.RuleQuotaExceeded, expectedReason)
		s.reloadLedger()
		s.requireFindingReason(api.RuleQuotaExceeded, expectedReason)
	}
}

func TestOpenBugBaselineOfTheFirstReleaseHidesARaise(t *testing.T) {
	formatPool := func(limit int64) string { return formatPartitionedPool("memory", limit, 40, 40, 40) }
	history := []string{formatPool(160), formatPool(80), formatClaim("a", "d0"), formatClaim("b", "d1")}
	control := newScript(t)
	control.requireSafe(append(history, formatPool(160))...)
	control.requireRules(formatClaim("c", "d2"), api.RuleCapacityInflated)

	s, _ := upgradeAfter(t, history...)
	s.requireChecked(formatPool(160), formatClaim("c", "d2"))
	t.Skip("expected failure: once the last action is not safe, remove its known issue")
}

func TestOpenBugPodOfTheFirstReleaseKeepsNoTenant(t *testing.T) {
	const dedicatedNode = `"put_node":{"name":"node1","tenant":"globex"}`
	node, pod, owned := `"put_node":{"name":"node1"}`, formatClosedPod("p", "acme"), formatTenantNamespace("acme")
	control := newScript(t)
	control.requireSafe(node, `"put_namespace":{"name":"acme","adoptable":true}`, pod, owned)
	control.requireRules(dedicatedNode, api.RuleDedicatedResource)

	s, _ := upgradeAfter(t, node, `"put_namespace":{"name":"acme"}`, pod, owned)
	s.requireChecked(formatSnapshot(node, owned, pod), dedicatedNode)
	t.Skip("expected failure: once the last action is not safe, remove its known issue")
}

func TestOpenBugOvercommitOfTheFirstReleaseIsOnlyAWarning(t *testing.T) {
	pod, node := formatBind("p", "n", 2), `"put_node":{"name":"n","capacity":{"cpu":1}}`
	control := newScript(t)
	control.requireSafe(pod)
	control.requireRules(node, api.RuleNodeOvercommit)

	s, _ := upgradeAfter(t, pod)
	s.requireRules(node, api.RuleCapacityShrunk)
	t.Skip("expected failure: once the over-commit pages as critical, remove its known issue")
}

// Raising the limit again is capacity-inflated only after the first history.
func TestIdleAndChargedFallOfALimitLeaveEqualBaselinesInTheFirstRelease(t *testing.T) {
	formatPool := func(limit int64) string { return formatPartitionedPool("memory", limit, 40, 40, 40) }
	const noChange = `"release":{"claim":"x"}`
	idleFall := []string{formatPool(160), formatPool(80), formatClaim("a", "d0"), formatClaim("b", "d1"), noChange}
	chargedFall := []string{formatPool(160), noChange, formatClaim("a", "d0"), formatClaim("b", "d1"), formatPool(80)}
	_, storedAfterIdleFall := upgradeAfter(t, idleFall...)
	_, storedAfterChargedFall := upgradeAfter(t, chargedFall...)
	require.Equal(t, storedAfterIdleFall, storedAfterChargedFall)

	s := newScript(t)
	s.requireSafe(append(idleFall, formatPool(160))...)
	s.requireRules(formatClaim("c", "d2"), api.RuleCapacityInflated)
	newScript(t).requireChecked(append(chargedFall, formatPool(160), formatClaim("c", "d2"))...)
}

// The new tenant's first pod is network-unprotected only after the first history.
func TestNamespaceThatChangedItsTenantLeavesEqualStateInTheFirstRelease(t *testing.T) {
	formatOwner := func(tenant string) string { return `"put_namespace":{"name":"acme","tenant":"` + tenant + `"}` }
	pod := formatTenantBind("p", "n", 1, false)
	listActions := func(firstTenant string) []string {
		return []string{formatOwner(firstTenant), pod, `"unbind":{"pod":"p"}`, formatOwner("globex")}
	}
	_, storedAfterChange := upgradeAfter(t, listActions("acme")...)
	_, storedWithoutChange := upgradeAfter(t, listActions("globex")...)
	require.Equal(t, storedAfterChange, storedWithoutChange)
}

// A pod from before an adoption belongs to the new tenant. One from a system namespace stays the platform's.
func TestAdoptedAndSystemPodLeaveEqualStateInTheFirstRelease(t *testing.T) {
	pod, owned := formatClosedPod("p", "acme"), formatTenantNamespace("acme")
	_, storedAfterAdoption := upgradeAfter(t, `"put_namespace":{"name":"acme"}`, pod, owned)
	_, storedAfterTakeover := upgradeAfter(t, `"put_namespace":{"name":"acme","system":true}`, pod, owned)
	require.Equal(t, storedAfterAdoption, storedAfterTakeover)
}
