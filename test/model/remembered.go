package model

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// This file has the conditions that depend on how the state came about. No verdict depends on them.

// findWrittenSubject returns the subject of cross-tenant-write for a body that has one.
func findWrittenSubject(body action.Body) api.Subject {
	switch key := action.GetKey(body); key.Kind {
	case action.KindBind:
		return api.Subject{Pod: key.Name}
	case action.KindAllocate:
		return api.Subject{Claim: key.Name}
	case action.KindPutPolicy:
		return api.Subject{Namespace: key.Scope, Policy: key.Name}
	case action.KindPutNode:
		return api.Subject{Node: key.Name}
	case action.KindPutPool:
		return api.Subject{Pool: key.Name}
	case action.KindPutQuota:
		return api.Subject{Tenant: key.Name}
	default:
		return api.Subject{Namespace: key.Name}
	}
}

func isObjectSubject(subject api.Subject) bool { return subject.Pod != "" || subject.Claim != "" }

// recordWrite runs before body is applied. A rightful write clears the mark of a definition, but not of a pod or claim.
func (l *Ledger) recordWrite(body action.Body, owner string, isForeign bool) {
	if subject := findWrittenSubject(body); isForeign {
		l.foreignWrites[subject] = owner
	} else if !isObjectSubject(subject) {
		delete(l.foreignWrites, subject)
	}
}

func (l *Ledger) exists(subject api.Subject) bool {
	switch {
	case subject.Pod != "":
		return l.pods[subject.Pod] != nil
	case subject.Claim != "":
		return l.claims[subject.Claim] != nil
	case subject.Node != "":
		return l.nodes[subject.Node] != nil
	case subject.Pool != "":
		return l.pools[subject.Pool] != nil
	case subject.Policy != "":
		return l.policies[policyKey{subject.Namespace, subject.Policy}] != nil
	default:
		return subject.Namespace == "" || l.namespaces[subject.Namespace] != nil
	}
}

// updateRememberedConditions runs at the end of an action, after everything is forgotten.
func (l *Ledger) updateRememberedConditions() {
	maps.DeleteFunc(l.foreignWrites, func(subject api.Subject, _ string) bool { return !l.exists(subject) })
}

// clearRepairedWrites runs before a snapshot with objects. It clears the marks of the definitions that this changes.
func (l *Ledger) clearRepairedWrites(objects map[objectKey]action.Body) {
	isEqual := func(a, b action.Body) bool {
		return b != nil && bytes.Equal(action.AppendJSON(nil, &action.Action{Body: a}), action.AppendJSON(nil, &action.Action{Body: b}))
	}
	maps.DeleteFunc(l.foreignWrites, func(subject api.Subject, _ string) bool {
		switch {
		case isObjectSubject(subject):
			return false
		case subject.Node != "":
			node, isListed := objects[objectKey{kind: action.KindPutNode, name: subject.Node}].(*action.PutNode)
			return isListed && node.Tenant != l.getNodeTenant(subject.Node)
		case subject.Pool != "":
			pool, isListed := objects[objectKey{kind: action.KindPutPool, name: subject.Pool}].(*action.PutPool)
			return isListed && l.findStatedTenant(pool) != l.getPoolTenant(subject.Pool)
		case subject.Policy != "":
			listed := objects[objectKey{action.KindPutPolicy, subject.Namespace, subject.Policy}]
			return (listed != nil || !l.arePoliciesStale()) && !isEqual(l.policies[policyKey{subject.Namespace, subject.Policy}], listed)
		case subject.Namespace != "":
			former, listed := l.namespaces[subject.Namespace], objects[objectKey{kind: action.KindPutNamespace, name: subject.Namespace}]
			return former.isDeleted != (listed == nil) || listed != nil && !isEqual(former.body, listed)
		default:
			quota, _ := objects[objectKey{kind: action.KindPutQuota, name: subject.Tenant}].(*action.PutQuota)
			return !slices.Equal(l.quotas[subject.Tenant], cmp.Or(quota, &action.PutQuota{}).Limits)
		}
	})
}

func (l *Ledger) listRememberedConditions(current *measurement) []Condition {
	conditions := set[Condition]{}
	maps.Copy(conditions, l.unerasedConflicts)
	for subject := range l.foreignWrites {
		conditions[Condition{api.RuleCrossTenantWrite, subject}] = true
	}
	for key := range l.deviceBaselines {
		isInflated := l.exceedsRaise(current, key) || l.unconfirmedRaises[key].isExceeded(current.named.used[key])
		conditions.addIf(isInflated, Condition{api.RuleCapacityInflated, key.getSubject()})
	}
	for claimID := range l.lostGrants {
		conditions[Condition{api.RuleReleaseInUse, api.Subject{Claim: claimID}}] = true
		for id, listing := range l.pods {
			conditions.addIf(slices.Contains(listing.claims, claimID), Condition{api.RuleUnallocatedClaim, api.Subject{Pod: id, Claim: claimID}})
		}
	}
	for key, baseline := range l.raisedFrom {
		conditions.addIf(current.isUsedAbove(key, baseline), Condition{api.RuleCapacityInflated, key.getSubject()})
	}
	return slices.Collect(maps.Keys(conditions))
}
