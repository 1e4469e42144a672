package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsTheAllocationRate(t *testing.T) {
	const liveBytes = 400 << 20
	tuner, allocatedBytes := gcTuner{maxHeadroomBytes: 2 * liveBytes}, uint64(0)
	allocateFor := func(duration time.Duration, bytesPerSecond float64) (percent int) {
		for range duration / gcTuningInterval {
			allocatedBytes += uint64(bytesPerSecond * gcTuningInterval.Seconds())
			percent = tuner.computePercent(allocatedBytes, liveBytes)
		}
		return percent
	}
	require.Equal(t, minGCPercent, allocateFor(time.Minute, 40<<20))
	require.Equal(t, 200, allocateFor(time.Second, 1<<30), "maxHeadroomBytes bounds the heap")
	require.Greater(t, allocateFor(3*time.Second, 0), 150, "a short pause keeps the headroom")
	require.Equal(t, minGCPercent, allocateFor(30*time.Second, 40<<20))
}
