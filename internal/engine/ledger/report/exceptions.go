package report

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// matchesException reports whether a condition that is not suppressed is under an exception of its own rule, or under
// one of each of its causes.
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
	causes := header.reported | header.pending
	return !isUnmatched(header.rule) || causes > ownCause && !slices.ContainsFunc(header.listCauses(causes), isUnmatched)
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
