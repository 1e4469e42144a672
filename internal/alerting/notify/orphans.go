package notify

import (
	"encoding/json"
	"net/url"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// A restored cell looks for orphans from orphanGracePeriod until orphanSearchPeriod after the restore. The first
// lets sources resend, which reopens most of those incidents under their IDs.
const (
	orphanGracePeriod  = time.Minute
	orphanSearchPeriod = 7 * 24 * time.Hour
)

// resolveOrphans ends the alerts of incidents that opened after the backup from which this cell was restored, and
// that it has not opened again. It waits until their cluster is current: a condition that still stands has paged
// anew by then, and a trial restore, to which no source reports, ends nothing.
func (a *alertmanager) resolveOrphans(done func()) {
	now := a.Cell.GetCellTime()
	restoredAt := a.Tracker.GetProgress(&a.endpoint).RestoredAt
	if age := now.Sub(restoredAt); age < orphanGracePeriod || age > orphanSearchPeriod {
		done()
		return
	}
	query := url.Values{"filter": {`alertname="` + incidentAlertName + `"`}}
	a.isPosting = true
	a.send(Request{URL: a.formatAlertsURL() + "?" + query.Encode()}, func(reply Reply) {
		a.isPosting = false
		var listed, orphans []postableAlert
		if reply.Err != nil || json.Unmarshal(reply.Body, &listed) != nil || !a.isDelivering() {
			done()
			return
		}
		status := a.Cell.Status()
		newestEpochs := status.IndexNewestEpochs()
		for _, alert := range listed {
			name, _ := action.SplitEpoch(alert.Labels["cluster"])
			isChecked := newestEpochs[name].State == api.StateCurrent && !newestEpochs[name].Retired
			if _, isKnown := a.Tracker.Find(alert.Labels["incident"]); !isKnown && isChecked && alert.StartsAt.Before(restoredAt) {
				alert.Annotations = map[string]string{
					"summary":     alert.Annotations["summary"],
					"description": "The cell was restored from a backup that lacks this incident. Whatever still stands has a new one.",
				}
				alert.EndsAt = now
				alert.isResolved = true
				orphans = append(orphans, alert)
			}
		}
		// The next refresh repeats a search that failed.
		a.postAlerts(orphans, func(error) { done() })
	})
}
