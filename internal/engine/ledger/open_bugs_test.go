package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestOpenBugs has expected failures. Each case reports whether the ledger is right, and fails the test once it is.
func TestOpenBugs(t *testing.T) {
	for name, isRight := range map[string]func(*script) bool{
		"the history of a volume that is never erased is freed": func(s *script) bool {
			s.requireSafe(formatSnapshot(formatTenantNamespace("acme")))
			byteCount := s.CountBytes()
			for index := range 100 {
				s.requireSafe(fmt.Sprintf(`"put_charges":{"holder":"v","namespace":"acme","charges":[{"family":"volume","counter":"disk%d"}]}`, index))
			}
			s.requireSafe(formatSnapshot(formatTenantNamespace("acme")))
			return s.CountBytes() < byteCount+1000
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.False(t, isRight(newScript(t)), "the bug is fixed: make this case an ordinary test, and remove its known issue")
			t.Skip("expected failure")
		})
	}
}
