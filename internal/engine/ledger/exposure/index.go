// Package exposure finds the tenants that network policies admit.
//
// It stores no policy-by-tenant matrix. It indexes namespaces by label and selectors by term, and answers each
// change from the shortest lists that must contain the answer. Policies with equal selectors share them.
// Results do not depend on the order in which the index was built.
//
// Changes come in rounds, one for each action: first each changed namespace once, then each changed policy once, then
// FinishRound. A tenant is new to a policy if it was not admitted before the round.
//
// The caller adds only namespaces that have an owner and policies that can admit a tenant. The index takes its own
// references to the texts that it keeps, and the names that it returns alias the heap.
package exposure

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// MaxReportedPolicies is the number of policies with one selector for which a round reports a new tenant, if they
// all admit one already. Without it, each new tenant would cost as much as there are open policies.
const MaxReportedPolicies = 64

// Definition describes a network policy.
type Definition struct {
	// ID is the caller's identifier. Tenant, Namespace and Name order the policies.
	ID                      uint32
	Tenant, Namespace, Name offheap.Text
	Selectors               []action.Selector
}

// Policy is an indexed network policy.
type Policy struct {
	// ID is Definition.ID.
	ID uint32
	// isCounted is what the caller said of the policy in the round examinedIn.
	isCounted               bool
	examinedIn              uint64
	tenant, namespace, name offheap.Text
	selectors               offheap.List[*selector]
	// witness is a tenant that the policy admits, or nil if there is none. Which one it is affects no result.
	witness *tenant
}

// IsExposed reports whether the policy admits a tenant. It is valid from when the round has reported the policy.
func (p *Policy) IsExposed() bool { return p != nil && p.witness != nil }

// Index holds the namespaces and policies of one cluster.
type Index struct {
	heap     *offheap.Heap
	features featureTable
	// tenants and selectors are indexed by the hashes of their interned names and keys.
	tenants     offheap.Index[*tenant]
	selectors   offheap.Index[*selector]
	membersByID store.Slab[*Member]
	tenantsByID store.Slab[*tenant]
	// limit bounds the tenants that a search returns.
	limit int
	// changeCount is the number of changes of namespaces, and witnessCount that of searches for a witness.
	changeCount, witnessCount uint64
	// selectorCount is the number of selectors so far.
	selectorCount uint64

	// round is the number of the current round, from 1.
	round uint64
	// gainers lists the selectors with gains, and losers the tenants with featuresBefore.
	gainers []*selector
	losers  []*tenant

	// These are buffers.
	selectorKey           []byte
	derived, gained, lost []featureID
}

// NewIndex returns an empty index whose searches return up to limit tenants.
func NewIndex(heap *offheap.Heap, limit int) *Index {
	return &Index{heap: heap, features: newFeatureTable(heap), limit: limit, round: 1}
}

// PutNamespace replaces existing, which may be nil, by a namespace of a tenant with labels.
func (x *Index) PutNamespace(existing *Member, tenantName offheap.Text, labels []store.Label) *Member {
	if existing != nil && existing.tenant.name != tenantName {
		x.RemoveNamespace(existing)
		existing = nil
	}
	x.derived = x.features.appendFeatures(x.derived[:0], labels)
	features := x.derived
	if existing != nil && slices.Equal(existing.features.Elements(), features) {
		return existing
	}
	x.changeCount++
	owner := x.ensureTenant(tenantName)
	// A selector that newly matches the owner does not match reference, so it mentions a feature in which they differ.
	reference := existing
	if reference == nil && owner.members.count() > 0 {
		reference = owner.members.getElements()[0]
	}
	x.compareFeatures(features, reference)
	for _, shared := range x.findNewMatches(features, reference) {
		if !x.matchesTenant(shared, owner) {
			shared.cacheTenant(x.heap, owner.name)
			x.addGain(shared, owner)
		}
	}
	if existing == nil {
		return x.addMember(owner, features)
	}
	x.recordLoss(existing)
	x.relabelMember(existing, features)
	return existing
}

// addGain records that a selector matches owner, which it did not match a moment ago.
func (x *Index) addGain(shared *selector, owner *tenant) {
	if shared.gains.Len() > maxGains || x.wasMatched(shared, owner) {
		return
	}
	if shared.gains.Len() == 0 {
		x.gainers = append(x.gainers, shared)
	}
	shared.gains.Append(x.heap, owner)
}

// recordLoss must precede the change or removal of a namespace.
func (x *Index) recordLoss(changed *Member) {
	loser := changed.tenant
	if loser.featuresBefore.Len() == 0 {
		x.losers = append(x.losers, loser)
	}
	loser.featuresBefore.Append(x.heap, changed.features.Elements())
}

// wasMatched reports whether a selector from before the round matched a namespace of owner then. The features that
// such a selector mentions keep their identifiers, so it can be matched against featuresBefore.
func (x *Index) wasMatched(shared *selector, owner *tenant) bool {
	return slices.ContainsFunc(owner.featuresBefore.Elements(), shared.matches) || x.matchesMember(shared, owner, x.round)
}

