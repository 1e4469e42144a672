package fleet

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// ReceiverSummary says what a receiver gets.
type ReceiverSummary struct {
	Filter config.Filter `json:"filter,omitzero"`
	// GetsIncidents is false for a webhook that gets alerts.
	GetsIncidents bool `json:"gets_incidents,omitempty"`
}

// summarizeReceivers omits watchdogs. It never returns nil.
func summarizeReceivers(settings *config.Config) []ReceiverSummary {
	summaries := []ReceiverSummary{}
	for _, receiver := range settings.Receivers {
		mode := config.WebhookIncidents
		if receiver.Webhook != nil {
			mode = receiver.Webhook.GetMode()
		}
		if mode != config.WebhookWatchdog {
			summaries = append(summaries, ReceiverSummary{Filter: receiver.Filter, GetsIncidents: mode == config.WebhookIncidents})
		}
	}
	return summaries
}

func hasIncidentReceiver(receivers []ReceiverSummary, name string, rule api.Rule, severity api.Severity) bool {
	return slices.ContainsFunc(receivers, func(r ReceiverSummary) bool { return r.GetsIncidents && r.Filter.Matches(name, rule, severity) })
}

// listDeliveredRules returns the rules whose violations in the cluster name reach one of receivers in any mode, and
// those whose incidents do. incidentRules includes the incidents about checking, and is never nil.
func listDeliveredRules(settings *config.Config, receivers []ReceiverSummary, name string) (deliveredRules, incidentRules []api.Rule) {
	incidentRules = []api.Rule{}
	addIncidentRule := func(rule api.Rule, severity api.Severity) {
		if hasIncidentReceiver(receivers, name, rule, severity) {
			incidentRules = append(incidentRules, rule)
		}
	}
	for _, rule := range []api.Rule{api.IncidentClusterUnchecked, api.IncidentLedgerStopped, api.IncidentWindowDisputed} {
		addIncidentRule(rule, api.SeverityCritical)
	}
	addIncidentRule(api.IncidentWindowLost, api.SeverityWarning)
	ruleNames := rules.ListNames()
	for _, own := range settings.OwnRules {
		ruleNames = append(ruleNames, own.Name)
	}
	for _, rule := range ruleNames {
		severity := cmp.Or(settings.GetSeverity(rule), rules.Find(rule).Severity)
		if settings.IsPaged(name, rule) && slices.ContainsFunc(receivers, func(r ReceiverSummary) bool { return r.Filter.Matches(name, rule, severity) }) {
			deliveredRules = append(deliveredRules, rule)
			addIncidentRule(rule, severity)
		}
	}
	return deliveredRules, incidentRules
}

// findMissingRule returns the first of expected that actual lacks, or "".
func findMissingRule(expected, actual []api.Rule) api.Rule {
	for _, rule := range expected {
		if !slices.Contains(actual, rule) {
			return rule
		}
	}
	return ""
}

// listCellsWithoutReceiver returns the cells of loads that lack a receiver for something of the cluster name for which
// this cell has one.
func (m *Mover) listCellsWithoutReceiver(name string, loads map[string]Load) (cells []string) {
	settings, _ := m.node.GetRevisedConfig()
	if m.ownership.HasSharedConfig() || len(settings.Receivers) == 0 {
		return nil
	}
	localRules, localIncidentRules := listDeliveredRules(settings, summarizeReceivers(settings), name)
	for cell, load := range loads {
		if cell == m.ownership.cell || load.Receivers == nil {
			continue
		}
		remoteRules, remoteIncidentRules := listDeliveredRules(settings, load.Receivers, name)
		if findMissingRule(localRules, remoteRules) != "" || findMissingRule(localIncidentRules, remoteIncidentRules) != "" {
			cells = append(cells, cell)
		}
	}
	return cells
}
