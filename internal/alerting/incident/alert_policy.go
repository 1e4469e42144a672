package incident

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// AlertPolicy is the part of a configuration that selects the alerts of one webhook.
type AlertPolicy struct {
	// LastSeq is the last alert that was raised under it, or 0 for the present one.
	LastSeq uint64 `json:"last_seq"`
	// Settings has only Rules, RetiredClusters, MaintenanceWindows and the severities of OwnRules.
	Settings config.Config `json:"settings"`
	Filter   config.Filter `json:"filter,omitzero"`
}

func newAlertPolicy(settings *config.Config, filter config.Filter) AlertPolicy {
	evaluation := config.Evaluation{Rules: settings.Rules, RetiredClusters: settings.RetiredClusters}
	for _, own := range settings.OwnRules {
		evaluation.OwnRules = append(evaluation.OwnRules, config.OwnRule{Name: own.Name, Severity: own.Severity})
	}
	selected := config.Config{Evaluation: evaluation, MaintenanceWindows: settings.MaintenanceWindows}
	return AlertPolicy{Settings: selected, Filter: filter}
}

// keepAlertPolicy precedes a change of s.Settings and cursor.Filter, which must not affect the alerts that are pending.
func (s *State) keepAlertPolicy(cursor *Cursor) {
	ended := newAlertPolicy(s.Settings, cursor.Filter)
	ended.LastSeq = s.LastAlertSeq
	var kept []AlertPolicy
	var after uint64
	for _, policy := range append(slices.Clip(cursor.EarlierPolicies), ended) {
		if cursor.countPending(Span{after, policy.LastSeq}) > 0 {
			if last := len(kept) - 1; last >= 0 && kept[last].selectsSameAlerts(policy) {
				kept = kept[:last]
			}
			kept = append(kept, policy)
		}
		after = policy.LastSeq
	}
	cursor.EarlierPolicies = kept
}

// selectsSameAlerts compares encodings, which unlike the values are the same after a checkpoint.
func (p *AlertPolicy) selectsSameAlerts(other AlertPolicy) bool {
	other.LastSeq = p.LastSeq
	return string(encodeJSON(p)) == string(encodeJSON(&other))
}

// IsAlertDelivered reports whether a webhook of alerts gets alert: when it was raised, some rule of it passed the filter,
// paged, and was not muted.
func (t *Tracker) IsAlertDelivered(alert *api.Alert, endpoint *config.Endpoint) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor := t.state.findCursor(endpoint)
	if cursor == nil {
		return true // Nothing is sent without a cursor, and the alert must stay pending if the receiver was only renamed.
	}
	policy := newAlertPolicy(t.state.Settings, cursor.Filter)
	if index := slices.IndexFunc(cursor.EarlierPolicies, func(earlier AlertPolicy) bool { return alert.Seq <= earlier.LastSeq }); index >= 0 {
		policy = cursor.EarlierPolicies[index]
	}
	if name, _ := action.SplitEpoch(alert.Cluster); slices.Contains(policy.Settings.RetiredClusters, name) {
		return false
	}
	return slices.ContainsFunc(alert.Rules, func(rule api.Rule) bool {
		return policy.Filter.Matches(alert.Cluster, rule, getRuleSeverity(&policy.Settings, rule, alert.Severity)) &&
			policy.Settings.IsPaged(alert.Cluster, rule) && !t.state.isAlertSilenced(alert, rule) && !policy.Settings.IsMuted(alert.Cluster, rule, alert.RaisedAt)
	})
}

// isAlertSilenced reports whether silences covered every subject of rule when alert was raised.
func (s *State) isAlertSilenced(alert *api.Alert, rule api.Rule) bool {
	isSilenced := func(part *api.Alert) bool {
		return slices.ContainsFunc(s.Silences, func(silence api.Silence) bool {
			filter := api.AlertFilter{Cluster: silence.Cluster, Node: silence.Node, Since: silence.Created.At, Until: silence.End}
			// filter.Tenant would match any alert whose list of tenants is truncated.
			return cmp.Or(silence.Rule, rule) == rule && filter.Matches(part) && (silence.Tenant == "" || part.ListsTenant(silence.Tenant)) &&
				isInSilenceScope(&silence, part.Cluster)
		})
	}
	// A silence of one node does not cover a list of nodes.
	subjects := slices.Clone(alert.Evidence)
	for index := range subjects {
		subjects[index].Nodes = nil
	}
	whole := *alert
	whole.Evidence, whole.OmittedEvidence = subjects, nil
	if !isSilenced(&whole) {
		return false
	}
	for _, omitted := range alert.OmittedEvidence {
		subjects = append(subjects, api.Evidence{Rule: omitted.Rule})
	}
	return hasOneScope(alert) || !slices.ContainsFunc(subjects, func(evidence api.Evidence) bool {
		part := api.Alert{Cluster: alert.Cluster, RaisedAt: alert.RaisedAt, Evidence: []api.Evidence{evidence}, Tenants: listSubjectTenants(alert, &evidence)}
		return evidence.Rule == rule && !isSilenced(&part)
	})
}
