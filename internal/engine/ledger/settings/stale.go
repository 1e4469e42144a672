package settings

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// AreDevicesStale reports whether the coverage gaps say that the source sees no claims or no pools.
func (s *Settings) AreDevicesStale() bool { return s.areDevicesStale }

// ArePoliciesStale reports whether the coverage gaps say that the source sees no policies.
func (s *Settings) ArePoliciesStale() bool { return s.arePoliciesStale }

// IsStalePool reports whether rule would judge subject by claims or by an inventory that may be stale.
func (s *Settings) IsStalePool(rule *rules.Rule, subject *api.Subject) bool {
	return s.areDevicesStale && subject.Pool != "" &&
		(rule.Name == api.RuleCounterOvercommit || rule.Name == api.RuleCapacityShrunk || rule.Name == api.RuleDedicatedResource)
}
