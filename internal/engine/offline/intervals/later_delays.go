package intervals

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// An index ends with its period, so it does not show whether a delay in its last seconds has reached minReportedDelay.

// findUndecidedDelay returns the end of h if a delay that overlaps query is open then, and still too brief to report.
func (h *ClusterHistory) findUndecidedDelay(query *Query) (end time.Time, isFound bool) {
	isFound = len(h.Observed) > 0 && slices.ContainsFunc(h.Gaps, func(gap api.HistoryGap) bool {
		return h.isBrief(gap, query) && overlapsPeriod(gap, query.Since, query.Until)
	})
	if !isFound {
		return end, false
	}
	return h.Observed[len(h.Observed)-1].Until, true
}

// NewDelayQuery returns the query of the summary that AddLaterDelays needs, if it needs any.
func (s *Summary) NewDelayQuery() (query Query, isNeeded bool) {
	for _, history := range s.Clusters {
		if end, isFound := history.findUndecidedDelay(&s.query); isFound {
			query.Since, isNeeded = findLatest(query.Since, end), true
		}
	}
	query.Until, query.Cluster = query.Since.Add(LookAheadTime), s.query.Cluster
	return query, isNeeded
}

// AddLaterDelays continues the undecided delays with later, which is the summary of NewDelayQuery.
func (s *Summary) AddLaterDelays(later *Summary) {
	for name, history := range s.Clusters {
		end, isFound := history.findUndecidedDelay(&s.query)
		if next := later.Clusters[name]; isFound && end.Equal(later.query.Since) && next != nil && len(next.Observed) > 0 {
			history.appendGaps(next.Gaps, end)
			history.followedUntil = next.Observed[len(next.Observed)-1].Until
		}
	}
}
