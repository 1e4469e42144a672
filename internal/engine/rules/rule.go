// Package rules defines the safety rules. Each is one value in one file, from which alerts, findings, the resolution of
// incidents, the verdicts of snapshots and docs/reference/rules.md all derive.
//
// A rule reads its subject through a view (views.go). The ledger's stage that owns such subjects implements the view,
// and evaluates every rule of that view on the subjects that an action has touched.
package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// The feature versions of a cell in which rules were added.
const (
	firstFeatureVersion  = 1
	secondFeatureVersion = 2
)

// warningPageAfter is the delay of a warning whose rule has none of its own.
const warningPageAfter = time.Minute

// Kind says what remains of a violation.
type Kind uint8

// The kinds.
const (
	// Lasting rules leave a condition, which clears later.
	Lasting Kind = iota
	// Event rules leave none.
	Event
	// FindingOnly rules have a condition that no action violates.
	FindingOnly
)

// Runbook tells an operator, in Markdown, what a violation is and what to do about it.
type Runbook struct{ Violation, Check, Fix, Clears string }

// Rule is everything that the product knows about one rule.
type Rule struct {
	Name     api.Rule
	Severity api.Severity
	Kind     Kind
	// FeatureVersion is the first feature version of a cell in which the rule is evaluated.
	FeatureVersion int
	// SubjectFields lists the JSON names of the fields that its subjects can have.
	SubjectFields []string
	// IncidentFields, unless it is nil, lists those that distinguish one incident from another.
	IncidentFields []string
	// PageAfter, unless it is 0, replaces the delay that follows from the severity.
	PageAfter time.Duration
	// PagesWhenSafe makes a condition page without a further delay if it begins with an ordinary action that does not violate the rule.
	PagesWhenSafe bool
	// JoinsRule, unless it is empty, is a rule about a part of a node. An action that violates both on one node is one
	// breach, which pages under JoinsRule.
	JoinsRule api.Rule
	// SilentUncertainty, unless it is 0, is that of each condition which an earlier feature version left unreported.
	SilentUncertainty Uncertainty
	// Checks has one element for each kind of subject.
	Checks []AnyCheck
	// ConditionRule is set if a violation leaves its subject in the condition of another rule, which it returns.
	ConditionRule func(api.Subject) api.Rule
	// FindingRules, unless it is nil, lists the rules of the findings that can report a subject of this rule.
	FindingRules []api.Rule
	// Parent is a rule whose exceptions, coverage gaps and mode "off" apply to this one too.
	Parent  api.Rule
	Runbook Runbook

	index int
}

// registry is sorted by name. It does not change once the package is initialized.
var registry []*Rule

func compareRuleName(rule *Rule, name api.Rule) int { return cmp.Compare(rule.Name, name) }

func register(rule Rule) *Rule {
	position, isRepeated := slices.BinarySearchFunc(registry, rule.Name, compareRuleName)
	if isRepeated {
		panic("rule " + rule.Name + " is registered twice")
	}
	registry = slices.Insert(registry, position, &rule)
	for index, registered := range registry {
		registered.index = index
	}
	return &rule
}

// List returns all rules, sorted by name. The caller must not modify them.
func List() []*Rule { return registry }

// ListNames returns the sorted names of the rules that an action can violate.
func ListNames() []api.Rule {
	var names []api.Rule
	for _, rule := range registry {
		if rule.Kind != FindingOnly {
			names = append(names, rule.Name)
		}
	}
	return names
}

// Find returns the rule called name, or nil. For an own rule it returns what all of them have in common, with no index.
func Find(name api.Rule) *Rule {
	if IsOwn(name) {
		return newOwnRule(name, -1)
	}
	return findIn(registry, name)
}

func findIn(sorted []*Rule, name api.Rule) *Rule {
	if index, found := slices.BinarySearchFunc(sorted, name, compareRuleName); found {
		return sorted[index]
	}
	return nil
}

// GetIndex returns the rule's index in a Registry. It differs between releases, so it must not be stored.
func (r *Rule) GetIndex() int { return r.index }

// GetPageAfter returns how long a condition must last before it pages, at the configured severity.
func (r *Rule) GetPageAfter(severity api.Severity) time.Duration {
	if r.PageAfter == 0 && severity == api.SeverityWarning {
		return warningPageAfter
	}
	return r.PageAfter
}

// GetIncidentSubject returns the fields of subject that distinguish one incident of the rule from another.
// All counters of one node, pool, device or quota share an incident.
func (r *Rule) GetIncidentSubject(subject api.Subject) api.Subject {
	if r.IncidentFields != nil {
		return SelectFields(subject, r.IncidentFields)
	}
	if subject.Family == string(action.FamilyFraction) && subject.Resource == action.FractionResource {
		subject.Family = string(action.FamilyDevice)
	}
	subject.Resource = ""
	if subject.Node != "" || subject.Pool != "" || subject.Tenant != "" {
		subject.Counter = ""
	}
	return subject
}

// ListFindingRules returns the rules of the findings that can report a subject in the condition of r.
func (r *Rule) ListFindingRules() []api.Rule {
	if r.FindingRules == nil {
		return []api.Rule{r.Name}
	}
	return r.FindingRules
}

// HasFindings reports whether findings list the rule's conditions under its own name.
func (r *Rule) HasFindings() bool { return slices.Contains(r.ListFindingRules(), r.Name) }

// GetConditionRule returns the rule whose condition subject is in if it violates r.
func (r *Rule) GetConditionRule(subject *api.Subject) *Rule {
	if r.ConditionRule == nil {
		return r
	}
	return Find(r.ConditionRule(*subject))
}
