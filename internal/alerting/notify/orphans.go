package notify

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// orphanGracePeriod lets sources resend after a restore, which reopens most lost incidents under their IDs.
const orphanGracePeriod = time.Minute

// resolveOrphans ends the alerts of incidents that a restore has discarded, and that have not opened again.
func (a *alertmanager) resolveOrphans(done func()) {
	now := a.Cell.GetCellTime()
	listDue := func() map[string]incident.ClusterRestore {
		restores := a.listReconcilable()
		maps.DeleteFunc(restores, func(_ string, restore incident.ClusterRestore) bool { return now.Sub(restore.At) < orphanGracePeriod })
		return restores
	}
	if len(listDue()) == 0 {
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
		restores, cell := listDue(), a.Cell.Status().Cell
		for _, alert := range listed {
			name, _ := action.SplitEpoch(alert.Labels["cluster"])
			restore, isDue := restores[name]
			// Cells without a name can share an Alertmanager, so the annotation alone does not prove the sender.
			isRefreshed := cmp.Or(reply.getDate(), now).Sub(alert.UpdatedAt) < watchdogLifetime
			isForeign := name == "" && alert.Annotations[cellLabel] != cell || (name == "" || restore.HasLeft) && isRefreshed ||
				slices.Contains(restore.MovedIDs, alert.Labels["incident"])
			if _, isKnown := a.Tracker.Find(alert.Labels["incident"]); isDue && !isKnown && !isForeign && alert.StartsAt.Before(restore.At) {
				alert.UpdatedAt = time.Time{}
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
