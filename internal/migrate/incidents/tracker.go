// Package incidents replays and converts the incidents of release 0.1.0, whose state has format version 2.
//
// The replay must stay as it is: it has to open the incidents, under the IDs and event positions, that the nodes of
// that release had opened and sent.
package incidents

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	formatVersion          = 2
	maxSubjects            = 64
	maxOpenIncidents       = 5000
	maxDescriptionLines    = 8
	resolvedHistoryLength  = 1000
	maxUndeliveredResolved = 20_000
)

var warningRules = []api.Rule{"quota-exceeded", "capacity-shrunk", "capacity-inflated", "unknown-device", "admission-overcommit"}

// record groups the alerts of one cluster, rule and actor. Its Subjects hides that of api.Incident.
type record struct {
	api.Incident
	Subjects            []api.Subject       `json:"subjects"`
	HasUnlistedSubjects bool                `json:"has_unlisted_subjects"`
	OpenedEvent         uint64              `json:"opened_event"`
	ResolvedEvent       uint64              `json:"resolved_event"`
	Generation          uint64              `json:"generation"`
	Inherited           map[string]delivery `json:"inherited"`
	HandedOver          []string            `json:"handed_over"`
	HandoverDeliveries  map[string]delivery `json:"handover_deliveries"`
}

func formatGroupKey(cluster string, rule api.Rule, actor string) string {
	return cluster + " " + string(rule) + " " + actor
}

func (r *record) getGroupKey() string { return formatGroupKey(r.Cluster, r.Rule, r.Actor) }

// Tracker is the state of the control log extension "incidents".
type Tracker struct {
	FormatVersion int                `json:"format_version"`
	Open          map[string]*record `json:"open"`
	Resolved      []*record          `json:"resolved"`
	Cursors       map[string]*cursor `json:"cursors"`
	LastEvent     uint64             `json:"last_event"`
	LastAlertSeq  uint64             `json:"last_alert_seq"`
	DroppedCount  uint64             `json:"dropped_count"`
}

// NewTracker returns an empty tracker.
func NewTracker() *Tracker {
	return &Tracker{FormatVersion: formatVersion, Open: map[string]*record{}, Cursors: map[string]*cursor{}}
}

// Restore loads a snapshot, if there is one, into an empty tracker.
func (t *Tracker) Restore(snapshot []byte) error {
	if len(snapshot) == 0 {
		return nil
	}
	if err := json.Unmarshal(snapshot, t); err != nil {
		return fmt.Errorf("decode the incidents: %w", err)
	}
	if t.FormatVersion != formatVersion {
		return codec.NewVersionError("incidents", t.FormatVersion, formatVersion)
	}
	return nil
}

// ApplyAlerts adds committed alerts to their incidents, opening those that are not open.
func (t *Tracker) ApplyAlerts(alerts []api.Alert, settings *config.Config) {
	for index := range alerts {
		alert := &alerts[index]
		t.LastAlertSeq = alert.Seq
		for _, rule := range alert.Rules {
			if !alert.FirstSnapshot && settings.IsPaged(alert.Cluster, rule) {
				t.addAlert(alert, rule, settings)
			}
		}
	}
}

func (t *Tracker) addAlert(alert *api.Alert, rule api.Rule, settings *config.Config) {
	actor := alert.Actor
	if len(t.Open) >= maxOpenIncidents && t.Open[formatGroupKey(alert.Cluster, rule, actor)] == nil {
		actor = ""
	}
	open := t.Open[formatGroupKey(alert.Cluster, rule, actor)]
	if open == nil {
		open = &record{Incident: describeIncident(*alert, rule, settings)}
		open.Actor = actor
		t.openIncident(open)
	}
	if open.Muted && !settings.IsMuted(alert.Cluster, rule, alert.RaisedAt) {
		t.unmuteIncident(open)
	}
	open.AlertCount++
	open.LastAlertID = alert.ID
	open.UpdatedAt = alert.RaisedAt
	open.HasUnlistedSubjects = open.HasUnlistedSubjects || alert.OmittedEvidenceCount > 0
	for index := range alert.Evidence {
		switch evidence := &alert.Evidence[index]; {
		case evidence.Rule != rule || slices.Contains(open.Subjects, evidence.Subject):
		case len(open.Subjects) < maxSubjects:
			open.Subjects = append(open.Subjects, evidence.Subject)
		default:
			open.HasUnlistedSubjects = true
		}
	}
}

func describeIncident(alert api.Alert, rule api.Rule, settings *config.Config) api.Incident {
	alert.Evidence = slices.DeleteFunc(slices.Clone(alert.Evidence), func(evidence api.Evidence) bool { return evidence.Rule != rule })
	if len(alert.Evidence) > 0 {
		alert.Summary = alert.Evidence[0].Summary
	}
	lines := describeAlert(alert)
	lines = lines[:min(len(lines), maxDescriptionLines)]
	for index, line := range lines {
		lines[index] = display.Escape(line)
	}
	severity := api.SeverityCritical
	if slices.Contains(warningRules, rule) {
		severity = api.SeverityWarning
	}
	return api.Incident{
		ID: alert.ID + ":" + string(rule), Cluster: alert.Cluster, Rule: rule, Severity: cmp.Or(settings.Rules[rule].Severity, severity),
		Summary: display.Escape(alert.Summary), Description: strings.Join(lines, "\n"),
		FirstAlertID: alert.ID, OpenedAt: alert.RaisedAt, Muted: settings.IsMuted(alert.Cluster, rule, alert.RaisedAt),
	}
}

// describeAlert returns the lines of release 0.1.0, which other nodes have in their checkpoints: they name no holder that the
// action added and no device of a charge, and none repeats. It modifies the elements of alert.Evidence.
func describeAlert(alert api.Alert) (lines []string) {
	for index := range alert.Evidence {
		evidence := &alert.Evidence[index]
		var earlier []api.Holder
		for _, holder := range evidence.Holders {
			if evidence.Counter != nil {
				holder.Device = ""
			}
			if holder.Version != alert.Version {
				earlier = append(earlier, holder)
			}
		}
		evidence.HolderCount -= len(evidence.Holders) - len(earlier)
		evidence.Holders = earlier
	}
	for _, line := range display.DescribeAlert(&alert) {
		if !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	return lines
}

func (t *Tracker) openIncident(open *record) {
	t.Open[open.getGroupKey()] = open
	if !open.Muted {
		open.OpenedEvent = t.allocateEvent()
	}
}

func (t *Tracker) unmuteIncident(open *record) {
	open.Muted = false
	open.OpenedEvent = t.allocateEvent()
}

func (t *Tracker) resolveIncident(open *record, resolution api.Resolution, at time.Time) {
	delete(t.Open, open.getGroupKey())
	open.Resolution = resolution
	open.ResolvedAt = slices.MaxFunc([]time.Time{at, open.OpenedAt}, time.Time.Compare)
	open.Subjects = nil
	if !open.Muted {
		open.ResolvedEvent = t.allocateEvent()
	}
	t.Resolved = append(t.Resolved, open)
	for len(t.Resolved) > resolvedHistoryLength {
		if t.isUndelivered(t.Resolved[0].ResolvedEvent) {
			if len(t.Resolved) <= maxUndeliveredResolved {
				return
			}
			t.DroppedCount++
		}
		t.Resolved = t.Resolved[1:]
	}
}

func (t *Tracker) allocateEvent() uint64 {
	t.LastEvent++
	return t.LastEvent
}
