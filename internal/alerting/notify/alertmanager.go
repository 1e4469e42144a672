package notify

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"k8s.io/apimachinery/pkg/labels"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// Alertmanager resolves an alert by itself at its endsAt.
const (
	// incidentLifetime is so long that a cell that stops posting never appears to have resolved an incident.
	incidentLifetime = 10 * 365 * 24 * time.Hour
	// outageLifetime ends the alert of a node that never returns.
	outageLifetime   = 24 * time.Hour
	watchdogLifetime = 3 * refreshInterval
	// resolutionRepeatPeriod is how long each refresh repeats a resolution, to override a delayed request of an earlier
	// leader. A paused one can be later still, so it is also the interval at which all retained resolutions are repeated.
	resolutionRepeatPeriod = 15 * time.Minute
	// firingDelay is the time for which an incident fires if its resolution is already waiting. Alertmanager sends
	// nothing for an alert that is resolved before its first notification.
	firingDelay = time.Second
)

const (
	incidentAlertName = "PlimsollIncident"
	outageAlertName   = "PlimsollNoQuorum"
	// cellLabel tells apart the alerts of cells whose configured labels are equal.
	cellLabel = "plimsoll_cell"
	// groupLabel has the ID of the group that pages for an incident. Only the alert of a group has memberCountAnnotation.
	groupLabel            = "plimsoll_group"
	memberCountAnnotation = "member_count"
)

// alertmanager posts to one Alertmanager instance, which keeps alerts in memory only and identifies them by labels.
// The last post of an alert wins there, so one request is in flight at a time.
type alertmanager struct {
	*poster
	isPosting bool
	// resolutionTime is the monotonic time before which no resolution is posted.
	resolutionTime time.Duration
	// fullRefreshTime is the monotonic time of the last refresh with all retained resolutions.
	fullRefreshTime time.Duration
}

// postableAlert is also the part of a listed alert that Plimsoll reads.
type postableAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
	// UpdatedAt is set only in a listed alert. It is the time of its last post, on the clock of Alertmanager.
	UpdatedAt  time.Time `json:"updatedAt,omitzero"`
	isResolved bool
}

func (a *alertmanager) isBusy() bool { return a.isPosting }

func (a *alertmanager) getBatchLength(queue []item, _ int) int {
	hasResolution := slices.ContainsFunc(queue, func(queued item) bool { return queued.event.Incident.Resolution != "" })
	if a.isPosting || hasResolution && a.Clock.Elapsed() < a.resolutionTime {
		return 0
	}
	return len(queue)
}

func (a *alertmanager) sendItems(items []item, done func(error)) {
	var events []incident.Event
	for _, sent := range items {
		events = append(events, *sent.event)
	}
	a.postAlerts(a.convertEvents(events), func(err error) {
		if err == nil && slices.ContainsFunc(events, func(event incident.Event) bool { return event.IsOutdated }) {
			a.resolutionTime = a.Clock.Elapsed() + firingDelay
		}
		done(err)
	})
}

func (a *alertmanager) prepareRefresh() {}

func (a *alertmanager) sendRefresh(done func(error)) {
	now := a.Cell.GetCellTime()
	watchdog := postableAlert{
		Labels: labels.Merge(a.endpoint.Alertmanager.Labels, labels.Set{
			"alertname": "PlimsollWatchdog", "severity": "none", cellLabel: cmp.Or(a.Cell.Status().Cell, a.formatInstance()),
		}),
		Annotations: map[string]string{"summary": "Fires for as long as the cell can commit and deliver. Route it to a dead-man's switch."},
		StartsAt:    now, EndsAt: now.Add(watchdogLifetime),
	}
	isFull := a.Clock.Elapsed()-a.fullRefreshTime >= resolutionRepeatPeriod
	events := a.removeUnownedOpenings(a.listRefreshedEvents(now.Add(-resolutionRepeatPeriod), isFull))
	var withheld []incident.Event
	events = slices.DeleteFunc(events, func(event incident.Event) bool {
		if event.IsPendingAtPeer {
			withheld = append(withheld, event)
		}
		return event.IsPendingAtPeer
	})
	a.postAlerts(append([]postableAlert{watchdog}, a.convertEvents(events)...), func(err error) {
		if err != nil {
			done(err)
			return
		}
		if isFull {
			a.fullRefreshTime = a.Clock.Elapsed()
		}
		a.repeatIfFiring(withheld, func() { a.resolveOrphans(func() { done(nil) }) })
	})
}

