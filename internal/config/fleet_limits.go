package config

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"k8s.io/apimachinery/pkg/api/resource"
	"k8s.io/apimachinery/pkg/util/validation/field"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const (
	defaultFleetLimitHold = time.Minute
	// MinFleetLimitHold exceeds the 9 s for which a cluster can read current although its agent has stopped: the age of
	// the agent's proof, the timeout of its heartbeats, and the age of the cell's proof.
	MinFleetLimitHold = 15 * time.Second
)

// FleetLimit bounds what each matching tenant holds in all matching clusters together.
type FleetLimit struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster,omitempty"`
	FleetMeasure
	Limit    *resource.Quantity `json:"limit"`
	For      Duration           `json:"for,omitempty"`
	Severity api.Severity       `json:"severity,omitempty"`
}

// FleetMeasure selects what a FleetLimit counts. Tenant, Pool and Device are patterns for MatchGlob.
type FleetMeasure struct {
	Tenant string `json:"tenant,omitempty"`
	// Resource, unless it is empty, counts the requests of pods.
	Resource string `json:"resource,omitempty"`
	// Pool, unless it is empty, counts the entries of claims.
	Pool         string          `json:"pool,omitempty"`
	Device       string          `json:"device,omitempty"`
	NodeSelector action.Selector `json:"node_selector,omitzero"`
}

// GetID returns a text that is equal only for equal measures, in every cell.
func (m *FleetMeasure) GetID() string {
	encoded, _ := json.Marshal(m) // Every field has an encoding.
	return fmt.Sprintf("%016x", xxh3.Hash(encoded))
}

// HasNodeSelector reports whether the measure depends on the labels of nodes.
func (m *FleetMeasure) HasNodeSelector() bool {
	return len(m.NodeSelector.MatchLabels)+len(m.NodeSelector.MatchExpressions) > 0
}

// GetHold returns how long a sum must stay above or within the limit to open or end an incident.
func (l *FleetLimit) GetHold() time.Duration {
	return cmp.Or(time.Duration(l.For), defaultFleetLimitHold)
}

// GetUnit returns the unit of the amounts, as the Kubernetes agent states them.
func (l *FleetLimit) GetUnit() string {
	switch {
	case l.Resource == "cpu":
		return action.UnitMilli
	case l.Limit.Format == resource.BinarySI:
		return action.UnitBytes
	default:
		return action.UnitCount
	}
}

func (v *validator) checkFleetLimits(path *field.Path) {
	names, ruleCounts := map[string]bool{}, map[string]int{}
	for _, rule := range v.evaluation.OwnRules {
		ruleCounts[rule.Subject]++
	}
	v.requireThat(path, len(v.evaluation.FleetLimits) == 0 || len(v.evaluation.FleetLimits)+max(ruleCounts["pod"], ruleCounts["claim"]) <= maxRulesPerSubject,
		fmt.Sprintf("can have at most %d entries, together with the own rules on pods or those on claims", maxRulesPerSubject))
	checkEach(path, v.evaluation.FleetLimits, func(path *field.Path, limit FleetLimit) {
		v.checkIdentifier(path.Child("name"), limit.Name)
		v.requireThat(path.Child("name"), !names[limit.Name], "must be unique")
		names[limit.Name] = true
		v.checkOptionalCluster(path, limit.Cluster)
		v.requireThat(path, limit.Resource != "" || limit.Pool != "", "must have resource, pool or both")
		v.requireThat(path.Child("resource"), !IsGlob(limit.Resource), "must be one resource, without *")
		v.requireThat(path.Child("device"), limit.Device == "" || limit.Pool != "", "needs pool")
		v.requireThat(path.Child("limit"), limit.Limit != nil && limit.Limit.Sign() >= 0, "must be set, and not negative")
		v.requireThat(path.Child("pool"), limit.Pool == "" || limit.Limit == nil || limit.GetUnit() == action.UnitCount, "counts devices, which cannot be added to cpu or bytes")
		v.requireThat(path.Child("for"), limit.GetHold() >= MinFleetLimitHold, fmt.Sprintf("must be at least %s, to outlast an agent that lags", MinFleetLimitHold))
		checkChoice(v, path.Child("severity"), limit.Severity, api.SeverityCritical, api.SeverityWarning)
	})
}
