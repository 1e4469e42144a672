package incident

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// A review frees the delayed records only of a cluster that is current. One whose input is refused for their memory is not, and
// neither is one that evaluates a backlog. So beyond their memory, they page at once as storms, whatever the state of their cluster.

// SetDelayedByteLimit sets the memory of all delayed records above which NewReviewCommand ends the delays of some. 0 sets no bound.
func (t *Tracker) SetDelayedByteLimit(limitBytes int64) { t.delayedByteLimit.Store(limitBytes) }

// findOverflowCount returns the Review.OverflowCount after which the delayed records have at most half of limitBytes, or 0 if they
// are within it.
func (s *State) findOverflowCount(limitBytes int64) (count int) {
	remainingBytes := s.schedule.delayedBytes
	if limitBytes == 0 || remainingBytes <= limitBytes || !s.hasFeature(feature.BoundedDelayedRecords) {
		return 0
	}
	compareCounts := func(a, b *summary) int { return cmp.Compare(b.delayedCount, a.delayedCount) }
	for _, largest := range slices.SortedFunc(maps.Values(s.schedule.summaries), compareCounts) {
		if remainingBytes <= limitBytes/2 {
			break
		}
		remainingBytes, count = remainingBytes-largest.delayedBytes, largest.delayedCount
	}
	return count
}

// endOverflowingDelays ends the delays of each cluster that has at least overflowCount. A breach that has ended without standing
// for its delay is forgotten.
func (s *State) endOverflowingDelays(overflowCount int, checkedAt time.Time) {
	for _, name := range slices.Sorted(maps.Keys(s.Clusters)) {
		tracked := s.Clusters[name]
		if len(tracked.Delayed) < overflowCount || tracked.Ownership.IsFenced {
			continue
		}
		s.prepareChange(name)
		s.reviewDelays(tracked, checkedAt)
		for _, delayed := range tracked.removeDelayed(func(*Record) bool { return true }) {
			if delayed.Timer.isRunning() {
				delayed.Storm = delayed.canStorm()
				s.pageDelayed(tracked, delayed)
			}
		}
	}
}
