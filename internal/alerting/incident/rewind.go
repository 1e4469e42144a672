package incident

import (
	"iter"
	"slices"
	"time"
)

// maxTimeLead is how far a recorded time can be after Review.CheckedAt unless the cell's time has stepped back. It covers
// the accepted skew of two nodes' clocks, and the age of a current status.
const maxTimeLead = 15 * time.Second

// iterateStartTimes iterates over the times from which the cluster's records measure a duration.
func (c *Cluster) iterateStartTimes() iter.Seq[*time.Time] {
	return func(yield func(*time.Time) bool) {
		for _, record := range slices.Concat(c.Open, c.Delayed) {
			if !yield(&record.UpdatedAt) || !yield(&record.RestoredAt) || record.Timer != nil && !yield(&record.Timer.Start.Cell) {
				return
			}
			for index := range record.Members {
				if !yield(&record.Members[index].EndedAt) {
					return
				}
			}
			for index := 0; record.Timer != nil && index < len(record.Timer.Periods); index++ {
				if !yield(&record.Timer.Periods[index].End) {
					return
				}
			}
		}
	}
}

// needsRewind reports whether the cell's time has stepped back since the cluster recorded one of its start times.
func (c *Cluster) needsRewind(checkedAt time.Time) bool {
	limit := checkedAt.Add(maxTimeLead)
	for start := range c.iterateStartTimes() {
		if start.After(limit) {
			return true
		}
	}
	return false
}

// rewindTimes moves the start times that are after checkedAt back to it. Otherwise a delayed page or a resolution would
// wait for as long as the cell's time has stepped back, and a recurrence would count as paged for as long.
func (c *Cluster) rewindTimes(checkedAt time.Time) {
	for start := range c.iterateStartTimes() {
		if start.After(checkedAt) {
			*start = checkedAt
		}
	}
}
