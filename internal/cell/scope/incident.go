package scope

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// uncheckedRules are those of the incidents that concern every tenant of their cluster.
var uncheckedRules = []api.Rule{api.IncidentClusterUnchecked, api.IncidentLedgerStopped, api.IncidentWindowDisputed, api.IncidentWindowLost}

// SelectIncident accepts an incident that affects a covered tenant. It accepts no group, whose members it does accept.
func (s *Scope) SelectIncident(incident api.Incident) (api.Incident, bool) {
	if s == nil {
		return incident, true
	}
	if len(incident.Clusters) > 0 || !s.CoversCluster(incident.Cluster) {
		return api.Incident{}, false
	}
	if !s.HasTenants() {
		incident.Group = "" // Its ID can name another cluster.
		return incident, true
	}
	selected := api.Incident{
		ID: incident.ID, Cluster: incident.Cluster, Rule: incident.Rule, Severity: incident.Severity, Storm: incident.Storm, Muted: incident.Muted,
		ActiveCount: incident.ActiveCount, UncheckedAfterVersion: incident.UncheckedAfterVersion,
		AlertCount: incident.AlertCount, FirstAlertID: incident.FirstAlertID, LastAlertID: incident.LastAlertID,
		OpenedAt: incident.OpenedAt, UpdatedAt: incident.UpdatedAt, ResolvedAt: incident.ResolvedAt, Resolution: incident.Resolution,
		Acknowledged: reduceNote(incident.Acknowledged), Closed: reduceNote(incident.Closed),
	}
	tenants := slices.Clone(incident.Tenants)
	for _, listed := range incident.Subjects {
		tenants = append(tenants, listed.Subject.Tenant)
	}
	selected.Tenants, _ = s.selectTenants(tenants)
	// The subjects of these have nothing in common, and only one with a tenant says whom it concerns.
	isCollection := incident.Storm || incident.Rule == api.IncidentExistingConditions
	for _, listed := range incident.Subjects {
		subject := s.reduceSubject(listed.Subject, false)
		if subject != (api.Subject{}) && (subject.Tenant != "" || !isCollection) {
			selected.Subjects = append(selected.Subjects, api.IncidentSubject{
				Rule: listed.Rule, Subject: subject, Node: cmp.Or(listed.Node, subject.Node), Active: listed.Active, Summary: display.Escape(describeSubject(listed.Rule, subject)),
			})
		}
	}
	selected.Summary = string(incident.Rule) + " in cluster " + incident.Cluster
	if len(selected.Subjects) > 0 {
		selected.Summary = selected.Subjects[0].Summary
	}
	return selected, len(selected.Tenants) > 0 || incident.Cluster != "" && slices.Contains(uncheckedRules, incident.Rule)
}

// SelectIncidents returns the results of SelectIncident that it accepts.
func (s *Scope) SelectIncidents(incidents []api.Incident) []api.Incident {
	if s == nil {
		return incidents
	}
	return selectItems(incidents, s.SelectIncident)
}

func reduceNote(note *api.OperatorNote) *api.OperatorNote {
	if note == nil {
		return nil
	}
	return &api.OperatorNote{At: note.At}
}
