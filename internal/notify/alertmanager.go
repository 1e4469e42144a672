package notify

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"k8s.io/apimachinery/pkg/labels"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/incident"
)

// Alertmanager resolves an alert by itself at its endsAt.
const (
	// incidentLifetime is so long that a cell that stops posting never appears to have resolved an incident.
	incidentLifetime = 10 * 365 * 24 * time.Hour
	// outageLifetime ends the alert of a node that never returns.
	outageLifetime   = 24 * time.Hour
	watchdogLifetime = 3 * refreshInterval
	// resolutionRepeatPeriod is how long a resolution is posted again, to override a delayed request of an earlier leader.
	resolutionRepeatPeriod = 15 * time.Minute
)

// alertmanager posts to one Alertmanager instance, which keeps alerts in memory only and identifies them by labels.
type alertmanager struct{ poster }

type postableAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

// firingDelay is the time for which an incident fires when its opening and resolution are delivered together.
// Alertmanager sends nothing for an alert that is resolved before its first notification.
const firingDelay = time.Second

func (a *alertmanager) deliverWindow(ctx context.Context, positions []uint64) ([]uint64, error) {
	events, deferred := a.notifier.Tracker.ListEvents(a.endpoint.Key, positions)
	if err := a.postEvents(ctx, events); err != nil {
		return nil, err
	}
	return excludePositions(positions, deferred), nil
}

func (a *alertmanager) postEvents(ctx context.Context, events []incident.Event) error {
	var firstEvents, secondEvents []postableAlert
	isListed := map[string]bool{}
	for _, event := range events {
		if isListed[event.Incident.ID] {
			secondEvents = append(secondEvents, a.convertEvent(&event))
		} else {
			firstEvents = append(firstEvents, a.convertEvent(&event))
		}
		isListed[event.Incident.ID] = true
	}
	if err := a.postAlerts(ctx, firstEvents...); err != nil || len(secondEvents) == 0 {
		return err
	}
	waitForChange(ctx, nil, firingDelay)
	return a.postAlerts(ctx, secondEvents...)
}

func (a *alertmanager) sendRefresh(ctx context.Context) error {
	now := time.Now()
	alerts := []postableAlert{{
		Labels:      labels.Merge(a.endpoint.Alertmanager.Labels, labels.Set{"alertname": "PlimsollWatchdog", "severity": "none"}),
		Annotations: map[string]string{"summary": "Fires for as long as the cell has quorum and can deliver. Route it to a dead-man's switch."},
		StartsAt:    now, EndsAt: now.Add(watchdogLifetime),
	}}
	for _, event := range a.notifier.Tracker.ListNewestEvents(a.endpoint.Key, now.Add(-resolutionRepeatPeriod)) {
		alerts = append(alerts, a.convertEvent(&event))
	}
	return a.postAlerts(ctx, alerts...)
}

func (a *alertmanager) sendOutage(ctx context.Context, reported outage) error {
	now := time.Now()
	alert := postableAlert{
		Labels: labels.Merge(a.endpoint.Alertmanager.Labels, labels.Set{
			"alertname": "PlimsollNoQuorum", "severity": string(api.SeverityCritical), "node": a.notifier.NodeName,
		}),
		Annotations: map[string]string{"summary": "Node " + a.notifier.NodeName + " has no quorum. Unless other nodes have it, no cluster is checked."},
		StartsAt:    now, EndsAt: now,
	}
	if !reported.isEnded {
		alert.EndsAt = now.Add(outageLifetime)
	}
	return a.postAlerts(ctx, alert)
}

// convertEvent derives the labels from fields that never change.
func (a *alertmanager) convertEvent(event *incident.Event) postableAlert {
	converted := &event.Incident
	return postableAlert{
		Labels: labels.Merge(event.Labels, labels.Set{
			"alertname": "PlimsollIncident", "incident": converted.ID, "cluster": converted.Cluster,
			"rule": string(converted.Rule), "actor": converted.Actor, "severity": string(converted.Severity),
		}),
		Annotations: map[string]string{
			"summary": converted.Summary, "description": converted.Description, "alert_count": strconv.Itoa(converted.AlertCount),
		},
		StartsAt: converted.OpenedAt, EndsAt: cmp.Or(converted.ResolvedAt, converted.OpenedAt.Add(incidentLifetime)),
		GeneratorURL: a.notifier.formatAlertURL(converted.FirstAlertID),
	}
}

func (a *alertmanager) postAlerts(ctx context.Context, alerts ...postableAlert) error {
	address, err := url.JoinPath(a.endpoint.URL, "api/v2/alerts")
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(alerts, windowLength) {
		body, err := json.Marshal(batch)
		if err != nil {
			return err
		}
		if err := a.postJSON(ctx, address, http.Header{}, body); err != nil {
			return err
		}
	}
	return nil
}
