package load

import (
	"sync/atomic"
	"time"
)

// maxRecordedDelay is the delay of a delayHistogram's last bucket.
const maxRecordedDelay = time.Minute

// delayHistogram counts delays in whole milliseconds. It is safe for concurrent use.
type delayHistogram [maxRecordedDelay/time.Millisecond + 1]atomic.Int64

func (h *delayHistogram) recordDelay(delay time.Duration) {
	h[min(max(delay, 0), maxRecordedDelay).Milliseconds()].Add(1)
}

// getPercentile returns the nearest-rank percentile, or 0 without a delay.
func (h *delayHistogram) getPercentile(percent int64) time.Duration {
	var totalCount int64
	for index := range h {
		totalCount += h[index].Load()
	}
	index := 0
	for rank := (percent*totalCount + 99) / 100; rank > h[index].Load(); index++ {
		rank -= h[index].Load()
	}
	return time.Duration(index) * time.Millisecond
}
