package ownrules

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/expression"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// measure sums, for each tenant, what a fleet limit counts in this cluster. It takes a bit among the rules on pods and
// among those on claims, and so shares their exemptions and their tracking of what a subject refers to. It reports no
// condition.
type measure struct {
	config.FleetMeasure
	id    string
	index int
	// totals has the tenants with a sum above 0.
	totals records.Map[uint128.Value]
}

func (s *Set) addMeasure(definition config.FleetMeasure) {
	added := &measure{FleetMeasure: definition, id: definition.GetID(), index: len(s.measures)}
	added.totals.SetHeap(s.context.Heap)
	s.measures = append(s.measures, added)
	for kind, selection := range [...]string{rules.PodObject: definition.Resource, rules.ClaimObject: definition.Pool} {
		if kind := rules.ObjectKind(kind); selection != "" {
			rule := &ownRule{kind: kind, measure: added, reads: expression.NewUsageReads(kind, definition.Resource, definition.HasNodeSelector())}
			s.addRule(rule)
			s.kinds[kind].measureBits |= rule.bit
		}
	}
}

func (m *measure) matchesTenant(tenant string) bool {
	return tenant != "" && config.MatchGlob(m.Tenant, tenant)
}

// matchesNode is false for an unknown node, unless every node matches.
func (m *measure) matchesNode(reference expression.Reference, resolve expression.Resolver) bool {
	if !m.HasNodeSelector() {
		return true
	}
	node := resolve(reference)
	return node != nil && m.NodeSelector.Matches(node.Labels)
}

// isExempt is expression.Rule.IsExempt for a subject of kind that counts for nothing.
func (m *measure) isExempt(kind rules.ObjectKind, part expression.Part, input expression.Input) bool {
	switch {
	case part == expression.OwnerPart:
		return !m.matchesTenant(input.Subject.Tenant)
	case part == expression.NodePart:
		return !m.matchesNode(expression.Reference{Kind: rules.NodeObject, Key: input.Subject.Node}, input.Resolve)
	case kind == rules.PodObject:
		requested, _ := input.Subject.Amounts.Get(m.Resource)
		return requested == 0
	default:
		return false
	}
}

func (m *measure) computeAmount(kind rules.ObjectKind, subject *rules.Object, resolve expression.Resolver) (amount int64) {
	if !m.matchesTenant(subject.Tenant) {
		return 0
	}
	if kind == rules.PodObject {
		if m.matchesNode(expression.Reference{Kind: rules.NodeObject, Key: subject.Node, IsRetaining: true}, resolve) {
			amount, _ = subject.Amounts.Get(m.Resource)
		}
		return amount
	}
	for _, entry := range subject.Entries {
		if !entry.Admin && config.MatchGlob(m.Pool, entry.Pool) && config.MatchGlob(m.Device, entry.Device) && m.matchesPoolNode(entry.Pool, resolve) {
			amount++
		}
	}
	return amount
}

func (m *measure) matchesPoolNode(name string, resolve expression.Resolver) bool {
	if !m.HasNodeSelector() {
		return true
	}
	pool := resolve(expression.Reference{Kind: rules.PoolObject, Key: name, IsRetaining: true})
	return pool != nil && m.matchesNode(expression.Reference{Kind: rules.NodeObject, Key: pool.Node}, resolve)
}

// updateUsage replaces what the pod or claim id counts for. subject is nil if it is gone.
func (s *Set) updateUsage(kind rules.ObjectKind, id string, subject *rules.Object, candidates uint64) {
	current := &s.kinds[kind]
	if record := current.usages.Find(id); record != 0 {
		s.addToTotals(current.usages.GetValue(record), uint128.Value.Subtract)
		current.usages.Remove(record)
		s.hasGarbage = true
	}
	if candidates&current.measureBits == 0 {
		return
	}
	encoded, isCounted := s.usageWriter.Reset().WriteStrings(subject.Tenant), false
	for _, rule := range current.rules {
		if rule.bit&candidates&current.measureBits == 0 {
			continue
		}
		if amount := rule.measure.computeAmount(kind, subject, s.resolver); amount > 0 {
			encoded.WriteInteger(int64(rule.measure.index)).WriteInteger(amount)
			isCounted = true
		}
	}
	if isCounted {
		current.usages.Add(id, encoded.String())
		s.addToTotals(encoded.String(), uint128.Value.Add)
	}
}

// addToTotals combines each total with its amount in a value of kindState.usages.
func (s *Set) addToTotals(usage string, combine func(total, amount uint128.Value) uint128.Value) {
	reader := records.NewReader(usage)
	for tenant := reader.ReadString(); reader.HasFields(); {
		totals := &s.measures[reader.ReadInteger()].totals
		record := totals.Ensure(tenant, uint128.Value{})
		*totals.Get(record) = combine(*totals.Get(record), uint128.New(reader.ReadInteger()))
		if totals.Get(record).IsZero() {
			totals.Remove(record)
		}
	}
}

// forgetUsage precedes the evaluation of every subject.
func (s *Set) forgetUsage() {
	for _, kind := range placedKinds {
		s.kinds[kind].usages.Free()
	}
	for _, current := range s.measures {
		current.totals.Free()
	}
}

func (s *Set) hasMeasures(definitions []config.FleetMeasure) bool {
	return slices.EqualFunc(s.measures, definitions, func(own *measure, other config.FleetMeasure) bool { return own.id == other.GetID() })
}

// ListUsage returns api.ClusterUsage.Amounts, between batches.
func (s *Set) ListUsage() map[string]map[string]int64 {
	usage := map[string]map[string]int64{}
	if s == nil {
		return usage
	}
	for _, current := range s.measures {
		amounts := make(map[string]int64, current.totals.Len())
		for record := range current.totals.All() {
			amounts[strings.Clone(current.totals.GetKey(record))] = current.totals.Get(record).ClampToInt64()
		}
		usage[current.id] = amounts
	}
	return usage
}
