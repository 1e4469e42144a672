package ledger

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

func (s *state) getNamespaceSubject(index uint32) api.Subject {
	return api.Subject{Tenant: s.tenants.Name(s.namespaces.Get(index).tenant), Namespace: s.namespaces.Name(index)}
}

func (s *state) newUnprotectedCondition(index uint32) condition {
	return condition{api.RuleNetworkUnprotected, s.getNamespaceSubject(index), func(evidence *api.Evidence) {
		podCount := int(s.namespaces.Get(index).objectCounts[podKind])
		evidence.Summary = formatDefinition(evidence.Subject) + " of " + formatTenant(evidence.Subject.Tenant) +
			" has " + formatCount(podCount, "live pod") + " and no policy that selects all pods"
	}}
}

// newExposedCondition returns network-exposed for a policy that admits tenants, of which the caller passes the first few.
func (s *state) newExposedCondition(index uint32, admitted []string) condition {
	exposed := s.policies.Get(index)
	subject := s.getNamespaceSubject(exposed.namespace)
	subject.Policy = exposed.definition.Name
	return condition{api.RuleNetworkExposed, subject, func(evidence *api.Evidence) {
		evidence.Summary = formatDefinition(evidence.Subject) + " of " + formatTenant(evidence.Subject.Tenant) +
			" admits " + listTenants(evidence, admitted)
	}}
}

// listTenants adds the first maxNamedTenants of names to the evidence, and returns them as text.
func listTenants(evidence *api.Evidence, names []string) string {
	evidence.Tenants = slices.Sorted(slices.Values(names[:min(len(names), maxNamedTenants)]))
	var phrases []string
	for _, name := range evidence.Tenants {
		phrases = append(phrases, formatTenant(name))
	}
	if len(names) > maxNamedTenants {
		return strings.Join(phrases, ", ") + " and more"
	}
	return strings.Join(phrases, ", ")
}

// reportTakeover reports that the current action takes a namespace with live objects from formerOwner.
func (r *router) reportTakeover(index, formerOwner uint32) {
	r.report(condition{api.RuleNamespaceTakeover, api.Subject{Namespace: r.namespaces.Name(index)}, func(evidence *api.Evidence) {
		target := r.namespaces.Get(index)
		before, after := r.tenants.Name(formerOwner), r.tenants.Name(target.tenant)
		evidence.Tenants = []string{before, after}
		evidence.Summary = formatDefinition(evidence.Subject) + " passed from " + formatTenant(before) + " to " + formatTenant(after) +
			" with " + formatCount(int(target.objectCounts[podKind]), "live pod") + " and " + formatCount(int(target.objectCounts[claimKind]), "claim")
	}}, cause{})
}

// newFormerOwnerCondition returns what remains of a namespace-takeover: live objects of a former owner.
func (s *state) newFormerOwnerCondition(index uint32) condition {
	return condition{api.RuleNamespaceTakeover, api.Subject{Namespace: s.namespaces.Name(index)}, func(evidence *api.Evidence) {
		target := s.namespaces.Get(index)
		var names []string
		for formerOwner := range target.formerOwners {
			names = append(names, s.tenants.Name(formerOwner))
		}
		slices.Sort(names)
		owner := s.tenants.Name(target.tenant)
		evidence.Summary = formatDefinition(evidence.Subject) + " of " + formatTenant(owner) + " has pods or claims of " + listTenants(evidence, names)
		evidence.Tenants = append(evidence.Tenants, owner)
	}}
}

// reportCrossTenantWrite reports that the current action wrote subject, which is called name and belongs to owner.
func (r *router) reportCrossTenantWrite(subject api.Subject, name string, owner uint32) {
	current := r.getAction()
	writer := strings.Clone(current.Tenant)
	r.report(condition{api.RuleCrossTenantWrite, subject, func(evidence *api.Evidence) {
		evidence.Tenants = []string{r.tenants.Name(owner)}
		evidence.Summary = formatTenant(writer) + " wrote " + name + ", which belongs to " + formatTenant(r.tenants.Name(owner))
	}}, cause{"committed " + current.Body.Kind().String() + " on behalf of " + formatTenant(writer), writer})
}

// newForeignWriteCondition returns what remains of a cross-tenant-write: the written subject, which is called name.
func newForeignWriteCondition(subject api.Subject, name string) condition {
	return condition{api.RuleCrossTenantWrite, subject, func(evidence *api.Evidence) {
		evidence.Summary = name + " was written on behalf of a tenant that did not own it"
	}}
}
