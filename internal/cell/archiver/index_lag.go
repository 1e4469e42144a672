package archiver

import (
	"context"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

const (
	indexLagInterval = 30 * time.Second
	// A writer that keeps up is at most two periods behind: the current one, and the one that it replays. The lag varies
	// by one period, so the incident resolves two periods below the lag at which it opens.
	healthyIndexPeriodCount, behindIndexPeriodCount = 2, 4
	// indexLagMargin covers the replay from the last checkpoint, and a change of the writer.
	indexLagMargin = 10 * time.Minute
)

// indexLagMonitor reads the progress of the index from the store, so it also notices a writer that fails or does not run.
type indexLagMonitor struct {
	period time.Duration
	// emptySince is the archived time at which emptyTimeline was first found without an index.
	emptyTimeline archive.Timeline
	emptySince    time.Time
}

// describeLag returns "" for an index that is close to archivedUntil. isDecided is false between the two thresholds.
func (m *indexLagMonitor) describeLag(ctx context.Context, target destination, archivedUntil time.Time) (description string, isDecided bool, err error) {
	names, err := target.timeline.ListLastIndexes(ctx, target.store)
	if err != nil {
		return "", false, err
	}
	var indexedUntil time.Time
	for _, name := range names {
		if name.Until.After(indexedUntil) {
			indexedUntil = name.Until
		}
	}
	description = "the index of the archive lacks the time since " + indexedUntil.UTC().Format(time.RFC3339)
	if len(names) == 0 {
		if m.emptySince.IsZero() || m.emptyTimeline != target.timeline {
			m.emptyTimeline, m.emptySince = target.timeline, archivedUntil
		}
		indexedUntil, description = m.emptySince, "the archive has no index of this instance yet"
	}
	lag := archivedUntil.Sub(indexedUntil) - indexLagMargin
	if lag > behindIndexPeriodCount*m.period {
		return description, true, nil
	}
	// A new leader must not resolve the incident of an index that is still empty.
	return "", len(names) > 0 && lag <= healthyIndexPeriodCount*m.period, nil
}

// NewIndexLagTask returns the task that opens and resolves the incident about the index. period is as in NewIndexTask.
func (a *Archiver) NewIndexLagTask(period time.Duration) fleet.Task {
	monitor := indexLagMonitor{period: period}
	return fleet.Task{Interval: indexLagInterval, Run: func(ctx context.Context) (err error) {
		if !a.Node.IsControlLeader() || !a.Node.GetFeatureVersion().Has(feature.ArchiveIndexLag) {
			return nil
		}
		lag, isDecided := "", period == 0 || !a.IsEnabled()
		if !isDecided {
			err = a.runWithStore(ctx, func(ctx context.Context, target destination) (err error) {
				if current := a.Cursor.current.Load(); current.Destination == target.getDigest() {
					lag, isDecided, err = monitor.describeLag(ctx, target, current.Time)
				}
				return err
			})
		}
		if payload := a.Incidents.NewArchiveIndexCommand(lag, a.Node.GetCellTime()); isDecided && payload != nil {
			return a.propose(ctx, incident.MachineName, payload)
		}
		return err
	}}
}
