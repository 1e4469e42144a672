package report

import (
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// findUncertainty requires that the action violates check, or that the condition of check begins.
func findUncertainty[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V) (found rules.Uncertainty) {
	if !r.Settings.Has(feature.UncertainVerdicts) {
		return 0
	}
	if check.FindUncertainty != nil {
		found = check.FindUncertainty(view)
	}
	if found == 0 && r.Purpose == batch.Snapshot {
		return check.SnapshotUncertainty
	}
	return found
}

// selectOnsetKind returns the kind of the summary of a condition that is announced without an alert.
func selectOnsetKind(uncertainty rules.Uncertainty) summaryKind {
	if uncertainty.GetHandling() == rules.MarkOnly {
		return onsetSummary
	}
	return uncertainSummary
}

// updateUncertainty applies an event to the uncertainty of an active condition, before its status rises. A condition is
// uncertain only while every event that accounts for it is. It returns the handle of the condition, which can change.
func (t *Tracker) updateUncertainty(handle store.Handle, next *event) store.Handle {
	header := *t.getCondition(handle)
	isAccountedFor := header.status != silent
	if next.status == silent || header.uncertainty == next.uncertainty || isAccountedFor && next.uncertainty != 0 {
		return handle
	}
	t.setUncertainty(handle, header, next.uncertainty)
	return t.find(next.id)
}

func (t *Tracker) setUncertainty(handle store.Handle, header condition, uncertainty rules.Uncertainty) {
	header.uncertainty = uncertainty
	subject, actor := splitValue(t.conditions.Get(handle))
	t.update(handle, header, subject, actor)
}

// suppressSilentConditions makes the next review announce the conditions that an earlier feature version left without a page.
func (t *Tracker) suppressSilentConditions() {
	if !t.context.Settings.Has(feature.UncertainVerdicts) {
		return
	}
	for _, rule := range t.context.Rules.List() {
		if rule.SilentUncertainty == 0 || t.byRule[rule.GetIndex()].statusCounts[silent] == 0 {
			continue
		}
		for _, handle := range t.listHandles(getRuleIndex(rule)) {
			if header := t.getCondition(handle); header.status == silent {
				t.setUncertainty(handle, t.newCondition(header.rule, header.rule, suppressed, header.recordCount), rule.SilentUncertainty)
			}
		}
	}
}

// ReadUncertainty restores a format.TagUncertainty record, which follows the records of its condition.
func (t *Tracker) ReadUncertainty(r *format.Reader) {
	rule := t.readRule(r)
	encoded, reason := r.ReadLongString(), r.ReadString()
	if rule == nil || r.GetError() != nil {
		return
	}
	handle, uncertainty := t.find(rules.NewConditionID(rule, decodeSubject(encoded))), rules.FindUncertainty(reason)
	if handle == 0 || uncertainty == 0 {
		r.Fail("the uncertainty %q is unknown, or follows no condition of rule %s", reason, rule.Name)
		return
	}
	t.setUncertainty(handle, *t.getCondition(handle), uncertainty)
}
