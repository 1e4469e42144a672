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
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// scenario applies random changes to an Index and to plain maps, from which it recomputes every answer.
type scenario struct {
	*testing.T
	random     *rand.Rand
	index      *Index
	namespaces map[string]*action.PutNamespace
	policies   map[uint32]scenarioPolicy
	members    map[string]*Member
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

func (s *scenario) requireNewTenants(actual []string, before, after map[string]bool) {
	maps.DeleteFunc(after, func(name string, _ bool) bool { return before[name] })
	expected := slices.SortedFunc(maps.Keys(after), func(a, b string) int { return cmp.Compare(xxh3.HashString(a), xxh3.HashString(b)) })
	require.Equal(s, expected[:min(len(expected), s.index.limit)], actual)
}

func (s *scenario) changeNamespace(name string, labelProbability float64) {
	if s.random.IntN(5) == 0 {
		s.index.RemoveNamespace(s.members[name])
		delete(s.members, name)
		delete(s.namespaces, name)
		return
	}
	definition := &action.PutNamespace{Name: name, Tenant: s.drawName("tenant", 300), Labels: s.drawLabels(labelProbability)}
	if existing := s.namespaces[name]; existing != nil && s.random.IntN(3) > 0 {
		definition.Tenant = existing.Tenant
	}
	s.namespaces[name] = definition
	heap := s.index.heap
	var labels store.Labels
	labels.Set(heap, definition.Labels)
	tenant := heap.Intern(definition.Tenant)
	s.members[name] = s.index.PutNamespace(s.members[name], tenant, labels.Elements())
	labels.Set(heap, nil)
	tenant.Release(heap)
}

func (s *scenario) changePolicy(id uint32) (newTenants []string) {
	before, after := s.policies[id], scenarioPolicy{tenant: s.drawName("tenant", 3), selectors: []action.Selector{s.drawSelector()}}
	after.selectors = append(after.selectors, before.selectors[:s.random.IntN(len(before.selectors)+1)]...)
	heap := s.index.heap
	definition := &Definition{ID: id, Tenant: heap.Intern(after.tenant), Name: heap.Intern(fmt.Sprint(id)), Selectors: after.selectors}
	after.indexed, newTenants = s.index.ReplacePolicy(before.indexed, definition)
	definition.Tenant.Release(heap)
	definition.Name.Release(heap)
	s.policies[id] = after
	return newTenants
}

// runRound makes a few changes or many, then compares every policy with the state before them.
func (s *scenario) runRound(labelProbability float64, namespaceCount int) {
	namespacesBefore, policiesBefore := maps.Clone(s.namespaces), maps.Clone(s.policies)
	for _, index := range s.random.Perm(namespaceCount)[:s.random.IntN(1+namespaceCount>>s.random.IntN(8))] {
		s.changeNamespace(fmt.Sprint("namespace", index), labelProbability)
	}
	reported := map[uint32][]string{}
	for _, id := range s.random.Perm(15)[:s.random.IntN(4)] {
		reported[uint32(id)] = s.changePolicy(uint32(id))
	}
	s.index.FinishRound(func(policy *Policy, newTenants []string) bool {
		require.NotContains(s, reported, policy.ID)
		reported[policy.ID] = newTenants
		return true
	})
	for id, after := range s.policies {
		admittedBefore, admitted := policiesBefore[id].findAdmitted(namespacesBefore), after.findAdmitted(s.namespaces)
		require.Equal(s, len(admitted) > 0, after.indexed.IsExposed())
		if len(admittedBefore) > 0 && len(admitted) == 0 {
			require.Contains(s, reported, id)
		}
		s.requireNewTenants(s.index.ListTenants(after.indexed), nil, admitted)
		s.requireNewTenants(reported[id], admittedBefore, admitted)
	}
}

func TestIndexMatchesRecomputationAndEmpties(t *testing.T) {
	for seed := range uint64(24) {
		heap := offheap.NewHeap()
		t.Cleanup(heap.Hold())
		s := &scenario{t, rand.New(rand.NewPCG(seed, 0)), NewIndex(heap, 1+int(seed)), map[string]*action.PutNamespace{}, map[uint32]scenarioPolicy{}, map[string]*Member{}}
		for range 60 {
			s.runRound(1-float64(seed%3)/4, 4<<(2*(seed%4)))
			heap.Reclaim()
			heap.Verify(s.index)
		}
		for _, current := range s.policies {
			s.index.ReplacePolicy(current.indexed, nil)
		}
		for _, member := range s.members {
			s.index.RemoveNamespace(member)
		}
		s.index.FinishRound(nil)
		require.Equal(t, 1, s.index.features.Len(), "only universalFeature remains")
		require.Zero(t, s.index.features.byName.Len())
		require.Zero(t, s.index.selectors.Len())
		require.Zero(t, s.index.tenants.Len())
		heap.Reclaim()
		heap.Verify(s.index)
	}
}
