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

// The rules on named counters, role bindings, host access and unlabelled namespaces.
const (
	RuleAddressConflict         Rule = "address-conflict"
	RuleAdmissionPortConflict   Rule = "admission-port-conflict"
	RuleClusterRoleBinding      Rule = "cluster-role-binding"
	RuleDedicatedHostAccess     Rule = "dedicated-host-access"
	RuleDeviceIDConflict        Rule = "device-id-conflict"
	RuleFabricConflict          Rule = "fabric-conflict"
	RuleForeignRoleBinding      Rule = "foreign-role-binding"
	RuleHostAccess              Rule = "host-access"
	RuleHostPortConflict        Rule = "host-port-conflict"
	RuleNodeRejection           Rule = "node-rejection"
	RuleQueueExceeded           Rule = "queue-exceeded"
	RuleSystemNamespaceOwned    Rule = "system-namespace-owned"
	RuleTrafficCapture          Rule = "traffic-capture"
	RuleUntrustedPod            Rule = "untrusted-pod"
	RuleVirtualFunctionConflict Rule = "virtual-function-conflict"
	RuleVolumeConflict          Rule = "volume-conflict"
)

// FindingCapacityWithdrawn is the Rule of a Finding on a limit that has not been published for five minutes.
// No verdict or alert has it.
const FindingCapacityWithdrawn Rule = "capacity-withdrawn"

// FindingAllocationStranded is the Rule of a Finding on an allocation that has outlived its pods for five minutes.
// No verdict or alert has it.
const FindingAllocationStranded Rule = "allocation-stranded"

// Severity ranks an alert.
type Severity string

// The severities.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
)
