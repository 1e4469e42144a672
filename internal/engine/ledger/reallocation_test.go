package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestReallocatedClaimInUseKeepsFrozenCharge(t *testing.T) {
	const release, emptyClaim, coverage = `"release":{"claim":"c1"}`, `"allocate":{"claim":"c1","namespace":"acme"}`, `"put_coverage":{}`
	claim, repriced := formatClaim("c1", "d0"), formatPartitionedPool("memory", 80, 0, 40, 40)
	for name, changes := range map[string][]string{
		"released":             {repriced, release, claim},
		"entry dropped":        {repriced, emptyClaim, claim},
		"repriced in between":  {release, repriced, claim},
		"released twice":       {repriced, release, claim, release, claim},
		"device omitted":       {strings.Replace(repriced, `"d0"`, `"d9"`, 1), release, claim},
		"applied part by part": {coverage, repriced, release, claim},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatPartitionedPool("memory", 80, 40, 40, 40), claim, formatClosedPod("p1", "acme", "c1"), formatTransaction(changes...), formatClaim("c2", "d1"))
			s.requireRules(formatClaim("c3", "d2"), api.RuleCounterOvercommit)
		})
	}
}

func TestReallocatedClaimWithoutPodTakesPublishedCost(t *testing.T) {
	const release, unbind = `"release":{"claim":"c1"}`, `"unbind":{"pod":"p1"}`
	claim := formatClaim("c1", "d0")
	for _, changes := range [][]string{{unbind, release, claim}, {release, unbind, claim}} {
		s := newScript(t)
		s.requireSafe(formatPartitionedPool("memory", 80, 0, 60), claim, formatClosedPod("p1", "acme", "c1"), formatPartitionedPool("memory", 80, 60, 60), formatTransaction(changes...))
		s.requireRules(formatClaim("c2", "d1"), api.RuleCounterOvercommit)
	}
}

func TestReallocatedClaimInUseKeepsUUID(t *testing.T) {
	claim := formatClaim("c1", "d0")
	s := newScript(t)
	s.requireSafe(`"put_pool":{"name":"gpu","devices":[{"name":"d0","uuid":"u"}]}`, claim, formatClosedPod("p1", "acme", "c1"),
		`"put_pool":{"name":"gpu","devices":[{"name":"d0","uuid":"v"},{"name":"d1","uuid":"u"}]}`, formatTransaction(`"release":{"claim":"c1"}`, claim))
	s.requireRules(formatClaim("c2", "d1"), api.RuleDeviceConflict)
	s.requireRules(formatTransaction(`"release":{"claim":"c1"}`, `"allocate":{"claim":"c1","namespace":"acme"}`), api.RuleReleaseInUse)
}

func TestReallocatedClaimInUseTakesNewKindOfHold(t *testing.T) {
	const release, emptyClaim = `"release":{"claim":"c1"}`, `"allocate":{"claim":"c1","namespace":"acme"}`
	pool, share := formatSharedPool(`"m":8`, ""), formatShare("c1", `"m":4`)
	exclusive := strings.Replace(share, `"amounts"`, `"exclusive":true,"amounts"`, 1)
	for _, removal := range []string{release, emptyClaim} {
		s := newScript(t)
		s.requireSafe(pool, share, formatClosedPod("p1", "acme", "c1"), formatTransaction(removal, exclusive))
		s.requireRules(formatShare("c2", `"m":2`), api.RuleDeviceConflict)

		newScript(t).requireSafe(pool, exclusive, formatClosedPod("p1", "acme", "c1"), formatTransaction(removal, share), formatShare("c2", `"m":2`))

		s = newScript(t)
		s.requireSafe(`"put_pool":{"name":"gpu","devices":[{"name":"d0"}]}`, share, formatClosedPod("p1", "acme", "c1"))
		s.applyAction(formatTransaction(removal, pool, share))
		s.requireSafe(formatShare("c2", `"m":2`))
	}
}

func TestReplacedHoldInUseKeepsFrozenChargeAndUUID(t *testing.T) {
	const release, otherDevices = `"release":{"claim":"c1"}`, `{"name":"d1","consumes":{"m":60}},{"name":"d2","uuid":"u"}`
	formatPool := func(device string) string {
		return `"put_pool":{"name":"gpu","counters":{"m":80},"devices":[` + device + otherDevices + `]}`
	}
	repriced, share := formatPool(`{"name":"d0","uuid":"v","shareable":true},`), formatClaim("c1", "d0")
	moved, exclusive := strings.Replace(share, "acme", "other", 1), strings.Replace(share, `"d0"`, `"d0","exclusive":true`, 1)
	for name, changes := range map[string][]string{
		"other namespace":                    {repriced, release, moved},
		"other namespace, omitted device":    {release, formatPool(""), moved},
		"other namespace, then the device":   {repriced, release, `"allocate":{"claim":"c1","namespace":"other"}`, moved},
		"other namespace in a restatement":   {repriced, release, share, moved},
		"other kind of hold":                 {repriced, release, exclusive},
		"other kind of hold, omitted device": {release, formatPool(""), exclusive},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatPool(`{"name":"d0","uuid":"u","shareable":true,"consumes":{"m":60}},`), share, formatClosedPod("p1", "acme", "c1"), formatTransaction(changes...))
			s.reloadLedger()
			s.requireRules(formatClaim("c2", "d1", "d2"), api.RuleCounterOvercommit, api.RuleDeviceConflict)
			s.requireSafe(`"unbind":{"pod":"p1"}`, release)
			require.Empty(t, s.Findings())
		})
	}
}

func TestReallocatedShareIsChargedInNewUnit(t *testing.T) {
	milliPool, countPool, share := formatSharedPool(`"m":8000`, `"m":"milli"`), formatSharedPool(`"m":8`, `"m":"count"`), formatShare("c1", `"m":4`)
	// In a finer unit the share keeps its charge, because its pod still uses that.
	for _, test := range []struct{ before, after, excess string }{{milliPool, countPool, `"m":5`}, {countPool, milliPool, `"m":4001`}} {
		s := newScript(t)
		s.requireSafe(test.before, share, formatClosedPod("p1", "acme", "c1"), formatTransaction(`"release":{"claim":"c1"}`, test.after, share))
		s.requireRules(formatShare("c2", test.excess), api.RuleCounterOvercommit)
	}
}

func TestPostponedReleaseIsComparedWithOwnerAtItsPosition(t *testing.T) {
	s := newScript(t)
	claim := formatClaim("c1", "d0")
	s.requireSafe(formatTenantNamespace("acme"), `"put_namespace":{"name":"other","tenant":"acme"}`, formatPartitionedPool("m", 80, 40), claim, formatClosedPod("p1", "other", "c1"))
	s.requireSafe(`"tenant":"acme",` + formatTransaction(`"release":{"claim":"c1"}`, `"put_namespace":{"name":"acme","tenant":"globex"}`, strings.Replace(claim, "acme", "other", 1)))
}

func TestRepeatedAllocationsCarryNoIntermediateDevice(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatPartitionedPool("m", 80, 0, 0, 60), formatClaim("c1", "d0"), formatClosedPod("p1", "acme", "c1"),
		formatTransaction(formatClaim("c1", "d1"), formatClaim("c1", "d0"), formatPartitionedPool("m", 80, 0, 60, 60), formatClaim("c1", "d0", "d1")))
	s.requireRules(formatClaim("c2", "d2"), api.RuleCounterOvercommit)
}
