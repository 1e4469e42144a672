package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

// TestOpenBugs has expected failures. Each case reports whether the ledger is right, and fails the test once it is.
func TestOpenBugs(t *testing.T) {
	for name, isRight := range map[string]func(*script) bool{
		"a bind on an unknown node passes its pinned limit": func(s *script) bool {
			s.Configure(&config.Evaluation{PinnedLimits: []config.PinnedLimit{{Node: "node1", Counter: "cpu"}}}, 0)
			return s.applyAction(formatBind("p1", "node1", 1)).Rules != nil
		},
		"a share under a former name is not charged while another capacity is withdrawn": func(s *script) bool {
			s.requireSafe(formatSharedPool(`"cores":100,"mem":80`, ""), formatShare("c1", `"cores":10,"mem":10`), formatSharedPool(`"mem":80`, ""),
				formatSharedPool(`"vram":80`, ""), formatShare("c2", `"mem":70`))
			return s.applyAction(formatShare("c3", `"vram":10`)).Rules != nil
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