// wasAdmitted reports whether a policy from before the round admitted owner then.
func (x *Index) wasAdmitted(policy *Policy, owner *tenant) bool {
	return owner.name != policy.tenant && slices.ContainsFunc(policy.selectors.Elements(), func(s *selector) bool { return x.wasMatched(s, owner) })
}

// isAdmitted reports whether policy admits owner, which may be nil.
func (x *Index) isAdmitted(policy *Policy, owner *tenant) bool {
	return owner != nil && owner.name != policy.tenant &&
		slices.ContainsFunc(policy.selectors.Elements(), func(s *selector) bool { return x.matchesTenant(s, owner) })
}

// ReplacePolicy replaces previous by the policy of definition, either of which may be nil. It returns the first new
// tenants, in a fixed order of all tenant names.
func (x *Index) ReplacePolicy(previous *Policy, definition *Definition) (added *Policy, newTenants []string) {
	if definition != nil {
		added = offheap.New[Policy](x.heap)
		*added = Policy{
			ID: definition.ID, tenant: definition.Tenant.Retain(), namespace: definition.Namespace.Retain(), name: definition.Name.Retain(), examinedIn: x.round,
		}
		added.selectors.Reserve(x.heap, len(definition.Selectors))
		for index := range definition.Selectors {
			if shared := x.ensureSelector(&definition.Selectors[index]); shared.policies.add(x.heap, added) {
				added.selectors.Append(x.heap, shared)
			}
		}
		found := x.findNewTenants(added, previous)
		newTenants = listNames(found)
		if len(found) > 0 {
			x.setWitness(added, found[0])
		} else if previous.IsExposed() {
			x.setWitness(added, x.findWitness(added))
		}
	}
	if previous != nil {
		x.setWitness(previous, nil)
		for _, shared := range previous.selectors.Elements() {
			x.removePolicy(shared, previous)
		}
		previous.free(x.heap)
	}
	// Only now does no other policy have the same name.
	if added != nil {
		for _, shared := range added.selectors.Elements() {
			if ordered := shared.ordered.Get(); ordered != nil {
				ordered.ReplaceOrInsert(added)
			}
		}
	}
	return added, newTenants
}

func (p *Policy) free(heap *offheap.Heap) {
	p.tenant.Release(heap)
	p.namespace.Release(heap)
	p.name.Release(heap)
	p.selectors.Free(heap)
	offheap.Free(heap, p)
}

func listNames(tenants []*tenant) (names []string) {
	for _, listed := range tenants {
		names = append(names, listed.name.String())
	}
	return names
}

// ListTenants returns the first tenants that a policy admits, in the same order.
func (x *Index) ListTenants(policy *Policy) []string { return listNames(x.findNewTenants(policy, nil)) }

// Visitor receives a policy with its first new tenants, and says whether it counts towards MaxReportedPolicies.
type Visitor func(policy *Policy, newTenants []string) (isCounted bool)

// FinishRound visits, once each and in no particular order, the unchanged policies that admit new tenants or no longer
// admit any.
func (x *Index) FinishRound(visit Visitor) {
	for _, loser := range x.losers {
		x.replaceWitness(loser, visit)
	}
	// A policy that admits no tenant so far has to be found, wherever it is in the order of its selector's policies.
	// Examining it changes the counts of its other selectors, so they are all read first.
	for _, shared := range x.gainers {
		shared.hasUnexposed = int(shared.exposedCount) < shared.policies.count()
	}
	for _, shared := range x.gainers {
		x.visitPolicies(shared, visit)
	}
	for _, shared := range x.gainers {
		shared.gains.Free(x.heap)
	}
	for _, loser := range x.losers {
		x.finalizeTenant(loser)
	}
	clear(x.gainers)
	clear(x.losers)
	store.Truncate(&x.gainers)
	store.Truncate(&x.losers)
	x.round++
}

// visitPolicies visits the policies of a selector with gains.
func (x *Index) visitPolicies(shared *selector, visit Visitor) {
	if shared.hasUnexposed || shared.policies.count() <= MaxReportedPolicies {
		for _, policy := range shared.policies.getElements() {
			x.examinePolicy(policy, visit)
		}
		return
	}
	count := 0
	shared.getOrdered(x.heap).Ascend(func(policy *Policy) bool {
		x.examinePolicy(policy, visit)
		if policy.isCounted {
			count++
		}
		return count < MaxReportedPolicies
	})
}

func (x *Index) examinePolicy(policy *Policy, visit Visitor) {
	if policy.examinedIn == x.round {
		return
	}
	policy.examinedIn = x.round
	policy.isCounted = false
	if newTenants := x.findNewTenants(policy, policy); len(newTenants) > 0 {
		if policy.witness == nil {
			x.setWitness(policy, newTenants[0])
		}
		policy.isCounted = visit(policy, listNames(newTenants))
	}
}
