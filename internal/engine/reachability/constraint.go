package reachability

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// Scope says whose labels a constraint tests.
type Scope uint8

// The scopes. Below packetScope, flipping the lowest bit exchanges the two ends of a connection.
const (
	SubjectNamespace Scope = iota
	PeerNamespace
	SubjectPod
	PeerPod
	// packetScope has the properties of MatchProperty, which both ends see alike.
	packetScope
)

// constraint is a set of the states of one label: its values, and its absence.
type constraint struct {
	scope Scope
	key   string
	// values is sorted. The set has exactly these values, or if isNegated is set, exactly the others.
	values        []string
	isNegated     bool
	allowsAbsence bool
}

func compareLabels(a, b constraint) int {
	return cmp.Or(cmp.Compare(a.scope, b.scope), cmp.Compare(a.key, b.key))
}

func (c constraint) isEmpty() bool { return len(c.values) == 0 && !c.isNegated && !c.allowsAbsence }

func (c constraint) complement() constraint {
	c.isNegated, c.allowsAbsence = !c.isNegated, !c.allowsAbsence
	return c
}

func (c constraint) containsValue(value string) bool {
	_, found := slices.BinarySearch(c.values, value)
	return found != c.isNegated
}

func (c constraint) matches(labels map[string]string) bool {
	if value, found := labels[c.key]; found {
		return c.containsValue(value)
	}
	return c.allowsAbsence
}

// intersect requires that other tests the same label.
func (c constraint) intersect(other constraint) constraint {
	if c.isNegated && !other.isNegated {
		c, other = other, c
	}
	c.allowsAbsence = c.allowsAbsence && other.allowsAbsence
	if c.isNegated {
		c.values = sortValues(slices.Concat(c.values, other.values))
	} else {
		c.values = slices.DeleteFunc(slices.Clone(c.values), func(value string) bool { return !other.containsValue(value) })
	}
	return c
}

// extendSelector returns the selectors that together match what both selector and c do.
func (c constraint) extendSelector(selector action.Selector) (extended []action.Selector) {
	addTerms := func(operators ...action.Operator) {
		copied := selector
		for _, operator := range operators {
			expression := action.Expression{Key: c.key, Operator: operator}
			if operator == action.OperatorIn || operator == action.OperatorNotIn {
				expression.Values = slices.Clone(c.values)
			}
			copied.MatchExpressions = append(slices.Clip(copied.MatchExpressions), expression)
		}
		extended = append(extended, copied)
	}
	switch hasValues := len(c.values) > 0; {
	case c.isNegated && c.allowsAbsence:
		addTerms(action.OperatorNotIn)
	case c.isNegated && hasValues:
		addTerms(action.OperatorExists, action.OperatorNotIn)
	case c.isNegated:
		addTerms(action.OperatorExists)
	case len(c.values) == 1:
		extended = append(extended, action.Selector{
			MatchLabels: append(slices.Clip(selector.MatchLabels), action.Label{Key: c.key, Value: c.values[0]}), MatchExpressions: selector.MatchExpressions,
		})
	case hasValues:
		addTerms(action.OperatorIn)
	}
	if !c.isNegated && c.allowsAbsence {
		addTerms(action.OperatorDoesNotExist)
	}
	return extended
}

func sortValues(values []string) []string {
	slices.Sort(values)
	return slices.Compact(values)
}
