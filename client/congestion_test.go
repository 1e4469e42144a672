package client

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testBatchBytes = 256 << 10

// sendBacklog offers batchCount batches at once to a cell that serves one per serviceTime, roundTrip away.
func sendBacklog(t *testing.T, batchCount int, serviceTime, roundTrip time.Duration) (elapsed, maxLatency time.Duration) {
	window, start := newCongestionWindow(), time.Now()
	var mutex sync.Mutex
	var busyUntil time.Duration
	var requests sync.WaitGroup
	sendOffsets, errs := make([]time.Duration, batchCount), make([]error, batchCount)
	for index := range batchCount {
		requests.Go(func() {
			errs[index] = window.runRequest(t.Context(), testBatchBytes, func() error {
				mutex.Lock()
				sendOffsets[index] = time.Since(start)
				busyUntil = max(busyUntil, sendOffsets[index]) + serviceTime
				latency := busyUntil - sendOffsets[index] + roundTrip
				maxLatency = max(maxLatency, latency)
				mutex.Unlock()
				time.Sleep(latency)
				return nil
			})
		})
		synctest.Wait()
	}
	requests.Wait()
	require.Equal(t, make([]error, batchCount), errs)
	require.True(t, slices.IsSorted(sendOffsets), "batches are sent in call order")
	return time.Since(start), maxLatency
}

func TestCongestionWindowFillsTheCellWithoutOverloadingIt(t *testing.T) {
	for _, serviceTime := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const batchCount, roundTrip = 2000, 80 * time.Millisecond
			elapsed, maxLatency := sendBacklog(t, batchCount, serviceTime, roundTrip)
			require.Less(t, elapsed, batchCount*serviceTime+6*roundTrip)
			require.LessOrEqual(t, maxLatency, targetLatency+serviceTime)
		})
	}
}

func TestStalledBatchDelaysOnlyBulkBatchesUntilItsReservationEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, start, stalled := newCongestionWindow(), time.Now(), make(chan error)
		defer close(stalled)
		go func() {
			_ = window.runRequest(t.Context(), minCongestionWindowBytes, func() error { return <-stalled })
		}()
		synctest.Wait()
		acknowledge := func() error { return nil }
		require.NoError(t, window.runRequest(t.Context(), minBulkBytes-1, acknowledge))
		require.Zero(t, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, window.runRequest(ctx, minBulkBytes, acknowledge), context.DeadlineExceeded)
		require.NoError(t, window.runRequest(t.Context(), minBulkBytes, acknowledge))
		require.Equal(t, reservationTimeout, time.Since(start))
	})
}
