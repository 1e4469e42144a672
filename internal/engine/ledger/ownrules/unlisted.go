package ownrules

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// One action can make every subject break every rule. A condition in the report.Tracker takes memory for each pair of those,
// so a call of the ledger has a budget for them. A condition beyond it is unlisted: a bit in its subject's result, which is all
// that a verdict needs. The Tracker has one condition for all unlisted ones of a rule.

// NoListingBudget lists every condition.
const NoListingBudget = math.MaxInt64

// listing decides which conditions the Tracker stores.
type listing struct {
	tracker *report.Tracker
	// budgetBytes is what the further conditions of the current call may take.
	budgetBytes int64
	// isRelisting is set while every subject is evaluated, which also lists unlisted conditions. Elsewhere, whether an
	// unchanged subject is evaluated depends on caches.
	isRelisting bool
	// While isDeferring is set, a subject that needs the budget only joins deferredKeys.
	isDeferring  bool
	deferredKeys []string
	// hasNewCounts reports that the unlistedCount of a rule has changed.
	hasNewCounts bool
}

// SetListingBudget sets the size of the conditions that the Tracker may gain from now on.
func (s *Set) SetListingBudget(byteCount int64) { s.budgetBytes = byteCount }

// HasStoredUnlisted reports whether the Tracker says that a rule has unlisted conditions.
func (s *Set) HasStoredUnlisted() bool {
	return slices.ContainsFunc(s.context.Rules.List(), func(rule *rules.Rule) bool {
		return rules.IsOwn(rule.Name) && s.tracker.HasCondition(rule, report.UnlistedSubject)
	})
}

func estimateConditionBytes(key string, subject *rules.Object) int64 {
	return int64(conditionBytes + len(key) + len(subject.Tenant) + len(subject.Namespace))
}

// selectUnlisted returns result.unlisted for a subject whose result changes from before to after, and charges the budget for
// its other new conditions. If it defers the subject, nothing may change.
func (s *Set) selectUnlisted(view *subjectView, kind rules.ObjectKind, before result, after outcome) (unlisted uint64, isDeferred bool) {
	active := after.broken | after.failed
	added := active &^ (before.broken | before.failed)
	if s.isRelisting {
		added |= active & before.unlisted
	} else {
		unlisted = active & before.unlisted
	}
	if s.budgetBytes == NoListingBudget {
		return unlisted, false
	}
	for ; added != 0; added &= added - 1 {
		view.rule = s.kinds[kind].rules[bits.TrailingZeros64(added)]
		switch byteCount := estimateConditionBytes(view.key, view.subject); {
		case s.context.Purpose == batch.Rebuild && s.tracker.HasCondition(view.rule.checks[0].Rule, view.GetSubject()):
		case s.isDeferring:
			s.deferredKeys = append(s.deferredKeys, view.key)
			return 0, true
		case byteCount <= s.budgetBytes:
			s.budgetBytes -= byteCount
		default:
			unlisted |= view.rule.bit
		}
	}
	return unlisted, false
}

// visitInListingOrder passes evaluate every subject of kind. Those that need the budget come again at the end, sorted, because
// the order of Contents.VisitAll differs between nodes.
func (s *Set) visitInListingOrder(kind rules.ObjectKind, evaluate func(key string)) {
	s.isRelisting, s.isDeferring = true, s.budgetBytes > 0
	maxListedCount := int(s.budgetBytes / conditionBytes)
	s.contents.VisitAll(kind, func(key, _ string) {
		if evaluate(key); len(s.deferredKeys)/2 > maxListedCount {
			s.truncateDeferred(maxListedCount, evaluate)
		}
	})
	s.truncateDeferred(maxListedCount, evaluate)
	s.isDeferring = false
	for _, key := range s.deferredKeys {
		evaluate(key)
	}
	s.isRelisting, s.deferredKeys = false, nil
}

// truncateDeferred sorts the deferred subjects, and evaluates those after the first keptCount without a budget.
func (s *Set) truncateDeferred(keptCount int, evaluate func(key string)) {
	slices.Sort(s.deferredKeys)
	if len(s.deferredKeys) <= keptCount {
		return
	}
	budgetBytes := s.budgetBytes
	s.budgetBytes, s.isDeferring = 0, false
	for _, key := range s.deferredKeys[keptCount:] {
		evaluate(key)
	}
	s.budgetBytes, s.isDeferring, s.deferredKeys = budgetBytes, true, s.deferredKeys[:keptCount]
}

// reportUnlisted is report.Evaluate for a condition that is unlisted before or after the change.
func (s *Set) reportUnlisted(view *subjectView, wasUnlisted, isUnlisted bool) {
	rule := view.rule
	report.EvaluateUnlisted(s.reporter, &rule.checks[0], view, view.before)
	switch {
	case wasUnlisted == isUnlisted:
		return
	case isUnlisted:
		rule.unlistedCount++
	default:
		rule.unlistedCount--
		if view.after != 0 {
			report.BeginListing(s.reporter, &rule.checks[bits.TrailingZeros64(uint64(view.after))], view)
		}
	}
	s.hasNewCounts = true
}

// forgetUnlisted is reportUnlisted for a subject that a snapshot has removed, and of which no condition was listed.
func (s *Set) forgetUnlisted(kind rules.ObjectKind, removed result) {
	for pending := removed.unlisted; pending != 0; pending &= pending - 1 {
		rule := s.kinds[kind].rules[bits.TrailingZeros64(pending)]
		rule.unlistedCount--
		if removed.failed&rule.bit != 0 {
			rule.failureCount--
		}
	}
	s.hasNewCounts = true
}

// updateUnlistedConditions begins or ends the condition of each rule that stands for its unlisted ones.
func (s *Set) updateUnlistedConditions() {
	for kind := range s.kinds {
		for _, rule := range s.kinds[kind].rules {
			if rule.measure == nil {
				report.Evaluate(s.reporter, rule.unlistedChecks, unlistedView{rule}, &rule.unlistedMask)
			}
		}
	}
	s.hasNewCounts = false
}

// unlistedView is all unlisted conditions of one rule. It implements rules.View.
type unlistedView struct{ rule *ownRule }

func newUnlistedChecks(registered *rules.Rule) rules.Checks[unlistedView] {
	return rules.Checks[unlistedView]{{Rule: registered, Bit: 1, Check: rules.Check[unlistedView]{
		Holds:       func(v unlistedView) bool { return v.rule.unlistedCount > 0 },
		Occurs:      func(unlistedView) bool { return false },
		InSnapshots: rules.SnapshotNever,
		Describe:    unlistedView.describe,
	}}}
}

func (unlistedView) GetSubject() api.Subject { return report.UnlistedSubject }

func (unlistedView) AppendNodes(nodes []string, _ *rules.Rule) []string { return nodes }

func (unlistedView) AppendTenants(tenants []string) []string { return tenants }

func (v unlistedView) describe(evidence *api.Evidence) {
	evidence.Summary = fmt.Sprintf("%d further findings of %s, excepted ones included, are not listed for lack of memory",
		v.rule.unlistedCount, v.rule.name)
}
