package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

// ReplayTimeline answers query for the part of its time that the node has retained, which must include query.Time.
func (n *Node) ReplayTimeline(ctx context.Context, query intervals.TimelineQuery) (timeline intervals.Timeline, err error) {
	now, group := n.GetCellTime(), n.options.Routing.SelectShard(query.Cluster)
	if query.Time.After(now.Add(futureTolerance)) {
		return timeline, fmt.Errorf("%w: the time %s is after the cell's time %s", ErrInvalid, intervals.FormatTime(query.Time), intervals.FormatTime(now))
	}
	query.Until = slices.MinFunc([]time.Time{query.Until, now}, time.Time.Compare)
	if err := n.syncLogs(ctx, []int{group}); err != nil {
		return timeline, err
	}
	if err := n.acquireHistorySlot(ctx); err != nil {
		return timeline, err
	}
	defer n.releaseHistorySlot()
	err = n.readHistories(ctx, func(histories []*history, verdicts *verdict.Store) error {
		if _, err := findNewestHistory(histories, query.Time); err != nil {
			return err
		}
		query.Since = slices.MaxFunc([]time.Time{query.Since, histories[0].getStartTime()}, time.Time.Compare)
		start, err := findNewestHistory(histories, query.Since)
		if err != nil {
			return err
		}
		recorder := intervals.NewTimelineRecorder(query)
		if err := start.replayCluster(query.Cluster, query.Until, recorder); err != nil {
			return err
		}
		timeline = recorder.GetTimeline(laterFaults{verdicts: verdicts}.listLostWindows)
		return nil
	})
	if err == nil && len(timeline.States) == 0 {
		err = fmt.Errorf("a ledger of cluster %s at that time: %w", query.Cluster, verdict.ErrNotFound)
	}
	return timeline, err
}
