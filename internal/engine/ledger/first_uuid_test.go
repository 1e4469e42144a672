package ledger

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestEntriesTakeFirstUUIDsOfTheirPool(t *testing.T) {
	const identified = `"put_pool":{"name":"gpu","devices":[{"name":"d0","uuid":"u"},{"name":"d1","uuid":"u"},{"name":"d2","uuid":"u"}]}`
	for name, test := range map[string]struct {
		device string
		pools  []string
	}{
		"pending":             {"d1", []string{identified}},
		"held":                {"d0", []string{identified}},
		"after an empty pool": {"d1", []string{`"put_pool":{"name":"gpu"}`, identified}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(`"put_pool":{"name":"gpu","devices":[{"name":"d0"}]}`)
			s.applyAction(formatClaim("c1", test.device))
			s.reloadLedger()
			s.requireSafe(test.pools...)
			s.requireRules(formatClaim("c2", "d2"), api.RuleDeviceConflict)
		})
	}
}

func TestReturningUUIDVisitsNoClaim(t *testing.T) {
	const claimCount = 1000
	s := newScript(t)
	s.requireSafe(formatSharedPool("", ""))
	for index := range claimCount {
		s.requireSafe(formatShare(strconv.Itoa(index), ""))
	}
	allocationCount := testing.AllocsPerRun(5, func() {
		s.requireSafe(`"put_pool":{"name":"gpu","partial":true,"devices":[{"name":"d1","uuid":"u"}]}`, `"put_pool":{"name":"gpu","partial":true,"dropped_devices":["d1"]}`)
	})
	require.Less(t, allocationCount, float64(claimCount))
}
