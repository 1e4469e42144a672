package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestNamedDeviceHasBaseline(t *testing.T) {
	formatLimit := func(limit int64) string { return formatCounterInUnit(limit, "count") }
	newCharged := func() *script {
		s := newScript(t)
		s.requireSafe(formatLimit(80), formatDeviceCharge("a", 60))
		return s
	}
	for _, republish := range []string{formatLimit(160), `"put_counter":{"family":"device","name":"k"}`, formatSnapshot(formatLimit(160), formatDeviceCharge("a", 60))} {
		s := newCharged()
		s.requireSafe(republish, formatDeviceCharge("b", 20))
		s.reloadLedger()
		require.Contains(t, s.requireRules(formatDeviceCharge("c", 20), api.RuleCapacityInflated).Summary, "raised from 80")
		s.requireSafe(formatDeviceCharge("c", 30))
		s.reloadLedger()
		require.Len(t, s.Findings(), 1)
		s.requireSafe(`"delete_charges":{"holder":"c"}`)
		require.Empty(t, s.Findings())
	}
	s := newCharged()
	s.requireSafe(formatLimit(160), formatCounterInUnit(160, "milli"), formatDeviceCharge("b", 20000))
	s.requireRules(formatDeviceCharge("c", 1), api.RuleCapacityInflated)

	newCharged().requireSafe(formatLimit(70), formatLimit(80), formatDeviceCharge("b", 20))
	newCharged().requireSafe(formatLimit(160), `"delete_charges":{"holder":"a"}`, formatDeviceCharge("b", 60), formatDeviceCharge("c", 60))
	newCharged().requireSafe(strings.Replace(formatLimit(80), `"name"`, `"uid":"t","name"`, 1),
		strings.Replace(formatLimit(160), `"name"`, `"uid":"u","name"`, 1), formatDeviceCharge("b", 60))
	newCharged().requireSafe(formatSnapshot(formatLimit(160), formatDeviceCharge("b", 120)))
}

func TestDerivedDeviceLimitHasNoBaseline(t *testing.T) {
	t.Run("repriced holder", func(t *testing.T) {
		newScript(t).requireSafe(formatCounterInUnit(80, "count"), formatDeviceCharge("a", 40),
			formatTransaction(formatCounterInUnit(82, "count"), formatDeviceCharge("a", 41)), formatDeviceCharge("b", 41))
	})
	t.Run("number of devices", func(t *testing.T) {
		const oneDevice = `"put_counter":{"family":"device","name":"k","limits":{"m":1000000},"units":{"m":"micro"}}`
		newScript(t).requireSafe(oneDevice, formatDeviceCharge("a", 1e6), strings.Replace(oneDevice, "1", "2", 1), formatDeviceCharge("b", 1e6))
	})
}

func TestBaselineOutlastsSnapshotOfParentAndFirstUID(t *testing.T) {
	const child = `"put_counter":{"family":"device","name":"child","parent":"k"}`
	charge, raised := strings.Replace(formatDeviceCharge("a", 60), `"k"`, `"child"`, 1), formatCounterInUnit(160, "count")
	for name, republish := range map[string]string{"snapshot": formatSnapshot(raised, child, charge), "first uid": strings.Replace(raised, `"name"`, `"uid":"u","name"`, 1)} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatCounterInUnit(80, "count"), child, charge, republish)
			s.requireRules(formatDeviceCharge("b", 60), api.RuleCapacityInflated)
		})
	}
}

func TestWithdrawnParentConvertsItsChildren(t *testing.T) {
	s := newScript(t)
	s.requireSafe(formatCounterInUnit(80, "count"), `"put_counter":{"family":"device","name":"child","parent":"k"}`,
		strings.Replace(formatDeviceCharge("a", 60), `"k"`, `"child"`, 1), `"put_counter":{"family":"device","name":"k"}`,
		formatCounterInUnit(80, "milli"), formatDeviceCharge("b", 20000))
	s.requireRules(formatDeviceCharge("c", 1), api.RuleCounterOvercommit)
}

