package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// Bounds on the evidence of one alert.
const (
	maxSubjectsPerRule = 4
	maxHolders         = 5
	maxRepublishes     = 5
	maxNamedTenants    = 5
)

// condition is a subject in the condition of a rule. describe fills in the rest of the evidence, and is called
// only if that evidence is kept, before the state changes again.
type condition struct {
	rule     api.Rule
	subject  api.Subject
	describe func(*api.Evidence)
}

// cause is what an action did to bring about a condition, and to which tenant's object.
// An empty change stands for the description of the whole body.
type cause struct{ change, tenant string }

func (c *condition) buildEvidence(origin cause) api.Evidence {
	evidence := api.Evidence{Rule: c.rule, Subject: c.subject, Change: origin.change, Node: c.subject.Node}
	c.describe(&evidence)
	tenants := append(slices.Grow(evidence.Tenants, len(evidence.Holders)+2), c.subject.Tenant, origin.tenant)
	for index := range evidence.Holders {
		tenants = append(tenants, evidence.Holders[index].Tenant)
	}
	slices.Sort(tenants)
	if evidence.Tenants = slices.DeleteFunc(slices.Compact(tenants), func(name string) bool { return name == "" }); len(evidence.Tenants) == 0 {
		evidence.Tenants = nil
	}
	return evidence
}

func listSubjectFields(s *api.Subject) [9]*string {
	return [...]*string{&s.Node, &s.Pool, &s.Device, &s.Tenant, &s.Counter, &s.Namespace, &s.Policy, &s.Pod, &s.Claim}
}

func compareSubjects(a, b *api.Subject) int {
	otherFields := listSubjectFields(b)
	for index, field := range listSubjectFields(a) {
		if *field != *otherFields[index] {
			return strings.Compare(*field, *otherFields[index])
		}
	}
	return 0
}

// violation is a condition that the current action brought about.
type violation struct {
	condition
	cause cause
}

// brokenRule holds the first violations of one rule by the current action, sorted by subject, and their total count.
type brokenRule struct {
	rule       api.Rule
	violations []*violation
	count      int
}

// result is the evidence of one violation, and the number of violations that it stands for.
type result struct {
	actionIndex    uint32
	violationCount int
	evidence       api.Evidence
}

func compareResults(a, b *result) int {
	if a.actionIndex != b.actionIndex {
		return cmp.Compare(a.actionIndex, b.actionIndex)
	}
	return compareEvidence(&a.evidence, &b.evidence)
}

func compareEvidence(a, b *api.Evidence) int {
	return cmp.Or(cmp.Compare(a.Rule, b.Rule), compareSubjects(&a.Subject, &b.Subject))
}

// reporter collects the violations that the router or one shard finds in a batch. Each keeps the first
// maxSubjectsPerRule subjects of a rule, so the first of their union are the same at any shard count.
type reporter struct {
	*state
	actionIndex uint32
	brokenRules []brokenRule
	results     []*result
}

func (r *reporter) getAction() *action.Action { return r.batch[r.actionIndex] }

// report records that the current action breaks a rule. An action must report a rule and subject at most once.
func (r *reporter) report(broken condition, origin cause) {
	if !r.isSnapshotBatch {
		r.addViolation(broken, origin)
	} else if usualSnapshotRules.has(broken.rule) {
		r.addViolation(broken, snapshotCause)
	}
}

func (r *reporter) addViolation(broken condition, origin cause) {
	if !r.isJudged(broken.rule) || r.settings.isExcused(broken.rule, &broken.subject, r.getAction().Actor, r.now) {
		return
	}
	if broken.rule == api.RuleNodeOvercommit && r.isAdmittedByNode(broken.subject.Node) {
		broken.rule = api.RuleAdmissionOvercommit
		r.addViolation(broken, origin)
		return
	}
	index := slices.IndexFunc(r.brokenRules, func(other brokenRule) bool { return other.rule == broken.rule })
	if index < 0 {
		index, r.brokenRules = len(r.brokenRules), append(r.brokenRules, brokenRule{rule: broken.rule})
	}
	group := &r.brokenRules[index]
	if group.count++; group.count > maxSubjectsPerRule && compareSubjects(&broken.subject, &group.violations[maxSubjectsPerRule-1].subject) > 0 {
		return
	}
	group.violations = insertBounded(group.violations, &violation{broken, origin}, maxSubjectsPerRule,
		func(a, b *violation) int { return compareSubjects(&a.subject, &b.subject) })
}

// isAdmittedByNode reports whether the current action is an admitted bind, or lists a new or changed one on nodeName.
func (r *reporter) isAdmittedByNode(nodeName string) bool {
	bind, isBind := r.getAction().Body.(*action.Bind)
	return isBind && bind.Admitted || r.admittingNodes[nodeName]
}

// isJudged reports whether neither the configuration nor a coverage gap switches the rule off.
func (s *state) isJudged(rule api.Rule) bool {
	return !(s.settings.disabledRules | s.uncoveredRules).has(rule)
}

// buildResults builds the evidence of the current action, from the state after it and before anything is forgotten.
func (r *reporter) buildResults() {
	for index, group := range r.brokenRules {
		for _, kept := range group.violations {
			if kept.cause.change == "" {
				kept.cause.change = describeBody(r.getAction().Body)
			}
			r.results = append(r.results, &result{r.actionIndex, 1, kept.buildEvidence(kept.cause)})
		}
		r.results[len(r.results)-1].violationCount += group.count - len(group.violations)
		r.brokenRules[index] = brokenRule{}
	}
	r.brokenRules = r.brokenRules[:0]
}

// moveResults appends the results of the batch to results and forgets them.
func (r *reporter) moveResults(results []*result) []*result {
	results = append(results, r.results...)
	clear(r.results)
	r.results = r.results[:0]
	return results
}

// newRepublish records an effect of the current action, which is a put_pool or a snapshot.
func (r *reporter) newRepublish(effect api.RepublishEffect, deviceName string, before, after int64) api.Republish {
	current := r.getAction()
	return api.Republish{
		Version: current.Version, Actor: store.Intern(current.Actor), Effect: effect, Device: deviceName, Before: before, After: after,
	}
}
