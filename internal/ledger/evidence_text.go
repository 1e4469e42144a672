package ledger

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// describeObject returns the identity of a pod or claim, copied out of the arena.
func (s *state) describeObject(kind objectKind, handle store.Handle) api.Holder {
	record := s.objects[kind].Get(handle)
	identity := api.Holder{Claim: strings.Clone(record.Key()), Name: strings.Clone(record.Value())}
	if kind == podKind {
		identity.Pod, identity.Claim = identity.Claim, ""
	}
	if record.Header.isLive() {
		identity.Namespace, identity.Tenant = s.namespaces.Name(record.Header.namespace), s.tenants.Name(record.Header.tenant)
	}
	return identity
}

func (s *state) describePod(ref recordRef) api.Holder {
	header := &s.getPod(ref).Header
	identity := s.describeObject(podKind, header.pod)
	identity.Version = header.getVersion()
	return identity
}

// describeEntry describes a non-admin entry. If it was pending, it became a hold when its device gained the first.
func (s *state) describeEntry(poolIndex, slot uint32) api.Holder {
	target := s.pools.Get(poolIndex)
	entry := target.entries.Get(slot)
	header := &s.getEntry(entry.record).Header
	identity := s.describeObject(claimKind, header.claim)
	identity.Device, identity.Version = target.devices.Name(entry.device), header.version
	if entry.state != entryPending {
		identity.Version = max(header.version, target.devices.Get(entry.device).heldVersion)
	}
	return identity
}

func getObjectSubject(identity api.Holder) api.Subject {
	return api.Subject{Tenant: identity.Tenant, Namespace: identity.Namespace, Pod: identity.Pod, Claim: identity.Claim}
}

// formatObjectName returns "acme-prod/train-4".
func formatObjectName(identity api.Holder) string {
	name := cmp.Or(identity.Name, identity.Pod, identity.Claim)
	if identity.Namespace == "" {
		return name
	}
	return identity.Namespace + "/" + name
}

// formatObject returns "pod acme-prod/train-4".
func formatObject(identity api.Holder) string {
	if identity.Pod != "" {
		return "pod " + formatObjectName(identity)
	}
	return "claim " + formatObjectName(identity)
}

// formatDefinition names a policy, a namespace or a quota.
func formatDefinition(subject api.Subject) string {
	switch {
	case subject.Policy != "":
		return "policy " + subject.Namespace + "/" + subject.Policy
	case subject.Namespace != "":
		return "namespace " + subject.Namespace
	default:
		return "the quota of " + subject.Tenant
	}
}

func formatTenant(name string) string {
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

// formatScope returns "tenant acme", "node7", "node7/gpu" or "node7/gpu gpu-0".
func (s *state) formatScope(scope counterScope) string {
	switch subject := s.getScopeSubject(scope); scope.kind {
	case quotaCounter:
		return formatTenant(subject.Tenant)
	case deviceCounter:
		return subject.Pool + " " + subject.Device
	default:
		return cmp.Or(subject.Node, subject.Pool)
	}
}

// getScopeNode returns the node that scope is on, if one is known.
func (s *state) getScopeNode(scope counterScope) string {
	if scope.kind.isInPool() {
		return s.pools.Get(scope.target).node
	}
	return s.getScopeSubject(scope).Node
}

// describeBody states what a body that the router judges does, to follow the actor's name.
func describeBody(body action.Body) string {
	switch body := body.(type) {
	case *action.Bind:
		return "bound " + body.Namespace + "/" + cmp.Or(body.Name, body.Pod) + " to " + body.Node
	case *action.PutNamespace:
		return "set the owner and labels of namespace " + body.Name + ", " + formatTenant(body.Tenant)
	case *action.PutPolicy:
		return "wrote policy " + body.Namespace + "/" + body.Name
	case *action.DeletePolicy:
		return "deleted policy " + body.Namespace + "/" + body.Name
	default:
		return "committed " + body.Kind().String()
	}
}

// describePlacement states that the current action bound a pod or added a hold or entry. amount may be empty.
func (r *reporter) describePlacement(placed api.Holder, amount string) cause {
	if amount != "" {
		amount = " (" + amount + ")"
	}
	var change string
	switch body := r.getAction().Body.(type) {
	case *action.Bind:
		change = "bound " + formatObjectName(placed) + amount + " to " + body.Node
	case *action.PutPool:
		change = "published " + placed.Device + amount + ", which is allocated to " + formatObjectName(placed)
	default:
		change = "gave " + placed.Device + amount + " to " + formatObjectName(placed)
	}
	if placed.Tenant != "" {
		change += ", tenant " + placed.Tenant
	}
	return cause{change, placed.Tenant}
}