// repeatIfFiring posts only those of resolutions whose alert a delayed request has reopened. Their alerts still fire at a
// peer of the instance, which pages again after each resolution that enters their shared log of notifications.
func (a *alertmanager) repeatIfFiring(resolutions []incident.Event, done func()) {
	if len(resolutions) == 0 {
		done()
		return
	}
	a.listFiringAlerts(func(listed []postableAlert, _ time.Time, err error) {
		if err != nil {
			done() // The next refresh repeats the search.
			return
		}
		isFiring := map[string]bool{}
		for _, alert := range listed {
			isFiring[alert.Labels["incident"]] = true
		}
		resolutions = slices.DeleteFunc(resolutions, func(event incident.Event) bool { return !isFiring[event.Incident.ID] })
		a.postAlerts(a.convertEvents(resolutions), func(error) { done() })
	})
}

// removeUnownedOpenings keeps a restored cell from reopening the alerts of a cluster that may have left, which nothing would end.
func (a *alertmanager) removeUnownedOpenings(events []incident.Event) []incident.Event {
	status := a.Cell.Status()
	newestEpochs := status.IndexNewestEpochs()
	return slices.DeleteFunc(events, func(event incident.Event) bool {
		name, _ := action.SplitEpoch(event.Incident.Cluster)
		_, isListed := newestEpochs[name]
		return event.Incident.Resolution == "" && name != "" && event.Incident.Rule != api.IncidentClusterUnchecked && (status.AwaitsDirectory || !isListed)
	})
}

// listRefreshedEvents returns the open incidents and the resolutions after since. If isFull is set it adds the earlier
// ones, except those of a move, whose incident the new cell may post by now.
func (a *alertmanager) listRefreshedEvents(since time.Time, isFull bool) []incident.Event {
	if !isFull {
		return a.Tracker.ListNewestEvents(&a.endpoint, since)
	}
	return slices.DeleteFunc(a.Tracker.ListNewestEvents(&a.endpoint, time.Time{}), func(event incident.Event) bool {
		return event.Incident.Resolution == api.ResolutionMoved && !event.Incident.ResolvedAt.After(since)
	})
}

func (a *alertmanager) sendOutage(reported outage, done func(error)) {
	now := a.Cell.GetCellTime()
	summary := "Node " + a.NodeName + " has no quorum that can commit. Unless other nodes have one, no cluster is checked."
	for _, wait := range reported.waits {
		summary += fmt.Sprintf(" Node %s waits for %s (%s).", wait.Node, strings.Join(wait.Peers, ", "), wait.Reason)
	}
	alert := postableAlert{
		Labels: labels.Merge(reported.labels, labels.Set{
			"alertname": outageAlertName, "severity": string(api.SeverityCritical), "node": a.NodeName,
			cellLabel: a.Cell.Status().Cell, // A restore changes the ID, and must still end this alert.
		}),
		Annotations: map[string]string{"summary": summary},
		StartsAt:    now, EndsAt: now, isResolved: reported.isEnded,
	}
	if !reported.isEnded {
		alert.EndsAt = now.Add(outageLifetime)
	}
	a.postAlerts([]postableAlert{alert}, done)
}

