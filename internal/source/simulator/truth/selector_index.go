package truth

import (
	"iter"
	"slices"
	"strconv"

	"github.com/to-harbor/plimsoll/action"
)

// selection is one distinct selector, with the policies that use it and the owned namespaces that match it.
type selection struct {
	key      string
	selector *action.Selector
	policies map[*policy]bool
	// namespaceCounts is the number of matching namespaces of each owner.
	namespaceCounts map[string]int
}

// anyLabel is an index key under which every namespace, and every selector that requires no label, is stored.
var anyLabel action.Label

// selectorIndex matches selectors against owned namespaces without trying every pair.
type selectorIndex struct {
	selections        map[string]*selection
	selectionsByLabel labelIndex[*selection]
	namespacesByLabel labelIndex[*namespace]
}

type labelIndex[T comparable] map[action.Label]map[T]bool

func (index labelIndex[T]) add(label action.Label, item T) {
	if index[label] == nil {
		index[label] = map[T]bool{}
	}
	index[label][item] = true
}

func (index labelIndex[T]) remove(label action.Label, item T) {
	delete(index[label], item)
	if len(index[label]) == 0 {
		delete(index, label)
	}
}

func newSelectorIndex() selectorIndex {
	return selectorIndex{map[string]*selection{}, labelIndex[*selection]{}, labelIndex[*namespace]{}}
}

// listRequiredLabels returns labels of which a namespace must have one to match selector.
func listRequiredLabels(selector *action.Selector) action.Labels {
	if len(selector.MatchLabels) > 0 {
		return selector.MatchLabels[:1]
	}
	for _, expression := range selector.MatchExpressions {
		if expression.Operator == action.OperatorIn {
			var labels action.Labels
			for _, value := range slices.Compact(slices.Sorted(slices.Values(expression.Values))) {
				labels = append(labels, action.Label{Key: expression.Key, Value: value})
			}
			return labels
		}
	}
	return action.Labels{anyLabel}
}

func withAnyLabel(labels action.Labels) action.Labels {
	return append(action.Labels{anyLabel}, labels...)
}

// formatKey returns a string that identifies the terms of selector.
func formatKey(selector *action.Selector) string {
	key := make([]byte, 0, 128)
	for _, label := range selector.MatchLabels {
		key = strconv.AppendQuote(strconv.AppendQuote(key, label.Key), label.Value)
	}
	for _, expression := range selector.MatchExpressions {
		key = strconv.AppendQuote(append(key, expression.Operator...), expression.Key)
		for _, value := range expression.Values {
			key = strconv.AppendQuote(key, value)
		}
	}
	return string(key)
}

func (x *selectorIndex) findMatches(labels action.Labels) iter.Seq[*selection] {
	return func(yield func(*selection) bool) {
		for _, label := range withAnyLabel(labels) {
			for candidate := range x.selectionsByLabel[label] {
				if candidate.selector.Matches(labels) && !yield(candidate) {
					return
				}
			}
		}
	}
}

func (x *selectorIndex) addNamespace(target *namespace) {
	x.updateNamespace(target, +1, x.namespacesByLabel.add)
}

func (x *selectorIndex) removeNamespace(target *namespace) {
	x.updateNamespace(target, -1, x.namespacesByLabel.remove)
}

func (x *selectorIndex) updateNamespace(target *namespace, delta int, updateIndex func(action.Label, *namespace)) {
	if target.tenant == "" {
		return
	}
	for _, label := range withAnyLabel(target.labels) {
		updateIndex(label, target)
	}
	for matching := range x.findMatches(target.labels) {
		addCount(matching.namespaceCounts, target.tenant, delta)
	}
}

func (x *selectorIndex) subscribe(subscriber *policy, selector *action.Selector) *selection {
	key := formatKey(selector)
	target := x.selections[key]
	if target == nil {
		target = &selection{key, selector, map[*policy]bool{}, map[string]int{}}
		x.selections[key] = target
		for _, label := range listRequiredLabels(selector) {
			x.selectionsByLabel.add(label, target)
			for candidate := range x.namespacesByLabel[label] {
				if selector.Matches(candidate.labels) {
					target.namespaceCounts[candidate.tenant]++
				}
			}
		}
	}
	target.policies[subscriber] = true
	return target
}

func (x *selectorIndex) unsubscribe(subscriber *policy, target *selection) {
	delete(target.policies, subscriber)
	if len(target.policies) == 0 {
		delete(x.selections, target.key)
		for _, label := range listRequiredLabels(target.selector) {
			x.selectionsByLabel.remove(label, target)
		}
	}
}
