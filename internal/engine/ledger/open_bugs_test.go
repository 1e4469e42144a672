package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

// TestOpenBugs has expected failures. Each case reports whether the ledger is right, and fails the test once it is.
func TestOpenBugs(t *testing.T) {
	for name, isRight := range map[string]func(*script) bool{
		"a quota sums two units while only some nodes have changed theirs": func(s *script) bool {
			s.requireSafe(formatTenantNamespace("acme"), formatNodeInUnit(9, "count"), formatTenantBind("a", "n", 3, false),
				`"put_node":{"name":"m","capacity":{"cpu":9000},"units":{"cpu":"milli"}}`, `"put_quota":{"tenant":"acme","limits":{"cpu":4000},"units":{"cpu":"milli"}}`)
			return s.applyAction(formatTenantBind("b", "m", 3000, false)).Rules != nil
		},
		"a bind on an unknown node passes its pinned limit": func(s *script) bool {
			s.Configure(&config.Evaluation{PinnedLimits: []config.PinnedLimit{{Node: "node1", Counter: "cpu"}}}, 0)
			return s.applyAction(formatBind("p1", "node1", 1)).Rules != nil
		},
		"an exceeded quota alerts again when it is restated as a named counter": func(s *script) bool {
			const pod = `"bind":{"pod":"p1","namespace":"acme","node":"node1","ingress":"closed","requests":{"cpu":2}}`
			s.requireRules(formatSnapshot(formatTenantNamespace("acme"), pod, `"put_quota":{"tenant":"acme","limits":{"cpu":1}}`), "quota-exceeded")
			return s.applyAction(formatSnapshot(formatTenantNamespace("acme"), pod, `"put_counter":{"family":"quota","name":"acme/q1","limits":{"cpu":1}}`,
				`"put_charges":{"holder":"p1","namespace":"acme","charges":[{"family":"quota","counter":"acme/q1","amounts":{"cpu":2}}]}`)).Rules == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.False(t, isRight(newScript(t)), "the bug is fixed: make this case an ordinary test, and remove its known issue")
			t.Skip("expected failure")
		})
	}
}
