package incident

import (
	"slices"
	"time"
)

// maxTimeLead is how far a recorded time can be after Review.CheckedAt unless the cell's time has stepped back. It covers
// the accepted skew of two nodes' clocks, and the age of a current status.
const maxTimeLead = 15 * time.Second

// updateStartTimes replaces each time from which the cluster's records measure a duration by the result of update.
// It writes only those that change.
func (c *Cluster) updateStartTimes(update func(time.Time) time.Time) {
	updateField := func(start *time.Time) {
		if updated := update(*start); !updated.Equal(*start) {
			*start = updated
		}
	}
	for _, record := range slices.Concat(c.Open, c.Delayed) {
		updateField(&record.UpdatedAt)
		updateField(&record.RestoredAt)
		updateField(&record.RecurredAt)
		for index := range record.members.slots {
			slot := &record.members.slots[index]
			if updated := update(slot.getEndedAt()); !updated.Equal(slot.getEndedAt()) {
				slot.setEndedAt(updated)
			}
		}
		if record.Timer != nil {
			updateField(&record.Timer.Start.Cell)
			for index := range record.Timer.Periods {
				updateField(&record.Timer.Periods[index].End)
			}
		}
	}
}

func (c *Cluster) findHighestStartTime() (highest time.Time) {
	c.updateStartTimes(func(start time.Time) time.Time {
		if start.After(highest) {
			highest = start
		}
		return start
	})
	return highest
}

// recordTime must follow the recording of at in a record.
func (s *schedule) recordTime(at time.Time) {
	if at.After(s.highestTime) {
		s.highestTime = at
	}
}

// listRewoundClusters returns, sorted, the clusters that have recorded a start time since which the cell's time has
// stepped back. It visits none unless there may be one.
func (s *State) listRewoundClusters(checkedAt time.Time) (names []string) {
	limit := checkedAt.Add(maxTimeLead)
	if !s.schedule.highestTime.After(limit) {
		return nil
	}
	s.schedule.highestTime = time.Time{}
	for name, tracked := range s.Clusters {
		highest := tracked.findHighestStartTime()
		if s.schedule.recordTime(highest); highest.After(limit) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// rewindTimes moves the start times that are after checkedAt back to it. Otherwise a delayed page or a resolution would
// wait for as long as the cell's time has stepped back, and a recurrence would count as paged for as long.
func (c *Cluster) rewindTimes(checkedAt time.Time) {
	c.updateStartTimes(func(start time.Time) time.Time {
		return slices.MinFunc([]time.Time{start, checkedAt}, time.Time.Compare)
	})
}
