package ownrules

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// The bits of a subject's rules.Mask for one rule. Both stand for the same condition, so an incident stays open while
// its rule cannot be evaluated.
const (
	brokenBit rules.Mask = 1 << iota
	failedBit
)

// ownRule is one rule of a Set.
type ownRule struct {
	name    api.Rule
	message string
	kind    rules.ObjectKind
	bit     uint64
	reads   *expression.Reads
	// measure is set instead of the following fields if the rule stands for one.
	measure *measure
	// compiled is nil if compileErr is set, which takes a stored configuration that this release would refuse.
	compiled   *expression.Rule
	compileErr error
	// checks has the check of brokenBit, and then that of failedBit.
	checks rules.Checks[*subjectView]
	// failureCount is the number of subjects for which the evaluation fails.
	failureCount int
	// unlistedCount is the number of subjects whose condition is unlisted. The other two are for the condition that stands for them.
	unlistedCount  int
	unlistedChecks rules.Checks[unlistedView]
	unlistedMask   rules.Mask
}

func newOwnRule(registered *rules.Rule, definition config.OwnRule) *ownRule {
	rule := &ownRule{name: definition.Name, message: definition.Message, kind: definition.GetDefinition().Subject}
	rule.compiled, rule.compileErr = expression.Compile(definition.GetDefinition())
	rule.reads = new(expression.Reads)
	if rule.compiled != nil {
		rule.reads = &rule.compiled.Reads
	}
	rule.checks = rules.Checks[*subjectView]{
		{Rule: registered, Bit: brokenBit, Check: rules.Check[*subjectView]{
			Holds:    func(v *subjectView) bool { return v.after == brokenBit },
			IsCaused: func(v *subjectView) bool { return v.before != brokenBit && !v.isAdopted },
			Describe: (*subjectView).describe,
		}},
		{Rule: registered, Bit: failedBit, Check: rules.Check[*subjectView]{
			Holds:       func(v *subjectView) bool { return v.after == failedBit },
			Occurs:      func(*subjectView) bool { return false },
			InSnapshots: rules.SnapshotNever,
			Describe:    (*subjectView).describe,
		}},
	}
	rule.unlistedChecks = newUnlistedChecks(registered)
	return rule
}

func (r *ownRule) isExempt(part expression.Part, input expression.Input) bool {
	if r.measure != nil {
		return r.measure.isExempt(r.kind, part, input)
	}
	return r.compiled != nil && r.compiled.IsExempt(part, input)
}

func (r *ownRule) evaluate(input expression.Input) (isBroken bool, err error) {
	if r.compiled == nil {
		return false, r.compileErr
	}
	return r.compiled.Evaluate(input)
}

func (r *ownRule) getMask(decided outcome) rules.Mask {
	switch {
	case decided.broken&r.bit != 0:
		return brokenBit
	case decided.failed&r.bit != 0:
		return failedBit
	default:
		return 0
	}
}

// updateConditions reports how after differs from the last result of the subject key, which is nil if it is gone.
func (s *Set) updateConditions(kind rules.ObjectKind, key string, subject *rules.Object, after result, isStated bool) {
	conditions := &s.kinds[kind].conditions
	before := conditions.get(key)
	if before == (result{}) && after == (result{}) {
		return
	}
	view := &subjectView{set: s, key: key, subject: cmp.Or(subject, new(rules.Object)), isAdopted: !isStated && s.reporter.IsAdoption()}
	var isDeferred bool
	if after.unlisted, isDeferred = s.selectUnlisted(view, kind, before, after.outcome); isDeferred {
		return
	}
	s.hasGarbage = conditions.put(key, after) || s.hasGarbage

	// An action that changes nothing of what a failed rule reads cannot have broken it.
	isUnchecked := isStated || after.failedInputs != before.failedInputs
	for pending := before.broken ^ after.broken | before.failed | after.failed | (before.unlisted ^ after.unlisted); pending != 0; pending &= pending - 1 {
		rule := s.kinds[kind].rules[bits.TrailingZeros64(pending)]
		view.rule = rule
		view.before = rule.getMask(before.outcome)
		view.after = rule.getMask(after.outcome)
		if view.before == failedBit {
			rule.failureCount--
		}
		if view.after == failedBit {
			rule.failureCount++
		}
		if view.after == failedBit && isUnchecked {
			s.reporter.MarkUnchecked(rule.checks[0].Rule, view)
		}
		if (before.unlisted|after.unlisted)&rule.bit != 0 {
			s.reportUnlisted(view, before.unlisted&rule.bit != 0, after.unlisted&rule.bit != 0)
			continue
		}
		mask := view.before
		report.Evaluate(s.reporter, rule.checks, view, &mask)
	}
}

