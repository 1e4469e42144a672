package config

import (
	"cmp"
	"regexp"
	"slices"

	"k8s.io/apimachinery/pkg/util/validation/field"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
)

// resourcePattern matches the built-in kinds that a counter can read, and the name of a CustomResourceDefinition.
var resourcePattern = regexp.MustCompile(`^(pods|nodes|namespaces|persistentvolumeclaims|[a-z][a-z0-9-]*(\.[a-z0-9][a-z0-9-]*){2,})$`)

// OwnCounter maps Kubernetes objects to named counters. The agents evaluate it.
type OwnCounter struct {
	Name    string         `json:"name"`
	Cluster string         `json:"cluster,omitempty"`
	Family  action.Family  `json:"family,omitempty"`
	Limits  CounterMapping `json:"limits"`
	Charges CounterMapping `json:"charges"`
}

// GetFamily returns Family or its default.
func (c *OwnCounter) GetFamily() action.Family { return cmp.Or(c.Family, action.FamilyQuota) }

// CounterMapping takes amounts from the objects of Resource. Its other fields are CEL.
type CounterMapping struct {
	Resource string `json:"resource"`
	When     string `json:"when,omitempty"`
	Each     string `json:"each,omitempty"`
	Counter  string `json:"counter"`
	Amount   string `json:"amount"`
}

// Compile returns the program of the mapping.
func (m *CounterMapping) Compile() (*expression.Mapping, error) {
	return expression.CompileMapping(expression.MappingDefinition{When: m.When, Each: m.Each, Counter: m.Counter, Amount: m.Amount})
}

// ListOwnCounters returns the own counters of the cluster name.
func (c *Config) ListOwnCounters(name string) []OwnCounter {
	return slices.DeleteFunc(slices.Clone(c.OwnCounters), func(counter OwnCounter) bool { return !MatchGlob(counter.Cluster, name) })
}

func (v *validator) checkOwnCounters(path *field.Path, counters []OwnCounter) {
	names := map[string]bool{}
	checkEach(path, counters, func(path *field.Path, counter OwnCounter) {
		v.checkIdentifier(path.Child("name"), counter.Name)
		v.requireThat(path.Child("name"), !names[counter.Name], "must be unique")
		names[counter.Name] = true
		v.checkOptionalCluster(path, counter.Cluster)
		checkChoice(v, path.Child("family"), counter.Family, action.FamilyQuota, action.FamilyDevice)
		v.checkCounterMapping(path.Child("limits"), counter.Limits)
		v.checkCounterMapping(path.Child("charges"), counter.Charges)
	})
}

func (v *validator) checkCounterMapping(path *field.Path, mapping CounterMapping) {
	v.requireThat(path.Child("resource"), resourcePattern.MatchString(mapping.Resource),
		"must be pods, nodes, namespaces, persistentvolumeclaims, or the name of a CustomResourceDefinition such as widgets.example.com")
	if mapping.Counter == "" || mapping.Amount == "" {
		v.requireThat(path, false, "must have counter and amount")
	} else if _, err := mapping.Compile(); err != nil {
		v.requireThat(path, false, err.Error())
	}
}
