package ledger

import (
	"strings"
	"testing"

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
