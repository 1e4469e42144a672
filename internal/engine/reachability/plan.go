package reachability

import (
	"cmp"
	"slices"
)

// Plan is everything that can stop a connection of one namespace in one direction before it reaches an allow rule. It has no
// allow rule, so that adding one leaves it equal. The zero value stops nothing, and has the Lower bound.
//
// An earlier allow rule does not hide a later one, because the connection is allowed either way.
type Plan struct {
	bound Bound
	tiers []tier
}

type tier struct {
	// position has only the fields of the tier.
	position Position
	steps    []step
	// isolated has the connections that the end of the tier denies.
	isolated Region
}

// step is a Deny or Pass rule.
type step struct {
	position  Position
	policyID  string
	ruleIndex int
	// region has the connections that leave the tier here, and passed those of them that go on to the next.
	region, passed Region
}

// NewPlan returns the plan of policies, which have one direction and are bound to one namespace.
func NewPlan(meter Meter, bound Bound, policies []Policy) Plan {
	rankTie := func(policy *Policy) int {
		if policy.HasVerdict(Pass) {
			return 0
		}
		return 1
	}
	meter.ChargeWork(len(policies) * 4 * boxUnits)
	plan := Plan{bound: bound}
	sorted := make([]*Policy, len(policies))
	for index := range policies {
		sorted[index] = &policies[index]
	}
	slices.SortStableFunc(sorted, func(a, b *Policy) int {
		if order := comparePositions(a.Position, b.Position); order != 0 {
			return order
		}
		return cmp.Compare(rankTie(a), rankTie(b))
	})
	for _, policy := range sorted {
		if len(plan.tiers) == 0 || compareTiers(plan.tiers[len(plan.tiers)-1].position, policy.Position) != 0 {
			plan.tiers = append(plan.tiers, tier{position: Position{TierOrder: policy.Position.TierOrder, TierName: policy.Position.TierName}})
		}
		plan.tiers[len(plan.tiers)-1].addPolicy(meter, bound, policy)
	}
	return plan
}

func (t *tier) addPolicy(meter Meter, bound Bound, policy *Policy) {
	for index, rule := range policy.Rules {
		if rule.Verdict == Allow {
			continue
		}
		// The fewest connections are allowed if the most leave the tier, and the fewest of those are passed.
		match := policy.Subject.And(meter, rule.Match)
		added := step{position: policy.Position, policyID: policy.ID, ruleIndex: index, region: match.GetRegion(!bound)}
		if rule.Verdict == Pass {
			added.passed = match.GetRegion(bound)
		}
		if len(added.region)+len(added.passed) > 0 {
			t.steps = append(t.steps, added)
		}
	}
	if !policy.Isolates || t.isolatesEveryPod() {
		return
	}
	// One policy for all pods replaces the others, whose differences could be many.
	if subject := policy.Subject.GetRegion(!bound); subject.CoversScope(meter, SubjectPod) {
		t.isolated = AllConnections
	} else {
		t.isolated = append(t.isolated, subject...)
	}
}

// HasPass reports whether a rule of p can exempt a connection from the isolation of its tier.
func (p Plan) HasPass() bool {
	return slices.ContainsFunc(p.tiers, func(t tier) bool { return t.hasPass() })
}

func (t *tier) hasPass() bool {
	return slices.ContainsFunc(t.steps, func(s step) bool { return len(s.passed) > 0 })
}

func (t *tier) isolatesEveryPod() bool {
	return len(t.isolated) == 1 && len(t.isolated[0].constraints) == 0
}

// MayRestrict reports whether FindAllowed can return other connections for policy than a plan with the same bound and no rule does.
func (p Plan) MayRestrict(meter Meter, policy Policy) bool {
	return slices.ContainsFunc(policy.Rules, func(rule Rule) bool {
		region := rule.Match.GetRegion(p.bound)
		return rule.Verdict == Allow && slices.ContainsFunc(p.tiers, func(t tier) bool {
			order := compareTiers(t.position, policy.Position)
			return order < 0 && region.overlaps(meter, t.isolated) ||
				order <= 0 && slices.ContainsFunc(t.steps, func(s step) bool { return region.overlaps(meter, s.region) || region.overlaps(meter, s.passed) })
		})
	})
}

// IsolatesEveryPod reports that some tier isolates every pod and passes nothing, so that FindUnrestricted returns no connection.
func (p Plan) IsolatesEveryPod() bool {
	return slices.ContainsFunc(p.tiers, func(t tier) bool { return t.isolatesEveryPod() && !t.hasPass() })
}

// BindPod returns p for the one subject with labels.
func (p Plan) BindPod(meter Meter, labels map[string]string) Plan {
	p.tiers = slices.Clone(p.tiers)
	for index := range p.tiers {
		t := &p.tiers[index]
		meter.ChargeWork(len(t.steps) * boxUnits)
		t.isolated, t.steps = t.isolated.Bind(meter, SubjectPod, labels), slices.Clone(t.steps)
		for stepIndex := range t.steps {
			s := &t.steps[stepIndex]
			s.region, s.passed = s.region.Bind(meter, SubjectPod, labels), s.passed.Bind(meter, SubjectPod, labels)
		}
	}
	return p
}

// FindAllowed returns the connections that match an allow rule of policy, and that nothing before that rule stops. policy is bound
// to the plan's namespace. Unless isComplete is set, the evaluation was too large, and some of them are missing.
func (p Plan) FindAllowed(meter Meter, policy *Policy) (allowed Region, isComplete bool) {
	e := evaluation{meter: meter, isComplete: true}
	for index, rule := range policy.Rules {
		if rule.Verdict != Allow {
			continue
		}
		region := e.intersect(policy.Subject.GetRegion(p.bound), rule.Match.GetRegion(p.bound))
		for _, t := range p.tiers {
			switch order := compareTiers(t.position, policy.Position); {
			case order < 0:
				if policy.IgnoresIsolation {
					t.isolated = nil
				}
				region = e.leaveTier(region, &t)
			case order == 0:
				meter.ChargeWork(len(t.steps) * valueUnits)
				for _, s := range t.steps {
					order := comparePositions(s.position, policy.Position)
					if order < 0 || order == 0 && s.policyID == policy.ID && s.ruleIndex < index {
						region = e.subtract(region, s.region)
					}
				}
			}
		}
		allowed = append(allowed, region...)
	}
	return allowed, e.isComplete
}

// FindUnrestricted is FindAllowed for the implicit rule after the last tier, which allows everything.
func (p Plan) FindUnrestricted(meter Meter) (allowed Region, isComplete bool) {
	e := evaluation{meter: meter, isComplete: true}
	allowed = AllConnections
	for _, t := range p.tiers {
		allowed = e.leaveTier(allowed, &t)
	}
	return allowed, e.isComplete
}

// evaluation remembers whether all its operations were complete.
type evaluation struct {
	meter      Meter
	isComplete bool
}

func (e *evaluation) intersect(a, b Region) Region {
	common, isComplete := a.Intersect(e.meter, b)
	e.isComplete = e.isComplete && isComplete
	return common
}

func (e *evaluation) subtract(a, b Region) Region {
	rest, isComplete := a.subtract(e.meter, b)
	e.isComplete = e.isComplete && isComplete
	return rest
}

// leaveTier returns the connections of region that t does not deny.
func (e *evaluation) leaveTier(region Region, t *tier) Region {
	var passed Region
	for _, s := range t.steps {
		passed = append(passed, e.intersect(region, s.passed)...)
		region = e.subtract(region, s.region)
	}
	return append(passed, e.subtract(region, t.isolated)...)
}
