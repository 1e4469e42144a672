package action

import "slices"

// Selector is a Kubernetes label selector. The zero value matches everything.
type Selector struct {
	MatchLabels      Labels
	MatchExpressions []Expression
}

// Expression is one requirement of a Selector.
type Expression struct {
	Key      string
	Operator Operator
	Values   []string
}

// Operator relates the label of an Expression to its values.
type Operator string

// The selector operators.
const (
	OperatorIn           Operator = "In"
	OperatorNotIn        Operator = "NotIn"
	OperatorExists       Operator = "Exists"
	OperatorDoesNotExist Operator = "DoesNotExist"
)

// Matches reports whether labels satisfy every term of the selector.
func (s *Selector) Matches(labels Labels) bool {
	for _, required := range s.MatchLabels {
		if value, found := labels.Get(required.Key); !found || value != required.Value {
			return false
		}
	}
	for _, expression := range s.MatchExpressions {
		value, matched := labels.Get(expression.Key)
		if expression.Operator == OperatorIn || expression.Operator == OperatorNotIn {
			matched = matched && slices.Contains(expression.Values, value)
		}
		if negated := expression.Operator == OperatorNotIn || expression.Operator == OperatorDoesNotExist; matched == negated {
			return false
		}
	}
	return true
}
