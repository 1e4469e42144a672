package config

import (
	"fmt"
	"regexp"
	"slices"

	"k8s.io/apimachinery/pkg/util/validation/field"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// MaxMessageBytes bounds the message of an own rule.
	MaxMessageBytes = 512
	// maxRulesPerSubject is the width of a subject's mask.
	maxRulesPerSubject = 64
)

var ownRuleNamePattern = regexp.MustCompile(`^` + rules.OwnPrefix + `[a-z0-9][a-z0-9-]{0,58}$`)

// OwnRule is a rule in CEL. A subject breaks it if When is true or empty, and Require is false.
type OwnRule struct {
	Name api.Rule `json:"name"`
	// Subject is the name of one of expression.SubjectKinds.
	Subject string `json:"subject"`
	When    string `json:"when,omitempty"`
	Require string `json:"require"`
	// Message describes a violation, unless MessageExpression does.
	Message           string       `json:"message,omitempty"`
	MessageExpression string       `json:"message_expression,omitempty"`
	Severity          api.Severity `json:"severity,omitempty"`
}

// GetDefinition returns the expressions of a valid rule.
func (r *OwnRule) GetDefinition() expression.Definition {
	subject, _ := expression.FindSubjectKind(r.Subject)
	return expression.Definition{Subject: subject, When: r.When, Require: r.Require, Message: r.MessageExpression}
}

// listSubjectFields returns the JSON names of the fields that its subjects have.
func (r *OwnRule) listSubjectFields() []string {
	switch r.GetDefinition().Subject {
	case rules.NodeObject, rules.PoolObject:
		return []string{r.Subject}
	case rules.NamespaceObject:
		return []string{"tenant", "namespace"}
	default:
		return []string{"tenant", "namespace", r.Subject}
	}
}

// findOwnRule returns the own rule called name, or nil.
func (e *Evaluation) findOwnRule(name api.Rule) *OwnRule {
	if index := slices.IndexFunc(e.OwnRules, func(rule OwnRule) bool { return rule.Name == name }); index >= 0 {
		return &e.OwnRules[index]
	}
	return nil
}

// ListRuleNames returns the sorted names of the rules that an action can violate.
func (e *Evaluation) ListRuleNames() []api.Rule {
	names := rules.ListNames()
	for _, rule := range e.OwnRules {
		names = append(names, rule.Name)
	}
	slices.Sort(names)
	return names
}

func (v *validator) checkOwnRules(path *field.Path) {
	names, counts := map[api.Rule]bool{}, map[string]int{}
	checkEach(path, v.evaluation.OwnRules, func(path *field.Path, rule OwnRule) {
		v.requireThat(path.Child("name"), ownRuleNamePattern.MatchString(string(rule.Name)),
			"must start with "+rules.OwnPrefix+", and have at most 63 lowercase letters, digits and hyphens")
		v.requireThat(path.Child("name"), !names[rule.Name], "must be unique")
		names[rule.Name] = true
		checkChoice(v, path.Child("severity"), rule.Severity, api.SeverityCritical, api.SeverityWarning)
		v.requireThat(path.Child("message"), len(rule.Message) <= MaxMessageBytes, fmt.Sprintf("must have at most %d bytes", MaxMessageBytes))
		v.requireThat(path.Child("require"), rule.Require != "", "must be set")
		_, isSubjectValid := expression.FindSubjectKind(rule.Subject)
		v.requireThat(path.Child("subject"), isSubjectValid, fmt.Sprintf("must be one of %v", expression.SubjectKinds))
		counts[rule.Subject]++
		v.requireThat(path, counts[rule.Subject] != maxRulesPerSubject+1, fmt.Sprintf("exceeds the limit of %d rules for one kind of subject", maxRulesPerSubject))
		if isSubjectValid && rule.Require != "" && counts[rule.Subject] <= maxRulesPerSubject {
			if _, err := expression.Compile(rule.GetDefinition()); err != nil {
				v.requireThat(path, false, err.Error())
			}
		}
	})
}
