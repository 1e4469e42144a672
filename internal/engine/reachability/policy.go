package reachability

import (
	"cmp"
	"slices"
)

// Direction is that of a connection as the subject sees it.
type Direction uint8

// The directions. A connection needs the egress of its sender and the ingress of its receiver.
const (
	Ingress Direction = iota
	Egress
)

// Verdict is what a rule does to a connection that no earlier rule has decided.
type Verdict uint8

// The verdicts.
const (
	Allow Verdict = iota
	Deny
	Pass // skips the rest of the tier, and its isolation
)

// Rule is one entry of a policy.
type Rule struct {
	Verdict Verdict
	Match   Match
}

// Position orders rules: by tier, then by policy, then by their index in the policy.
type Position struct {
	TierOrder float64
	TierName  string
	Order     float64
	// Name orders the policies of one Order. If it is empty, their order is undefined, and the most permissive one is assumed.
	Name string
}

// Policy is the rules that one object has for one tier and direction.
type Policy struct {
	// ID identifies the object among those that can select one pod.
	ID        string
	Position  Position
	Direction Direction
	// Subject has constraints of SubjectNamespace and SubjectPod only.
	Subject Match
	Rules   []Rule
	// Isolates denies, at the end of the tier, each connection of Subject that the tier has not decided or passed.
	Isolates bool
	// IgnoresIsolation lets the allow rules match connections that the end of an earlier tier would deny.
	IgnoresIsolation bool
}

// BindNamespace returns p for the subjects in a namespace with labels.
func (p *Policy) BindNamespace(meter Meter, labels map[string]string) Policy {
	meter.ChargeWork(len(p.Rules) * boxUnits)
	bound := *p
	bound.Subject, bound.Rules = p.Subject.Bind(meter, SubjectNamespace, labels), nil
	for _, rule := range p.Rules {
		bound.Rules = append(bound.Rules, Rule{rule.Verdict, rule.Match.Bind(meter, SubjectNamespace, labels)})
	}
	return bound
}

// DropPeerNamespace returns p without the alternatives of its rules that require the peer's namespace to have the label key with value.
func (p *Policy) DropPeerNamespace(key, value string) Policy {
	isDropped := func(b box) bool {
		return slices.ContainsFunc(b.constraints, func(c constraint) bool {
			return c.scope == PeerNamespace && c.key == key && !c.isNegated && !c.allowsAbsence && len(c.values) == 1 && c.values[0] == value
		})
	}
	reduced := *p
	reduced.Rules = slices.Clone(p.Rules)
	for index, rule := range p.Rules {
		reduced.Rules[index].Match = newMatch(rule.Match.isApproximate, func(bound Bound) (Region, bool) {
			return slices.DeleteFunc(slices.Clone(rule.Match.GetRegion(bound)), isDropped), true
		})
	}
	return reduced
}

// AppliesToEveryNamespace reports whether BindNamespace would return p as it is, with a subject that is not empty.
func (p *Policy) AppliesToEveryNamespace() bool {
	return len(p.Subject.GetRegion(Upper)) > 0 && !p.Subject.hasScope(SubjectNamespace) &&
		!slices.ContainsFunc(p.Rules, func(rule Rule) bool { return rule.Match.hasScope(SubjectNamespace) })
}

// HasVerdict reports whether some rule of p has verdict.
func (p *Policy) HasVerdict(verdict Verdict) bool {
	return slices.ContainsFunc(p.Rules, func(rule Rule) bool { return rule.Verdict == verdict })
}

// HasApproximateRestriction reports whether the Lower bound of a plan with p may lack connections that other policies allow.
func (p *Policy) HasApproximateRestriction(meter Meter) bool {
	return p.Isolates && p.Subject.IsApproximate() || slices.ContainsFunc(p.Rules, func(rule Rule) bool {
		return rule.Verdict != Allow && p.Subject.And(meter, rule.Match).IsApproximate()
	})
}

func compareTiers(a, b Position) int {
	return cmp.Or(cmp.Compare(a.TierOrder, b.TierOrder), cmp.Compare(a.TierName, b.TierName))
}

func comparePositions(a, b Position) int {
	return cmp.Or(compareTiers(a, b), cmp.Compare(a.Order, b.Order), cmp.Compare(a.Name, b.Name))
}
