package report

import (
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// causeSet is a set of the rules that can leave one condition, each of which has its own settings. It has ownCause for
// the condition's own rule, and one higher bit for each of sharingRules.
type causeSet uint8

const ownCause causeSet = 1

// sharingRules lists the rules that leave their subject in the condition of another.
var sharingRules = func() (indexes []ruleIndex) {
	for _, rule := range rules.List() {
		if rule.ConditionRule != nil {
			indexes = append(indexes, getRuleIndex(rule))
		}
	}
	if ownCause<<len(indexes) == 0 {
		panic("causeSet has fewer bits than there are rules with a ConditionRule")
	}
	return indexes
}()

// getCauseBit returns ownCause for every rule but sharingRules, so also for a result of Reporter.selectCause.
func getCauseBit(cause ruleIndex) causeSet {
	return ownCause << (slices.Index(sharingRules, cause) + 1)
}

// listCauses returns the rules in causes, with the condition's own first.
func (c *condition) listCauses(causes causeSet) (listed []ruleIndex) {
	if causes&ownCause != 0 {
		listed = append(listed, c.rule)
	}
	for _, cause := range sharingRules {
		if causes&getCauseBit(cause) != 0 {
			listed = append(listed, cause)
		}
	}
	return listed
}

// selectOffCauses returns those of the causes of a condition whose rules are off.
func (t *Tracker) selectOffCauses(header *condition, causes causeSet) (off causeSet) {
	for _, cause := range header.listCauses(causes) {
		if t.context.Settings.IsOff(t.getRule(cause)) {
			off |= getCauseBit(cause)
		}
	}
	return off
}

// addCause applies an onset or a violation of the rule cause with the status added. It reports whether that has become header.cause.
func (t *Tracker) addCause(header *condition, cause ruleIndex, added status) (isNewlyPending bool) {
	header.status = max(header.status, added)
	bit := getCauseBit(cause)
	switch {
	case added >= announced:
		header.reported |= bit
		header.pending &^= bit
		if bit == ownCause || header.pending == 0 {
			header.pending, header.cause = 0, header.rule
		} else if header.cause == cause {
			header.cause = header.listCauses(header.pending)[0]
		}
	case added == suppressed && header.reported&(ownCause|bit) == 0:
		// The own rule outranks the others, and any rule outranks another that is off.
		isNewlyPending = header.pending == 0 ||
			header.cause != cause && header.cause != header.rule && (cause == header.rule || t.context.Settings.IsOff(t.getRule(header.cause)))
		header.pending |= bit
		if isNewlyPending {
			header.cause = cause
		}
	}
	return isNewlyPending
}

// recordCause is addCause for a stored condition. It reports whether that has changed.
func (t *Tracker) recordCause(handle store.Handle, cause ruleIndex, added status, subject, actor string) bool {
	before := *t.getCondition(handle)
	header := before
	subjectBefore, actorBefore := splitValue(t.conditions.Get(handle))
	switch isNewlyPending := t.addCause(&header, cause, added); {
	case isNewlyPending || before.status == silent:
	case header.pending != 0:
		actor = actorBefore
	case actor != actorBefore || before.pending != 0 && before.reported != 0:
		actor = ""
	}
	if added < announced && before.reported != 0 && t.getRule(header.rule).Name == api.RuleReleaseInUse {
		subject = subjectBefore // An exception must match the reported release, whose claim may have been in another namespace.
	}
	if header == before && actor == actorBefore && (subject == subjectBefore || added < announced) {
		return false
	}
	t.update(handle, header, subject, actor)
	return true
}

func (t *Tracker) newCondition(rule, cause ruleIndex, initial status, recordCount int32) condition {
	header := condition{rule: rule, cause: rule, recordCount: recordCount}
	t.addCause(&header, cause, initial)
	return header
}
