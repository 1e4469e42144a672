package archiveindex

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// lastSegmentMargin bounds the difference between the time in a segment's name and those of its entries.
const lastSegmentMargin = time.Minute

// SummarizeMember is Summarize for one cell of a fleet, which can have been added or removed during the time of query.
// No time is missing before an archive that starts before the first cluster, or after the archive of a removed cell.
func (r *Reader) SummarizeMember(ctx context.Context, query intervals.Query, isRemoved bool) (*intervals.Summary, error) {
	query.Since, query.Until = query.Since.Truncate(time.Microsecond), query.Until.Truncate(time.Microsecond)
	total := intervals.NewSummary(query)
	if isRemoved {
		// This spares every later query the replay that would find the end.
		lastTime, err := r.source.Timelines[len(r.source.Timelines)-1].FindLastSegmentTime(ctx, r.source.Store)
		if err != nil || !lastTime.IsZero() && query.Since.After(lastTime.Add(lastSegmentMargin)) {
			return total, err
		}
	}
	var err error
	if query.Since, err = r.skipTimeBeforeEmptyStart(ctx, query.Since); err != nil || !query.Since.Before(query.Until) {
		return total, err
	}
	summary, err := r.Summarize(ctx, query)
	if end, hasEnded := findArchiveEnd(summary, err, query.Until); isRemoved && hasEnded {
		if query.Until = end.Truncate(time.Microsecond); !query.Since.Before(query.Until) {
			return total, nil
		}
		if summary, err = r.Summarize(ctx, query); err == nil {
			markUnarchivedDepartures(summary, query.Until)
		}
	}
	if err != nil {
		return nil, err
	}
	total.Add(summary)
	total.Unarchived = summary.Unarchived
	return total, nil
}

// skipTimeBeforeEmptyStart returns the start of the archive if that follows since and the cell had received nothing by
// then, and otherwise since. A cell that only has no ledger then may have had clusters earlier.
func (r *Reader) skipTimeBeforeEmptyStart(ctx context.Context, since time.Time) (time.Time, error) {
	start, err := r.source.FindEmptyStart(ctx)
	if err != nil || !start.After(since) {
		return since, err
	}
	return start.Add(time.Microsecond - 1).Truncate(time.Microsecond), nil
}

// findArchiveEnd takes the results of Summarize for a query that ends at until.
func findArchiveEnd(summary *intervals.Summary, err error, until time.Time) (end time.Time, hasEnded bool) {
	if missing, isMissing := errors.AsType[*node.MissingWindowError](err); isMissing {
		return missing.From, missing.To.IsZero() && missing.Cause == nil
	}
	if err != nil || len(summary.Unarchived) == 0 {
		return end, false
	}
	last := summary.Unarchived[len(summary.Unarchived)-1]
	return last.Since, !last.Until.Before(until)
}

// markUnarchivedDepartures adds a gap for each cluster that the cell still had at end, the end of its archive.
func markUnarchivedDepartures(summary *intervals.Summary, end time.Time) {
	for name, history := range summary.Clusters {
		if slices.ContainsFunc(history.Observed, func(period intervals.Period) bool { return !period.Until.Before(end) }) {
			history.Gaps = append(history.Gaps, api.HistoryGap{Cluster: name, Reason: api.GapUnarchived, Since: end.UTC()})
		}
	}
}
