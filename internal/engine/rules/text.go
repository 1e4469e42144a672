package rules

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// FormatObjectName returns "acme-prod/train-4".
func FormatObjectName(object api.Holder) string {
	name := cmp.Or(object.Name, object.Pod, object.Claim)
	if object.Namespace == "" {
		return name
	}
	return object.Namespace + "/" + name
}

// FormatObject returns "pod acme-prod/train-4".
func FormatObject(object api.Holder) string {
	if object.Pod != "" {
		return "pod " + FormatObjectName(object)
	}
	return "claim " + FormatObjectName(object)
}

// FormatDefinition names a policy, a namespace or a quota.
func FormatDefinition(subject api.Subject) string {
	switch {
	case subject.Policy != "":
		return "policy " + subject.Namespace + "/" + subject.Policy
	case subject.Namespace != "":
		return "namespace " + subject.Namespace
	default:
		return "the quota of " + subject.Tenant
	}
}

// FormatScope returns "node7/gpu gpu-0", "node7/gpu", "node7" or "tenant acme".
func FormatScope(subject api.Subject) string {
	if subject.Device != "" {
		return subject.Pool + " " + subject.Device
	}
	return cmp.Or(subject.Node, subject.Pool, FormatTenant(subject.Tenant))
}

// FormatTenant returns "tenant acme" or "no tenant".
func FormatTenant(name string) string {
	if name == "" {
		return "no tenant"
	}
	return "tenant " + name
}

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return strconv.Itoa(count) + " " + noun + "s"
}

// addTenants adds the first MaxNamedTenants of names to the evidence, and returns them as text.
func addTenants(evidence *api.Evidence, names []string) string {
	var phrases []string
	for _, name := range slices.Sorted(slices.Values(names[:min(len(names), MaxNamedTenants)])) {
		evidence.Tenants = append(evidence.Tenants, name)
		phrases = append(phrases, FormatTenant(name))
	}
	if len(names) > MaxNamedTenants {
		return strings.Join(phrases, ", ") + " and more"
	}
	return strings.Join(phrases, ", ")
}

// DescribeBinding sets the Change of an action that bound pod to node. amount may be empty.
func DescribeBinding(evidence *api.Evidence, pod api.Holder, amount, node string) {
	describePlacement(evidence, pod, "bound "+FormatObjectName(pod)+formatOptional(amount)+" to "+node)
}

// DescribeAllocation sets the Change of an action that gave a device to claim. amount may be empty.
func DescribeAllocation(evidence *api.Evidence, claim api.Holder, amount string) {
	describePlacement(evidence, claim, "gave "+claim.Device+formatOptional(amount)+" to "+FormatObjectName(claim))
}

// DescribePublication sets the Change of an action that published a device which claim has. amount may be empty.
func DescribePublication(evidence *api.Evidence, claim api.Holder, amount string) {
	describePlacement(evidence, claim, "published "+claim.Device+formatOptional(amount)+", which is allocated to "+FormatObjectName(claim))
}

func formatOptional(amount string) string {
	if amount == "" {
		return ""
	}
	return " (" + amount + ")"
}

func describePlacement(evidence *api.Evidence, placed api.Holder, change string) {
	evidence.Change = change
	if placed.Tenant != "" {
		evidence.Change += ", tenant " + placed.Tenant
		evidence.Tenants = append(evidence.Tenants, placed.Tenant)
	}
}
