package ledger

import (
	"fmt"
	"testing"

	"github.com/to-harbor/plimsoll/api"
)

// A counter gets the wrong baseline if it is charged while its pool does not list it.
func TestBaselineOfACounterThatIsChargedWhileUnlisted(t *testing.T) {
	formatPool := func(counters string) string {
		return fmt.Sprintf(`"put_pool":{"name":"p","counters":{%s},"devices":[{"name":"a","consumes":{"m":4}},{"name":"b","consumes":{"m":2}}]}`, counters)
	}
	formatClaim := func(device string) string {
		return fmt.Sprintf(`"allocate":{"claim":%[1]q,"namespace":"ns","devices":[{"pool":"p","device":%[1]q}]}`, device)
	}
	for name, testCase := range map[string]struct {
		firstCounters string
		applyActions  func(*script)
	}{
		"a first listing is lowered and partly restored, which is safe": {"", func(s *script) {
			s.requireSafe(formatPool(`"m":7`))
			s.requireRules(formatPool(`"m":0`), api.RuleCapacityShrunk)
			s.requireSafe(formatPool(`"m":5`))
		}},
		"a limit of zero is withdrawn and raised, which is capacity-inflated": {`"m":0`, func(s *script) {
			s.requireSafe(formatPool(""))
			s.requireRules(formatPool(`"m":6`), api.RuleCapacityInflated)
		}},
		"a snapshot has the first listing, which is safe": {"", func(s *script) {
			s.requireSafe(formatSnapshot(formatPool(`"m":6`), formatClaim("a"), formatClaim("b")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.requireSafe(formatPool(testCase.firstCounters))
			s.requireRules(formatClaim("a"), api.RuleCounterOvercommit)
			testCase.applyActions(s)
		})
	}
}
