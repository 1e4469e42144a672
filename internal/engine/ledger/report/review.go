package report

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// StartRebuild prepares for a batch.Rebuild, whose onsets count the records of each condition anew.
func (t *Tracker) StartRebuild() {
	for _, record := range t.conditions.All() {
		record.Header.recordCount = 0
	}
}

// Review brings the conditions in line with the settings and the clock, after one of them changed or after a rescan.
// It announces those that are no longer suppressed, and ends those that a Rebuild did not find. Once every rule that has
// reported a condition is off, it is reported as cleared, and is suppressed from then on. version is that of the last action.
func (t *Tracker) Review(cause Cause, version int64, output *Output) {
	current := step{Tracker: t, output: output, version: version}
	t.suppressSilentConditions()
	var pending []store.Handle
	for handle, record := range t.conditions.All() {
		t.updateExcepted(handle)
		switch header := &record.Header; {
		case t.hasEnded(header):
			current.endCondition(handle)
		case header.pending != 0 || t.selectOffCauses(header, header.reported) != 0:
			pending = append(pending, handle)
		}
	}
	// Changing a status adds a record, so the arena is scanned first.
	summaries := make([]*summary, len(t.byRule))
	for _, handle := range pending {
		header, id := *t.getCondition(handle), t.getID(handle)
		current.suppressOffCauses(handle)
		handle = t.find(id)
		if header.pending != 0 && !t.isSuppressed(handle) {
			if summaries[header.rule] == nil {
				summaries[header.rule] = &summary{rule: t.getRule(header.rule)}
			}
			t.announce(handle, summaries[header.rule])
		}
	}
	t.updateExceptedListings()
	current.finishClearing()
	var onsets []*summary
	for _, rule := range t.context.Rules.List() {
		if onset := summaries[rule.GetIndex()]; onset != nil {
			onsets = append(onsets, onset)
		}
	}
	current.addActivation(cause, onsets)
	t.reclaim()
}

// suppressOffCauses turns the reports of the rules that are off into suppressed violations.
func (s *step) suppressOffCauses(handle store.Handle) {
	header := *s.getCondition(handle)
	off := s.selectOffCauses(&header, header.reported)
	if off == 0 {
		return
	}
	header.reported &^= off
	if header.reported == 0 {
		if header.status == named {
			s.cleared = append(s.cleared, s.getID(handle).FormatKey())
		}
		header.status = suppressed
	}
	subject, actor := splitValue(s.conditions.Get(handle))
	for _, cause := range header.listCauses(off) {
		if s.addCause(&header, cause, suppressed) {
			actor = ""
		}
	}
	s.update(handle, header, subject, actor)
}

// isSuppressed reports whether the settings of its own rule, or of the violated one, still hold back a condition.
func (t *Tracker) isSuppressed(handle store.Handle) bool {
	record, settings := t.conditions.Get(handle), t.context.Settings
	rule, cause := t.getRule(record.Header.rule), t.getRule(record.Header.cause)
	for _, other := range record.Header.listCauses(record.Header.pending &^ ownCause) {
		if settings.IsOff(cause) {
			cause = t.getRule(other)
		}
	}
	if !settings.IsEvaluated(rule) || !settings.IsEvaluated(cause) {
		return true
	}
	encoded, actor := splitValue(record)
	subject := decodeSubject(encoded)
	if settings.IsStalePool(rule, &subject) || settings.IsStalePool(cause, &subject) {
		return true
	}
	return settings.MatchesException(cause, &subject, actor, t.context.Now) || settings.MatchesException(rule, &subject, actor, t.context.Now)
}

func (t *Tracker) announce(handle store.Handle, onsets *summary) {
	t.finder(&Query{Rule: onsets.rule, Subject: decodeSubject(t.getEncodedSubject(handle)), onsets: onsets, uncertainty: t.getCondition(handle).uncertainty})
	subject, actor := splitValue(t.conditions.Get(handle))
	t.recordCause(handle, t.getCondition(handle).rule, announced, subject, actor)
}

// AnnounceAll makes every condition of a rule that is not off count as reported, whatever its history. The first of each
// rule are named, and so is its group.
func (t *Tracker) AnnounceAll() {
	for _, rule := range t.context.Rules.List() {
		for rank, handle := range t.listHandles(getRuleIndex(rule)) {
			switch {
			case rule.Kind == rules.FindingOnly:
			case t.context.Settings.IsOff(rule):
				t.resetStatus(handle, suppressed)
			case rank < MaxNamedConditions:
				t.resetStatus(handle, named)
			default:
				t.resetStatus(handle, announced)
			}
		}
		t.nameGroup(rule)
	}
	t.reclaim()
}

// SuppressExceptedCondition suppresses the condition with key, and returns true, if an exception of its own rule
// matches its subject for every actor.
func (t *Tracker) SuppressExceptedCondition(key api.ConditionKey) bool {
	id, _ := rules.ParseConditionKey(key)
	handle := t.find(id)
	if handle == 0 || t.getCondition(handle).status < announced {
		return false
	}
	subject := decodeSubject(t.getEncodedSubject(handle))
	if !t.context.Settings.MatchesException(t.getRule(t.getCondition(handle).rule), &subject, "", t.context.Now) {
		return false
	}
	t.resetStatus(handle, suppressed)
	t.reclaim()
	return true
}