// removeVanishedSubjects ends the listed conditions of the subjects that a snapshot has removed.
func (s *Set) removeVanishedSubjects(kind rules.ObjectKind) {
	conditions := &s.kinds[kind].conditions.listed
	for _, record := range slices.Collect(conditions.All()) {
		if key := conditions.GetKey(record); s.readSubject(kind, key) == nil {
			s.evaluateSubject(kind, key, nil, false)
		}
	}
}

func (s *Set) forgetConditions() {
	for kind := range s.kinds {
		s.kinds[kind].conditions.free()
		for _, rule := range s.kinds[kind].rules {
			rule.failureCount, rule.unlistedCount, rule.unlistedMask = 0, 0, 0
		}
	}
}

// Answer answers a query for the condition of an own rule, between batches.
func (s *Set) Answer(query *report.Query) bool {
	defer s.forgetObjects()
	key := cmp.Or(query.Subject.Pod, query.Subject.Claim, query.Subject.Pool, query.Subject.Node, query.Subject.Namespace)
	for kind := range rules.ObjectKindCount {
		current := &s.kinds[kind]
		index := slices.IndexFunc(current.rules, func(rule *ownRule) bool { return rule.name == query.Rule.Name })
		if index >= 0 && query.Subject == report.UnlistedSubject {
			return report.Answer(query, current.rules[index].unlistedChecks, unlistedView{current.rules[index]})
		}
		if stored := current.conditions.get(key); index >= 0 && stored != (result{}) {
			rule := current.rules[index]
			view := &subjectView{set: s, rule: rule, key: key, subject: s.readSubject(kind, key), after: rule.getMask(stored.outcome)}
			return report.Answer(query, rule.checks[:1], view) || report.Answer(query, rule.checks[1:], view)
		}
	}
	return false
}

const failureGapSuffix = " cannot be evaluated for some subjects, which its findings list"

// IsFailureGap reports whether gap is one that ListGaps returns.
func IsFailureGap(gap action.CoverageGap) bool {
	return strings.HasSuffix(gap.Reason, failureGapSuffix)
}

// ListGaps names the rules whose evaluation fails for some subject.
func (s *Set) ListGaps() (gaps []action.CoverageGap) {
	if s == nil {
		return nil
	}
	for kind := range s.kinds {
		for _, rule := range s.kinds[kind].rules {
			if rule.failureCount > 0 {
				gaps = append(gaps, action.CoverageGap{Reason: "the rule " + string(rule.name) + failureGapSuffix})
			}
		}
	}
	return gaps
}

// subjectView is a subject with the result of one rule. It implements rules.View.
type subjectView struct {
	set  *Set
	rule *ownRule
	key  string
	// subject is empty if the object is gone. Its key alone identifies its condition.
	subject       *rules.Object
	before, after rules.Mask
	// isAdopted reports that the action is an adoption, and does not name the subject.
	isAdopted bool
}

func (v *subjectView) GetSubject() api.Subject {
	key, tenant, namespace := strings.Clone(v.key), strings.Clone(v.subject.Tenant), strings.Clone(v.subject.Namespace)
	switch v.rule.kind {
	case rules.NamespaceObject:
		return api.Subject{Tenant: tenant, Namespace: key}
	case rules.NodeObject:
		return api.Subject{Node: key}
	case rules.PoolObject:
		return api.Subject{Pool: key}
	case rules.ClaimObject:
		return api.Subject{Tenant: tenant, Namespace: namespace, Claim: key}
	default:
		return api.Subject{Tenant: tenant, Namespace: namespace, Pod: key}
	}
}

func (v *subjectView) AppendNodes(nodes []string, _ *rules.Rule) []string {
	return append(nodes, strings.Clone(v.subject.Node))
}

func (v *subjectView) AppendTenants(tenants []string) []string {
	return append(tenants, strings.Clone(v.subject.Tenant))
}

func (v *subjectView) describe(evidence *api.Evidence) {
	name := v.rule.kind.String() + " " + rules.FormatObjectName(api.Holder{Namespace: v.subject.Namespace, Name: cmp.Or(v.subject.Name, v.key)})
	if v.subject.Node != "" {
		evidence.Node = strings.Clone(v.subject.Node)
		name += " on " + v.subject.Node
	}
	if v.subject.Tenant != "" {
		evidence.Tenants = v.AppendTenants(nil)
	}
	// A message can read any field, also one in which the shards lag.
	v.set.flush()
	input := v.set.newInput(v.subject)
	if v.after == failedBit {
		_, err := v.rule.evaluate(input)
		evidence.Summary = string(v.rule.name) + " cannot be evaluated for " + name + ": " + limitMessage(err.Error())
		return
	}
	evidence.Summary = name + ": " + limitMessage(cmp.Or(v.rule.compiled.FormatMessage(input), v.rule.message, "it breaks "+string(v.rule.name)))
}

func limitMessage(message string) string {
	return strings.ToValidUTF8(message[:min(len(message), config.MaxMessageBytes)], "")
}
