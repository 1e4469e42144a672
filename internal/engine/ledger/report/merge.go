package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Header is what the Tracker needs to know of its ledger to fill an Output.
type Header struct {
	Cluster string
	// Version is that of the last action before the batch.
	Version int64
	// IsAttached reports that the ledger has applied an action, in this epoch or an earlier one.
	IsAttached bool
}

// step merges the results of one action, or of one rescan or review.
type step struct {
	*Tracker
	output  *Output
	version int64
	time    time.Time
	actor   string
	// cleared collects the keys for Output.Cleared.
	cleared []api.ConditionKey
	// revealed holds the conditions that the step announced without a violation, with the event that did so.
	revealed map[rules.ConditionID]*event
	// tenantLists is shared by the steps of a batch. It can be nil.
	tenantLists tenantLists
}

// Merge appends the results of the batch to output, and resets the reporters.
func (t *Tracker) Merge(reporters []*Reporter, header Header, output *Output) {
	// Most batches have few results, whose lists stay on the stack.
	events, summaries := make([]*event, 0, 32), make([]*summary, 0, 16)
	var adoptions, unchecked []uint32
	for _, reporter := range reporters {
		for index := range reporter.events {
			events = append(events, &reporter.events[index])
		}
		summaries = append(summaries, reporter.summaries...)
		adoptions = append(adoptions, reporter.adoptions...)
		unchecked = append(unchecked, reporter.unchecked...)
	}
	if len(events) > 0 {
		defer t.reclaim()
	}
	// Within an action, onsets come first and ends last. So a condition that passes from one record to another, even
	// in another shard, does not end.
	slices.SortStableFunc(events, func(a, b *event) int {
		return cmp.Or(cmp.Compare(a.actionIndex, b.actionIndex), cmp.Compare(b.delta, a.delta))
	})
	slices.SortFunc(summaries, compareSummaries)
	output.Alerts = slices.Grow(output.Alerts, countAlerts(summaries))
	batchEvents := events
	var sharedTenants tenantLists
	if len(summaries) > 1 {
		sharedTenants = tenantLists{}
	}
	for len(events)+len(summaries) > 0 {
		actionIndex := findNextAction(events, summaries)
		current := t.startStep(actionIndex, header, output)
		current.tenantLists = sharedTenants
		applied := takePrefix(&events, func(e *event) bool { return e.actionIndex == actionIndex })
		for _, next := range applied {
			current.applyEvent(next)
		}
		t.updateExceptedOnsets(applied)
		current.finishClearing()
		takeSummaries := func(kind summaryKind) []*summary {
			return mergeSummaries(takePrefix(&summaries, func(s *summary) bool { return s.actionIndex == actionIndex && s.kind == kind }))
		}
		if violations := takeSummaries(violationSummary); len(violations) > 0 {
			current.addAlert(t.context.Actions[actionIndex], header, violations)
		}
		_, isAdoption := slices.BinarySearch(adoptions, actionIndex)
		current.addActivation(t.selectCause(isAdoption), current.selectRevealed(takeSummaries(onsetSummary)))
		current.addActivation(CauseUncertainty, current.selectRevealed(takeSummaries(uncertainSummary)))
	}
	t.updateReleasedListings(batchEvents)
	if t.isActionUnchecked {
		unchecked, t.isActionUnchecked = append(unchecked, 0), false
	}
	t.appendUnchecked(unchecked, header, output)
	for _, reporter := range reporters {
		reporter.reset()
	}
}

// findNextAction returns the lowest action index of both sorted lists. The violation of an unlisted condition has no event.
func findNextAction(events []*event, summaries []*summary) uint32 {
	if len(events) == 0 || len(summaries) > 0 && summaries[0].actionIndex < events[0].actionIndex {
		return summaries[0].actionIndex
	}
	return events[0].actionIndex
}

// countAlerts returns the number of actions that have a violation among the sorted summaries.
func countAlerts(sorted []*summary) (count int) {
	for index, current := range sorted {
		if current.kind == violationSummary && (index == 0 || sorted[index-1].actionIndex != current.actionIndex) {
			count++
		}
	}
	return count
}

// MarkActionUnchecked makes the only action of the current batch unchecked, unless it has an alert.
func (t *Tracker) MarkActionUnchecked() { t.isActionUnchecked = true }

// appendUnchecked adds those of the actions that have no alert.
func (t *Tracker) appendUnchecked(actionIndexes []uint32, header Header, output *Output) {
	slices.Sort(actionIndexes)
	for _, index := range slices.Compact(actionIndexes) {
		version := t.context.Actions[index].Version
		if _, hasAlert := slices.BinarySearchFunc(output.Alerts, version, compareAlertVersion); !hasAlert {
			output.Unchecked = append(output.Unchecked, version)
		} else if t.ReportUncheckedAlert != nil {
			t.ReportUncheckedAlert(header.Cluster, version)
		}
	}
}

