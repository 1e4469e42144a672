package scope

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// withheldGapScope replaces the scope of a partly covered rule, which is any text of the source.
const withheldGapScope = "withheld"

// reduceRule returns api.RuleOwn for an own rule, whose name can name another tenant.
func reduceRule(rule api.Rule) api.Rule {
	if rules.IsOwn(rule) {
		return api.RuleOwn
	}
	return rule
}

// reduceGapRule is reduceRule for an element of action.CoverageGap.Rules.
func reduceGapRule(element string) string {
	rule, isPartial := action.ParseGapRule(element)
	if rule = string(reduceRule(api.Rule(rule))); isPartial {
		return action.FormatPartialRule(rule, withheldGapScope)
	}
	return rule
}

// reduceNames returns the distinct results of reduce, sorted.
func reduceNames[T ~string](names []T, reduce func(T) T) []T {
	reduced := selectItems(names, func(name T) (T, bool) { return reduce(name), true })
	slices.Sort(reduced)
	return slices.Compact(reduced)
}
