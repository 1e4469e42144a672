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
		release := rules.Find(api.RuleReleaseInUse)
		handle := t.find(rules.NewConditionID(release, rules.SelectFields(subject, release.SubjectFields)))
		if handle != 0 && !settings.MatchesException(release, new(decodeSubject(t.getEncodedSubject(handle))), "", t.context.Now) {
			return false
		}
		if header.status == silent {
			return handle != 0
		}
	}
	return !slices.ContainsFunc(header.listCauses(cmp.Or(header.reported|header.pending, ownCause)), isUnmatched)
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

// updateExcepted sets condition.isExcepted. It must follow a change of the condition, of the settings or of the exceptions in force.
func (t *Tracker) updateExcepted(handle store.Handle) {
	record := t.conditions.Get(handle)
	t.setExcepted(&record.Header, t.matchesException(record))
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
