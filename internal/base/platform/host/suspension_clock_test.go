package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspensionClockCountsSuspensionsAndIgnoresWallClockSteps(t *testing.T) {
	offset, readCount := time.Hour, 0
	tested := newSuspensionClock(func() time.Duration {
		readCount++
		return offset
	})
	require.Equal(t, time.Hour+time.Second, tested.computeElapsed(time.Second, time.Second))
	require.Equal(t, 1, readCount, "an unchanged skew needs no system call")

	offset += time.Minute
	require.Equal(t, offset+2*time.Second, tested.computeElapsed(2*time.Second, time.Minute+2*time.Second), "after a suspension")
	require.Equal(t, offset+3*time.Second, tested.computeElapsed(3*time.Second, time.Minute+3*time.Second))
	require.Equal(t, 2, readCount)

	expected := offset + 4*time.Second
	offset -= time.Microsecond
	require.Equal(t, expected, tested.computeElapsed(4*time.Second, -time.Hour), "after a step of the wall clock and a low reading")
}
