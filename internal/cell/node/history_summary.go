package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// MeasureUsage answers query for the time in which this cell had each cluster.
func (n *Node) MeasureUsage(ctx context.Context, query api.UsageQuery) (api.UsageReport, error) {
	summary, oldestTime, err := n.summarizeHistory(ctx, intervals.NewUsageQuery(query))
	if err != nil {
		return api.UsageReport{}, err
	}
	report := summary.BuildUsage()
	report.OldestTime = oldestTime
	return report, nil
}

// BuildReport answers query for the time in which this cell had each cluster.
func (n *Node) BuildReport(ctx context.Context, query api.ReportQuery) (api.Report, error) {
	summary, oldestTime, err := n.summarizeHistory(ctx, intervals.NewReportQuery(query))
	if err != nil {
		return api.Report{}, err
	}
	report := summary.BuildReport()
	report.OldestTime = oldestTime
	return report, nil
}

// summarizeHistory replays one action log after another. oldestTime is the start of the node's history.
func (n *Node) summarizeHistory(ctx context.Context, query intervals.Query) (summary *intervals.Summary, oldestTime time.Time, err error) {
	now := n.GetCellTime()
	if query.Until.IsZero() || query.Until.After(now) {
		query.Until = now
	}
	replayedUntil := slices.MinFunc([]time.Time{query.Until.Add(intervals.LookAheadTime), now}, time.Time.Compare)
	if !query.Since.Before(query.Until) {
		return nil, oldestTime, fmt.Errorf("%w: since is %s, expected a time before until or the cell's time, %s", ErrInvalid, intervals.FormatTime(query.Since), intervals.FormatTime(query.Until))
	}
	groups := n.listGroups()[1:]
	if query.Cluster != "" {
		groups = []int{n.options.Routing.SelectShard(query.Cluster)}
	}
	// A replay needs the committed input, but no results, so it waits for no cluster.
	if err := n.syncLogs(ctx, groups); err != nil {
		return nil, oldestTime, err
	}
	if err := n.acquireHistorySlot(ctx); err != nil {
		return nil, oldestTime, err
	}
	defer n.releaseHistorySlot()
	err = n.readHistories(ctx, func(histories []*history, verdicts *verdict.Store) (err error) {
		start, err := findNewestHistory(histories, query.Since)
		if err == nil {
			oldestTime, err = histories[0].findOldestTime()
		}
		if err == nil {
			summary, err = start.summarize(query, groups, replayedUntil, query.SelectsCluster)
		}
		later := laterFaults{verdicts: verdicts}
		if err == nil {
			later.moved, err = n.readMovedEpochs(ctx, slices.Collect(maps.Keys(summary.Clusters))...)
		}
		if err != nil {
			return err
		}
		summary.AddNextLostWindows(replayedUntil, later.listLostWindows)
		undated := summary.AddLaterSkips(later.listSourceFaults)
		if len(undated) == 0 || start == histories[0] || histories[0].getStartTime().After(query.Since) {
			return nil
		}
		groups = slices.DeleteFunc(slices.Clone(groups), func(group int) bool {
			return !slices.ContainsFunc(undated, func(name string) bool { return n.options.Routing.SelectShard(name) == group })
		})
		longer, err := histories[0].summarize(query, groups, replayedUntil, func(name string) bool { return slices.Contains(undated, name) })
		if err == nil {
			longer.AddLaterSkips(later.listSourceFaults)
			summary.ReplaceSkips(longer)
		}
		return err
	})
	return summary, oldestTime.UTC(), err
}

// summarize replays the selected clusters of groups until a time at or after the end of query.
func (h *history) summarize(query intervals.Query, groups []int, until time.Time, selectsCluster func(name string) bool) (*intervals.Summary, error) {
	var recorders []*intervals.Recorder
	newRecorder := func(name string) ClusterObserver {
		if !selectsCluster(name) {
			return nil
		}
		recorders = append(recorders, intervals.NewRecorder(name, query, nil))
		return recorders[len(recorders)-1]
	}
	for _, group := range groups {
		if err := h.replayGroup(group, until, newRecorder); err != nil {
			return nil, err
		}
	}
	summary := intervals.NewSummary(query)
	for _, recorder := range recorders {
		summary.Add(recorder.GetSummary())
	}
	return summary, nil
}

// findNewestHistory returns the last of histories that has the time at, and if possible all input from then on in its logs.
func findNewestHistory(histories []*history, at time.Time) (*history, error) {
	for index, start := range slices.Backward(histories) {
		if !start.getStartTime().After(at) && (index == 0 || !mayHaveInputSince(start.getStartTime(), at) || histories[index-1].getStartTime().After(at)) {
			return start, nil
		}
	}
	return nil, fmt.Errorf("the history at %s has %w: the oldest retained time is %s. %s",
		intervals.FormatTime(at), verdict.ErrExpired, intervals.FormatTime(histories[0].getStartTime()), retentionAdvice)
}

// GetName returns the name of the node in its cell.
func (n *Node) GetName() string { return n.options.Name }

// MeasureLargestLedger returns the size of the largest ledger.
func (n *Node) MeasureLargestLedger(ctx context.Context) (int64, error) {
	var largestBytes int64
	err := n.runOperation(ctx, func(done func(error)) {
		if n.pipeline == nil {
			done(errCatchingUp)
			return
		}
		for _, info := range n.pipeline.ListClusters() {
			largestBytes = max(largestBytes, info.LedgerBytes)
		}
		done(nil)
	})
	if err != nil {
		return 0, err
	}
	return largestBytes, nil
}

// GetScratchDirectory returns a path in the data directory for temporary files. The caller creates and deletes it.
func (n *Node) GetScratchDirectory(name string) string { return n.buildStorageOptions(name).Directory }

// syncLogs waits until this node has every entry of groups that was committed before the call.
func (n *Node) syncLogs(ctx context.Context, groups []int) error {
	return n.runOperation(ctx, func(done func(error)) {
		n.freshness.syncGroups(groups, func(group int, index uint64) bool { return n.log.GetCommitIndex(group) >= index }, done)
	})
}
