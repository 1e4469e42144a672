package ledger

import (
	"fmt"
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

func formatQueueCharge(holder, source string, amount int64) string {
	return fmt.Sprintf(`"put_charges":{"holder":%q,"draws_from":%q,"charges":[{"family":"queue","counter":"q","amounts":{"m":%d}}]}`, holder, source, amount)
}

func TestCycleOfDrawersStaysCharged(t *testing.T) {
	s := newScript(t)
	requireUse := func(expected int64) {
		t.Helper()
		s.requireSafe(formatQueueCharge("probe", "", 10-expected))
		s.requireRules(formatQueueCharge("probe", "", 11-expected), api.RuleQueueExceeded)
		s.requireSafe(`"delete_charges":{"holder":"probe"}`)
	}
	s.requireSafe(`"put_counter":{"family":"queue","name":"q","limits":{"m":10}}`, formatQueueCharge("a", "b", 3), formatQueueCharge("b", "a", 3))
	requireUse(3)
	s.requireSafe(formatQueueCharge("b", "c", 5), formatQueueCharge("c", "a", 4))
	requireUse(5)
	// The sources of e lead into the cycle, and not back to e.
	s.requireSafe(formatQueueCharge("d", "e", 1), formatQueueCharge("e", "b", 1))
	s.reloadLedger()
	requireUse(5)
	s.requireSafe(`"delete_charges":{"holder":"b"}`, `"delete_charges":{"holder":"a"}`)
	requireUse(5)
}
