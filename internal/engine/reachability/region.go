package reachability

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// maxBoxCount bounds what an intersection or a difference can produce, because the latter can grow exponentially.
const maxBoxCount = 1024

// maxIntersectionBoxCount replaces it for an intersection if Meter.HasPortSets holds, which multiplies peers by named ports.
const maxIntersectionBoxCount = 1 << 14

// box is the connections that satisfy all its constraints, none of which is empty. They are sorted by compareLabels.
type box struct {
	constraints []constraint
	ports       portSet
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

func (b box) intersect(meter Meter, other box) (common box, isInhabited bool) {
	meter.ChargeWork(b.computeCost() + other.computeCost())
	if common.ports = b.ports.intersect(other.ports); len(common.ports) == 0 {
		return box{}, false
	}
	first, second := b.constraints, other.constraints
	if len(second) == 0 {
		return box{first, common.ports}, true
	}
	common.constraints = make([]constraint, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		var next constraint
		switch order := compareLabels(first[0], second[0]); {
		case order < 0:
			next, first = first[0], first[1:]
		case order > 0:
			next, second = second[0], second[1:]
		default:
			next, first, second = second[0].intersect(first[0]), first[1:], second[1:]
		}
		if next.isEmpty() {
			return box{}, false
		}
		common.constraints = append(common.constraints, next)
	}
	common.constraints = append(append(common.constraints, first...), second...)
	return common, true
}

// appendDifference appends disjoint boxes that together have the connections of b which are not in removed.
func (b box) appendDifference(meter Meter, pieces Region, removed box) Region {
	common, overlaps := b.intersect(meter, removed)
	if !overlaps {
		return append(pieces, b)
	}
	meter.ChargeWork(2 * len(removed.constraints) * common.computeCost())
	for _, required := range removed.constraints {
		if outside, isInhabited := b.addConstraint(required.complement()); isInhabited {
			pieces = append(pieces, outside)
		}
		b, _ = b.addConstraint(required)
	}
	for _, outside := range removed.ports.splitComplement() {
		if ports := b.ports.intersect(outside); len(ports) > 0 {
			pieces = append(pieces, box{b.constraints, ports})
		}
	}
	return pieces
}

// Intersect returns the connections in both regions. Unless isComplete is set, it returns only some of them.
func (r Region) Intersect(meter Meter, other Region) (common Region, isComplete bool) {
	limit := max(maxBoxCount, len(r), len(other))
	if meter.HasPortSets() {
		limit = max(limit, maxIntersectionBoxCount)
	}
	meter.ChargeWork(boxUnits + len(r))
	for _, first := range r {
		for _, second := range other {
			if b, isInhabited := first.intersect(meter, second); isInhabited {
				common = append(common, b)
			}
		}
		if len(common) > limit {
			if meter.HasPortSets() {
				meter.ChargeWork(incompleteUnits)
			}
			return common, false
		}
	}
	return common, true
}

// subtract returns the connections of r that are not in removed. Unless isComplete is set, it returns only some of them.
func (r Region) subtract(meter Meter, removed Region) (rest Region, isComplete bool) {
	limit := max(maxBoxCount, len(r))
	rest, isComplete = r, true
	meter.ChargeWork(boxUnits + len(removed))
	for _, subtrahend := range removed {
		var pieces Region
		for _, b := range rest {
			pieces = b.appendDifference(meter, pieces, subtrahend)
		}
		rest, isComplete = pieces[:min(len(pieces), limit)], isComplete && len(pieces) <= limit
	}
	return rest, isComplete
}

func (r Region) overlaps(meter Meter, other Region) bool {
	meter.ChargeWork(1 + len(r))
	return slices.ContainsFunc(r, func(first box) bool {
		return slices.ContainsFunc(other, func(second box) bool {
			_, isInhabited := first.intersect(meter, second)
			return isInhabited
		})
	})
}

// mergePorts returns r with one box for all that have no constraint, so that a rule's peers are not multiplied by its ports.
func (r Region) mergePorts() (merged Region) {
	var ranges []portRange
	for _, b := range r {
		if len(b.constraints) == 0 {
			ranges = append(ranges, b.ports...)
		} else {
			merged = append(merged, b)
		}
	}
	if len(ranges) == 0 {
		return r
	}
	return append(merged, box{ports: newPortSet(ranges)})
}

// HasUnconstrainedBox reports whether one box of r has all connections.
func (r Region) HasUnconstrainedBox() bool {
	return slices.ContainsFunc(r, func(b box) bool { return len(b.constraints) == 0 && slices.Equal(b.ports, allPorts) })
}

// hasScope reports whether r has a constraint of scope.
func (r Region) hasScope(scope Scope) bool {
	return slices.ContainsFunc(r, func(b box) bool {
		return slices.ContainsFunc(b.constraints, func(c constraint) bool { return c.scope == scope })
	})
}

// Bind returns the connections of r whose labels in scope are exactly labels, without the constraints of scope.
func (r Region) Bind(meter Meter, scope Scope, labels map[string]string) (bound Region) {
	r.chargeScan(meter)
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

// Project returns r without its ports and the constraints of other scopes. Successive boxes that become equal are merged.
func (r Region) Project(meter Meter, scope Scope) (projected Region) {
	r.chargeScan(meter)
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

// ProjectPorts returns the connections on the ports of r, without its constraints.
func (r Region) ProjectPorts(meter Meter) Region {
	r.chargeScan(meter)
	projected := make(Region, len(r))
	for index, b := range r {
		projected[index].ports = b.ports
	}
	return projected.mergePorts()
}

// GroupByScope partitions r by its constraints in scope. The key identifies them, and is empty if there are none.
func (r Region) GroupByScope(meter Meter, scope Scope) map[string]Region {
	r.chargeScan(meter)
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
func (r Region) CoversScope(meter Meter, scope Scope) bool {
	rest, isComplete := AllConnections.subtract(meter, r.Project(meter, scope))
	return isComplete && len(rest) == 0
}

// CanListSelectors reports whether ListSelectors omits no selector. A constraint that takes two doubles those of its box.
func (r Region) CanListSelectors(meter Meter, scope Scope) bool {
	for _, b := range r.Project(meter, scope) {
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
func (r Region) ListSelectors(meter Meter, scope Scope) (selectors []action.Selector) {
	for _, b := range r.Project(meter, scope) {
		alternatives := []action.Selector{{}}
		for _, required := range b.constraints {
			var extended []action.Selector
			meter.ChargeWork(len(alternatives) * b.computeCost())
			for _, alternative := range alternatives[:min(len(alternatives), maxBoxCount)] {
				extended = append(extended, required.extendSelector(alternative)...)
			}
			alternatives = extended
		}
		selectors = append(selectors, alternatives...)
	}
	return selectors
}
