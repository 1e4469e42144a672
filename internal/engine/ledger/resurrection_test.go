package ledger

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// reloadLedger replaces the ledger by one that is loaded from its checkpoint.
func (s *script) reloadLedger() {
	s.t.Helper()
	var checkpoint bytes.Buffer
	_, err := s.Freeze().WriteTo(&checkpoint)
	require.NoError(s.t, err)
	byteCount := s.CountBytes()
	s.Ledger, err = Load(&checkpoint, s.cluster, Options{})
	require.NoError(s.t, err)
	require.Empty(s.t, s.Configure(nil, 0))
	require.Equal(s.t, byteCount, s.CountBytes())
}

func formatSharedPool(capacity, units string) string {
	return `"put_pool":{"name":"gpu","units":{` + units + `},"devices":[{"name":"d0","shareable":true,"capacity":{` + capacity + `}}]}`
}

func formatShare(claim, amounts string) string {
	return `"allocate":{"claim":"` + claim + `","namespace":"acme","devices":[{"pool":"gpu","device":"d0","amounts":{` + amounts + `}}]}`
}

func TestSharesFollowRenamedCapacityAndChangedUnit(t *testing.T) {
	for name, test := range map[string]struct{ capacity, units, half string }{
		"renamed":              {`"vram":8000`, ``, `"vram":4000`},
		"renamed and rescaled": {`"vram":8`, ``, `"vram":4`},
		"renamed beside a new": {`"cores":100,"vram":8000`, ``, `"vram":4000`},
		"finer unit":           {`"memory":8000000`, `"memory":"micro"`, `"memory":4000000`},
		"coarser unit":         {`"memory":8`, `"memory":"count"`, `"memory":4`},
		"unit only corrected":  {`"memory":8000`, `"memory":"micro"`, `"memory":4000`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatSharedPool(`"memory":8000`, `"memory":"milli"`), formatShare("c1", `"memory":4000`), formatClosedPod("p1", "acme", "c1"),
				formatSharedPool(test.capacity, test.units), formatShare("c1", `"memory":4000`), formatShare("c2", test.half))
			s.reloadLedger()
			s.requireRules(formatShare("c3", test.half), api.RuleCounterOvercommit)
			s.requireSafe(`"release":{"claim":"c3"}`, formatShare("c1", test.half))
			require.Empty(t, s.Findings())
		})
	}
}

func TestFrozenChargesFollowChangedUnit(t *testing.T) {
	formatPool := func(unit string) string {
		scale := map[string]int64{"count": 1, "milli": 1000}[unit]
		return strings.Replace(formatPartitionedPool("cores", 4*scale, 2*scale, 2*scale, 2*scale), `"devices"`, `"units":{"cores":"`+unit+`"},"devices"`, 1)
	}
	for _, units := range [][2]string{{"count", "milli"}, {"milli", "count"}} {
		s := newScript(t)
		s.requireSafe(formatPool(units[0]), formatClaim("c0", "d0"), formatPool(units[1]), formatClaim("c1", "d1"))
		s.requireRules(formatClaim("c2", "d2"), api.RuleCounterOvercommit)
	}
}

func TestResizedShareKeepsFrozenCharge(t *testing.T) {
	formatPool := func(cost int64) string {
		return strings.Replace(formatPartitionedPool("memory", 80, cost, 40), `"consumes"`, `"shareable":true,"capacity":{"slices":8},"consumes"`, 1)
	}
	s := newScript(t)
	s.requireSafe(formatPool(80), formatShare("c1", `"slices":2`), formatClosedPod("p1", "acme", "c1"), formatPool(10), formatShare("c1", `"slices":3`))
	s.requireRules(formatClaim("c2", "d1"), api.RuleCounterOvercommit)
	s.requireRules(formatShare("c1", `"slices":1`), api.RuleReleaseInUse)
	require.Contains(t, s.requireRules(formatShare("c1", `"slices":9`), api.RuleCounterOvercommit).Evidence[0].Change, "gave d0 (9)")
}

func formatQuarteredPool(limit int64) string {
	return formatPartitionedPool("memory", limit, 40, 40, 40, 40)
}

func TestBaselineOfIdleCounterFalls(t *testing.T) {
	for _, initialFeatureVersion := range []int{1, 2} {
		s := newScript(t)
		s.Configure(nil, initialFeatureVersion)
		s.requireSafe(formatQuarteredPool(160), formatQuarteredPool(80))
		s.reloadLedger()
		s.requireSafe(formatClaim("c1", "d0", "d1"), formatQuarteredPool(160))
		s.requireRules(formatClaim("c2", "d2"), api.RuleCapacityInflated)
	}
}

func TestInflationOutlastsSecondRaise(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatQuarteredPool(80), formatClaim("c1", "d0", "d1"), formatQuarteredPool(160))
	key := s.requireRules(formatClaim("c2", "d2"), api.RuleCapacityInflated).Evidence[0].Condition
	s.requireSafe(formatQuarteredPool(240))
	require.True(t, s.IsConditionActive(key))
	s.requireRules(formatQuarteredPool(80), api.RuleCapacityShrunk)
	s.requireRules(formatQuarteredPool(160), api.RuleCapacityInflated)
	s.requireSafe(`"release":{"claim":"c2"}`)
	require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
}

func TestSnapshotReportsInflation(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatQuarteredPool(40), formatClaim("c0", "d0"), formatSnapshot(formatQuarteredPool(80), formatClaim("c1", "d0", "d1")))
	s.requireRules(formatSnapshot(formatQuarteredPool(160), formatClaim("c1", "d0", "d1"), formatClaim("c2", "d2")), api.RuleCapacityInflated)
}

func TestInferredRenameKeepsStatedNameCharged(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatSharedPool(`"memory":80`, ""), formatShare("c1", `"memory":70`), formatSharedPool(`"vram":80`, ""), formatShare("c2", `"memory":10`),
		formatSharedPool(`"memory":80,"vram":80`, ""))
	s.requireRules(formatShare("c3", `"memory":10`), api.RuleCounterOvercommit)
	s.requireSafe(formatSharedPool(`"renamed":80,"vram":80`, ""))
}

func TestUnrelatedCapacityInheritsNoShare(t *testing.T) {
	newScript(t).requireSafe(formatSharedPool(`"encoders":2,"memory":80`, ""), formatShare("c1", `"encoders":2`),
		formatSharedPool(`"cores":100,"memory":80`, ""), formatShare("c2", `"cores":10`))
}

func TestRenamedPoolCounterWithNewUnitIsNotMispriced(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatPartitionedPool("a/memory", 80, 60, 60), formatClaim("c0", "d0"),
		strings.Replace(formatPartitionedPool("b/memory", 80_000, 60_000, 60_000), `"devices"`, `"units":{"b/memory":"milli"},"devices"`, 1))
	s.requireRules(formatClaim("c1", "d1"), api.RuleCounterOvercommit)
}
