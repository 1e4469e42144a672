package report

import (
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
	if header.status != silent {
		return !slices.ContainsFunc(header.listCauses(header.reported|header.pending), isUnmatched)
	}
	if t.getRule(header.rule).Name == api.RuleUnallocatedClaim {
		// It is silent because release-in-use reports it.
		release := rules.Find(api.RuleReleaseInUse)
		subject = rules.SelectFields(subject, release.SubjectFields)
		return !isUnmatched(getRuleIndex(release))
	}
	return !isUnmatched(header.rule)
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
