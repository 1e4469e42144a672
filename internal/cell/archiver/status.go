package archiver

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

const (
	// maxHealthyLag is the age of the last cut from which the archive counts as behind.
	maxHealthyLag = 10 * time.Second
	// maxCheckpointDelay is how long a checkpoint may be overdue.
	maxCheckpointDelay = 6 * time.Hour
)

var archivedUntilDescription = prometheus.NewDesc("plimsoll_archived_until_timestamp_seconds",
	"Every action that was acknowledged before this time is in the archive. It is 0 until the first checkpoint is.", nil, nil)

// IsEnabled reports whether the configuration has an archive.
func (a *Archiver) IsEnabled() bool { return a.Node.Config().Archive.URL != "" }

// findCursor returns the cursor of this instance, which is empty until it has archived a checkpoint, or nil if it does not archive.
func (a *Archiver) findCursor() (destination, *cursor) {
	target, isFound := a.findDestination()
	switch current := a.Cursor.current.Load(); {
	case !isFound:
		return target, nil
	case current.Destination != target.getDigest():
		return target, &cursor{}
	default:
		return target, current
	}
}

// GetWatermark must follow a ConfirmRead.
func (a *Archiver) GetWatermark() (watermark api.Watermark) {
	if a.Ownership.IsSilenced() {
		return watermark
	}
	watermark.Grant = a.Ownership.GetGrantToken()
	if _, current := a.findCursor(); current != nil {
		// The next cut may have been read already.
		watermark.Pending, watermark.Archived = a.Cursor.current.Load().CutCount+2, current.CutCount
	} else if a.IsEnabled() {
		watermark.Grant = ""
	}
	return watermark
}

func (a *Archiver) isRecent(current *cursor) bool {
	return a.Node.GetCellTime().Sub(current.Time).Abs() <= maxHealthyLag
}

// describeLag returns "" for a healthy archive.
func (a *Archiver) describeLag(current *cursor) (description string) {
	switch {
	case current.Time.IsZero():
		description = "the archive has no checkpoint of this instance yet"
	case !a.isRecent(current):
		description = "the archive lacks the actions since " + current.Time.Format(time.RFC3339)
	case current.Time.Sub(current.Checkpoint.Time) > a.Node.Config().Archive.GetCheckpointInterval()+maxCheckpointDelay:
		return "the archive has no checkpoint since " + current.Checkpoint.Time.Format(time.RFC3339)
	default:
		return ""
	}
	if failure := a.lastFailure.Load(); failure != nil && *failure != nil {
		description += ": " + (*failure).Error()
	}
	return description
}

// AnnotateStatus says how far the cell and each cluster are archived.
func (a *Archiver) AnnotateStatus(status *api.Status) {
	target, current := a.findCursor()
	if current == nil {
		return
	}
	status.Archive = &api.ArchiveStatus{Timeline: target.timeline.String(), ArchivedUntil: current.Time, CheckpointTime: current.Checkpoint.Time}
	if lag := a.describeLag(current); lag != "" {
		status.Warnings = append(status.Warnings[:len(status.Warnings):len(status.Warnings)], lag)
	}
	for index := range status.Clusters {
		listed := &status.Clusters[index]
		// A cluster can have been deleted and created again since the cut.
		listed.ArchivedVersion = min(current.Versions[listed.Cluster], listed.CheckedVersion)
	}
}

// reportLag opens and resolves the incident. It never waits for the store. Followers keep its timer too, so that an
// election does not restart the delay.
func (a *Archiver) reportLag(ctx context.Context) error {
	var lag string
	_, current := a.findCursor()
	if current != nil {
		lag = a.describeLag(current)
	}
	a.Cursor.isUnused.Store(a.Node.Ready() && (current == nil || current.Destination == ""))
	if lag == "" || !a.Node.Ready() {
		a.healthyAt = a.Clock.Elapsed()
	}
	isUndecided := lag != "" && a.Clock.Elapsed()-a.healthyAt < a.Node.Config().Incidents.GetUncheckedAfter() ||
		a.IsEnabled() && a.Ownership.GetTerm() == 0
	if isUndecided || !a.Node.IsControlLeader() {
		return nil
	}
	if payload := a.Incidents.NewArchiveCommand(lag, a.Node.GetCellTime()); payload != nil {
		return a.propose(ctx, incident.MachineName, payload)
	}
	return nil
}

// Describe implements prometheus.Collector.
func (a *Archiver) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- archivedUntilDescription
}

// Collect implements prometheus.Collector.
func (a *Archiver) Collect(metrics chan<- prometheus.Metric) {
	if _, current := a.findCursor(); current != nil {
		metrics <- prometheus.MustNewConstMetric(archivedUntilDescription, prometheus.GaugeValue, float64(max(0, current.Time.UnixMilli()))/1000)
	}
}
