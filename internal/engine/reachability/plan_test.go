package reachability

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

// portSetMeter has no limit.
type portSetMeter struct{ unmetered }

func (portSetMeter) HasPortSets() bool { return true }

// testMeter is that of the running test.
var testMeter Meter = portSetMeter{}

// runWithEachMeter runs test with port sets, and without them, as before feature version 4.
func runWithEachMeter(t *testing.T, test func(*testing.T)) {
	for _, testMeter = range []Meter{Unmetered, portSetMeter{}} {
		t.Run(fmt.Sprint("port sets ", testMeter.HasPortSets()), test)
	}
}

// connection is one concrete TCP connection.
type connection struct {
	labels [4]map[string]string
	port   int64
}

// predicate is a Match with a direct evaluation of the same condition.
type predicate struct {
	match   Match
	isMatch func(connection) bool
}

func (r Region) containsConnection(c connection) bool {
	for scope, labels := range c.labels {
		r = r.Bind(testMeter, Scope(scope), labels)
	}
	common, _ := r.Intersect(testMeter, MatchPorts("TCP", c.port, c.port).lower)
	return len(common) > 0
}

func drawPredicate(t *rapid.T, scopes []Scope, depth int) predicate {
	switch form := rapid.IntRange(0, 2+4*min(depth, 1)).Draw(t, "form"); {
	case form == 0 && len(scopes) > 2:
		first, last := rapid.Int64Range(2, 4).Draw(t, "first"), rapid.Int64Range(4, 5).Draw(t, "last")
		return predicate{MatchPorts("", first, last), func(c connection) bool { return first <= c.port && c.port <= last }}
	case form == 1 && depth == 0:
		// The truth of an unknown term is arbitrary.
		return predicate{Unknown, func(c connection) bool { return len(c.labels[SubjectPod]) == 1 }}
	case form <= 3:
		scope := rapid.SampledFrom(scopes).Draw(t, "scope")
		expression := action.Expression{
			Key:      rapid.SampledFrom([]string{"a", "b"}).Draw(t, "key"),
			Operator: rapid.SampledFrom([]action.Operator{action.OperatorIn, action.OperatorNotIn, action.OperatorExists, action.OperatorDoesNotExist}).Draw(t, "operator"),
			Values:   rapid.SliceOfN(rapid.SampledFrom([]string{"x", "y"}), 0, 2).Draw(t, "values"),
		}
		selector := action.Selector{MatchExpressions: []action.Expression{expression}}
		return predicate{
			MatchLabel(scope, expression.Key, expression.Operator, expression.Values...),
			func(c connection) bool { return selector.Matches(action.NewLabels(c.labels[scope])) },
		}
	case form == 4:
		inner := drawPredicate(t, scopes, depth-1)
		return predicate{inner.match.Not(testMeter), func(c connection) bool { return !inner.isMatch(c) }}
	case form == 5:
		a, b := drawPredicate(t, scopes, depth-1), drawPredicate(t, scopes, depth-1)
		return predicate{a.match.And(testMeter, b.match), func(c connection) bool { return a.isMatch(c) && b.isMatch(c) }}
	default:
		a, b := drawPredicate(t, scopes, depth-1), drawPredicate(t, scopes, depth-1)
		return predicate{a.match.Or(testMeter, b.match), func(c connection) bool { return a.isMatch(c) || b.isMatch(c) }}
	}
}

var (
	allScopes      = []Scope{SubjectNamespace, PeerNamespace, SubjectPod, PeerPod}
	labelGenerator = rapid.MapOf(rapid.SampledFrom([]string{"a", "b"}), rapid.SampledFrom([]string{"x", "y", "z"}))
)

func drawConnection(t *rapid.T) (c connection) {
	for scope := range c.labels {
		c.labels[scope] = labelGenerator.Draw(t, "labels")
	}
	c.port = rapid.Int64Range(2, 6).Draw(t, "port")
	return c
}

func TestBoundsEncloseTheMatch(t *testing.T) { runWithEachMeter(t, checkBoundsEncloseTheMatch) }

func checkBoundsEncloseTheMatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawn := drawPredicate(t, allScopes, 4)
		for range 20 {
			c := drawConnection(t)
			isCertain, isPossible := drawn.match.GetRegion(Lower).containsConnection(c), drawn.match.GetRegion(Upper).containsConnection(c)
			require.True(t, !isCertain || drawn.isMatch(c))
			require.True(t, isPossible || !drawn.isMatch(c))
			isSelected := slices.ContainsFunc(drawn.match.lower.ListSelectors(testMeter, PeerNamespace), func(selector action.Selector) bool {
				return selector.Matches(action.NewLabels(c.labels[PeerNamespace]))
			})
			require.Equal(t, len(drawn.match.lower.Reverse().Bind(testMeter, SubjectNamespace, c.labels[PeerNamespace])) > 0, isSelected)
		}
	})
}

// modelPolicy is a Policy with the predicates of its subject and rules.
type modelPolicy struct {
	Policy
	subject predicate
	rules   []predicate
}

