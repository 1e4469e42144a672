package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestVersionsOfAllEpochsMayExceedInt64(t *testing.T) {
	const versionBase = 1_800_000_000_000_000_000 // a time in nanoseconds
	const pool = `"put_pool":{"name":"gpu","devices":[{"name":"d0","uuid":"GPU-0"},{"name":"d1","uuid":"GPU-0"}]}`
	s := newScript(t)
	for epoch := 2; epoch <= 10; epoch++ {
		s.StartEpoch(fmt.Sprint(scriptCluster, "@", epoch))
		s.version = versionBase
		s.requireSafe(formatSnapshot(pool, formatClaim("oldest", "d0")),
			`"put_charges":{"holder":"h1","charges":[{"family":"quota","counter":"q1","amounts":{"cpu":1}}]}`,
			`"bind":{"pod":"p1","namespace":"system","node":"node1","host_access":["hostPID"]}`)
		s.reloadLedger()
		holders := s.requireRules(formatClaim("c1", "d0"), api.RuleDeviceConflict).Evidence[0].Holders
		require.Equal(t, epoch > 2, holders[0].Version == 0)
		require.Equal(t, s.Version(), holders[1].Version)
		s.requireRules(formatClaim("c2", "d1"), api.RuleDeviceConflict)
	}
}