// convertEvents derives the labels from fields that never change. Alertmanager ignores a label with an empty value.
func (a *alertmanager) convertEvents(events []incident.Event) (alerts []postableAlert) {
	for index := range events {
		converted := &events[index].Incident
		alert := postableAlert{
			Labels: labels.Merge(events[index].Labels, labels.Set{
				"alertname": incidentAlertName, "incident": converted.ID, "cluster": events[index].ClusterLabel,
				"rule": string(converted.Rule), "actor": converted.Actor, "severity": string(converted.Severity),
			}),
			Annotations: map[string]string{
				"summary": converted.Summary, "description": converted.Description, "alert_count": strconv.Itoa(converted.AlertCount),
				"tenants": strings.Join(converted.Tenants, ","),
			},
			StartsAt: converted.OpenedAt, EndsAt: cmp.Or(converted.ResolvedAt, converted.OpenedAt.Add(incidentLifetime)),
			GeneratorURL: a.formatConsoleURL("incidents", converted.ID), isResolved: !converted.ResolvedAt.IsZero(),
		}
		if _, isConfigured := alert.Labels["tenant"]; !isConfigured && events[index].TenantLabel != "" {
			alert.Labels["tenant"] = events[index].TenantLabel
		}
		if converted.Group != "" {
			alert.Labels[groupLabel] = converted.Group
		}
		if len(converted.Clusters) > 0 {
			alert.Annotations[memberCountAnnotation] = strconv.Itoa(converted.MemberCount)
		}
		if converted.Cluster == "" {
			alert.Annotations[cellLabel] = a.Cell.Status().Cell
		}
		if note := converted.Acknowledged; note != nil {
			alert.Annotations["acknowledged_by"] = cmp.Or(note.By, "an operator")
		}
		if alert.EndsAt.Before(alert.StartsAt) {
			alert.EndsAt = alert.StartsAt
		}
		alerts = append(alerts, alert)
	}
	return alerts
}

func (a *alertmanager) formatAlertsURL() string {
	// The configuration has validated the URL.
	address, _ := url.JoinPath(a.endpoint.URL, "api/v2/alerts")
	return address
}

// postAlerts posts one batch after another, until one fails.
func (a *alertmanager) postAlerts(alerts []postableAlert, done func(error)) {
	if len(alerts) == 0 {
		done(nil)
		return
	}
	batch := alerts[:min(len(alerts), windowLength)]
	a.isPosting = true
	a.send(Request{URL: a.formatAlertsURL(), Body: encodeJSON(batch)}, func(reply Reply) {
		a.isPosting = false
		if reply.StatusCode == http.StatusRequestEntityTooLarge {
			if smaller := shrinkBatch(batch); smaller != nil {
				a.postAlerts(smaller, func(err error) {
					if err != nil {
						done(err)
						return
					}
					a.postAlerts(alerts[len(smaller):], done)
				})
				return
			}
		}
		if reply.Err != nil {
			done(reply.Err)
			return
		}
		a.postAlerts(append(backdateResolutions(batch, reply.getDate()), alerts[len(batch):]...), done)
	})
}

// shrinkBatch returns the first half of batch, or its only alert without the long annotations, or nil if that has none.
func shrinkBatch(batch []postableAlert) []postableAlert {
	if len(batch) > 1 {
		return batch[:len(batch)/2]
	}
	shortened := batch[0]
	shortened.Annotations = maps.Clone(shortened.Annotations)
	delete(shortened.Annotations, "description")
	delete(shortened.Annotations, "tenants")
	if len(shortened.Annotations) == len(batch[0].Annotations) {
		return nil
	}
	return []postableAlert{shortened}
}

// backdateResolutions returns the resolutions of posted that Alertmanager may have ignored, ending at date instead.
// It takes an end that is still ahead of its own clock for a firing alert, and then keeps the later end that it has.
// The copies are not checked again, so a proxy's wrong Date cannot cause a loop.
func backdateResolutions(posted []postableAlert, date time.Time) (backdated []postableAlert) {
	for _, alert := range posted {
		if alert.isResolved && !date.IsZero() && alert.EndsAt.After(date) {
			alert.EndsAt = date
			alert.StartsAt = slices.MinFunc([]time.Time{alert.StartsAt, date}, time.Time.Compare)
			alert.isResolved = false
			backdated = append(backdated, alert)
		}
	}
	return backdated
}
