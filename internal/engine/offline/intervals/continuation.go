package intervals

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Continuation looks for the lost windows that include a time, in the summaries of later times. Only the snapshot at the
// end of a lost window declares it, and that can be any time later.
type Continuation struct {
	at time.Time
	// ends has the clusters that have had no contact after at.
	ends map[string]ChainEnd
	// Gaps has the results by the name of the cluster.
	Gaps map[string][]api.HistoryGap
	// SilentUntil has the time of each cluster's first contact after at, or else the end of the last summary.
	SilentUntil map[string]time.Time
	// Departures has a gap for each cluster that has moved away before that contact. Only its next cell knows of a lost window.
	Departures map[string]api.HistoryGap
}

// NewContinuation takes over ends, which has the end of each cluster's chain at the time at.
func NewContinuation(at time.Time, ends map[string]ChainEnd) *Continuation {
	return &Continuation{at: at, ends: ends, Gaps: map[string][]api.HistoryGap{}, SilentUntil: map[string]time.Time{}, Departures: map[string]api.HistoryGap{}}
}

// IsComplete reports whether no later summary can add a gap.
func (c *Continuation) IsComplete() bool { return len(c.ends) == 0 }

// NeedsCluster reports whether the next summary must have the cluster name.
func (c *Continuation) NeedsCluster(name string) bool {
	_, isNeeded := c.ends[name]
	return isNeeded
}

// AddSummary takes the next summary. followsMissingTime says that the archive lacks the time before it.
func (c *Continuation) AddSummary(later *Summary, followsMissingTime bool) {
	for name, end := range c.ends {
		history := later.Clusters[name]
		switch {
		case followsMissingTime && (history == nil || history.Start.Epoch != end.Epoch || history.Start.Version != end.Version):
			c.Gaps[name] = []api.HistoryGap{{Cluster: end.Epoch, Reason: api.GapUnarchived, Since: end.EvaluatedAt}}
		case history != nil:
			for _, gap := range history.Gaps {
				if gap.Cluster == end.Epoch && gap.Reason == api.GapLostWindow && gap.From <= end.Version+1 && end.Version < gap.To {
					gap.Since = end.EvaluatedAt
					c.Gaps[name] = []api.HistoryGap{gap}
				}
			}
			c.SilentUntil[name] = later.query.Until
			if index := slices.IndexFunc(history.Contacts, func(contact Period) bool { return contact.Until.After(c.at) }); index >= 0 {
				c.SilentUntil[name] = history.Contacts[index].Since
			}
			if !history.hasContactAfter(c.at) {
				if history.End.Epoch != "" {
					continue
				}
				if slices.ContainsFunc(history.Gaps, func(gap api.HistoryGap) bool { return gap.Reason == api.GapMoved }) {
					c.Departures[name] = api.HistoryGap{Cluster: end.Epoch, Reason: api.GapMoved, Since: end.EvaluatedAt}
				}
			}
		}
		delete(c.ends, name)
	}
}

// mergeLaterGaps returns gaps with laterGaps, of which a lost window replaces the open gap that has led to it.
func mergeLaterGaps(gaps, laterGaps []api.HistoryGap) []api.HistoryGap {
	for _, later := range laterGaps {
		index := slices.IndexFunc(gaps, func(gap api.HistoryGap) bool {
			return gap.Until.IsZero() && gap.Cluster == later.Cluster && slices.Contains([]api.GapReason{api.GapDelayed, api.GapNeedsSnapshot, api.GapLostWindow}, gap.Reason)
		})
		if index < 0 || later.Reason != api.GapLostWindow {
			gaps = append(gaps, later)
			continue
		}
		if later.Since = findEarliest(later.Since, gaps[index].Since); gaps[index].Reason == api.GapLostWindow {
			later.From = min(later.From, gaps[index].From)
		}
		gaps[index] = later
	}
	return gaps
}
