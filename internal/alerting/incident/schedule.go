package incident

import (
	"container/heap"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
)

// schedule is what the tracker derives from the clusters, so that a tick visits only those that have changed or are due.
// It is not replicated. A deadline can be early but never late: the review decides what is due.
type schedule struct {
	// changed has the names of the clusters whose summary is out of date.
	changed   map[string]struct{}
	summaries map[string]*summary
	deadlines deadlineHeap
	// muted has the summaries of the clusters with a muted incident.
	muted     map[string]*summary
	byteCount int64
	// delayedBytes is the part of byteCount that delayed records take.
	delayedBytes int64
	// highestTime is at least each time from which a record measures a duration.
	highestTime time.Time
}

// summary describes a cluster that has a record or a deadline.
type summary struct {
	name      string
	deadline  time.Time
	heapIndex int
	byteCount int64
	// These describe the delayed records.
	delayedBytes int64
	delayedCount int
	// stillMutedIn is the last period in which each muted incident of the cluster was found to stay muted, or nil.
	stillMutedIn *mutePeriod
}

// noDeadline is after every cell time. The zero time is the deadline of what is due at once.
var noDeadline = time.Unix(1<<60, 0)

func newSchedule() *schedule {
	return &schedule{changed: map[string]struct{}{}, summaries: map[string]*summary{}, muted: map[string]*summary{}}
}

type deadlineHeap []*summary

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].deadline.Before(h[j].deadline) }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *deadlineHeap) Push(pushed any) {
	pushed.(*summary).heapIndex = len(*h)
	*h = append(*h, pushed.(*summary))
}

func (h *deadlineHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// appendDue appends the names in the subtree at index whose deadline is not after now.
func (h deadlineHeap) appendDue(names []string, index int, now time.Time) []string {
	if index >= len(h) || h[index].deadline.After(now) {
		return names
	}
	return h.appendDue(h.appendDue(append(names, h[index].name), 2*index+1, now), 2*index+2, now)
}

// prepareChange must precede each change of the cluster name, which has no epoch, or of its records.
func (s *State) prepareChange(name string) {
	s.Clusters[name].detachSnapshot()
	s.schedule.changed[name] = struct{}{}
}

// prepareAllChanges is prepareChange for every cluster.
func (s *State) prepareAllChanges() {
	for name := range s.Clusters {
		s.prepareChange(name)
	}
}

// updateSummary brings the schedule up to date for the cluster name.
func (s *State) updateSummary(name string) {
	plan, tracked := s.schedule, s.Clusters[name]
	delete(plan.changed, name)
	if former := plan.summaries[name]; former != nil {
		plan.byteCount -= former.byteCount
		plan.delayedBytes -= former.delayedBytes
		heap.Remove(&plan.deadlines, former.heapIndex)
		delete(plan.summaries, name)
		delete(plan.muted, name)
	}
	if tracked == nil {
		return
	}
	delayedBytes := measureRecords(tracked.Delayed)
	deadline, byteCount := s.findDeadline(tracked), measureRecords(tracked.Open)+delayedBytes
	if byteCount == 0 && deadline.Equal(noDeadline) {
		return
	}
	updated := &summary{name: name, deadline: deadline, byteCount: byteCount, delayedBytes: delayedBytes, delayedCount: len(tracked.Delayed)}
	plan.summaries[name] = updated
	plan.byteCount += byteCount
	plan.delayedBytes += delayedBytes
	heap.Push(&plan.deadlines, updated)
	if tracked.findOpen(func(open *Record) bool { return open.Muted }) != nil {
		plan.muted[name] = updated
	}
}

func (s *State) updateSummaries() {
	for name := range s.schedule.changed {
		s.updateSummary(name)
	}
}

// updateSchedule holds t.mutex for one cluster at a time, so that it does not delay the publisher.
func (t *Tracker) updateSchedule() {
	t.mutex.Lock()
	names := slices.Collect(maps.Keys(t.state.schedule.changed))
	t.mutex.Unlock()
	for _, name := range names {
		t.mutex.Lock()
		t.state.updateSummary(name)
		t.mutex.Unlock()
	}
}

// findDeadline returns a time before which no review changes tracked, unless it rewinds or unmutes.
func (s *State) findDeadline(tracked *Cluster) time.Time {
	if tracked.ClosedUnchecked != "" || len(tracked.EnabledRules) > 0 || tracked.isOnlyExpected() && len(tracked.Open) > 0 {
		return time.Time{}
	}
	deadline := noDeadline
	addDeadline := func(added time.Time) {
		if added.Before(deadline) {
			deadline = added
		}
	}
	if audit := tracked.Audit; audit != nil && !audit.ReceivedAt.IsZero() && !audit.IsTimeoutReported {
		addDeadline(audit.ReceivedAt.Add(auditTimeout))
	}
	for _, delayed := range tracked.Delayed {
		addDeadline(delayed.Timer.findDeadline())
	}
	for _, open := range tracked.Open {
		if !open.RestoredAt.IsZero() && open.members.isActive() {
			addDeadline(open.RestoredAt.Add(restoreGracePeriod))
		}
		if open.Membership != nil && open.Membership.NeedsUpdate {
			addDeadline(time.Time{})
		}
		if open.awaitsRepetition() {
			addDeadline(open.RecurredAt.Add(restoreGracePeriod))
		}
		if !s.mayStand(tracked, open) {
			addDeadline(open.UpdatedAt.Add(s.Settings.Incidents.GetResolveAfter()))
		}
	}
	return deadline
}

// ListDueClusters returns, sorted and without their epochs, the clusters that a review at checkedAt may change if they
// are current or reassigned.
func (t *Tracker) ListDueClusters(checkedAt time.Time) []string {
	t.updateSchedule()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	names := append(t.state.schedule.deadlines.appendDue(nil, 0, checkedAt), t.state.listRewoundClusters(checkedAt)...)
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// mutePeriod is a period in which no silence or maintenance window begins or ends.
type mutePeriod struct{ start, end time.Time }

func findMutePeriod(settings *config.Config, silenceEnds []time.Time, at time.Time) *mutePeriod {
	period := &mutePeriod{end: noDeadline}
	bounds := silenceEnds
	for _, window := range settings.MaintenanceWindows {
		bounds = append(bounds, window.Start, window.End)
	}
	for _, bound := range bounds {
		if bound.After(at) && bound.Before(period.end) {
			period.end = bound
		} else if !bound.After(at) && bound.After(period.start) {
			period.start = bound
		}
	}
	return period
}

// listUnmutedClusters returns, sorted, the clusters with an incident that is to be unmuted at a time. It does not
// consider the clusters that have changed since their summary.
func (s *State) listUnmutedClusters(at time.Time) (names []string) {
	var period *mutePeriod
	for name, listed := range s.schedule.muted {
		if known := listed.stillMutedIn; s.Clusters[name] == nil || known != nil && !at.Before(known.start) && at.Before(known.end) {
			continue
		}
		if s.Clusters[name].findOpen(func(open *Record) bool { return s.isUnmuteDue(open, at) }) != nil {
			names = append(names, name)
			continue
		}
		if period == nil {
			var silenceEnds []time.Time
			for index := range s.Silences {
				silenceEnds = append(silenceEnds, s.Silences[index].End)
			}
			period = findMutePeriod(s.Settings, silenceEnds, at)
		}
		listed.stillMutedIn = period
	}
	slices.Sort(names)
	return names
}
