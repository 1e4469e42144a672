package notify

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

// orphanGracePeriod lets sources resend after a restore, which reopens most lost incidents under their IDs.
const orphanGracePeriod = time.Minute

// resolveOrphans ends the alerts of incidents that a restore has discarded, and that have not opened again.
func (a *alertmanager) resolveOrphans(done func()) {
	now := a.Cell.GetCellTime()
	listDue := func() map[string]reconcilable {
		restores := a.listReconcilable()
		maps.DeleteFunc(restores, func(_ string, restore reconcilable) bool { return now.Sub(restore.At) < orphanGracePeriod })
		return restores
	}
	if len(listDue()) == 0 {
		done()
		return
	}
	a.listFiringAlerts(func(listed []postableAlert, date time.Time, err error) {
		if err != nil {
			done()
			return
		}
		var orphans []postableAlert
		restores, cell := listDue(), a.Cell.Status().Cell
		posted, hasFiringMember := a.indexPostedLabels(), map[string]bool{}
		isRefreshed := func(alert postableAlert) bool { return alert.isRefreshed(date) }
		// The ID alone does not identify an alert. A known incident can have other labels here, or be muted or filtered.
		isOwn := func(alert postableAlert) bool {
			_, isKnown := a.Tracker.Find(alert.Labels["incident"])
			return isKnown && (isRefreshed(alert) || alert.UpdatedAt.IsZero() || posted.has(alert))
		}
		var groups []postableAlert
		for _, alert := range listed {
			if alert.Annotations[memberCountAnnotation] != "" {
				groups = append(groups, alert)
				continue
			}
			name, _ := action.SplitEpoch(alert.Labels["cluster"])
			restore, isDue := restores[name]
			// Cells without a name can share an Alertmanager, so the annotation alone does not prove the sender.
			isForeign := name == "" && alert.Annotations[cellLabel] != cell || (name == "" || restore.HasLeft || restore.isAttachment) && isRefreshed(alert) ||
				slices.Contains(restore.MovedIDs, alert.Labels["incident"]) && (alert.Labels[groupLabel] == "" || isRefreshed(alert))
			// The predecessor's clock may have been ahead. Nobody else can end an abandoned alert of a cluster that is checked here.
			isAbandoned := name != "" && !restore.HasLeft && !isRefreshed(alert) && !alert.UpdatedAt.IsZero()
			if isDue && !isForeign && (alert.StartsAt.Before(restore.At) || isAbandoned) && !isOwn(alert) {
				orphans = append(orphans, resolveOrphan(alert, now))
			} else {
				hasFiringMember[alert.Labels[groupLabel]] = true
			}
		}
		// A lost group ends with its last member, which may be in a cluster that is not checked again yet.
		for _, group := range groups {
			if !hasFiringMember[group.Labels["incident"]] && !isRefreshed(group) && !isOwn(group) {
				orphans = append(orphans, resolveOrphan(group, now))
			}
		}
		// The next refresh repeats a search that failed.
		a.postAlerts(orphans, func(error) { done() })
	})
}

// errNotDelivering ends a search whose results another node is now responsible for.
var errNotDelivering = errors.New("this node no longer delivers to the endpoint")

// listFiringAlerts calls done with the incidents that fire at the instance, and with the time on its clock.
func (a *alertmanager) listFiringAlerts(done func(listed []postableAlert, date time.Time, err error)) {
	now, query := a.Cell.GetCellTime(), url.Values{"filter": {`alertname="` + incidentAlertName + `"`}}
	a.isPosting = true
	a.send(Request{URL: a.formatAlertsURL() + "?" + query.Encode()}, func(reply Reply) {
		a.isPosting = false
		var listed []postableAlert
		err := reply.Err
		if err == nil {
			err = json.Unmarshal(reply.Body, &listed)
		}
		if err == nil && !a.isDelivering() {
			err = errNotDelivering
		}
		done(listed, cmp.Or(reply.getDate(), now), err)
	})
}

// isRefreshed reports whether some cell still posts the listed alert at date.
func (p *postableAlert) isRefreshed(date time.Time) bool {
	return date.Sub(p.UpdatedAt) < watchdogLifetime
}

func resolveOrphan(alert postableAlert, now time.Time) postableAlert {
	alert.UpdatedAt, alert.EndsAt, alert.isResolved = time.Time{}, now, true
	alert.Annotations = map[string]string{
		"summary":     alert.Annotations["summary"],
		"description": "The cell that sent this alert was replaced. Whatever still stands has a new one.",
	}
	return alert
}

// postedLabels has the labels of the alerts that this cell keeps firing, by the ID of their incident.
type postedLabels map[string]map[string]string

func (a *alertmanager) indexPostedLabels() postedLabels {
	posted := postedLabels{}
	for _, alert := range a.convertEvents(a.Tracker.ListNewestEvents(&a.endpoint, a.Cell.GetCellTime())) {
		if !alert.isResolved {
			posted[alert.Labels["incident"]] = alert.Labels
		}
	}
	return posted
}

// has reports whether listed is one of the alerts. Alertmanager omits the labels with an empty value.
func (p postedLabels) has(listed postableAlert) bool {
	own := maps.Clone(p[listed.Labels["incident"]])
	maps.DeleteFunc(own, func(_, value string) bool { return value == "" })
	return maps.Equal(own, listed.Labels)
}
