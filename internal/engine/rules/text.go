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
	return string(appendObjectName(make([]byte, 0, typicalChangeBytes), &object))
}

func appendObjectName(buffer []byte, object *api.Holder) []byte {
	if object.Namespace != "" {
		buffer = appendTexts(buffer, object.Namespace, "/")
	}
	return append(buffer, cmp.Or(object.Name, object.Pod, object.Claim)...)
}

// FormatObject returns "pod acme-prod/train-4".
func FormatObject(object api.Holder) string {
	noun := "claim "
	if object.Pod != "" {
		noun = "pod "
	}
	return string(appendObjectName(append(make([]byte, 0, typicalChangeBytes), noun...), &object))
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
	change := appendObjectName(append(make([]byte, 0, typicalChangeBytes), "bound "...), &pod)
	describePlacement(evidence, &pod, appendTexts(appendOptional(change, amount), " to ", node))
}

// DescribeAllocation sets the Change of an action that gave a device to claim. amount may be empty.
func DescribeAllocation(evidence *api.Evidence, claim api.Holder, amount string) {
	change := appendOptional(appendTexts(make([]byte, 0, typicalChangeBytes), "gave ", claim.Device), amount)
	describePlacement(evidence, &claim, appendObjectName(append(change, " to "...), &claim))
}

// DescribePublication sets the Change of an action that published a device which claim has. amount may be empty.
func DescribePublication(evidence *api.Evidence, claim api.Holder, amount string) {
	change := appendOptional(appendTexts(make([]byte, 0, typicalChangeBytes), "published ", claim.Device), amount)
	describePlacement(evidence, &claim, appendObjectName(append(change, ", which is allocated to "...), &claim))
}

// typicalChangeBytes is the size of a buffer on the stack, so that each text takes one allocation.
const typicalChangeBytes = 256

func appendTexts(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = append(buffer, text...)
	}
	return buffer
}

func appendOptional(buffer []byte, amount string) []byte {
	if amount == "" {
		return buffer
	}
	return appendTexts(buffer, " (", amount, ")")
}

func describePlacement(evidence *api.Evidence, placed *api.Holder, change []byte) {
	if placed.Tenant != "" {
		change = appendTexts(change, ", tenant ", placed.Tenant)
		// The tenants of the subject and the holders follow.
		evidence.Tenants = append(slices.Grow(evidence.Tenants, len(evidence.Holders)+2), placed.Tenant)
	}
	evidence.Change = string(change)
}
