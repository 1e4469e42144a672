package exposure

import (
	"encoding/binary"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// maxCachedTenants bounds selector.tenantCache.
const maxCachedTenants = 16

// selector is a label selector, shared by the policies that have it.
type selector struct {
	// A namespace matches if it has a feature of every required term and of no excluded term.
	required, excluded []term
	// lastPut is the putCount at which findNewMatches last examined the selector.
	lastPut uint64
	// anchor is one term that every match satisfies.
	anchor   term
	policies set[*Policy]
	// tenantCache is a superset of the tenants that the selector matches, if hasTenantCache is set.
	tenantCache    []string
	hasTenantCache bool
	definition     *action.Selector
	key            string
}

// matches reports whether a namespace with the sorted features matches.
func (s *selector) matches(features []featureID) bool {
	isSatisfied := func(ids term) bool {
		return slices.ContainsFunc(ids, func(id featureID) bool { return hasFeature(features, id) })
	}
	return !slices.ContainsFunc(s.required, func(ids term) bool { return !isSatisfied(ids) }) && !slices.ContainsFunc(s.excluded, isSatisfied)
}

// ensureSelector returns the shared selector that equals definition, and adds it if there is none.
func (x *Index) ensureSelector(definition *action.Selector) *selector {
	x.selectorKey = appendSelectorKey(x.selectorKey[:0], definition)
	if existing := x.selectors[string(x.selectorKey)]; existing != nil {
		return existing
	}
	added := &selector{definition: definition, key: string(x.selectorKey)}
	for _, label := range definition.MatchLabels {
		added.required = append(added.required, term{x.features.ensure(featureName{label.Key, label.Value, true})})
	}
	for _, expression := range definition.MatchExpressions {
		if expression.Operator == action.OperatorIn || expression.Operator == action.OperatorExists {
			added.required = append(added.required, x.ensureTerm(expression))
		} else {
			added.excluded = append(added.excluded, x.ensureTerm(expression))
		}
	}
	added.anchor = x.selectAnchor(added)
	x.selectors[added.key] = added
	x.updateSelectorLists(added, (*set[*selector]).add)
	return added
}

func (x *Index) ensureTerm(expression action.Expression) term {
	if expression.Operator == action.OperatorExists || expression.Operator == action.OperatorDoesNotExist {
		return term{x.features.ensure(featureName{key: expression.Key})}
	}
	ids := make(term, len(expression.Values))
	for index, value := range expression.Values {
		ids[index] = x.features.ensure(featureName{expression.Key, value, true})
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (x *Index) removeSelector(shared *selector) {
	delete(x.selectors, shared.key)
	x.updateSelectorLists(shared, (*set[*selector]).remove)
	for _, ids := range slices.Concat(shared.required, shared.excluded) {
		x.features.removeUnused(ids)
	}
}

// cacheTenant adds a matched tenant to the cache, if there is one, or drops a cache that is full.
func (s *selector) cacheTenant(name string) {
	switch {
	case !s.hasTenantCache || slices.Contains(s.tenantCache, name):
	case len(s.tenantCache) == maxCachedTenants:
		s.dropTenantCache()
	default:
		s.tenantCache = append(s.tenantCache, name)
	}
}

func (s *selector) dropTenantCache() { s.tenantCache, s.hasTenantCache = nil, false }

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
