package exposure

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
)

// scenario applies random changes to an Index and to plain maps, from which it recomputes every answer.
type scenario struct {
	*testing.T
	random     *rand.Rand
	index      *Index
	namespaces map[string]*action.PutNamespace
	policies   map[uint32]scenarioPolicy
}

type scenarioPolicy struct {
	tenant    string
	selectors []action.Selector
	indexed   *Policy
}

// drawName favours low numbers, so that some tenants and labels have many namespaces and others have few.
func (s *scenario) drawName(prefix string, count int) string {
	return fmt.Sprint(prefix, s.random.IntN(1+s.random.IntN(1+s.random.IntN(count))))
}

func (s *scenario) drawLabels(probability float64) action.Labels {
	labels := map[string]string{}
	for key := range 3 {
		if s.random.Float64() < probability {
			labels[fmt.Sprint("key", key)] = s.drawName("value", 12)
		}
	}
	return action.NewLabels(labels)
}

func (s *scenario) drawSelector() action.Selector {
	drawn := action.Selector{MatchLabels: s.drawLabels(0.15)}
	for range s.random.IntN(3) {
		operators := []action.Operator{action.OperatorIn, action.OperatorNotIn, action.OperatorExists, action.OperatorDoesNotExist}
		drawn.MatchExpressions = append(drawn.MatchExpressions, action.Expression{
			Key: s.drawName("key", 4), Operator: operators[s.random.IntN(4)], Values: []string{s.drawName("value", 20), s.drawName("value", 20)},
		})
	}
	return drawn
}

func (p scenarioPolicy) findAdmitted(namespaces map[string]*action.PutNamespace) map[string]bool {
	admitted := map[string]bool{}
	for _, namespace := range namespaces {
		if namespace.Tenant != p.tenant && slices.ContainsFunc(p.selectors, func(s action.Selector) bool { return s.Matches(namespace.Labels) }) {
			admitted[namespace.Tenant] = true
		}
	}
	return admitted
}

func (s *scenario) requireNewTenants(actual []string, before, after map[string]bool, limit int) {
	maps.DeleteFunc(after, func(name string, _ bool) bool { return before[name] })
	expected := slices.SortedFunc(maps.Keys(after), func(a, b string) int { return cmp.Compare(xxh3.HashString(a), xxh3.HashString(b)) })
	require.Equal(s, expected[:min(len(expected), limit)], actual)
}

func (s *scenario) changeNamespace(labelProbability float64) {
	name := fmt.Sprint("namespace", s.random.IntN(100))
	if s.random.IntN(5) == 0 {
		s.index.RemoveNamespace(name)
		delete(s.namespaces, name)
		return
	}
	definition := &action.PutNamespace{Name: name, Tenant: s.drawName("tenant", 70), Labels: s.drawLabels(labelProbability)}
	if existing := s.namespaces[name]; existing != nil && s.random.IntN(3) > 0 {
		definition.Tenant = existing.Tenant
	}
	before := maps.Clone(s.namespaces)
	s.namespaces[name] = definition
	var expected, actual []uint32
	s.index.PutNamespace(definition, func(exposed *Policy) { actual = append(actual, exposed.ID) })
	for id, current := range s.policies {
		if current.findAdmitted(s.namespaces)[definition.Tenant] && !current.findAdmitted(before)[definition.Tenant] {
			expected = append(expected, id)
		}
	}
	require.ElementsMatch(s, expected, actual)
}

func (s *scenario) changePolicy() {
	id := s.random.Uint32N(15)
	before, after := s.policies[id], scenarioPolicy{tenant: s.drawName("tenant", 3), selectors: []action.Selector{s.drawSelector()}}
	after.selectors = append(after.selectors, before.selectors[:s.random.IntN(len(before.selectors)+1)]...)
	after.indexed = s.index.AddPolicy(id, after.tenant, after.selectors)
	s.policies[id] = after
	limit := 1 + s.random.IntN(30)
	s.requireNewTenants(s.index.FindNewTenants(after.indexed, before.indexed, limit), before.findAdmitted(s.namespaces), after.findAdmitted(s.namespaces), limit)
	if before.indexed != nil {
		s.index.RemovePolicy(before.indexed)
	}
}

// runRound makes several changes, then compares every policy with the state before them, as a snapshot does.
func (s *scenario) runRound(labelProbability float64) {
	namespacesBefore, policiesBefore := maps.Clone(s.namespaces), maps.Clone(s.policies)
	for range 10 {
		s.changeNamespace(labelProbability)
		s.changeNamespace(labelProbability)
		s.changePolicy()
	}
	labelsBefore := map[string][]action.Labels{}
	for _, namespace := range namespacesBefore {
		labelsBefore[namespace.Tenant] = append(labelsBefore[namespace.Tenant], namespace.Labels)
	}
	for id, after := range s.policies {
		before := policiesBefore[id]
		s.requireNewTenants(s.index.FindNewTenantsSince(labelsBefore, after.indexed, before.indexed, 3), before.findAdmitted(namespacesBefore), after.findAdmitted(s.namespaces), 3)
	}
}

func TestIndexMatchesRecomputationAndEmpties(t *testing.T) {
	for seed := range uint64(10) {
		s := &scenario{t, rand.New(rand.NewPCG(seed, 0)), NewIndex(), map[string]*action.PutNamespace{}, map[uint32]scenarioPolicy{}}
		for range 40 {
			s.runRound(1 - float64(seed%3)/4)
		}
		for _, current := range s.policies {
			s.index.RemovePolicy(current.indexed)
		}
		for name := range s.namespaces {
			s.index.RemoveNamespace(name)
		}
		require.Equal(t, 1, s.index.features.Len(), "only universalFeature remains")
		require.Empty(t, s.index.features.byName)
		require.Empty(t, s.index.selectors)
		require.Empty(t, s.index.tenants)
	}
}
