package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/actionstream"
)

func TestPacerSharesItsRateAmongTheSources(t *testing.T) {
	pacer, now := batchPacer{targetRate: 12_000}, time.Now()
	// runSources returns the interval after 3 s in which each of sourceCount sources has sent as often as it may.
	runSources := func(sourceCount int) (interval time.Duration) {
		for end := now.Add(3 * time.Second); now.Before(end); {
			interval = pacer.recordBatch(now)
			now = now.Add(max(interval, actionstream.DefaultBatchInterval) / time.Duration(sourceCount))
		}
		return interval
	}
	require.Zero(t, runSources(50))
	require.InEpsilon(t, 25*time.Millisecond, runSources(300), 0.02)
	require.Equal(t, maxBatchInterval, runSources(2000))
	require.Zero(t, runSources(1))

	pacer.isContended = func() bool { return true }
	require.InEpsilon(t, 25*time.Millisecond, runSources(300/contendedRateDivisor), 0.02)
}
