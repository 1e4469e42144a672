// Package report turns what the stages of a ledger observe into alerts and conditions.
//
// Each worker has a Reporter, which evaluates rules and collects the results of a batch. The ledger's one Tracker then
// merges them in version order. No result depends on how the subjects were spread over the workers.
package report

import (
	"slices"
	"unsafe"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Reporter collects the results of one worker.
type Reporter struct {
	// Context is nil between batches.
	*batch.Context
	// ActionIndex is the current action. Only StartAction changes it.
	ActionIndex uint32
	// summaries is in version order. Those from firstOpenSummary on belong to the current action.
	summaries        []*summary
	firstOpenSummary int
	// counted holds the violations of the current action, because several records can have one subject.
	counted map[countedViolation]struct{}
	// events is in version order, and subjects holds the newest of their encoded subjects.
	events   []event
	subjects []byte
	// adoptions lists the actions that adopted a namespace.
	adoptions []uint32
	// unchecked lists the actions for which a rule could not be evaluated, or is uncertain. It can repeat one.
	unchecked []uint32
	// exceptionCount is the number of violations that matched an exception.
	exceptionCount int
}

type countedViolation struct {
	rule ruleIndex
	id   rules.ConditionID
}

// ruleIndex is rules.Rule.GetIndex in a record without pointers.
type ruleIndex uint16

func getRuleIndex(rule *rules.Rule) ruleIndex { return ruleIndex(rule.GetIndex()) }

// event tells the Tracker about one condition.
type event struct {
	id          rules.ConditionID
	actionIndex uint32
	// rule is that of the condition, and cause the one whose settings decide whether it is announced.
	rule, cause ruleIndex
	// delta is 1 if a record entered the condition, -1 if one left it, and 0 for a violation.
	delta  int8
	status status
	// uncertainty with rules.LeaveUnchecked makes a violation count as an onset.
	uncertainty rules.Uncertainty
	// subject is encoded, and valid until the Reporter is reset. It is empty if delta is -1.
	subject string
}

// StartAction makes the action at index the current one. The previous one must not be evaluated any further.
func (r *Reporter) StartAction(index uint32) {
	r.ActionIndex = index
	if r.firstOpenSummary != len(r.summaries) {
		r.firstOpenSummary = len(r.summaries)
		store.Empty(&r.counted)
	}
}

// maxBatchEvents is the number of events from which a batch should end. They take about 100 bytes each.
const maxBatchEvents = 1 << 16

// IsFull reports whether the results should be merged before a further action starts.
func (r *Reporter) IsFull() bool { return len(r.events) >= maxBatchEvents }

// GetAction returns the current action.
func (r *Reporter) GetAction() *action.Action { return r.Actions[r.ActionIndex] }

// GetCurrentStamp returns the stamp of the current action.
func (r *Reporter) GetCurrentStamp() batch.Stamp { return r.GetStamp(r.ActionIndex) }

// MarkAdoption records that the current action adopts a namespace.
func (r *Reporter) MarkAdoption() { r.adoptions = append(r.adoptions, r.ActionIndex) }

// IsAdoption reports whether MarkAdoption has been called for the current action.
func (r *Reporter) IsAdoption() bool { return isLast(r.adoptions, r.ActionIndex) }

func isLast(indexes []uint32, index uint32) bool {
	return len(indexes) > 0 && indexes[len(indexes)-1] == index
}

// MarkUnchecked records that rule could not be evaluated for the subject of view. The current action is then not safe,
// unless a violation would have been left out of its verdict.
func (r *Reporter) MarkUnchecked(rule *rules.Rule, view rules.View) {
	if len(r.Actions) == 0 || isLast(r.unchecked, r.ActionIndex) {
		return
	}
	if !r.IsExcused(rule, view) {
		r.unchecked = append(r.unchecked, r.ActionIndex)
	}
}

// IsExcused reports whether the settings keep a violation of rule by the subject of view out of the current action's verdict.
func (r *Reporter) IsExcused(rule *rules.Rule, view rules.View) bool {
	subject := getSubject(rule, view)
	return r.selectStatus(rule, &subject) != announced
}

// CountExceptions returns a number that rises with each violation that matches an exception.
func (r *Reporter) CountExceptions() int { return r.exceptionCount }

// reset drops the results of the batch.
func (r *Reporter) reset() {
	r.ActionIndex = 0
	if len(r.events)+len(r.summaries)+len(r.adoptions)+len(r.unchecked) == 0 {
		return
	}
	for _, merged := range r.summaries {
		merged.release()
	}
	clear(r.summaries)
	store.Truncate(&r.summaries)
	store.Truncate(&r.events)
	store.Truncate(&r.subjects)
	store.Truncate(&r.adoptions)
	store.Truncate(&r.unchecked)
	store.Empty(&r.counted)
	r.firstOpenSummary = 0
}

// Evaluate evaluates checks on a subject, and updates the mask that its stage keeps for it. The stage calls it at the
// end of each action that may have changed the result of a check. Several records may have the same subject, if one
// worker serves them all: the condition then lasts until the last of them leaves it.
func Evaluate[V rules.View](r *Reporter, checks rules.Checks[V], view V, mask *rules.Mask) {
	before := *mask
	switch r.Purpose {
	case batch.Restore:
		return
	case batch.Rebuild:
		before = 0
	}
	var after, blamed rules.Mask
	for index := range checks {
		check := &checks[index]
		holds := check.Holds != nil && check.Holds(view)
		if holds {
			after |= check.Bit
		}
		if (holds || check.Occurs != nil) && isViolated(r, check, view, before) {
			blamed |= reportViolation(r, checks, check, view)
		}
	}
	*mask = after
	if after == before {
		return
	}
	Remove(r, checks, view, before&^after)
	for index := range checks {
		if check := &checks[index]; check.Bit&after&^before != 0 {
			reportOnset(r, check, view, check.Bit&blamed != 0)
		}
	}
}

// Remove ends the conditions in mask. A stage calls it when it removes a subject, while view can still identify it.
func Remove[V rules.View](r *Reporter, checks rules.Checks[V], view V, mask rules.Mask) {
	for index := 0; mask != 0 && index < len(checks); index++ {
		if check := &checks[index]; check.Bit&mask != 0 {
			id := rules.NewConditionID(check.Rule, getSubject(check.Rule, view))
			r.events = append(r.events, event{id: id, actionIndex: r.ActionIndex, rule: getRuleIndex(check.Rule), delta: -1})
		}
	}
}

func getSubject(rule *rules.Rule, view rules.View) api.Subject {
	return rules.SelectFields(view.GetSubject(), rule.SubjectFields)
}

// isViolated requires that the check has Occurs, or that its condition holds.
func isViolated[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V, before rules.Mask) bool {
	switch isSnapshot := r.Purpose == batch.Snapshot; {
	case r.Purpose != batch.Actions && !isSnapshot, check.Rule.Kind == rules.FindingOnly:
		return false
	case isSnapshot && (check.InSnapshots == rules.SnapshotNever || check.InSnapshots == rules.SnapshotIfGated && !r.Settings.Has(feature.SnapshotRules)):
		return false
	case isSnapshot && check.InSnapshots == rules.SnapshotIfNew && before&check.Bit == 0 && isNewInSnapshot(r, check, view):
		return true
	case isSnapshot && check.InSnapshots == rules.SnapshotIfNew && !r.Settings.Has(feature.SnapshotRules):
		return false
	case check.Occurs != nil:
		return check.Occurs(view)
	case check.IsCaused != nil:
		return check.IsCaused(view)
	default:
		return before&check.Bit == 0
	}
}

func isNewInSnapshot[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V) bool {
	if check.Holds == nil || !check.Holds(view) || check.IsExpected != nil && check.IsExpected(view) {
		return false
	}
	if check.SnapshotFields == nil || r.Settings.Has(feature.SnapshotRules) {
		return true
	}
	_, wasActive := r.SnapshotSubjects[rules.NewConditionID(check.Rule, rules.SelectFields(view.GetSubject(), check.SnapshotFields))]
	return !wasActive
}

// reportViolation returns the bit of the condition that the violation accounts for.
func reportViolation[V rules.View](r *Reporter, checks rules.Checks[V], check *rules.BoundCheck[V], view V) rules.Mask {
	subject := getSubject(check.Rule, view)
	conditionRule := check.Rule.GetConditionRule(&subject)
	cause := r.selectCause(check.Rule, view)
	added := event{id: rules.NewConditionID(conditionRule, subject), rule: getRuleIndex(conditionRule), cause: getRuleIndex(cause)}
	added.status, added.uncertainty = r.selectStatus(cause, &subject), findUncertainty(r, check, view)
	r.addEvent(added, &subject)
	condition := checks.FindCondition(conditionRule)

	violation := countedViolation{added.cause, added.id}
	switch _, isCounted := r.counted[violation]; {
	case added.status != announced:
	case added.uncertainty.GetHandling() == rules.LeaveUnchecked:
		r.unchecked = append(r.unchecked, r.ActionIndex)
		if condition != nil && condition.Holds(view) {
			summarizeOnset(r, condition, view, added.uncertainty)
		}
	case !isCounted:
		store.Put(&r.counted, violation, struct{}{})
		summarizeViolation(r, check, view, subject, added.uncertainty)
	}
	if condition != nil {
		return condition.Bit
	}
	return 0
}

// summarizeViolation adds subject to the alert of the current action.
func summarizeViolation[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V, subject api.Subject, uncertainty rules.Uncertainty) {
	if evidence := r.ensureSummary(check.Rule, violationSummary).addSubject(subject, view); evidence != nil {
		describe := check.DescribeViolation
		if describe == nil {
			describe = check.Describe
		}
		describe(view, evidence)
		evidence.Uncertainty = uncertainty.Describe()
		r.finishViolation(evidence)
	}
}

// reportOnset reports that a subject entered the condition of check. isBlamed says that a violation accounts for it.
func reportOnset[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V, isBlamed bool) {
	subject, index := getSubject(check.Rule, view), getRuleIndex(check.Rule)
	added := event{id: rules.NewConditionID(check.Rule, subject), rule: index, cause: index, delta: 1}
	if !isBlamed {
		added.uncertainty = findUncertainty(r, check, view)
	}
	handling := added.uncertainty.GetHandling()
	switch {
	case isBlamed || check.Rule.Kind == rules.FindingOnly || handling == rules.MarkOnly && check.IsExpected != nil && check.IsExpected(view):
		added.status = silent
	case r.Purpose == batch.Rescan || r.Purpose == batch.Rebuild:
		added.status = suppressed // until the Tracker's review
	default:
		cause := r.selectCause(check.Rule, view)
		added.cause, added.status = getRuleIndex(cause), r.selectStatus(cause, &subject)
	}
	r.addEvent(added, &subject)
	if added.status != announced {
		return
	}
	if handling == rules.LeaveUnchecked {
		r.unchecked = append(r.unchecked, r.ActionIndex)
	}
	summarizeOnset(r, check, view, added.uncertainty)
}

// summarizeOnset adds the subject of view to the activations of the current action, unless its condition was announced before.
func summarizeOnset[V rules.View](r *Reporter, check *rules.BoundCheck[V], view V, uncertainty rules.Uncertainty) {
	if evidence := r.ensureSummary(check.Rule, selectOnsetKind(uncertainty)).addSubject(getSubject(check.Rule, view), view); evidence != nil {
		check.Describe(view, evidence)
		evidence.Uncertainty = uncertainty.Describe()
		finishCondition(evidence)
	}
}

// selectCause returns the rule whose settings decide whether rule is reported for view. A takeover of nothing but claims that may be
// stale waits for the coverage of devices.
func (r *Reporter) selectCause(rule *rules.Rule, view rules.View) *rules.Rule {
	if r.Settings.AreDevicesStale() && rule.Name == api.RuleNamespaceTakeover {
		if podCount, _ := view.(rules.NamespaceView).CountObjects(); podCount == 0 {
			return rules.Find(api.RuleDeviceConflict)
		}
	}
	return rule
}

func (r *Reporter) selectStatus(rule *rules.Rule, subject *api.Subject) status {
	if !r.Settings.IsEvaluated(rule) || r.Settings.IsStalePool(rule, subject) {
		return suppressed
	}
	if r.Settings.MatchesException(rule, subject, r.GetAction().Actor, r.Now) {
		r.exceptionCount++
		return suppressed
	}
	return announced
}

func (r *Reporter) addEvent(added event, subject *api.Subject) {
	added.actionIndex = r.ActionIndex
	// A snapshot can have millions of events, and each growth of a single buffer would copy all their subjects.
	const chunkBytes = 1 << 20
	if len(r.subjects) >= chunkBytes {
		r.subjects = make([]byte, 0, chunkBytes+chunkBytes/64)
	}
	start := len(r.subjects)
	r.subjects = appendSubject(r.subjects, subject)
	added.subject = unsafe.String(unsafe.SliceData(r.subjects[start:]), len(r.subjects)-start)
	// A violation and its onset have the same subject.
	if last := len(r.events) - 1; last >= 0 && r.events[last].subject == added.subject {
		added.subject, r.subjects = r.events[last].subject, r.subjects[:start]
	}
	r.events = append(r.events, added)
}

func (r *Reporter) ensureSummary(rule *rules.Rule, kind summaryKind) *summary {
	open := r.summaries[r.firstOpenSummary:]
	if index := slices.IndexFunc(open, func(s *summary) bool { return s.rule == rule && s.kind == kind }); index >= 0 {
		return open[index]
	}
	added := summaryPool.Get().(*summary)
	added.actionIndex, added.rule, added.kind = r.ActionIndex, rule, kind
	r.summaries = append(r.summaries, added)
	return added
}

func (r *Reporter) finishViolation(evidence *api.Evidence) {
	if r.Purpose == batch.Snapshot {
		evidence.Change = "sent a snapshot with this state"
	} else if evidence.Change == "" {
		evidence.Change = describeBody(r.GetAction().Body)
	}
	collectTenants(evidence)
}
