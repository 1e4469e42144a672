package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyConsecutiveFailedProbesTimeOut(t *testing.T) {
	var timers failureTimers
	now := time.Unix(1000, 0)
	probeFor := func(duration time.Duration, failures map[string]error) (timedOut []string) {
		for range duration / reachabilityInterval {
			now = now.Add(reachabilityInterval)
			timedOut = timers.addProbes(failures, now, now, time.Minute)
		}
		return timedOut
	}
	failing := map[string]error{"b": ErrUnavailable}
	require.Empty(t, probeFor(time.Minute, failing))
	require.Empty(t, probeFor(reachabilityInterval, nil))
	require.Empty(t, probeFor(time.Minute, failing))
	now = now.Add(time.Hour)
	require.Empty(t, probeFor(time.Minute, failing), "a node that was paused, or did not lead, has seen nothing meanwhile")
	require.Equal(t, []string{"b"}, probeFor(reachabilityInterval, failing))
}
