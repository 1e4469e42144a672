// Package config defines, parses and validates the configuration file of a cell.
package config

import (
	"cmp"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Evaluation is the part of the configuration that affects verdicts. The zero value is the default.
// A Cluster field holds a name without an epoch; where it is optional, it is a pattern for MatchGlob.
type Evaluation struct {
	Rules    map[api.Rule]RuleSetting `json:"rules,omitempty"`
	OwnRules []OwnRule                `json:"own_rules,omitempty"`
	// FleetLimits changes no verdict, but the ledgers measure what it counts.
	FleetLimits      []FleetLimit       `json:"fleet_limits,omitempty"`
	Oversubscription []Oversubscription `json:"oversubscription,omitempty"`
	PinnedLimits     []PinnedLimit      `json:"pinned_limits,omitempty"`
	Exceptions       []Exception        `json:"exceptions,omitempty"`
	RetiredClusters  []string           `json:"retired_clusters,omitempty"`
}

// RuleSetting overrides the defaults of one rule. An empty field keeps its default.
type RuleSetting struct {
	Severity api.Severity `json:"severity,omitempty"`
	Mode     Mode         `json:"mode,omitempty"`
	// Clusters overrides Mode. The first match applies.
	Clusters []ClusterMode `json:"clusters,omitempty"`
}

// ClusterMode is the mode of a rule in the matching clusters.
type ClusterMode struct {
	Cluster string `json:"cluster"`
	Mode    Mode   `json:"mode"`
}

// GetMode returns the mode of rule in cluster, which may have an epoch.
func (e *Evaluation) GetMode(cluster string, rule api.Rule) Mode {
	setting := e.Rules[rule]
	for _, override := range setting.Clusters {
		if name, _ := action.SplitEpoch(cluster); MatchGlob(override.Cluster, name) {
			return override.Mode
		}
	}
	return cmp.Or(setting.Mode, ModePage)
}

// GetSeverity returns the severity that the configuration gives rule, or "" for its default.
func (e *Evaluation) GetSeverity(rule api.Rule) api.Severity {
	if own := e.findOwnRule(rule); own != nil {
		return cmp.Or(e.Rules[rule].Severity, own.Severity)
	}
	return e.Rules[rule].Severity
}

// Mode says what a broken rule leads to.
type Mode string

// The rule modes.
const (
	ModePage   Mode = "page"   // an alert and an incident
	ModeRecord Mode = "record" // an alert only
	ModeOff    Mode = "off"    // nothing: the rule is not part of any verdict
)

// Oversubscription multiplies the limit of Resource on matching nodes by Ratio. The first match applies.
type Oversubscription struct {
	Cluster      string          `json:"cluster,omitempty"`
	Resource     string          `json:"resource"`
	NodeSelector action.Selector `json:"node_selector,omitzero"`
	Ratio        float64         `json:"ratio"`
}

// PinnedLimit caps the limit of a node counter (Node), a pool counter (Pool) or a device counter (Pool and Device).
type PinnedLimit struct {
	Cluster string `json:"cluster,omitempty"`
	Node    string `json:"node,omitempty"`
	Pool    string `json:"pool,omitempty"`
	Device  string `json:"device,omitempty"`
	Counter string `json:"counter"`
	// Limit is written as alerts print it. The ledger converts it to the unit of the counter.
	Limit resource.Quantity `json:"limit"`
}

// Exception suppresses the violations of Rule that match all of its non-empty fields, until Expires.
type Exception struct {
	Rule    api.Rule    `json:"rule"`
	Cluster string      `json:"cluster,omitempty"`
	Actor   string      `json:"actor,omitempty"`
	Subject api.Subject `json:"subject,omitzero"`
	Reason  string      `json:"reason"`
	Expires time.Time   `json:"expires"`
}

// Matches reports whether e has not expired at now, and covers a violation of its rule in its cluster.
func (e *Exception) Matches(subject *api.Subject, actor string, now time.Time) bool {
	patterns, names := rules.ListSubjectFields(&e.Subject), rules.ListSubjectFields(subject)
	return now.Before(e.Expires) && MatchGlob(e.Actor, actor) &&
		slices.EqualFunc(patterns[:], names[:], func(pattern, name *string) bool { return MatchGlob(*pattern, *name) })
}
