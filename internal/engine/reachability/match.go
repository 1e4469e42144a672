package reachability

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// Bound selects one side of a Match.
type Bound bool

// The bounds.
const (
	Lower Bound = false // the connections that certainly match
	Upper Bound = true  // the connections that may match
)

// Match is what a selector or a rule matches, as far as that is known. The zero value matches nothing.
type Match struct {
	lower Region
	// upper is set only if isApproximate is.
	upper         Region
	isApproximate bool
}

var (
	// Everything matches every connection.
	Everything = Match{lower: AllConnections}
	// Unknown may match any connection.
	Unknown = Match{upper: AllConnections, isApproximate: true}
)

// MatchLabel matches one requirement on the labels of scope. It returns Unknown for an invalid operator.
func MatchLabel(scope Scope, key string, operator action.Operator, values ...string) Match {
	required := constraint{scope: scope, key: key}
	// No namespace has a key or a value that an action cannot state, and one such term would invalidate the whole action.
	isNamespace, isTooLong := scope == SubjectNamespace || scope == PeerNamespace, func(text string) bool { return len(text) > action.MaxNameBytes }
	if isNamespace && (key == "" || isTooLong(key)) {
		return MatchLabel(packetScope, key, operator, values...).Bind(Unmetered, packetScope, nil)
	}
	switch operator {
	case action.OperatorIn, action.OperatorNotIn:
		required.values = sortValues(slices.DeleteFunc(slices.Clone(values), isTooLong))
	case action.OperatorExists, action.OperatorDoesNotExist:
		required.isNegated = true
	default:
		return Unknown
	}
	if operator == action.OperatorNotIn || operator == action.OperatorDoesNotExist {
		required = required.complement()
	}
	switch {
	case required.isEmpty():
		return Match{}
	case required.complement().isEmpty():
		return Everything
	default:
		return Match{lower: Region{{[]constraint{required}, allPorts}}}
	}
}

// MatchProperty matches the connections that have a property which no label decides, such as a source port. Any two pods have
// connections with it and without it, and properties with different names are independent.
func MatchProperty(name string) Match { return MatchLabel(packetScope, name, action.OperatorExists) }

// GetRegion returns one bound of m.
func (m Match) GetRegion(bound Bound) Region {
	if bound == Upper && m.isApproximate {
		return m.upper
	}
	return m.lower
}

// IsApproximate reports whether the bounds of m may differ.
func (m Match) IsApproximate() bool { return m.isApproximate }

// newMatch returns the Match whose bounds compute returns. An incomplete result is still a lower bound.
func newMatch(isApproximate bool, compute func(Bound) (region Region, isComplete bool)) Match {
	lower, isComplete := compute(Lower)
	if isComplete && !isApproximate {
		return Match{lower: lower}
	}
	upper, isComplete := compute(Upper)
	if !isComplete {
		upper = AllConnections
	}
	return Match{lower, upper, len(upper) > 0}
}

// And returns the intersection of m and other.
func (m Match) And(meter Meter, other Match) Match {
	return newMatch(m.isApproximate || other.isApproximate, func(bound Bound) (Region, bool) {
		return m.GetRegion(bound).Intersect(meter, other.GetRegion(bound))
	})
}

// IntersectAll returns the intersection of matches. It halves them, so that it copies no constraint for each later one.
func IntersectAll(meter Meter, matches ...Match) Match {
	switch len(matches) {
	case 0:
		return Everything
	case 1:
		return matches[0]
	default:
		return IntersectAll(meter, matches[:len(matches)/2]...).And(meter, IntersectAll(meter, matches[len(matches)/2:]...))
	}
}

// Or returns the union of m and other.
func (m Match) Or(meter Meter, other Match) Match { return UniteAll(meter, m, other) }

// UniteAll returns the union of matches.
func UniteAll(meter Meter, matches ...Match) Match {
	return newMatch(slices.ContainsFunc(matches, Match.IsApproximate), func(bound Bound) (union Region, isComplete bool) {
		for _, match := range matches {
			match.GetRegion(bound).chargeScan(meter)
			union = append(union, match.GetRegion(bound)...)
		}
		if meter.HasPortSets() {
			union = union.mergePorts()
		}
		return slices.Clip(union), true
	})
}

// Not returns the complement of m.
func (m Match) Not(meter Meter) Match {
	return newMatch(m.isApproximate, func(bound Bound) (Region, bool) { return AllConnections.subtract(meter, m.GetRegion(!bound)) })
}

// Bind is Region.Bind for both bounds.
func (m Match) Bind(meter Meter, scope Scope, labels map[string]string) Match {
	return newMatch(m.isApproximate, func(bound Bound) (Region, bool) { return m.GetRegion(bound).Bind(meter, scope, labels), true })
}

func (m Match) hasScope(scope Scope) bool { return m.lower.hasScope(scope) || m.upper.hasScope(scope) }
