// Package config defines, parses and validates the configuration file of a cell.
package config

import (
	"time"

	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Evaluation is the part of the configuration that affects verdicts. The zero value is the default.
// A Cluster field holds a name without an epoch; where it is optional, empty means every cluster.
type Evaluation struct {
	Rules            map[api.Rule]RuleSetting `json:"rules,omitempty"`
	Oversubscription []Oversubscription       `json:"oversubscription,omitempty"`
	PinnedLimits     []PinnedLimit            `json:"pinned_limits,omitempty"`
	Exceptions       []Exception              `json:"exceptions,omitempty"`
	RetiredClusters  []string                 `json:"retired_clusters,omitempty"`
}

// RuleSetting overrides the defaults of one rule. An empty field keeps its default.
type RuleSetting struct {
	Severity api.Severity `json:"severity,omitempty"`
	Mode     Mode         `json:"mode,omitempty"`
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

// Exception excuses the violations of Rule that match all of its non-empty fields, until Expires.
type Exception struct {
	Rule    api.Rule    `json:"rule"`
	Cluster string      `json:"cluster,omitempty"`
	Actor   string      `json:"actor,omitempty"`
	Subject api.Subject `json:"subject,omitzero"`
	Reason  string      `json:"reason"`
	Expires time.Time   `json:"expires"`
}
