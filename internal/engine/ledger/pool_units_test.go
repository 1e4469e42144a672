package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestTransactionChangesUnitOfOvercommittedCounter(t *testing.T) {
	const coarserPool = `"put_pool":{"name":"gpu","units":{"m":"bytes"},"counters":{"m":1}}`
	newOvercommit := func() *script {
		s := newScript(t)
		s.requireSafe(`"put_pool":{"name":"gpu","units":{"m":"millibytes"},"counters":{"m":1000},"devices":[` +
			`{"name":"d0","consumes":{"m":1100}},{"name":"d1","consumes":{"m":100}},{"name":"d2","consumes":{"m":2000}}]}`)
		s.requireRules(formatClaim("c0", "d0", "d1"), api.RuleCounterOvercommit)
		return s
	}
	// Rounding the two older charges up raises the use, but the transaction does not.
	newOvercommit().requireSafe(formatTransaction(formatClaim("c1", "d2"), coarserPool, `"allocate":{"claim":"c1","namespace":"acme"}`))
	alert := newOvercommit().requireRules(formatTransaction(formatClaim("c1", "d2"), coarserPool), api.RuleCounterOvercommit)
	require.Contains(t, alert.Evidence[0].Change, "gave d2 (2)")
}

// TestUnitChangeBetweenAllocationAndRemoval replays the history that first showed the panic.
func TestUnitChangeBetweenAllocationAndRemoval(t *testing.T) {
	s := newScript(t)
	s.requireRules(`"allocate":{"claim":"c13","namespace":"ns2","devices":[{"pool":"pool0","device":"d1"}]}`, api.RuleUnknownDevice)
	s.requireRules(formatTransaction(`"put_pool":{"name":"pool0","devices":[{"name":"d1","consumes":{"m":5}}],"units":{"m":"millibytes"}}`), api.RuleCounterOvercommit)
	s.requireRules(`"allocate":{"claim":"c18","namespace":"ns1","devices":[{"pool":"pool0","device":"d2"}]}`, api.RuleUnknownDevice)
	s.requireRules(`"put_pool":{"name":"pool0","devices":[{"name":"d0","consumes":{"m":2}},{"name":"d2","consumes":{"m":2}}]}`, api.RuleCounterOvercommit)
	s.requireSafe(formatTransaction(`"allocate":{"claim":"c22","namespace":"ns0","devices":[{"pool":"pool0","device":"d0"}]}`,
		`"put_pool":{"name":"pool0","units":{"m":"bytes"}}`, `"allocate":{"claim":"c22","namespace":"ns2"}`))
}
