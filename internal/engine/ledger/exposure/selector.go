package exposure

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/google/btree"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

const (
	// maxCachedTenants bounds selector.tenantCache.
	maxCachedTenants = 16
	// maxGains is the length up to which selector.gains is complete.
	maxGains   = 64
	treeDegree = 32
)

// selector is a label selector, shared by the policies that have it.
type selector struct {
	// A namespace matches if it has a feature of each of the first requiredCount terms, and of no other.
	terms offheap.List[term]
	// features is the memory of the terms.
	features      offheap.List[featureID]
	requiredCount uint32
	// anchorIndex is one required term, if there is any.
	anchorIndex uint32
	// lastPut is the changeCount at which findNewMatches last examined the selector.
	lastPut  uint64
	policies set[Policy]
	// ordered holds the same policies in order, once a round has had to choose among them.
	ordered offheap.Pinned[btree.BTreeG[*Policy]]
	// exposedCount is the number of the policies that have a witness.
	exposedCount int32
	// hasUnexposed is a variable of FinishRound.
	hasUnexposed   bool
	hasTenantCache bool
	// gains lists the tenants that the selector matches since the current round.
	gains offheap.List[*tenant]
	// number is that of no other selector, past or future.
	number uint64
	// supersetNumber is a selector that matched all matches of this one at the changeCount supersetAt - 1.
	supersetNumber, supersetAt uint64
	// tenantCache is a superset of the tenants that the selector matches, if hasTenantCache is set.
	tenantCache offheap.List[offheap.Text]
	key         offheap.Text
}

func (s *selector) getRequired() []term { return s.terms.Elements()[:s.requiredCount] }

func (s *selector) getExcluded() []term { return s.terms.Elements()[s.requiredCount:] }

// getAnchor returns one term that every match satisfies.
func (s *selector) getAnchor() term {
	if s.requiredCount == 0 {
		return universalTerm
	}
	return s.terms.Elements()[s.anchorIndex]
}

// matches reports whether a namespace with the sorted features matches.
func (s *selector) matches(features []featureID) bool {
	isSatisfied := func(ids term) bool { return ids.isSatisfiedBy(features) }
	return !slices.ContainsFunc(s.getRequired(), func(ids term) bool { return !isSatisfied(ids) }) && !slices.ContainsFunc(s.getExcluded(), isSatisfied)
}

// ensureSelector returns the shared selector that equals definition, and adds it if there is none.
func (x *Index) ensureSelector(definition *action.Selector) *selector {
	x.selectorKey = appendSelectorKey(x.selectorKey[:0], definition)
	key := x.heap.Intern(unsafe.String(unsafe.SliceData(x.selectorKey), len(x.selectorKey)))
	defer key.Release(x.heap)
	for existing := range x.selectors.Lookup(key.Hash()) {
		if existing.key == key {
			return existing
		}
	}
	var required, excluded []term
	for _, label := range definition.MatchLabels {
		required = append(required, term{x.features.ensureStated(label.Key, label.Value, true)})
	}
	for _, expression := range definition.MatchExpressions {
		if expression.Operator == action.OperatorIn || expression.Operator == action.OperatorExists {
			required = append(required, x.ensureTerm(expression))
		} else {
			excluded = append(excluded, x.ensureTerm(expression))
		}
	}
	x.selectorCount++
	added := offheap.New[selector](x.heap)
	*added = selector{key: key.Retain(), number: x.selectorCount, requiredCount: uint32(len(required)), anchorIndex: x.selectAnchor(required)}
	added.setTerms(x.heap, append(required, excluded...))
	x.selectors.Insert(x.heap, key.Hash(), added)
	x.updateSelectorLists(added, (*set[selector]).add)
	return added
}

func (s *selector) setTerms(heap *offheap.Heap, terms []term) {
	s.features = offheap.NewList(heap, slices.Concat(terms...)...)
	s.terms.Grow(heap, len(terms))
	rest := s.features.Elements()
	for index, ids := range terms {
		s.terms.Elements()[index], rest = rest[:len(ids)], rest[len(ids):]
	}
}

func (x *Index) ensureTerm(expression action.Expression) term {
	if expression.Operator == action.OperatorExists || expression.Operator == action.OperatorDoesNotExist {
		return term{x.features.ensureStated(expression.Key, "", false)}
	}
	ids := make(term, len(expression.Values))
	for index, value := range expression.Values {
		ids[index] = x.features.ensureStated(expression.Key, value, true)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func compareTexts(a, b offheap.Text) int { return strings.Compare(a.String(), b.String()) }

func isPolicyLess(a, b *Policy) bool {
	return cmp.Or(compareTexts(a.tenant, b.tenant), compareTexts(a.namespace, b.namespace), compareTexts(a.name, b.name)) < 0
}

// getOrdered returns the selector's policies in order.
func (s *selector) getOrdered(heap *offheap.Heap) *btree.BTreeG[*Policy] {
	if s.ordered.Get() == nil {
		s.ordered.Set(heap, btree.NewG(treeDegree, isPolicyLess))
		for _, policy := range s.policies.getElements() {
			s.ordered.Get().ReplaceOrInsert(policy)
		}
	}
	return s.ordered.Get()
}

// removePolicy removes a policy from one of its selectors, and the selector with its last policy.
func (x *Index) removePolicy(shared *selector, removed *Policy) {
	shared.policies.remove(x.heap, removed)
	if ordered := shared.ordered.Get(); ordered != nil {
		ordered.Delete(removed)
	}
	if shared.policies.count() > 0 {
		return
	}
	x.selectors.Remove(shared.key.Hash(), shared)
	x.updateSelectorLists(shared, (*set[selector]).remove)
	x.features.removeUnused(shared.features.Elements())
	x.features.removeUnused(universalTerm)
	// FinishRound still reads the selector if it has gains, and frees those.
	shared.dropTenantCache(x.heap)
	shared.ordered.Set(x.heap, nil)
	shared.key.Release(x.heap)
	shared.terms.Free(x.heap)
	shared.features.Free(x.heap)
	offheap.Free(x.heap, shared)
}

// cacheTenant adds a matched tenant to the cache, if there is one, or drops a cache that is full.
func (s *selector) cacheTenant(heap *offheap.Heap, name offheap.Text) {
	switch {
	case !s.hasTenantCache || slices.Contains(s.tenantCache.Elements(), name):
	case s.tenantCache.Len() == maxCachedTenants:
		s.dropTenantCache(heap)
	default:
		s.tenantCache.Append(heap, name.Retain())
	}
}

func (s *selector) dropTenantCache(heap *offheap.Heap) {
	for _, name := range s.tenantCache.Elements() {
		name.Release(heap)
	}
	s.tenantCache.Free(heap)
	s.hasTenantCache = false
}

// appendSelectorKey appends an encoding that is equal only for equal selectors.
func appendSelectorKey(key []byte, definition *action.Selector) []byte {
	appendStrings := func(texts ...string) {
		key = binary.AppendUvarint(key, uint64(len(texts)))
		for _, text := range texts {
			key = append(binary.AppendUvarint(key, uint64(len(text))), text...)
		}
	}
	for _, label := range definition.MatchLabels {
		appendStrings(label.Key, string(action.OperatorIn))
		appendStrings(label.Value)
	}
	for _, expression := range definition.MatchExpressions {
		appendStrings(expression.Key, string(expression.Operator))
		appendStrings(expression.Values...)
	}
	return key
}
