// Package incident groups alerts into incidents and records how far each endpoint has been notified.
//
// A Tracker is replicated state: a function of the control log, equal on every node. A Monitor runs on the control
// leader and proposes the changes that depend on a clock or on the ledger.
package incident

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/display"
)

// ExtensionName is the name under which a Tracker is part of a node.
const ExtensionName = "incidents"

const (
	// maxSubjects bounds the subjects that an incident lists. Beyond it, every finding of the rule keeps it open.
	maxSubjects = 64
	// maxOpenIncidents is the count from which new incidents are grouped by cluster and rule alone, because a source
	// can name any number of actors.
	maxOpenIncidents = 5000
	// maxDescriptionLines keeps a description short enough for a page.
	maxDescriptionLines = 8
)

// record is an incident with its replicated bookkeeping.
type record struct {
	api.Incident
	Subjects            []api.Subject `json:"subjects,omitempty"`
	HasUnlistedSubjects bool          `json:"has_unlisted_subjects,omitempty"`
	// OpenedEvent and ResolvedEvent are positions in the sequence of notifications, 0 if there is no such event.
	OpenedEvent   uint64 `json:"opened_event,omitempty"`
	ResolvedEvent uint64 `json:"resolved_event,omitempty"`
	// Generation is that of the move which brought the incident to this cell, 0 if it opened here. Inherited holds
	// what the destinations that both cells notify knew of it then.
	Generation uint64              `json:"generation,omitempty"`
	Inherited  map[string]delivery `json:"inherited,omitempty"`
	// HandedOver lists the destinations to which another cell sends the incident instead of this one.
	HandedOver []string `json:"handed_over,omitempty"`
	// HandoverDeliveries becomes Inherited in that cell. The map is replaced, never modified.
	HandoverDeliveries map[string]delivery `json:"handover_deliveries,omitempty"`
}

func formatGroupKey(cluster string, rule api.Rule, actor string) string {
	return cluster + " " + string(rule) + " " + actor
}

func (r *record) getGroupKey() string { return formatGroupKey(r.Cluster, r.Rule, r.Actor) }

// Tracker holds the incidents and delivery cursors of a cell. It is safe for concurrent use.
type Tracker struct {
	mutex   sync.Mutex
	state   state
	changed chan struct{}
}

// NewTracker returns an empty tracker.
func NewTracker() *Tracker { return &Tracker{state: newState(), changed: make(chan struct{})} }

// Changed returns a channel that is closed at the next change.
func (t *Tracker) Changed() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed
}

func (t *Tracker) updateState(update func(*state)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(&t.state)
	close(t.changed)
	t.changed = make(chan struct{})
}

// ApplyAlerts adds committed alerts to their incidents, opening those that are not open.
func (t *Tracker) ApplyAlerts(alerts []api.Alert, settings *config.Config) {
	if len(alerts) == 0 {
		return
	}
	t.updateState(func(s *state) {
		for index := range alerts {
			alert := &alerts[index]
			s.LastAlertSeq = alert.Seq
			for _, rule := range alert.Rules {
				if !alert.FirstSnapshot && settings.IsPaged(rule) {
					s.addAlert(alert, rule, settings)
				}
			}
		}
	})
}

// ensureIncident returns the open incident to which alert belongs for rule, and opens it if there is none.
func (s *state) ensureIncident(alert *api.Alert, rule api.Rule, settings *config.Config) *record {
	actor := alert.Actor
	if len(s.Open) >= maxOpenIncidents && s.Open[formatGroupKey(alert.Cluster, rule, actor)] == nil {
		actor = ""
	}
	open := s.Open[formatGroupKey(alert.Cluster, rule, actor)]
	if open == nil {
		open = &record{Incident: describeIncident(*alert, rule, settings)}
		open.Actor = actor
		s.openIncident(open)
	}
	return open
}

func (s *state) addAlert(alert *api.Alert, rule api.Rule, settings *config.Config) {
	open := s.ensureIncident(alert, rule, settings)
	if open.Muted && !settings.IsMuted(alert.Cluster, rule, alert.RaisedAt) {
		s.unmuteIncident(open)
	}
	open.AlertCount++
	open.LastAlertID, open.UpdatedAt = alert.ID, alert.RaisedAt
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

// describeIncident returns the incident that alert opens for rule.
func describeIncident(alert api.Alert, rule api.Rule, settings *config.Config) api.Incident {
	alert.Evidence = slices.DeleteFunc(slices.Clone(alert.Evidence), func(evidence api.Evidence) bool { return evidence.Rule != rule })
	if len(alert.Evidence) > 0 {
		alert.Summary = alert.Evidence[0].Summary
	}
	lines := display.DescribeAlert(&alert)
	lines = lines[:min(len(lines), maxDescriptionLines)]
	for index, line := range lines {
		lines[index] = display.Escape(line)
	}
	return api.Incident{
		ID: alert.ID + ":" + string(rule), Cluster: alert.Cluster, Rule: rule, Actor: alert.Actor,
		Severity: cmp.Or(settings.Rules[rule].Severity, rule.DefaultSeverity()),
		Summary:  display.Escape(alert.Summary), Description: strings.Join(lines, "\n"),
		FirstAlertID: alert.ID, OpenedAt: alert.RaisedAt,
		Muted: settings.IsMuted(alert.Cluster, rule, alert.RaisedAt),
	}
}

func (s *state) openIncident(open *record) {
	s.Open[open.getGroupKey()] = open
	if !open.Muted {
		open.OpenedEvent = s.allocateEvent()
	}
}

func (s *state) unmuteIncident(open *record) { open.Muted, open.OpenedEvent = false, s.allocateEvent() }

func (s *state) resolveIncident(open *record, resolution api.Resolution, at time.Time) {
	delete(s.Open, open.getGroupKey())
	// Alertmanager refuses an alert that ends before it starts, which a clock jump could cause.
	if at.Before(open.OpenedAt) {
		at = open.OpenedAt
	}
	open.Resolution, open.ResolvedAt, open.Subjects = resolution, at, nil
	if !open.Muted {
		open.ResolvedEvent = s.allocateEvent()
	}
	s.Resolved = append(s.Resolved, open)
	s.trimResolved()
}

func (s *state) allocateEvent() uint64 {
	s.LastEvent++
	return s.LastEvent
}

// List returns the open incidents of cluster, or of all clusters if it is empty, newest first. If includeResolved
// is set, the retained resolved ones follow.
func (t *Tracker) List(cluster string, includeResolved bool) []api.Incident {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var incidents []api.Incident
	for _, open := range t.state.Open {
		incidents = append(incidents, open.Incident)
	}
	slices.SortFunc(incidents, func(a, b api.Incident) int { return cmp.Or(b.OpenedAt.Compare(a.OpenedAt), cmp.Compare(a.ID, b.ID)) })
	if includeResolved {
		for _, resolved := range slices.Backward(t.state.Resolved) {
			incidents = append(incidents, resolved.Incident)
		}
	}
	return slices.DeleteFunc(incidents, func(listed api.Incident) bool { return !action.SelectsCluster(cluster, listed.Cluster) })
}

// copyOpenRecords returns copies whose Subjects stay valid, because that list is only appended to.
func (t *Tracker) copyOpenRecords() map[string]record {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	records := make(map[string]record, len(t.state.Open))
	for key, open := range t.state.Open {
		records[key] = *open
	}
	return records
}
