// Package archiveindex writes and reads what is derived from the logs of an archive: the intervals and the violations of
// each period as Parquet, and the sums and gaps that answer a query without a replay. journal/history.md has the design.
//
// All of it can be computed again, so a reader replays any time whose index is missing or damaged.
package archiveindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// maxRequestCount bounds the indexes and the files that are read at a time.
const maxRequestCount = 32

// storedIndex is the contents of an index. The lists have the keys of Parquet files.
type storedIndex struct {
	Clusters   map[string]*intervals.ClusterHistory `json:"clusters"`
	Totals     []string                             `json:"totals,omitempty"`
	Violations []string                             `json:"violations,omitempty"`
	// Intervals is empty in the index of a day.
	Intervals []string `json:"intervals,omitempty"`
	// Sequence is that of the timeline's last end marker before the index was computed, or 0.
	Sequence uint64 `json:"sequence,omitempty"`
}

// Reader answers queries from the archive of one cell.
type Reader struct {
	// source has no times and no observer.
	source node.ArchiveReplay
	// requestSlots has an element for each file that is being read.
	requestSlots chan struct{}
}

// NewReader ignores the times and the observer of source.
func NewReader(source node.ArchiveReplay) *Reader {
	return &Reader{source, make(chan struct{}, maxRequestCount)}
}

// listValidIndexes returns the results of list for each timeline, without those of a time in which a later one wins.
// They are sorted by their start, and then the longest first.
func (r *Reader) listValidIndexes(ctx context.Context, list func(archive.Timeline) ([]archive.IndexName, error)) (valid []archive.IndexName, err error) {
	for index, timeline := range r.source.Timelines {
		names, err := list(timeline)
		var end time.Time
		if err == nil && len(names) > 0 {
			end, err = r.source.FindTimelineEnd(ctx, index)
		}
		if err != nil {
			return nil, err
		}
		valid = append(valid, slices.DeleteFunc(names, func(name archive.IndexName) bool { return !end.IsZero() && name.Until.After(end) })...)
	}
	slices.SortStableFunc(valid, func(a, b archive.IndexName) int { return cmp.Or(a.Since.Compare(b.Since), b.Until.Compare(a.Until)) })
	return valid, nil
}

func (r *Reader) listIndexes(ctx context.Context, since, until time.Time) ([]archive.IndexName, error) {
	return r.listValidIndexes(ctx, func(timeline archive.Timeline) ([]archive.IndexName, error) {
		return timeline.ListIndexes(ctx, r.source.Store, since, until)
	})
}

// part is a part of the time of a query.
type part struct {
	query intervals.Query
	// index is nil for a time that has to be replayed. summary is nil until it is read.
	index   *archive.IndexName
	summary *intervals.Summary
}

// splitQuery divides the time of query among the sorted indexes. Only the first and the last part can be shorter than their index.
func splitQuery(query intervals.Query, indexes []archive.IndexName) (parts []part) {
	cursor := query.Since
	addPart := func(until time.Time, index *archive.IndexName) {
		added := part{query: query, index: index}
		if until.After(query.Until) {
			until = query.Until
		}
		added.query.Since, added.query.Until, cursor = cursor, until, until
		parts = append(parts, added)
	}
	for _, index := range indexes {
		isUsable := !index.IsDay || !query.NeedsUsage || query.AcceptsTotals(intervals.Period{Since: index.Since, Until: index.Until})
		isUsable = isUsable && (!index.IsOutdated || !query.NeedsViolations)
		if !isUsable || !index.Until.After(cursor) || !index.Since.Before(query.Until) || index.Since.Before(cursor) && len(parts) > 0 {
			continue
		}
		if index.Since.After(cursor) {
			addPart(index.Since, nil)
		}
		addPart(index.Until, &index)
	}
	if cursor.Before(query.Until) {
		addPart(query.Until, nil)
	}
	return parts
}

// Summarize returns the summary of query. It lists a time that the archive lacks as unarchived. It fails with a
// node.MissingWindowError if that is the start, or for a query without violations if the archive has nothing later.
func (r *Reader) Summarize(ctx context.Context, query intervals.Query) (*intervals.Summary, error) {
	query.Since, query.Until = query.Since.Truncate(time.Microsecond), query.Until.Truncate(time.Microsecond)
	indexes, err := r.listIndexes(ctx, query.Since, query.Until)
	if err != nil {
		return nil, err
	}
	total := intervals.NewSummary(query)
	if err := r.addTime(ctx, total, query, query, indexes); err != nil {
		return nil, err
	}
	continuation := total.NewContinuation()
	if err := r.RunContinuation(ctx, continuation, query.Until); err != nil {
		return nil, err
	}
	total.AddLaterGaps(continuation.Gaps)
	total.AddLaterSilences(continuation.SilentUntil)
	if err := r.addLaterDelays(ctx, total); err != nil {
		return nil, err
	}
	return total, nil
}

