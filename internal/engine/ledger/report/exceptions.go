package report

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// matchesException reports whether a condition that is not suppressed is under an exception of each of its causes.
func (t *Tracker) matchesException(record *store.Record[condition]) bool {
	header, settings := &record.Header, t.context.Settings
	if header.status == suppressed || !settings.HasExceptions() {
		return false
	}
	encoded, actor := splitValue(record)
	if header.pending != 0 {
		actor = "" // The stored one is not that of the reported violations.
	}
	subject := decodeSubject(encoded)
	isUnmatched := func(cause ruleIndex) bool {
		return !settings.MatchesException(t.getRule(cause), &subject, actor, t.context.Now)
	}
	if t.getRule(header.rule).Name == api.RuleUnallocatedClaim {
		// Findings list a release-in-use under this rule, whose own condition is then silent.
		release, isReleaseExcepted := t.findRelease(&subject)
		if release != nil && !isReleaseExcepted {
			return false
		}
		if header.status == silent {
			return release != nil
		}
	}
	return !slices.ContainsFunc(header.listCauses(cmp.Or(header.reported|header.pending, ownCause)), isUnmatched)
}

// findRelease returns the release-in-use of the claim that listing names, or nil, and whether an exception matches it.
func (t *Tracker) findRelease(listing *api.Subject) (release *condition, isExcepted bool) {
	rule := rules.Find(api.RuleReleaseInUse)
	handle := t.find(rules.NewConditionID(rule, rules.SelectFields(*listing, rule.SubjectFields)))
	// A transaction that allocates and releases a listed claim leaves a silent condition, without a violation.
	if handle == 0 || t.getCondition(handle).status == silent {
		return nil, false
	}
	record := t.conditions.Get(handle)
	encoded, actor := splitValue(record)
	return &record.Header, t.context.Settings.MatchesException(rule, new(decodeSubject(encoded)), actor, t.context.Now)
}

// standsForRelease reports whether a suppressed condition is also the finding of a reported release-in-use without an exception.
func (t *Tracker) standsForRelease(record *store.Record[condition]) bool {
	if record.Header.status != suppressed || !t.context.Settings.HasExceptions() || t.getRule(record.Header.rule).Name != api.RuleUnallocatedClaim {
		return false
	}
	encoded, _ := splitValue(record)
	release, isExcepted := t.findRelease(new(decodeSubject(encoded)))
	return release != nil && release.status >= announced && !isExcepted
}

// updateReleasedListings follows the events of a batch. The existing findings of a claim get no event at its further release-in-use.
func (t *Tracker) updateReleasedListings(events []*event) {
	if len(events) == 0 || !t.context.Settings.HasExceptions() {
		return
	}
	release, listing := rules.Find(api.RuleReleaseInUse), rules.Find(api.RuleUnallocatedClaim)
	for _, next := range events {
		if next.delta != 0 || next.rule != getRuleIndex(release) {
			continue
		}
		claim := decodeSubject(next.subject)
		t.finder(&Query{Rule: release, Subject: claim, VisitListing: func(subject api.Subject) {
			if handle := t.find(rules.NewConditionID(listing, rules.SelectFields(subject, listing.SubjectFields))); handle != 0 {
				t.updateExcepted(handle)
			}
		}})
	}
}

// updateExceptedListings must follow a review, which can announce or suppress any release-in-use.
func (t *Tracker) updateExceptedListings() {
	for _, handle := range t.listHandles(getRuleIndex(rules.Find(api.RuleUnallocatedClaim))) {
		t.updateExcepted(handle)
	}
}

// updateExceptedOnsets must follow all events of an action, because one condition can depend on another.
func (t *Tracker) updateExceptedOnsets(events []*event) {
	if !t.context.Settings.HasExceptions() {
		return
	}
	for _, applied := range events {
		if handle := t.find(applied.id); handle != 0 && applied.delta > 0 {
			t.updateExcepted(handle)
		}
	}
}

// updateExcepted sets condition.isExcepted and isOverridden. It must follow a change of the condition,
// of the settings or of the exceptions in force.
func (t *Tracker) updateExcepted(handle store.Handle) {
	record := t.conditions.Get(handle)
	t.setExcepted(&record.Header, t.matchesException(record))
	t.setOverridden(&record.Header, t.standsForRelease(record))
}

// clearExcepted takes a condition out of the counts. It must precede its removal, or a change of its status.
func (t *Tracker) clearExcepted(stored *condition) {
	t.setExcepted(stored, false)
	t.setOverridden(stored, false)
}

func (t *Tracker) setOverridden(stored *condition, isOverridden bool) {
	if stored.isOverridden == isOverridden {
		return
	}
	stored.isOverridden, t.totals = isOverridden, nil
	if isOverridden {
		t.byRule[stored.rule].overriddenCount++
	} else {
		t.byRule[stored.rule].overriddenCount--
	}
}

func (t *Tracker) setExcepted(stored *condition, isExcepted bool) {
	if stored.isExcepted == isExcepted {
		return
	}
	stored.isExcepted, t.totals = isExcepted, nil
	if isExcepted {
		t.byRule[stored.rule].exceptedCounts[stored.status]++
	} else {
		t.byRule[stored.rule].exceptedCounts[stored.status]--
	}
}
