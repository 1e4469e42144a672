package node

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// incidentRuleVersions holds the first feature version of each of api.IncidentRules that release 0.2.0 lacks.
var incidentRuleVersions = map[api.Rule]uint64{api.IncidentArchiveBehind: feature.Release030, api.IncidentCellUnreachable: feature.Release030}

// FindFleetConfigVersion returns the first feature version in which a cell can take settings from the directory. A cell
// validates those again, and so refuses even a rule that only a filter names.
func (n *Node) FindFleetConfigVersion(settings *config.Config) feature.Version {
	var names []api.Rule
	for _, receiver := range settings.Receivers {
		names = slices.Concat(names, receiver.Filter.Rules)
	}
	for _, window := range settings.MaintenanceWindows {
		names = slices.Concat(names, window.Rules)
	}
	version := findFeatureVersion(settings)
	for _, name := range names {
		version = max(version, incidentRuleVersions[name])
		if rule := rules.Find(name); rule != nil {
			version = max(version, uint64(rule.FeatureVersion))
		}
	}
	return feature.Version(version)
}
