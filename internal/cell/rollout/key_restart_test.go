package rollout

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestNodesRestartForNewKeysInTurnsWhileAllServe(t *testing.T) {
	for _, test := range []struct {
		node                   string
		hasStaleKey            bool
		outageEnd, expectedEnd time.Duration
	}{
		{"a", true, 0, keyRestartSpacing},
		{"c", true, 0, 3 * keyRestartSpacing},
		{"a", true, 30 * time.Minute, 30*time.Minute + keyRestartSpacing},
		{"a", false, 0, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			startTime := time.Now()
			err := WaitForKeyRestart(ctx, test.node, func() bool { return test.hasStaleKey }, func() *api.Health {
				members := []api.Member{{Name: "c", Phase: api.PhaseServing}, {Name: "b"}, {Name: "a", Phase: api.PhaseServing}}
				if time.Since(startTime) > test.outageEnd {
					members[1].Phase = api.PhaseServing
				}
				return &api.Health{Members: members}
			})
			require.Equal(t, test.hasStaleKey, err != nil)
			require.Equal(t, test.expectedEnd, time.Since(startTime))
		})
	}
}
