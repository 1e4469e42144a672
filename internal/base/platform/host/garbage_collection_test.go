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
	require.Equal(t, minGCPercent, allocateFor(time.Minute, 20<<20))
	require.Equal(t, 90, allocateFor(time.Minute, 100<<20), "maxCheapHeadroomBytes bounds a longer interval")
	require.Equal(t, 200, allocateFor(time.Second, 1<<30), "maxHeadroomBytes bounds the heap")
	require.Greater(t, allocateFor(3*time.Second, 0), 150, "a short pause keeps the headroom")
	require.Equal(t, minGCPercent, allocateFor(30*time.Second, 20<<20))
}

func TestRuntimeLimitLeavesRoomForTheLedgers(t *testing.T) {
	const limitBytes = 192 << 20
	for offHeapBytes, expected := range map[int64]int64{0: 160 << 20, 1: 157 << 20, 96 << 20: 64 << 20, 2 * limitBytes: 48 << 20} {
		require.Equal(t, expected, computeRuntimeLimit(limitBytes, offHeapBytes))
	}
}

func TestHeapGoalStaysFarBelowTheMemoryLimitOnManyCores(t *testing.T) {
	const limitBytes, liveBytes = 3 << 30, 700 << 20
	tuner := newGCTuner(64, limitBytes)
	percent := tuner.computePercent(10*limitBytes, liveBytes)
	require.Less(t, liveBytes*(100+percent)/100, limitBytes/2)
}

func TestOnlyABusyHeapWithManyPointersGetsFurtherHeadroom(t *testing.T) {
	const liveBytes = 1 << 30
	hasManyClusters := true
	computePercent := func(limitBytes int64, scannedBytes, recentBytes uint64) int {
		tuner := newGCTuner(8, limitBytes)
		tuner.hasManyClusters = hasManyClusters
		tuner.observeScan(scannedBytes, 1)
		tuner.observeScan(liveBytes*2, 1)
		return tuner.computePercent(recentBytes, liveBytes)
	}
	require.Equal(t, 200, computePercent(64<<30, 512<<20, 2<<30))
	require.Equal(t, 80, computePercent(64<<30, 512<<20, 512<<20), "the scans stay below maxScannedBytesPerSecond")
	require.Equal(t, minGCPercent, computePercent(64<<30, 64<<20, 512<<20), "the heap has few pointers")
	require.Equal(t, minGCPercent, computePercent(64<<30, 512<<20, 8<<20), "the node is idle")
	require.Equal(t, 100, computePercent(6<<30, 512<<20, 2<<30), "the memory limit bounds the headroom")
	hasManyClusters = false
	require.Equal(t, minGCPercent, computePercent(64<<30, 512<<20, 512<<20), "the pointers are those of large requests")
}
