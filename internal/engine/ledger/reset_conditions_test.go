package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Loading a checkpoint of release 0.1.0 resets the conditions, and the nodes of a cell load different ones.
func TestResetConditionsDoesNotDependOnAnEarlierReset(t *testing.T) {
	const bind = `"bind":{"pod":"p1","namespace":"batch","node":"node1","claims":["c1"]}`
	loaded, replayed := newScript(t), newScript(t)
	for _, s := range []*script{loaded, replayed} {
		s.Configure(nil, 1)
		s.applyAction(bind)
		if s == loaded {
			s.ResetConditions(time.Time{})
		}
		s.requireSafe(formatSnapshot(`"allocate":{"claim":"c1","namespace":"batch"}`, bind))
		s.ResetConditions(time.Time{})
		require.Empty(t, s.Findings())
		s.Configure(nil, 0)
		s.requireSafe(`"unbind":{"pod":"p1"}`)
	}
	require.Equal(t, replayed.output, loaded.output)
}
