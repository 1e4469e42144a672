package config

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// Filter selects what a receiver gets, by fields that never change in an incident. An empty field matches everything.
type Filter struct {
	// Clusters holds globs for names without an epoch.
	Clusters []string     `json:"clusters,omitempty"`
	Rules    []api.Rule   `json:"rules,omitempty"`
	Severity api.Severity `json:"severity,omitempty"`
}

// Matches reports whether a breach of rule passes the filter. cluster may have an epoch. It is empty for an incident
// about the cell, which concerns every cluster.
func (f *Filter) Matches(cluster string, rule api.Rule, severity api.Severity) bool {
	name, _ := action.SplitEpoch(cluster)
	return (len(f.Clusters) == 0 || name == "" || slices.ContainsFunc(f.Clusters, func(pattern string) bool { return MatchGlob(pattern, name) })) &&
		(len(f.Rules) == 0 || slices.Contains(f.Rules, rule)) &&
		(f.Severity == "" || f.Severity == severity)
}

// IsZero reports whether the filter matches everything.
func (f Filter) IsZero() bool { return len(f.Clusters)+len(f.Rules) == 0 && f.Severity == "" }