// addLaterDelays reads whether the delays at the end of total's last index have lasted, unless the archive lacks that time.
func (r *Reader) addLaterDelays(ctx context.Context, total *intervals.Summary) error {
	query, isNeeded := total.NewDelayQuery()
	if !isNeeded {
		return nil
	}
	later := intervals.NewSummary(query)
	indexes, err := r.listIndexes(ctx, query.Since, query.Until)
	if err == nil {
		err = r.addTime(ctx, later, query, query, indexes)
	}
	if _, isMissing := errors.AsType[*node.MissingWindowError](err); err != nil && !isMissing {
		return err
	}
	total.AddLaterDelays(later)
	return nil
}

// addTime adds the time of added, which is a part of that of query, to total.
func (r *Reader) addTime(ctx context.Context, total *intervals.Summary, query, added intervals.Query, indexes []archive.IndexName) error {
	for parts := range slices.Chunk(splitQuery(added, indexes), 4*maxRequestCount) {
		err := r.readIndexes(ctx, parts)
		for index := 0; err == nil && index < len(parts); index++ {
			switch next := parts[index]; {
			case next.summary != nil:
				total.Add(next.summary)
			case next.index != nil && next.index.IsDay:
				err = r.addTime(ctx, total, query, next.query, slices.DeleteFunc(slices.Clone(indexes), func(name archive.IndexName) bool { return name.IsDay }))
			default:
				err = r.replayPart(ctx, total, query, next.query)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readIndexes sets the summary of each part whose index is intact.
func (r *Reader) readIndexes(ctx context.Context, parts []part) error {
	failures := make([]error, len(parts))
	var requests errgroup.Group
	requests.SetLimit(maxRequestCount)
	for index := range parts {
		if target := &parts[index]; target.index != nil {
			requests.Go(func() error {
				target.summary, _, failures[index] = r.readIndex(ctx, *target.index, target.query)
				return nil
			})
		}
	}
	_ = requests.Wait() // The errors are in failures.
	for index, err := range failures {
		if archive.IsContentError(err) {
			r.source.Warn(fmt.Errorf("cannot use the index of %s, so that time is replayed: %w", archive.FormatTime(parts[index].index.Since), err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readIndex returns no summary with an error.
func (r *Reader) readIndex(ctx context.Context, name archive.IndexName, query intervals.Query) (*intervals.Summary, *storedIndex, error) {
	store, stored, summary := r.source.Store, &storedIndex{}, intervals.NewSummary(query)
	if err := name.GetIndex(ctx, store, stored); err != nil {
		return nil, nil, err
	}
	var files errgroup.Group
	var mutex sync.Mutex
	readFiles := func(keys []string, read func(keys []string, rows *intervals.Summary) error) {
		for index := range keys {
			r.requestSlots <- struct{}{}
			files.Go(func() error {
				defer func() { <-r.requestSlots }()
				rows := intervals.NewSummary(query)
				err := read(keys[index:index+1], rows)
				mutex.Lock()
				defer mutex.Unlock()
				summary.Add(rows)
				return err
			})
		}
	}
	if query.NeedsUsage && query.AcceptsTotals(intervals.Period{Since: name.Since, Until: name.Until}) {
		readFiles(stored.Totals, func(keys []string, rows *intervals.Summary) error {
			return readTable(ctx, store, keys, query.Tenant, rows.AddTotal)
		})
	} else if query.NeedsUsage {
		readFiles(stored.Intervals, func(keys []string, rows *intervals.Summary) error {
			return readTable(ctx, store, keys, query.Tenant, rows.AddInterval)
		})
	}
	if query.NeedsViolations {
		readFiles(stored.Violations, func(keys []string, rows *intervals.Summary) error {
			return readTable(ctx, store, keys, "", rows.AddViolation)
		})
	}
	if err := files.Wait(); err != nil {
		return nil, nil, err
	}
	for clusterName, history := range stored.Clusters {
		if history != nil {
			summary.Clusters[clusterName] = history
		}
	}
	return summary, stored, nil
}

// replayPart adds the time of remaining, which is a part of that of query, to total.
func (r *Reader) replayPart(ctx context.Context, total *intervals.Summary, query, remaining intervals.Query) error {
	for remaining.Since.Before(remaining.Until) {
		var lookAhead time.Duration
		if remaining.Until.Equal(query.Until) {
			lookAhead = intervals.LookAheadTime // A healthy cluster then needs no continuation.
		}
		summary, missing, err := r.replayAvailableTime(ctx, remaining, lookAhead, query.SelectsCluster)
		if err != nil {
			return err
		}
		if summary != nil {
			total.Add(summary)
		}
		if missing == nil {
			return nil
		}
		if !query.NeedsViolations && missing.To.IsZero() || !missing.From.After(query.Since) {
			return missing
		}
		if remaining.Since = missing.To; missing.To.IsZero() || missing.To.After(remaining.Until) {
			remaining.Since = remaining.Until
		}
		if remaining.Since.After(missing.From) {
			total.Unarchived = append(total.Unarchived, intervals.Period{Since: missing.From.UTC(), Until: remaining.Since.UTC()})
		}
	}
	return nil
}

// replayAvailableTime replays the time of query up to the first part that is missing. summary is nil if that is its start.
func (r *Reader) replayAvailableTime(ctx context.Context, query intervals.Query, lookAhead time.Duration, selectsCluster func(string) bool) (
	summary *intervals.Summary, missing *node.MissingWindowError, err error,
) {
	summary, err = r.replay(ctx, query, lookAhead, selectsCluster, nil)
	missing, isMissing := errors.AsType[*node.MissingWindowError](err)
	if !isMissing {
		return summary, nil, err
	}
	if !missing.From.After(query.Since) {
		return nil, missing, nil
	}
	// The observers have counted their holders until the query's end.
	query.Until = missing.From
	summary, err = r.replay(ctx, query, 0, selectsCluster, nil)
	return summary, missing, err
}

// replay fails unless the archive has the whole time of query. newSink may be nil.
func (r *Reader) replay(ctx context.Context, query intervals.Query, lookAhead time.Duration, selectsCluster func(string) bool, newSink func(name string) intervals.Sink) (*intervals.Summary, error) {
	replay, recorders := r.source, map[string]*intervals.Recorder{}
	replay.Since, replay.Until = query.Since, query.Until.Add(lookAhead)
	replay.NewObserver = func(name string) node.ClusterObserver {
		if !selectsCluster(name) {
			return nil
		}
		var sink intervals.Sink
		if newSink != nil {
			sink = newSink(name)
		}
		// A replay can start again from an older checkpoint.
		recorders[name] = intervals.NewRecorder(name, query, sink)
		return recorders[name]
	}
	err := replay.Run(ctx)
	if missing, isMissing := errors.AsType[*node.MissingWindowError](err); err != nil && (!isMissing || missing.From.Before(query.Until)) {
		return nil, err
	}
	summary := intervals.NewSummary(query)
	for _, recorder := range recorders {
		summary.Add(recorder.GetSummary())
	}
	return summary, nil
}

// RunContinuation passes continuation the time from since on, until it is complete or the archive ends.
func (r *Reader) RunContinuation(ctx context.Context, continuation *intervals.Continuation, since time.Time) error {
	if continuation.IsComplete() {
		return nil
	}
	indexes, err := r.listIndexes(ctx, since, archive.EndOfTime)
	if err != nil {
		return err
	}
	followsMissingTime := false
	for _, next := range splitQuery(intervals.Query{UsageQuery: api.UsageQuery{Since: since, Until: archive.EndOfTime}}, indexes) {
		parts := []part{next}
		if err := r.readIndexes(ctx, parts); err != nil || continuation.IsComplete() {
			return err
		}
		if parts[0].summary != nil {
			continuation.AddSummary(parts[0].summary, followsMissingTime)
			followsMissingTime = false
			continue
		}
		// The steps double, so that a source which returns soon costs little, and a long silence few checkpoints.
		for query, step := next.query, time.Minute; query.Since.Before(next.query.Until) && !continuation.IsComplete(); step = min(2*step, 24*time.Hour) {
			query.Until = slices.MinFunc([]time.Time{query.Since.Add(step), next.query.Until}, time.Time.Compare)
			summary, missing, err := r.replayAvailableTime(ctx, query, 0, continuation.NeedsCluster)
			if err != nil {
				return err
			}
			if summary != nil {
				continuation.AddSummary(summary, followsMissingTime)
			}
			if query.Since, followsMissingTime = query.Until, missing != nil; followsMissingTime {
				if missing.To.IsZero() {
					return nil
				}
				query.Since = missing.To
			}
		}
	}
	return nil
}
