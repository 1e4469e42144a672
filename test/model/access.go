package model

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// This file has the rules on role bindings and host access.

// everyTenant is the grantee of a role binding that names all service accounts.
const everyTenant = ""

func newBindingCondition(key policyKey) Condition {
	subject := api.Subject{Namespace: key.namespace, RoleBinding: key.name}
	if key.namespace == "" {
		return Condition{api.RuleClusterRoleBinding, subject}
	}
	return Condition{api.RuleForeignRoleBinding, subject}
}

func (l *Ledger) measureRoleBindings(m *measurement) {
	for key, binding := range l.roleBindings {
		owner, grantees := m.owners[key.namespace], set[string]{}
		if key.namespace != "" && owner == "" {
			continue
		}
		grantees.addIf(binding.AllNamespaces, everyTenant)
		for _, namespace := range binding.SubjectNamespaces {
			grantees.addIf(m.owners[namespace] != "" && m.owners[namespace] != owner, m.owners[namespace])
		}
		m.grantees[key] = grantees
		if len(grantees) > 0 {
			m.permissions[key] = binding.Permissions
		}
		m.conditions.addIf(len(grantees) > 0, newBindingCondition(key))
	}
}

func (c *comparison) evaluateRoleBindings() {
	for key, grantees := range c.after.grantees {
		binding, former := c.roleBindings[key], c.before.grantees[key]
		hasWiderRole := len(c.before.permissions[key]) > 0 && !coversPermissions(c.before.permissions[key], c.after.permissions[key])
		c.broken.addIf(hasWiderRole && !c.adoptedNamespaces[key.namespace], newBindingCondition(key).Rule)
		if c.adoptedNamespaces[key.namespace] || former[everyTenant] {
			continue
		}
		isWider := grantees[everyTenant]
		for _, namespace := range binding.SubjectNamespaces {
			tenant := c.after.owners[namespace]
			isWider = isWider || grantees[tenant] && !former[tenant] && !c.adoptedNamespaces[namespace]
		}
		c.broken.addIf(isWider, newBindingCondition(key).Rule)
	}
}

// coversPermissions compares each verb of permissions with each one of former, field by field.
func coversPermissions(former, permissions []string) bool {
	expand := func(permissions []string) (grants [][]string) {
		for _, permission := range permissions {
			fields := strings.SplitN(permission, " ", 5)
			for verb := range strings.SplitSeq(fields[0], ",") {
				if permission != "none" {
					grants = append(grants, append([]string{verb}, fields[1:]...))
				}
			}
		}
		return grants
	}
	return !slices.ContainsFunc(expand(permissions), func(grant []string) bool {
		return !slices.ContainsFunc(expand(former), func(covering []string) bool {
			return slices.EqualFunc(covering, grant, func(a, b string) bool { return a == "*" || a == b })
		})
	})
}

func (l *Ledger) hasDedicatedHostAccess(placed *pod) bool {
	return len(placed.hostAccess) > 0 && placed.dedication != "" && placed.dedication == l.getNamespaceOwner(placed.namespace)
}

// recordPlacement runs before bound gets node.
func (l *Ledger) recordPlacement(bound *pod, node string, done *effects) {
	for _, other := range l.pods {
		if bound.node != node && other.node == node && l.hasDedicatedHostAccess(other) {
			done.placements = append(done.placements, api.Subject{Node: node, Tenant: l.getNamespaceOwner(bound.namespace)})
		}
	}
}

// endHostAccessExemptions gives a live node's dedication to its pods with host access once another tenant's pod is put there.
func (l *Ledger) endHostAccessExemptions(placements []api.Subject) {
	for _, placed := range placements {
		for _, other := range l.pods {
			if other.node == placed.Node && l.isNodeLive(other.node) && l.hasDedicatedHostAccess(other) && isAnotherTenant(other.dedication, placed.Tenant) {
				other.dedication = l.getNodeTenant(other.node)
			}
		}
	}
}

// endSharedExemptions does the same for the pods of other tenants that are there already.
func (l *Ledger) endSharedExemptions(before *measurement, done *effects) {
	done.revealedHostPods = set[string]{}
	for id, exempt := range l.pods {
		if !l.isNodeLive(exempt.node) || !l.hasDedicatedHostAccess(exempt) || exempt.dedication == l.getNodeTenant(exempt.node) {
			continue
		}
		for _, other := range l.pods {
			if other.node == exempt.node && isAnotherTenant(exempt.dedication, l.getNamespaceOwner(other.namespace)) {
				former := before.pods[id]
				isUnchanged := before.hostConditions[id].Rule == api.RuleDedicatedHostAccess && former.node == exempt.node && former.dedication == exempt.dedication &&
					former.workload == exempt.workload && slices.Equal(former.hostAccess, exempt.hostAccess)
				done.revealedHostPods.addIf(len(done.adoptedNamespaces) > 0 && isUnchanged, id)
				exempt.dedication = l.getNodeTenant(exempt.node)
				break
			}
		}
	}
}

func (l *Ledger) measureHostAccess(m *measurement) {
	for id, privileged := range l.pods {
		owner := m.owners[privileged.namespace]
		if owner == "" || len(privileged.hostAccess) == 0 {
			continue
		}
		current := Condition{api.RuleHostAccess, api.Subject{Namespace: privileged.namespace, Workload: privileged.workload}}
		if privileged.workload == "" {
			current.Subject = api.Subject{Pod: id}
		}
		if privileged.dedication == owner {
			current.Rule = api.RuleDedicatedHostAccess
		}
		m.hostConditions[id] = current
		m.conditions[current] = true
	}
}

func (c *comparison) evaluateHostAccess() {
	for id, current := range c.after.hostConditions {
		before, after := c.before.pods[id], c.after.pods[id]
		hasMoreAccess := before.node != after.node || c.before.owners[before.namespace] != c.after.owners[after.namespace] ||
			current.Rule == api.RuleHostAccess && c.before.hostConditions[id].Rule != api.RuleHostAccess ||
			slices.ContainsFunc(after.hostAccess, func(kind string) bool { return !slices.Contains(before.hostAccess, kind) })
		c.addIfCaused(hasMoreAccess && !c.adoptedNamespaces[after.namespace] && !c.revealedHostPods[id], current)
	}
}
