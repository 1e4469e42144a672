package expression

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/google/cel-go/common/types"
	"github.com/google/cel-go/common/types/ref"
	"github.com/google/cel-go/interpreter"
	"k8s.io/utils/lru"

	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Definition is the text of a rule. When and Message may be empty.
type Definition struct {
	Subject                rules.ObjectKind
	When, Require, Message string
}

// Rule is a compiled Definition. It is immutable, and safe for concurrent use.
type Rule struct {
	// Reads covers When and Require.
	Reads                  Reads
	subject                rules.ObjectKind
	when, require, message term
}

// compiledDefinitions lets all clusters share the programs of a configuration.
var compiledDefinitions = lru.New(1024)

// Compile checks the types, the determinism and the cost of a definition. An error starts with the name of its field.
func Compile(definition Definition) (*Rule, error) {
	if cached, found := compiledDefinitions.Get(definition); found {
		return cached.(*Rule), nil
	}
	rule := &Rule{subject: definition.Subject}
	for _, part := range [...]struct {
		name, text string
		expected   *types.Type
		reads      *Reads
		program    *term
	}{
		{"when", definition.When, types.BoolType, &rule.Reads, &rule.when},
		{"require", definition.Require, types.BoolType, &rule.Reads, &rule.require},
		{"message_expression", definition.Message, types.StringType, new(Reads), &rule.message},
	} {
		if part.text == "" && part.program != &rule.require {
			continue
		}
		program, err := compileExpression(definition.Subject, part.text, part.expected, part.reads)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", part.name, err)
		}
		*part.program = program
	}
	compiledDefinitions.Add(definition, rule)
	return rule, nil
}

// Input is a subject with all that it refers to.
type Input struct {
	// Cluster has no epoch suffix.
	Cluster string
	Subject *rules.Object
	Resolve Resolver
}

// activation implements interpreter.Activation.
type activation struct {
	cluster string
	subject objectValue
}

func (r *Rule) newActivation(input Input) *activation {
	return &activation{input.Cluster, objectValue{r.subject, input.Subject, input.Resolve, 0}}
}

func (a *activation) ResolveName(name string) (any, bool) {
	if name == clusterVariable {
		return types.String(a.cluster), true
	}
	return &a.subject, name == getVariable(a.subject.kind)
}

func (a *activation) Parent() interpreter.Activation { return nil }

// Evaluate reports whether the subject breaks the rule. It does not while the result depends on an unknown object. As in
// CEL's logical operators, an error in one expression does not count if the other decides the result.
func (r *Rule) Evaluate(input Input) (isBroken bool, err error) {
	variables := r.newActivation(input)
	var whenErr error
	if r.when.Program != nil {
		var isSelected ref.Val
		isSelected, _, whenErr = r.when.Eval(variables)
		if isSelected == types.False || errors.Is(whenErr, errUnknown) {
			return false, nil
		}
	}
	isSatisfied, _, err := r.require.Eval(variables)
	if isSatisfied == types.True || errors.Is(err, errUnknown) {
		return false, nil
	}
	err = cmp.Or(whenErr, err)
	return err == nil, err
}

// FormatMessage returns the value of Definition.Message, or "" if there is none or it fails.
func (r *Rule) FormatMessage(input Input) string {
	if r.message.Program == nil {
		return ""
	}
	value, _, _ := r.message.Eval(r.newActivation(input))
	message, _ := value.(types.String)
	return string(message)
}
