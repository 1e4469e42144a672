package rules

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// OwnPrefix starts the name of every rule that a configuration defines, and of no other. So a release can add rules
// without taking a name that is in use, and a stored alert can be read without the configuration.
const OwnPrefix = "own-"

// OwnFeatureVersion is the first feature version of a cell in which own rules are evaluated.
const OwnFeatureVersion = secondFeatureVersion

// IsOwn reports whether name is that of an own rule.
func IsOwn(name api.Rule) bool { return strings.HasPrefix(string(name), OwnPrefix) }

// newOwnRule returns what all own rules have in common. The pods or claims of one namespace share an incident.
func newOwnRule(name api.Rule, index int) *Rule {
	return &Rule{
		Name: name, Severity: api.SeverityCritical, FeatureVersion: OwnFeatureVersion, index: index,
		SubjectFields:  []string{"node", "pool", "tenant", "namespace", "pod", "claim"},
		IncidentFields: []string{"node", "pool", "tenant", "namespace"},
	}
}

// Registry holds the rules of one ledger: those of List, and its own. The zero value has no own rule.
//
// The index of an own rule depends on the order in which rules were added, so no output may depend on it.
type Registry struct {
	// own has the rule with the index len(registry)+i at i, or nil if that index is free.
	own []*Rule
	// sorted is nil until there is an own rule.
	sorted []*Rule
}

// List returns the rules, sorted by name. The caller must not modify them.
func (r *Registry) List() []*Rule {
	if r.sorted == nil {
		return registry
	}
	return r.sorted
}

// CountSlots returns a number that is above the index of every rule.
func (r *Registry) CountSlots() int { return len(registry) + len(r.own) }

// Get returns the rule at index.
func (r *Registry) Get(index int) *Rule {
	if index < len(registry) {
		return registry[index]
	}
	return r.own[index-len(registry)]
}

// Find returns the rule called name, or nil.
func (r *Registry) Find(name api.Rule) *Rule { return findIn(r.List(), name) }

// Ensure is Find, but adds an own rule that is missing.
func (r *Registry) Ensure(name api.Rule) *Rule {
	position, found := slices.BinarySearchFunc(r.List(), name, compareRuleName)
	if found || !IsOwn(name) {
		return r.Find(name)
	}
	slot := slices.Index(r.own, nil)
	if slot < 0 {
		slot = len(r.own)
		r.own = append(r.own, nil)
	}
	r.own[slot] = newOwnRule(api.Rule(strings.Clone(string(name))), len(registry)+slot)
	r.sorted = slices.Insert(slices.Clone(r.List()), position, r.own[slot])
	return r.own[slot]
}

// RemoveOwn frees the indexes of the own rules for which isUnused is true.
func (r *Registry) RemoveOwn(isUnused func(*Rule) bool) {
	for slot, rule := range r.own {
		if rule != nil && isUnused(rule) {
			r.own[slot] = nil
			r.sorted = slices.DeleteFunc(r.sorted, func(other *Rule) bool { return other == rule })
		}
	}
}