// isAllowed walks tiers rule by rule.
func isAllowed(tiers [][]modelPolicy, c connection) bool {
nextTier:
	for _, policies := range tiers {
		var isIsolated bool
		for _, policy := range policies {
			if !policy.subject.isMatch(c) {
				continue
			}
			isIsolated = isIsolated || policy.Isolates
			for index, rule := range policy.Rules {
				switch {
				case !policy.rules[index].isMatch(c):
				case rule.Verdict == Pass:
					continue nextTier
				default:
					return rule.Verdict == Allow
				}
			}
		}
		if isIsolated {
			return false
		}
	}
	return true
}

func TestPlanAgreesWithFirstMatch(t *testing.T) { runWithEachMeter(t, checkPlanAgreesWithFirstMatch) }

func checkPlanAgreesWithFirstMatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		namespace, tiers, isExact := labelGenerator.Draw(t, "namespace"), make([][]modelPolicy, 3), true
		var policies []Policy
		for tierIndex := range tiers {
			for order := range rapid.IntRange(0, 2).Draw(t, "policy count") {
				policy := modelPolicy{subject: drawPredicate(t, []Scope{SubjectNamespace, SubjectPod}, 1)}
				policy.Policy = Policy{
					ID: fmt.Sprint(tierIndex, order), Position: Position{TierOrder: float64(tierIndex), Order: float64(order)},
					Subject: policy.subject.match, Isolates: rapid.Bool().Draw(t, "isolates"),
				}
				isExact = isExact && !policy.Subject.isApproximate
				for range rapid.IntRange(0, 3).Draw(t, "rule count") {
					rule := drawPredicate(t, allScopes, 2)
					policy.rules = append(policy.rules, rule)
					policy.Rules = append(policy.Rules, Rule{rapid.SampledFrom([]Verdict{Allow, Deny, Pass}).Draw(t, "verdict"), rule.match})
					isExact = isExact && !rule.match.isApproximate
				}
				if policy.AppliesToEveryNamespace() {
					require.Equal(t, policy.Subject.GetRegion(Upper), policy.Subject.Bind(testMeter, SubjectNamespace, namespace).GetRegion(Upper))
				}
				tiers[tierIndex] = append(tiers[tierIndex], policy)
				policies = slices.Insert(policies, 0, policy.BindNamespace(testMeter, namespace))
			}
		}
		for _, bound := range []Bound{Lower, Upper} {
			plan := NewPlan(testMeter, bound, policies)
			allowed, isComplete := plan.FindUnrestricted(testMeter)
			require.False(t, plan.IsolatesEveryPod() && len(allowed) > 0, "an isolated pod has an unrestricted connection")
			for _, policy := range policies {
				region, isPolicyComplete := plan.FindAllowed(testMeter, &policy)
				if !plan.MayRestrict(testMeter, policy) {
					unrestricted, _ := Plan{bound: bound}.FindAllowed(testMeter, &policy)
					require.Equal(t, unrestricted, region)
				}
				allowed, isComplete = slices.Concat(allowed, region), isComplete && isPolicyComplete
			}
			for range 20 {
				c := drawConnection(t)
				c.labels[SubjectNamespace] = namespace
				switch expected, actual := isAllowed(tiers, c), allowed.containsConnection(c); {
				case !isComplete:
				case isExact:
					require.Equal(t, expected, actual)
				case bound == Lower:
					require.True(t, expected || !actual, "the lower bound has a denied connection")
				default:
					require.True(t, actual || !expected, "the upper bound lacks an allowed connection")
				}
			}
		}
	})
}

func TestExponentialDifferenceIsIncomplete(t *testing.T) {
	runWithEachMeter(t, checkExponentialDifferenceIsIncomplete)
}

func checkExponentialDifferenceIsIncomplete(t *testing.T) {
	policy := Policy{Subject: Everything}
	for index := range 40 {
		pair := MatchLabel(PeerPod, fmt.Sprint("a", index), action.OperatorExists).And(testMeter, MatchLabel(PeerPod, fmt.Sprint("b", index), action.OperatorExists))
		policy.Rules = append(policy.Rules, Rule{Deny, pair})
	}
	allowed, isComplete := NewPlan(testMeter, Lower, []Policy{policy}).FindUnrestricted(testMeter)
	require.False(t, isComplete)
	require.Len(t, allowed, maxBoxCount)
}

func TestNamedPortMayBeAnyNumber(t *testing.T) { runWithEachMeter(t, checkNamedPortMayBeAnyNumber) }

func checkNamedPortMayBeAnyNumber(t *testing.T) {
	overlaps := func(a, b Match) bool {
		common, _ := a.lower.Reverse().Intersect(testMeter, b.lower)
		return len(common) > 0
	}
	require.True(t, overlaps(MatchNamedPort("TCP", "http"), MatchPorts("TCP", 80, 80)))
	require.True(t, overlaps(MatchPorts("TCP", 80, 80), MatchNamedPort("TCP", "http")))
	require.False(t, overlaps(MatchNamedPort("UDP", "dns"), MatchPorts("TCP", 80, 80)))
	require.False(t, overlaps(MatchPorts("TCP", 53, 53), MatchPorts("TCP", 80, 80)))
}
