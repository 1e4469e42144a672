package model

import (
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
	case action.KindPutQuota:
		return api.Subject{Tenant: key.Name}
	default:
		return api.Subject{Namespace: key.Name}
	}
}

func isObjectSubject(subject api.Subject) bool { return subject.Pod != "" || subject.Claim != "" }

// recordWrite runs before body is applied. A rightful write clears the mark of a definition, but not of a pod or claim.
func (l *Ledger) recordWrite(body action.Body, isForeign bool) {
	if subject := findWrittenSubject(body); isForeign {
		l.foreignWrites[subject] = true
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
	case subject.Policy != "":
		return l.policies[policyKey{subject.Namespace, subject.Policy}] != nil
	default:
		return subject.Namespace == "" || l.namespaces[subject.Namespace] != nil
	}
}

// updateRememberedConditions runs at the end of an action, after everything is forgotten.
func (l *Ledger) updateRememberedConditions(isSnapshot bool) {
	maps.DeleteFunc(l.foreignWrites, func(subject api.Subject, _ bool) bool {
		return !l.exists(subject) || isSnapshot && !isObjectSubject(subject)
	})
}

func (l *Ledger) listRememberedConditions(current *measurement) []Condition {
	conditions := set[Condition]{}
	for subject := range l.foreignWrites {
		conditions[Condition{api.RuleCrossTenantWrite, subject}] = true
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