func compareAlertVersion(alert api.Alert, version int64) int {
	return cmp.Compare(alert.Version, version)
}

// takePrefix removes and returns the leading elements for which isTaken is true.
func takePrefix[E any](elements *[]E, isTaken func(E) bool) []E {
	count := 0
	for count < len(*elements) && isTaken((*elements)[count]) {
		count++
	}
	prefix := (*elements)[:count]
	*elements = (*elements)[count:]
	return prefix
}

// mergeSummaries returns one summary for each rule of the sorted ones.
func mergeSummaries(sorted []*summary) []*summary {
	merged := sorted[:0]
	for _, next := range sorted {
		if len(merged) > 0 && merged[len(merged)-1].rule == next.rule {
			merged[len(merged)-1].merge(next)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (t *Tracker) startStep(actionIndex uint32, header Header, output *Output) step {
	started := step{Tracker: t, output: output, version: header.Version}
	if len(t.context.Actions) > 0 {
		source := t.context.Actions[actionIndex]
		started.version = source.Version
		started.actor = source.Actor
		if source.Time != 0 {
			started.time = time.Unix(0, source.Time).UTC()
		}
	}
	return started
}

func (t *Tracker) selectCause(isAdoption bool) Cause {
	switch {
	case t.context.Purpose == batch.Snapshot:
		return CauseSnapshot
	case isAdoption:
		return CauseAdoption
	default:
		return CauseAction
	}
}

func (s *step) applyEvent(next *event) {
	handle := s.find(next.id)
	switch {
	case next.delta < 0:
		invariants.Assert(handle != 0 && s.getCondition(handle).recordCount > 0, "a condition ends that is not active")
		s.getCondition(handle).recordCount--
		if s.hasEnded(s.getCondition(handle)) {
			s.endCondition(handle)
		}
	case handle != 0:
		s.getCondition(handle).recordCount += int32(next.delta)
		s.raiseStatus(handle, next)
	case next.delta > 0:
		header := s.newCondition(next.rule, next.cause, next.status, 1)
		header.uncertainty = next.uncertainty
		s.insert(next.id, header, next.subject, s.actor)
		if next.status == announced {
			store.Put(&s.revealed, next.id, next)
		}
	}
}

// raiseStatus applies an event to a condition that is active already.
func (s *step) raiseStatus(handle store.Handle, next *event) {
	isViolation := next.delta == 0 && next.uncertainty.GetHandling() != rules.LeaveUnchecked
	if isViolation && next.status == announced {
		delete(s.revealed, next.id)
	}
	// A stored condition keeps its status when a Rebuild finds it again.
	if s.context.Purpose == batch.Rebuild {
		return
	}
	if handle = s.updateUncertainty(handle, next); !isViolation && next.status <= s.getCondition(handle).status {
		return
	}
	if !isViolation && next.status == announced {
		store.Put(&s.revealed, next.id, next)
	}
	s.recordCause(handle, next.cause, next.status, next.subject, s.actor)
}

func (s *step) endCondition(handle store.Handle) {
	id := s.getID(handle)
	if s.getCondition(handle).status == named {
		s.cleared = append(s.cleared, id.FormatKey())
	}
	delete(s.revealed, id)
	s.remove(handle)
}

// finishClearing ends the groups without an announced condition, and appends all cleared keys to the output.
func (s *step) finishClearing() {
	for _, index := range s.usedRules {
		if conditions := &s.byRule[index]; conditions.isGroupNamed && conditions.countAnnounced() == 0 {
			conditions.isGroupNamed = false
			s.cleared = append(s.cleared, getGroupID(s.getRule(index)).FormatKey())
		}
	}
	slices.Sort(s.cleared)
	for _, key := range s.cleared {
		s.output.Cleared = append(s.output.Cleared, Cleared{Version: s.version, Time: s.time, Key: key})
	}
}

// selectRevealed reduces summaries of onsets to the conditions that were not announced before.
func (s *step) selectRevealed(summaries []*summary) []*summary {
	if len(summaries) == 0 {
		return nil
	}
	counts := map[ruleIndex]int{}
	kind := summaries[0].kind
	for _, onset := range s.revealed {
		if selectOnsetKind(onset.uncertainty) == kind {
			counts[onset.rule]++
		}
	}
	for _, current := range summaries {
		current.counts = []conditionCount{{current.rule, counts[getRuleIndex(current.rule)]}}
		for index := len(current.evidence) - 1; index >= 0; index-- {
			if onset := s.revealed[rules.NewConditionID(current.rule, current.evidence[index].Subject)]; onset == nil || selectOnsetKind(onset.uncertainty) != kind {
				current.removeEvidence(index, !s.context.Settings.Has(feature.BreachTenants))
			}
		}
	}
	return slices.DeleteFunc(summaries, func(current *summary) bool { return current.counts[0].count == 0 })
}

// combineSummaries names the conditions of summaries. It returns them as the fields that an Activation shares with an
// alert, and the summary of the first of the most severe.
func (s *step) combineSummaries(summaries []*summary) (combined Activation, text string) {
	summaryIndex, hasBreachTenants := -1, s.context.Settings.Has(feature.BreachTenants)
	// A storm's alerts have one breach each, and would only repeat their own list of tenants.
	isOneBreach := len(summaries) == 1 && summaries[0].countSubjects() == len(summaries[0].evidence) && rules.IsOneBreach(summaries[0].evidence)
	var tenants *tenantBuffer
	evidenceCount := 0
	for _, current := range summaries {
		evidenceCount += len(current.evidence)
	}
	combined.Evidence = slices.Grow(combined.Evidence, evidenceCount)
	for _, current := range summaries {
		severity := s.context.Settings.GetSeverity(current.rule)
		if combined.Severity == "" || severity == api.SeverityCritical && combined.Severity != severity {
			combined.Severity = severity
			if len(current.evidence) > 0 {
				summaryIndex = len(combined.Evidence)
			}
		}
		for index := range current.evidence {
			evidence := &current.evidence[index]
			evidence.Condition = s.nameEvidence(current.rule, &evidence.Subject)
			current.addCount(current.rule.GetConditionRule(&evidence.Subject), -1)
			affected := current.evidenceTenants[index]
			if affected.names = append(affected.names, evidence.Tenants...); hasBreachTenants && !isOneBreach {
				evidence.Tenants = affected.listDetached(s.tenantLists, "evidence "+evidence.Condition)
			}
			moveTenants(&tenants, &current.evidenceTenants[index])
		}
		combined.Evidence = append(combined.Evidence, current.evidence...)
		slices.SortFunc(current.counts, func(a, b conditionCount) int { return cmp.Compare(a.rule.Name, b.rule.Name) })
		omittedOffset := len(combined.OmittedEvidence)
		for _, omitted := range current.counts {
			if omitted.count <= 0 {
				continue
			}
			item := api.OmittedEvidence{Rule: current.rule.Name, Count: omitted.count, Condition: s.nameGroup(omitted.rule), Nodes: current.listOmittedNodes()}
			if hasBreachTenants {
				item.Tenants = current.omittedTenants.listDetached(nil, "")
				item.AffectsNoTenant = len(item.Tenants) == 0
			}
			combined.OmittedEvidence = append(combined.OmittedEvidence, item)
		}
		if !hasBreachTenants || len(combined.OmittedEvidence) > omittedOffset {
			moveTenants(&tenants, &current.omittedTenants)
		}
	}
	var condition api.ConditionKey
	if len(combined.Evidence) > 0 {
		condition = combined.Evidence[0].Condition
	}
	allowsLongLists := s.context.Settings.Has(feature.CompleteLists)
	if tenants != nil {
		combined.Tenants, allowsLongLists = tenants.listDetached(s.tenantLists, condition), allowsLongLists && !tenants.isTruncated
		tenants.release()
	}
	combined.boundLists(allowsLongLists)
	DetachEvidence(combined.Evidence, nil)
	if summaryIndex >= 0 {
		text = combined.Evidence[summaryIndex].Summary
	}
	return combined, text
}

func (s *step) addAlert(source *action.Action, header Header, violations []*summary) {
	combined, text := s.combineSummaries(violations)
	alert := api.Alert{
		ID:               action.FormatID(header.Cluster, source.Version),
		Cluster:          header.Cluster,
		Version:          source.Version,
		Severity:         combined.Severity,
		Summary:          text,
		Time:             s.time,
		Actor:            strings.Clone(source.Actor),
		ActorInferred:    source.ActorInferred,
		Tenant:           strings.Clone(source.Tenant),
		Kind:             source.Body.Kind().String(),
		FirstSnapshot:    s.context.Purpose == batch.Snapshot && !header.IsAttached,
		Evidence:         combined.Evidence,
		OmittedEvidence:  combined.OmittedEvidence,
		Tenants:          combined.Tenants,
		HasCompleteLists: combined.HasCompleteLists,
	}
	for _, violated := range violations {
		alert.Rules = append(alert.Rules, violated.rule.Name)
	}
	for _, omitted := range alert.OmittedEvidence {
		alert.OmittedEvidenceCount += omitted.Count
	}
	s.output.Alerts = append(s.output.Alerts, alert)
}

func (s *step) addActivation(cause Cause, onsets []*summary) {
	if len(onsets) == 0 {
		return
	}
	activation, _ := s.combineSummaries(onsets)
	activation.Version = s.version
	activation.Time = s.time
	activation.Cause = cause
	s.output.Activations = append(s.output.Activations, activation)
}
