package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// unitScales has the amount that stands for 1 in each unit.
var unitScales = map[string]int64{"count": 1, "milli": 1000}

// formatHalvedPool returns a pool with a limit of 80, of which each device consumes 40.
func formatHalvedPool(counter, unit string, devices ...string) string {
	var definitions []string
	for _, device := range devices {
		definitions = append(definitions, fmt.Sprintf(`{"name":%q,"consumes":{%q:%d}}`, device, counter, 40*unitScales[unit]))
	}
	return fmt.Sprintf(`"put_pool":{"name":"gpu","units":{%q:%q},"counters":{%[1]q:%[3]d},"devices":[%s]}`, counter, unit, 80*unitScales[unit], strings.Join(definitions, ","))
}

func TestChargeOfOmittedDeviceFollowsRename(t *testing.T) {
	const emptyPool = `"put_pool":{"name":"gpu"}`
	for name, test := range map[string]struct {
		before, after string
		between       []string
	}{
		"finer unit":                   {"count", "milli", nil},
		"coarser unit":                 {"milli", "count", nil},
		"after an empty pool":          {"count", "count", []string{emptyPool, emptyPool}},
		"new unit after empty pool":    {"milli", "count", []string{emptyPool}},
		"after another counter set":    {"count", "count", []string{formatHalvedPool("c/m", "count", "d9")}},
		"after a partial withdrawal":   {"count", "count", []string{`"put_pool":{"name":"gpu","partial":true,"dropped_counters":["a/m"],"dropped_devices":["d0","d1","d2"]}`}},
		"after a pool without devices": {"count", "count", []string{formatHalvedPool("a/m", "count")}},
		"after two partial withdrawals": {"count", "count", []string{
			`"put_pool":{"name":"gpu","partial":true,"dropped_devices":["d0","d1","d2"]}`, `"put_pool":{"name":"gpu","partial":true,"dropped_counters":["a/m"]}`,
		}},
		"after an incomplete restart": {"count", "count", []string{emptyPool, `"put_pool":{"name":"gpu","incomplete":true}`}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatHalvedPool("a/m", test.before, "d0", "d1", "d2"), formatClaim("c0", "d0"))
			s.requireSafe(test.between...)
			s.reloadLedger()
			s.requireSafe(formatHalvedPool("b/m", test.after, "d1", "d2"), formatClaim("c1", "d1"))
			s.reloadLedger()
			s.requireRules(formatClaim("c2", "d2"), api.RuleCounterOvercommit)
			s.requireSafe(`"release":{"claim":"c0"}`)
			require.Empty(t, s.Findings())
		})
	}
}

func TestUnrelatedDevicesInheritNoChargeAfterEmptyPool(t *testing.T) {
	newScript(t).requireSafe(formatHalvedPool("a/m", "count", "d0", "d1"), formatClaim("c0", "d0"), `"put_pool":{"name":"gpu"}`,
		formatHalvedPool("b/m", "count", "d2", "d3"), formatClaim("c1", "d2", "d3"))
}

func TestChargeFollowsRenameInTwoSteps(t *testing.T) {
	formatPool := func(fields string) string { return `"put_pool":{"name":"gpu",` + fields + `}` }
	const bothCounters, device = `"counters":{"a/m":80,"b/m":80},`, `"devices":[{"name":"d1","consumes":{"b/m":60}}]`
	const partialDrop = `"partial":true,"counters":{"b/m":80},"dropped_counters":["a/m"]`
	final := formatPool(`"counters":{"b/m":80},` + device)
	for name, steps := range map[string][2]string{
		"overlap":               {formatPool(bothCounters + device), final},
		"overlap, then partial": {formatPool(bothCounters + device), formatPool(partialDrop)},
		"held device listed":    {formatPool(bothCounters + `"devices":[{"name":"d0","consumes":{"b/m":60}},{"name":"d1","consumes":{"b/m":60}}]`), final},
		"devices first":         {formatPool(`"counters":{"a/m":80},` + device), final},
		"counter first":         {formatPool(partialDrop), formatPool(`"partial":true,"dropped_devices":["d0"],` + device)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatPartitionedPool("a/m", 80, 60, 60), formatClaim("c0", "d0"), steps[0])
			s.reloadLedger()
			s.requireSafe(steps[1])
			s.requireRules(formatClaim("c1", "d1"), api.RuleCounterOvercommit)
			s.requireSafe(`"release":{"claim":"c0"}`)
			require.Empty(t, s.Findings())
		})
	}
}

func TestDroppingOneDeviceVisitsNoOtherFormerCost(t *testing.T) {
	const deviceCount = 2000
	s := newScript(t)
	s.requireSafe(formatPartitionedPool("m", 80, slices.Repeat([]int64{1}, deviceCount)...), formatClaim("c0", "d0"), `"put_pool":{"name":"gpu","counters":{"m":80}}`)
	allocationCount := testing.AllocsPerRun(5, func() { s.requireSafe(`"put_pool":{"name":"gpu","partial":true,"dropped_devices":["d1"]}`) })
	require.Less(t, allocationCount, float64(deviceCount))
}

func TestMovedPartitionNameRenamesNoCounter(t *testing.T) {
	const moved = `{"name":"d1","consumes":{"b/m":60}}`
	newScript(t).requireSafe(formatPartitionedPool("a/m", 80, 40, 40), formatClaim("c0", "d0"),
		`"put_pool":{"name":"gpu","counters":{"a/m":80,"b/m":80},"devices":[{"name":"d0","consumes":{"a/m":40}},`+moved+`]}`, formatClaim("c1", "d1"),
		`"put_pool":{"name":"gpu","counters":{"b/m":80},"devices":[`+moved+`]}`)
}

// The build tag invariants compares the cached charges of the dropped devices with a scan at each alert.
func TestAlertIsUncertainOnlyWhileItNeedsTheChargesOfDroppedDevices(t *testing.T) {
	const heldCount, limit = 40, 45
	s := newScript(t)
	formatPool := func(counter string, first int) string {
		var devices []string
		for index := first; index < 3*heldCount; index++ {
			devices = append(devices, fmt.Sprintf(`"name":"d%d","consumes":{%q:1}`, index, counter))
		}
		return fmt.Sprintf(`"put_pool":{"name":"gpu","counters":{%q:%d},"devices":%s}`, counter, limit, joinBodies(devices))
	}
	s.requireSafe(formatPool("a/m", 0))
	for index := range heldCount {
		s.requireSafe(formatClaim(fmt.Sprint("c", index), fmt.Sprint("d", index)))
	}
	s.requireSafe(formatPool("b/m", heldCount))
	firstDropped, ownCount := 0, 0
	for index := heldCount; index < 3*heldCount; index++ {
		switch {
		case index == 2*heldCount:
			s.applyAction(formatPool("b/m", heldCount-2)) // Two of them are listed again.
			ownCount += 2
		case index%10 == 0:
			s.applyAction(fmt.Sprintf(`"release":{"claim":"c%d"}`, firstDropped))
			firstDropped++
		}
		ownCount++
		if alert := s.applyAction(formatClaim(fmt.Sprint("c", index), fmt.Sprint("d", index))); index > heldCount+10 {
			require.Len(t, alert.Evidence, 1, "device %d", index)
			require.Equal(t, ownCount <= limit, alert.Evidence[0].Uncertainty != nil, "device %d", index)
		}
	}
}
