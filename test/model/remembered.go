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

// updateReleasedClaims follows each change of a pod or claim. released lists the live claims that it removed.
func (l *Ledger) updateReleasedClaims(released ...string) {
	wasReleased := l.isReleasedInUse
	l.isReleasedInUse = set[string]{}
	if len(wasReleased)+len(released) == 0 {
		return
	}
	for _, listing := range l.pods {
		for _, claimID := range listing.claims {
			l.isReleasedInUse.addIf(l.claims[claimID] == nil && (wasReleased[claimID] || slices.Contains(released, claimID)), claimID)
		}
	}
}

func (l *Ledger) releaseClaim(id string) {
	if l.claims[id] != nil {
		delete(l.claims, id)
		l.updateReleasedClaims(id)
	}
}

// updateRememberedConditions runs at the end of an action, after everything is forgotten and before the baselines move.
func (l *Ledger) updateRememberedConditions(before, after *measurement, isSnapshot bool) {
	maps.DeleteFunc(l.foreignWrites, func(subject api.Subject, _ bool) bool {
		return !l.exists(subject) || isSnapshot && !isObjectSubject(subject)
	})
	for key, limit := range after.limits {
		formerLimit, baseline := before.limits[key], l.baselines[key]
		if _, hasBaseline := l.baselines[key]; hasBaseline && key.isInPool() && limit > max(formerLimit, baseline) {
			l.raisedFrom[key] = baseline
		}
	}
	maps.DeleteFunc(l.raisedFrom, func(key counterKey, baseline int64) bool {
		return !after.isUsedAbove(key, 0) || after.limits[key] <= baseline
	})
}

func (l *Ledger) listRememberedConditions(current *measurement) []Condition {
	conditions := set[Condition]{}
	for subject := range l.foreignWrites {
		conditions[Condition{api.RuleCrossTenantWrite, subject}] = true
	}
	for claimID := range l.isReleasedInUse {
		conditions[Condition{api.RuleReleaseInUse, api.Subject{Claim: claimID}}] = true
	}
	for key, baseline := range l.raisedFrom {
		conditions.addIf(current.isUsedAbove(key, baseline), Condition{api.RuleCapacityInflated, key.getSubject()})
	}
	return slices.Collect(maps.Keys(conditions))
}