func TestOnlyProportionalRepricingIsBelieved(t *testing.T) {
	formatRaise := func(limit, charge int64) string {
		return formatTransaction(formatCounterInUnit(limit, "count"), formatDeviceCharge("a", charge))
	}
	for name, republishes := range map[string][]string{
		"small growth":        {formatRaise(160, 61)},
		"after another raise": {formatCounterInUnit(160, "count"), formatRaise(176, 66)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatCounterInUnit(80, "count"), formatDeviceCharge("a", 60))
			s.requireSafe(republishes...)
			s.requireRules(formatDeviceCharge("b", 60), api.RuleCapacityInflated)
		})
	}
}

func TestSnapshotThatReplacesAllHoldersBelowDeviceIsBelieved(t *testing.T) {
	const child = `"put_counter":{"family":"device","name":"child","parent":"k"}`
	const grandchild = `"put_counter":{"family":"device","name":"grandchild","parent":"child"}`
	for _, counter := range []string{"k", "child", "grandchild"} {
		t.Run(counter, func(t *testing.T) {
			for holder, expected := range map[string][]api.Rule{"a": {api.RuleCapacityInflated}, "b": nil} {
				replacer := strings.NewReplacer(`"k"`, `"`+counter+`"`)
				s := newScript(t)
				s.requireSafe(formatCounterInUnit(80, "count"), child, grandchild, replacer.Replace(formatDeviceCharge("a", 60)))
				s.requireRules(formatSnapshot(formatCounterInUnit(160, "count"), child, grandchild, replacer.Replace(formatDeviceCharge(holder, 100))), expected...)
			}
		})
	}
}

func TestHolderOfAnotherResourceKeepsNoBaselineInSnapshot(t *testing.T) {
	other := strings.Replace(formatDeviceCharge("other", 1), `"m"`, `"cores"`, 1)
	newScript(t).requireSafe(formatCounterInUnit(80, "count"), formatDeviceCharge("a", 60), other,
		formatSnapshot(formatCounterInUnit(160, "count"), formatDeviceCharge("b", 100), other))
}

func TestSnapshotKeepsBaselineOnlyForFormerHoldersOfDevice(t *testing.T) {
	const other = `"put_counter":{"family":"device","name":"other"}`
	const child = `"put_counter":{"family":"device","name":"other","parent":"k"}`
	const otherCharge = `"put_charges":{"holder":"b","charges":[{"family":"device","counter":"other","amounts":{"m":5}}]}`
	inflated := []api.Rule{api.RuleCapacityInflated}
	for name, test := range map[string]struct {
		before, listed []string
		expected       []api.Rule
	}{
		"from another device":    {[]string{other, otherCharge}, []string{other}, nil},
		"from a deleted device":  {[]string{other, otherCharge}, nil, nil},
		"from another resource":  {[]string{strings.Replace(formatDeviceCharge("b", 5), `"m"`, `"cores"`, 1)}, nil, nil},
		"beside a former holder": {[]string{other, otherCharge}, []string{other, formatDeviceCharge("a", 10)}, inflated},
		"from the same device":   {[]string{formatDeviceCharge("b", 5)}, nil, inflated},
		"from a child":           {[]string{child, otherCharge}, []string{child}, inflated},
		"from a deleted child":   {[]string{child, otherCharge}, nil, inflated},
		"from a former child":    {[]string{child, otherCharge}, []string{other}, inflated},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatCounterInUnit(40, "count"), formatDeviceCharge("a", 30))
			s.requireSafe(test.before...)
			s.reloadLedger()
			s.requireRules(formatSnapshot(append(test.listed, formatCounterInUnit(80, "count"), formatDeviceCharge("b", 60))...), test.expected...)
			s.requireRules(formatDeviceCharge("c", 21), api.RuleCounterOvercommit)
		})
	}
}
