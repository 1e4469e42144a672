package reachability

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// maxBoxCount bounds what an intersection or a difference can produce, because the latter can grow exponentially.
const maxBoxCount = 1024

// box is the connections that satisfy all its constraints, none of which is empty. They are sorted by compareLabels.
type box struct {
	constraints []constraint
	ports       portRange
}

// Region is a set of connections: the union of its boxes. It is immutable, and has no box if it is empty.
type Region []box

// AllConnections is the Region without constraints.
var AllConnections = Region{{ports: allPorts}}

func (b box) addConstraint(added constraint) (narrowed box, isInhabited bool) {
	index, found := slices.BinarySearchFunc(b.constraints, added, compareLabels)
	end := index
	if found {
		added, end = added.intersect(b.constraints[index]), index+1
	}
	if added.isEmpty() {
		return box{}, false
	}
	return box{slices.Concat(b.constraints[:index], []constraint{added}, b.constraints[end:]), b.ports}, true
}

func (b box) intersect(other box) (common box, isInhabited bool) {
	b.ports = b.ports.intersect(other.ports)
	isInhabited = !b.ports.isEmpty()
	for index := 0; isInhabited && index < len(other.constraints); index++ {
		b, isInhabited = b.addConstraint(other.constraints[index])
	}
	return b, isInhabited
}

// appendDifference appends disjoint boxes that together have the connections of b which are not in removed.
func (b box) appendDifference(pieces Region, removed box) Region {
	if _, overlaps := b.intersect(removed); !overlaps {
		return append(pieces, b)
	}
	for _, required := range removed.constraints {
		if outside, isInhabited := b.addConstraint(required.complement()); isInhabited {
			pieces = append(pieces, outside)
		}
		b, _ = b.addConstraint(required)
	}
	for _, ports := range [...]portRange{{b.ports.start, removed.ports.start}, {removed.ports.end, b.ports.end}} {
		if !ports.isEmpty() {
			pieces = append(pieces, box{b.constraints, ports})
		}
	}
	return pieces
}

// Intersect returns the connections in both regions. Unless isComplete is set, it returns only some of them.
func (r Region) Intersect(other Region) (common Region, isComplete bool) {
	for _, first := range r {
		for _, second := range other {
			if b, isInhabited := first.intersect(second); isInhabited {
				common = append(common, b)
			}
		}
		if len(common) > max(maxBoxCount, len(r), len(other)) {
			return common, false
		}
	}
	return common, true
}

// subtract returns the connections of r that are not in removed. Unless isComplete is set, it returns only some of them.
func (r Region) subtract(removed Region) (rest Region, isComplete bool) {
	limit := max(maxBoxCount, len(r))
	rest, isComplete = r, true
	for _, subtrahend := range removed {
		var pieces Region
		for _, b := range rest {
			pieces = b.appendDifference(pieces, subtrahend)
		}
		rest, isComplete = pieces[:min(len(pieces), limit)], isComplete && len(pieces) <= limit
	}
	return rest, isComplete
}

func (r Region) overlaps(other Region) bool {
	return slices.ContainsFunc(r, func(first box) bool {
		return slices.ContainsFunc(other, func(second box) bool {
			_, isInhabited := first.intersect(second)
			return isInhabited
		})
	})
}

// hasScope reports whether r has a constraint of scope.
func (r Region) hasScope(scope Scope) bool {
	return slices.ContainsFunc(r, func(b box) bool {
		return slices.ContainsFunc(b.constraints, func(c constraint) bool { return c.scope == scope })
	})
}

// Bind returns the connections of r whose labels in scope are exactly labels, without the constraints of scope.
func (r Region) Bind(scope Scope, labels map[string]string) (bound Region) {
	isInScope := func(c constraint) bool { return c.scope == scope }
	for _, b := range r {
		if slices.ContainsFunc(b.constraints, func(c constraint) bool { return isInScope(c) && !c.matches(labels) }) {
			continue
		}
		if slices.ContainsFunc(b.constraints, isInScope) {
			b.constraints = slices.DeleteFunc(slices.Clone(b.constraints), isInScope)
		}
		bound = append(bound, b)
	}
	return bound
}

// Reverse returns r with the subject and the peer exchanged.
func (r Region) Reverse() (reversed Region) {
	for _, b := range r {
		b.constraints = slices.Clone(b.constraints)
		for index := range b.constraints {
			if b.constraints[index].scope != packetScope {
				b.constraints[index].scope ^= 1
			}
		}
		slices.SortFunc(b.constraints, compareLabels)
		reversed = append(reversed, b)
	}
	return reversed
}

// project returns r without its ports and the constraints of other scopes. Successive boxes that become equal are merged.
func (r Region) project(scope Scope) (projected Region) {
	for _, b := range r {
		constraints := slices.DeleteFunc(slices.Clone(b.constraints), func(c constraint) bool { return c.scope != scope })
		if len(constraints) == 0 {
			return AllConnections
		}
		if len(projected) == 0 || !reflect.DeepEqual(projected[len(projected)-1].constraints, constraints) {
			projected = append(projected, box{constraints, allPorts})
		}
	}
	return projected
}

// GroupByScope partitions r by its constraints in scope. The key identifies them, and is empty if there are none.
func (r Region) GroupByScope(scope Scope) map[string]Region {
	groups := map[string]Region{}
	for _, b := range r {
		var key []byte
		for _, c := range b.constraints {
			if c.scope == scope {
				key = fmt.Appendf(key, "%q%q%t%t", c.key, c.values, c.isNegated, c.allowsAbsence)
			}
		}
		groups[string(key)] = append(groups[string(key)], b)
	}
	return groups
}

// CoversScope reports whether r has some connection for every set of labels in scope.
func (r Region) CoversScope(scope Scope) bool {
	rest, isComplete := AllConnections.subtract(r.project(scope))
	return isComplete && len(rest) == 0
}

// CanListSelectors reports whether ListSelectors omits no selector. A constraint that takes two doubles those of its box.
func (r Region) CanListSelectors(scope Scope) bool {
	for _, b := range r.project(scope) {
		selectorCount := 1
		for _, required := range b.constraints {
			if selectorCount *= len(required.extendSelector(action.Selector{})); selectorCount > maxBoxCount {
				return false
			}
		}
	}
	return true
}

// ListSelectors returns selectors that together match exactly the sets of labels in scope for which r has a connection, unless
// CanListSelectors is false.
func (r Region) ListSelectors(scope Scope) (selectors []action.Selector) {
	for _, b := range r.project(scope) {
		alternatives := []action.Selector{{}}
		for _, required := range b.constraints {
			var extended []action.Selector
			for _, alternative := range alternatives[:min(len(alternatives), maxBoxCount)] {
				extended = append(extended, required.extendSelector(alternative)...)
			}
			alternatives = extended
		}
		selectors = append(selectors, alternatives...)
	}
	return selectors
}
