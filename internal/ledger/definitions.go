package ledger

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// cloneBody returns a copy of body that shares no memory with its batch. It encodes and decodes the body, so the two
// kinds that can be frequent have functions of their own.
func cloneBody[B action.Body](body B) B {
	return (&action.Action{Version: 1, Body: body}).Clone().Body.(B)
}

func cloneNamespace(body *action.PutNamespace) *action.PutNamespace {
	clone := *body
	clone.Name, clone.Tenant, clone.Labels = store.Intern(body.Name), store.Intern(body.Tenant), cloneElements(body.Labels, cloneLabel)
	return &clone
}

func clonePolicy(body *action.PutPolicy) *action.PutPolicy {
	clone := *body
	clone.Namespace, clone.Name = store.Intern(body.Namespace), store.Intern(body.Name)
	clone.FromNamespaces = cloneElements(body.FromNamespaces, cloneSelector)
	return &clone
}

func cloneLabel(label action.Label) action.Label {
	return action.Label{Key: store.Intern(label.Key), Value: store.Intern(label.Value)}
}

func cloneSelector(s action.Selector) action.Selector {
	return action.Selector{MatchLabels: cloneElements(s.MatchLabels, cloneLabel), MatchExpressions: cloneElements(s.MatchExpressions, cloneExpression)}
}

func cloneExpression(e action.Expression) action.Expression {
	return action.Expression{Key: store.Intern(e.Key), Operator: store.Intern(e.Operator), Values: cloneElements(e.Values, store.Intern)}
}

func cloneElements[E any](elements []E, cloneElement func(E) E) []E {
	clones := make([]E, len(elements))
	for index := range elements {
		clones[index] = cloneElement(elements[index])
	}
	return clones
}

// isSamePolicy compares two definitions of one policy.
func isSamePolicy(a, b *action.PutPolicy) bool {
	return a.AllPods == b.AllPods && a.Public == b.Public && slices.EqualFunc(a.FromNamespaces, b.FromNamespaces, isSameSelector)
}

func isSameSelector(a, b action.Selector) bool {
	return slices.Equal(a.MatchLabels, b.MatchLabels) && slices.EqualFunc(a.MatchExpressions, b.MatchExpressions, func(a, b action.Expression) bool {
		return a.Key == b.Key && a.Operator == b.Operator && slices.Equal(a.Values, b.Values)
	})
}

func isSameNode(a, b *action.PutNode) bool {
	return a.Tenant == b.Tenant && slices.Equal(a.Capacity, b.Capacity) && slices.Equal(a.Labels, b.Labels) && slices.Equal(a.Units, b.Units)
}
