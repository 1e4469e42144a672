package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// maxAuditReceivers bounds Audit.Receivers. The one that has been silent for longest makes room.
const maxAuditReceivers = 32

// auditReceiver is one process that receives a cluster's audit stream. It can hold writes only in its memory.
type auditReceiver struct {
	// ReportedAt is the cell time of its last report, or of the end of an outage in which it could not report.
	ReportedAt time.Time `json:"reported_at"`
	// PendingCount is the number of writes that it held at its last report.
	PendingCount int `json:"pending_count,omitempty"`
	DroppedCount int `json:"dropped_count,omitempty"`
	// UnsettledSince, unless it is zero, is the time from which its end may lose writes.
	UnsettledSince time.Time `json:"unsettled_since,omitzero"`
}

// AuditReceiverUpdate is an api.AuditReceiverState that has arrived at the cell time At.
type AuditReceiverUpdate struct {
	api.AuditReceiverState
	At time.Time `json:"at"`
}

func (u *AuditReceiverUpdate) subtractAge(milliseconds int64) time.Time {
	return u.At.Add(-time.Duration(milliseconds) * time.Millisecond)
}

// recordReceiver returns the earliest time from which writes may have been lost since the previous update, or zero.
func (a *Audit) recordReceiver(update *AuditReceiverUpdate, retryPeriod time.Duration) (lostSince time.Time) {
	receivers := map[string]auditReceiver{}
	maps.Copy(receivers, a.Receivers)
	a.Receivers = receivers
	previous, isKnown := receivers[update.ID]
	if isKnown && update.At.Before(previous.ReportedAt) && previous.ReportedAt.Sub(update.At) < auditTimeout {
		return time.Time{} // It has committed late. A longer step back is the cell's clock.
	}
	addLoss := func(since time.Time) {
		if !since.IsZero() && (lostSince.IsZero() || since.Before(lostSince)) {
			lostSince = since
		}
	}
	var lastReportAt time.Time
	for _, known := range receivers {
		lastReportAt = slices.MaxFunc([]time.Time{lastReportAt, known.ReportedAt}, time.Time.Compare)
	}
	delete(receivers, update.ID)
	// If this receiver ran while none reported for longer than the API server retries, the cell was unavailable. The update
	// covers that time only for its own receiver.
	wasRunning := isKnown || update.Reception != nil && update.subtractAge(update.Reception.StartAgeMilliseconds).Sub(lastReportAt) <= retryPeriod
	if wasRunning && update.At.Sub(lastReportAt) > retryPeriod {
		for id, other := range receivers {
			other.UnsettledSince, other.ReportedAt = cmp.Or(other.UnsettledSince, other.ReportedAt), update.At
			receivers[id] = other
		}
	}
	byAge := slices.SortedFunc(maps.Keys(receivers), func(first, second string) int {
		return cmp.Or(receivers[first].ReportedAt.Compare(receivers[second].ReportedAt), cmp.Compare(first, second))
	})
	for _, id := range byAge {
		if other := receivers[id]; update.At.Sub(other.ReportedAt) > auditTimeout || len(receivers) >= maxAuditReceivers {
			addLoss(other.UnsettledSince)
			delete(receivers, id)
		}
	}

	current := auditReceiver{ReportedAt: update.At, PendingCount: update.PendingCount, DroppedCount: update.DroppedCount}
	if update.PendingCount > 0 {
		current.UnsettledSince = cmp.Or(previous.UnsettledSince, update.At)
	}
	if update.DroppedCount > previous.DroppedCount {
		addLoss(cmp.Or(previous.UnsettledSince, previous.ReportedAt, update.At))
	}
	if update.IsStopping {
		addLoss(current.UnsettledSince)
	} else {
		receivers[update.ID] = current
	}
	return lostSince
}

// reportAuditLoss records that a receiver has not checked some writes from since on.
func (s *State) reportAuditLoss(name string, tracked *Cluster, audit *Audit, since time.Time) {
	if audit.OutageEnd.IsZero() || s.Time.Sub(audit.OutageEnd) >= outageDisplayPeriod || since.Before(audit.OutageStart) {
		audit.OutageStart = since
	}
	audit.OutageEnd = s.Time
	s.reportProblem(problem{
		rule: api.IncidentWindowLost, severity: api.SeverityWarning, cluster: cmp.Or(tracked.AttachedEpoch, name),
		summary: fmt.Sprintf("%s may have lost audited writes since %s", name, since.Format(time.RFC3339)),
		advice:  "An agent has stopped, or has run out of room, while it may have held suspected writes across tenants. Search the API server's audit log.",
	})
}

// countPendingWrites returns the number of suspected writes that the receivers have yet to decide or to deliver.
func (a *Audit) countPendingWrites() (count int) {
	for _, receiver := range a.Receivers {
		count += receiver.PendingCount
	}
	return count
}
