package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func formatPricedPool(cost int) string {
	device := fmt.Sprintf(`"consumes":{"memory":%d}`, cost)
	return `"put_pool":{"name":"gpu","counters":{"memory":80},"devices":[{"name":"a",` + device + `},{"name":"b",` + device + `},{"name":"c"}]}`
}

func formatAllocate(claim, device string) string {
	return fmt.Sprintf(`"allocate":{"claim":%q,"namespace":"batch","devices":[{"pool":"gpu","device":%q}]}`, claim, device)
}

// newOvercommittedScript returns a ledger whose over-commit the published inventory hides.
func newOvercommittedScript(t *testing.T) (*script, api.ConditionKey) {
	s := newScript(t)
	s.requireSafe(formatPricedPool(60), formatAllocate("c1", "a"), formatPricedPool(30))
	return s, s.requireRules(formatAllocate("c2", "b"), api.RuleCounterOvercommit).Evidence[0].Condition
}

func TestNewEpochKeepsFrozenChargesAndAlertsOnlyOnWhatIsNew(t *testing.T) {
	s, key := newOvercommittedScript(t)
	s.StartEpoch("eu-1@2")
	s.reload(nil)
	require.Zero(t, s.Version())
	alert := s.requireRules(formatSnapshot(formatPricedPool(30), formatAllocate("c1", "a"), formatAllocate("c2", "b"),
		formatAllocate("c3", "c"), formatAllocate("c4", "c")), api.RuleDeviceConflict)
	require.Equal(t, "eu-1@2:1", alert.ID)
	require.False(t, alert.FirstSnapshot)
	require.EqualValues(t, 1, alert.Evidence[0].Holders[0].Version)
	require.Empty(t, s.listClearedKeys())

	finding, _ := s.GetFinding(key)
	require.Equal(t, "gpu memory over-committed: 90 of 80", finding.Summary)
	require.Zero(t, finding.Holders[0].Version, "the charge is from an earlier epoch")
	s.reload(nil)
	// This version was that of the first claim, whose hold is not new for that.
	s.requireSafe(formatPricedPool(20))
	s.requireSafe(`"release":{"claim":"c1"}`)
	require.Equal(t, []api.ConditionKey{key}, s.listClearedKeys())
}

func TestNewEpochWithoutSnapshotStartsEmpty(t *testing.T) {
	s, key := newOvercommittedScript(t)
	s.StartEpoch("eu-1@2")
	s.reload(nil)
	s.requireRules(formatAllocate("c1", "a"), api.RuleUnknownDevice)
	require.Equal(t, []Cleared{{Version: 1, Key: key}}, s.output.Cleared)
}
