package report

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// UnlistedSubject is the subject of the condition that stands for all conditions of an own rule that the Tracker does not
// store. No object is both a pod and a claim.
var UnlistedSubject = api.Subject{Pod: "*", Claim: "*"}

// EvaluateUnlisted is Evaluate for one check of a condition that the Tracker does not store, so it reports only a violation.
// Its caller keeps the condition of UnlistedSubject active.
func EvaluateUnlisted[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V, before rules.Mask) {
	if !check.Holds(view) || !isViolated(r, check, view, before) {
		return
	}
	if subject := getSubject(check.Rule, view); r.selectStatus(check.Rule, &subject) == announced {
		summarizeViolation(r, check, view, subject, 0)
	}
}

// BeginListing reports that the Tracker stores a condition from now on that was unlisted.
func BeginListing[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V) {
	reportOnset(r, check, view, false)
}

// HasCondition reports whether the condition of rule for subject is stored.
func (t *Tracker) HasCondition(rule *rules.Rule, subject api.Subject) bool {
	return t.find(rules.NewConditionID(rule, subject)) != 0
}

// CountOwnBytes returns the size of the conditions of own rules.
func (t *Tracker) CountOwnBytes() (byteCount int64) {
	for index := len(rules.List()); index < len(t.byRule); index++ {
		byteCount += t.byRule[index].byteCount
	}
	return byteCount
}

// nameEvidence is nameCondition for the subject of evidence. An unlisted condition ends with the group of its rule.
func (t *Tracker) nameEvidence(rule *rules.Rule, subject *api.Subject) api.ConditionKey {
	key := t.nameCondition(rules.NewConditionID(rule, *subject))
	if key == "" && rules.IsOwn(rule.Name) && t.HasCondition(rule, UnlistedSubject) {
		return t.nameGroup(rule)
	}
	return key
}
