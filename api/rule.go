package api

// Rule is the name of a safety rule.
type Rule string

// The rules.
const (
	RuleAdmissionOvercommit Rule = "admission-overcommit"
	RuleCapacityInflated    Rule = "capacity-inflated"
	RuleCapacityShrunk      Rule = "capacity-shrunk"
	RuleCounterOvercommit   Rule = "counter-overcommit"
	RuleCrossTenantWrite    Rule = "cross-tenant-write"
	RuleDedicatedResource   Rule = "dedicated-resource"
	RuleDeviceConflict      Rule = "device-conflict"
	RuleForeignClaim        Rule = "foreign-claim"
	RuleNamespaceTakeover   Rule = "namespace-takeover"
	RuleNetworkExposed      Rule = "network-exposed"
	RuleNetworkUnprotected  Rule = "network-unprotected"
	RuleNodeOvercommit      Rule = "node-overcommit"
	RuleQuotaExceeded       Rule = "quota-exceeded"
	RuleReleaseInUse        Rule = "release-in-use"
	RuleTenantAdminAccess   Rule = "tenant-admin-access"
	RuleUnallocatedClaim    Rule = "unallocated-claim"
	RuleUnknownDevice       Rule = "unknown-device"
)

// Rules lists every rule, sorted by name.
var Rules = []Rule{
	RuleAdmissionOvercommit,
	RuleCapacityInflated,
	RuleCapacityShrunk,
	RuleCounterOvercommit,
	RuleCrossTenantWrite,
	RuleDedicatedResource,
	RuleDeviceConflict,
	RuleForeignClaim,
	RuleNamespaceTakeover,
	RuleNetworkExposed,
	RuleNetworkUnprotected,
	RuleNodeOvercommit,
	RuleQuotaExceeded,
	RuleReleaseInUse,
	RuleTenantAdminAccess,
	RuleUnallocatedClaim,
	RuleUnknownDevice,
}

// Severity ranks an alert.
type Severity string

// The severities.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
)

// DefaultSeverity returns the severity that the rule has unless the configuration changes it.
func (r Rule) DefaultSeverity() Severity {
	switch r {
	case RuleQuotaExceeded, RuleCapacityShrunk, RuleCapacityInflated, RuleUnknownDevice, RuleAdmissionOvercommit:
		return SeverityWarning
	default:
		return SeverityCritical
	}
}

// ListFindingRules returns the rules of the findings that can report a subject in the condition of r.
func (r Rule) ListFindingRules() []Rule {
	switch r {
	case RuleCapacityInflated:
		return []Rule{r, RuleCounterOvercommit}
	case RuleCapacityShrunk:
		return []Rule{RuleCounterOvercommit, RuleNodeOvercommit}
	case RuleAdmissionOvercommit:
		return []Rule{RuleNodeOvercommit}
	case RuleReleaseInUse:
		return []Rule{RuleUnallocatedClaim}
	default:
		return []Rule{r}
	}
}
