package ingest

import "time"

const (
	// roundInterval is the least time between two rounds, unless fullEntryWeight is waiting.
	roundInterval = 2 * time.Millisecond
	// With several sources, the interval grows up to maxRoundInterval so that a round has roundBatchCount batches. Sources
	// with that little traffic rarely wait for their batch interval, so their alerts are no later than under the full load.
	maxRoundInterval = 7 * time.Millisecond
	roundBatchCount  = 16
	// averagedRoundCount smooths the rate. Batches arrive in bursts, so one round says little about the next.
	averagedRoundCount = 16
)

// roundSchedule says when the next round may start. The zero value allows one at once.
type roundSchedule struct {
	lastAt, nextAt time.Duration
	// These are moving averages of the batches of a round, and of the time since the round before.
	batchCount, gatheringTime float64
}

func (s *roundSchedule) recordRound(now time.Duration, batchCount int) {
	s.batchCount += (float64(batchCount) - s.batchCount) / averagedRoundCount
	s.gatheringTime += (float64(min(now-s.lastAt, 2*maxRoundInterval)) - s.gatheringTime) / averagedRoundCount
	interval := roundInterval
	// A single source that waits for each acknowledgement would only be slowed.
	if s.batchCount >= 2 {
		interval = min(max(time.Duration(s.gatheringTime*roundBatchCount/s.batchCount), roundInterval), maxRoundInterval)
	}
	s.lastAt = now
	s.nextAt = now + interval
}
