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
	action.Selector
	key string
	// A namespace matches if it has a feature of every required term and of no excluded term.
	required, excluded []term
	// anchor is the term under which selectorGroup.byAnchor lists the selector.
	anchor   term
	policies map[*Policy]struct{}
	// tenantCache is a superset of the tenants that the selector matches, if hasTenantCache is set.
	tenantCache    []string
	hasTenantCache bool
	// lastQuery is the newest query of the selectorSet that examined the selector.
	lastQuery uint64
}

func newSelector(definition *action.Selector, key string) *selector {
	created := &selector{Selector: *definition, key: key, policies: map[*Policy]struct{}{}}
	for _, label := range definition.MatchLabels {
		created.required = append(created.required, term{{label.Key, label.Value, featureKeyAndValue}})
	}
	for _, expression := range definition.MatchExpressions {
		switch expression.Operator {
		case action.OperatorIn:
			created.required = append(created.required, newValueTerm(expression))
		case action.OperatorNotIn:
			created.excluded = append(created.excluded, newValueTerm(expression))
		case action.OperatorExists:
			created.required = append(created.required, term{{key: expression.Key, kind: featureKey}})
		case action.OperatorDoesNotExist:
			created.excluded = append(created.excluded, term{{key: expression.Key, kind: featureKey}})
		}
	}
	return created
}

func newValueTerm(expression action.Expression) term {
	features := make(term, 0, len(expression.Values))
	for _, value := range slices.Compact(slices.Sorted(slices.Values(expression.Values))) {
		features = append(features, feature{expression.Key, value, featureKeyAndValue})
	}
	return features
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
