// Package settings holds what decides a ledger's verdicts besides its contents: the part of the configuration that
// applies to its cluster, the feature version and the coverage gaps.
package settings

import (
	"cmp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Settings does not change during a batch.
type Settings struct {
	Limits
	registry *rules.Registry
	// rules is indexed by rules.Rule.GetIndex.
	rules []ruleSettings
	// ownRules has those that are not off.
	ownRules []config.OwnRule
	// measures has what the cluster's fleet limits count, each once.
	measures []config.FleetMeasure
	// expiries holds the sorted times at which the exceptions expire.
	expiries       []time.Time
	featureVersion feature.Version
	// SetCoverage derives these from the rules that the gaps name.
	areDevicesStale, arePoliciesStale bool
}

type ruleSettings struct {
	severity api.Severity
	// isFuture reports that the rule belongs to a later feature version. Such a rule is also off.
	isFuture, isOff, isUncovered bool
	// exceptions includes those of the rule's parent.
	exceptions []*config.Exception
}

// New returns the settings of cluster, with no coverage gap. A featureVersion of 0 enables every rule.
// It adds the own rules that are not off to registry.
func New(cluster string, evaluation *config.Evaluation, featureVersion int, registry *rules.Registry) *Settings {
	clusterName, _ := action.SplitEpoch(cluster)
	s := &Settings{Limits: newLimits(clusterName, evaluation), registry: registry, featureVersion: feature.Version(featureVersion)}
	isOff := func(name api.Rule) bool { return evaluation.GetMode(clusterName, name) == config.ModeOff }
	for _, own := range evaluation.OwnRules {
		if !isOff(own.Name) && (featureVersion == 0 || featureVersion >= rules.OwnFeatureVersion) {
			registry.Ensure(own.Name)
			s.ownRules = append(s.ownRules, own)
		}
	}
	measureIDs := map[string]bool{}
	for _, limit := range evaluation.FleetLimits {
		if id := limit.GetID(); config.MatchGlob(limit.Cluster, clusterName) && !measureIDs[id] {
			measureIDs[id] = true
			s.measures = append(s.measures, limit.FleetMeasure)
		}
	}
	s.rules = make([]ruleSettings, registry.CountSlots())
	exceptions := map[api.Rule][]*config.Exception{}
	for index := range evaluation.Exceptions {
		if exception := &evaluation.Exceptions[index]; config.MatchGlob(exception.Cluster, clusterName) {
			exceptions[exception.Rule] = append(exceptions[exception.Rule], exception)
			s.expiries = append(s.expiries, exception.Expires)
		}
	}
	slices.SortFunc(s.expiries, time.Time.Compare)
	s.expiries = slices.Clone(slices.CompactFunc(s.expiries, time.Time.Equal))
	for _, rule := range registry.List() {
		isFuture := featureVersion != 0 && rule.FeatureVersion > featureVersion
		s.rules[rule.GetIndex()] = ruleSettings{
			severity:   cmp.Or(evaluation.GetSeverity(rule.Name), rule.Severity),
			isFuture:   isFuture,
			isOff:      isFuture || isOff(rule.Name) || isOff(rule.Parent),
			exceptions: slices.Concat(exceptions[rule.Name], exceptions[rule.Parent]),
		}
	}
	return s
}

// SetCoverage replaces the coverage gaps, and reports whether a rule is covered that was not. It ignores unknown rules.
func (s *Settings) SetCoverage(gaps []action.CoverageGap) (isWidened bool) {
	uncovered := map[api.Rule]bool{}
	for _, gap := range gaps {
		for _, name := range gap.Rules {
			uncovered[api.Rule(name)] = name != ""
		}
	}
	for _, rule := range s.registry.List() {
		index, isUncovered := rule.GetIndex(), uncovered[rule.Name] || uncovered[rule.Parent]
		isWidened = isWidened || s.rules[index].isUncovered && !isUncovered
		s.rules[index].isUncovered = isUncovered
	}
	s.areDevicesStale = s.Has(feature.UncoveredObjectsKept) && uncovered[api.RuleDeviceConflict] && uncovered[api.RuleUnknownDevice]
	s.arePoliciesStale = s.Has(feature.UncoveredObjectsKept) && uncovered[api.RuleNetworkExposed] && uncovered[api.RuleNetworkUnprotected]
	return isWidened
}

// ListOwnRules returns the own rules that are evaluated. The caller must not modify them.
func (s *Settings) ListOwnRules() []config.OwnRule { return s.ownRules }

// ListMeasures returns what the fleet limits count in the cluster. The caller must not modify them.
func (s *Settings) ListMeasures() []config.FleetMeasure { return s.measures }

// GetSeverity returns the configured severity of rule.
func (s *Settings) GetSeverity(rule *rules.Rule) api.Severity {
	return s.rules[rule.GetIndex()].severity
}

// IsFuture reports whether rule belongs to a later feature version, so that other nodes of the cell may not have it.
func (s *Settings) IsFuture(rule *rules.Rule) bool { return s.rules[rule.GetIndex()].isFuture }

// IsOff reports whether the configuration or the feature version switches rule off.
func (s *Settings) IsOff(rule *rules.Rule) bool { return s.rules[rule.GetIndex()].isOff }

// Has reports whether gate is active at the feature version of the ledger.
func (s *Settings) Has(gate feature.Gate) bool { return s.featureVersion.Has(gate) }

// HasSameGates reports whether s and other have the same active gates. If not, the conditions must be derived again.
func (s *Settings) HasSameGates(other *Settings) bool {
	for _, gate := range []feature.Gate{feature.Release020, feature.Release030, feature.Release031} {
		if s.Has(gate) != other.Has(gate) {
			return false
		}
	}
	return true
}

// IsUncovered reports whether a coverage gap names rule or its parent.
func (s *Settings) IsUncovered(rule *rules.Rule) bool { return s.rules[rule.GetIndex()].isUncovered }

// IsEvaluated reports whether rule is neither off nor in a coverage gap.
func (s *Settings) IsEvaluated(rule *rules.Rule) bool {
	return !s.IsOff(rule) && !s.IsUncovered(rule)
}

// HasExceptions reports whether the cluster has an exception, expired or not.
func (s *Settings) HasExceptions() bool { return len(s.expiries) > 0 }

// MatchesException reports whether an exception that has not expired at now covers a violation.
func (s *Settings) MatchesException(rule *rules.Rule, subject *api.Subject, actor string, now time.Time) bool {
	return slices.ContainsFunc(s.rules[rule.GetIndex()].exceptions, func(exception *config.Exception) bool {
		return exception.Matches(subject, actor, now)
	})
}

// HasRuleExceptions reports whether rule has an exception, whether or not that has expired.
func (s *Settings) HasRuleExceptions(rule *rules.Rule) bool {
	return len(s.rules[rule.GetIndex()].exceptions) > 0
}

// HasExpiry reports whether an exception applies at before and not at now.
func (s *Settings) HasExpiry(before, now time.Time) bool {
	if len(s.expiries) == 0 {
		return false
	}
	index, _ := slices.BinarySearchFunc(s.expiries, before.Add(time.Nanosecond), time.Time.Compare)
	return index < len(s.expiries) && !now.Before(s.expiries[index])
}
