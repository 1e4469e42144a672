package action

import "strings"

// FormatPartialRule returns the element of CoverageGap.Rules which says that rule is evaluated without the objects of scope.
func FormatPartialRule(rule, scope string) string { return rule + "/" + scope }

// ParseGapRule returns the rule in an element of CoverageGap.Rules, and reports whether FormatPartialRule built the element.
func ParseGapRule(name string) (rule string, isPartial bool) {
	rule, _, isPartial = strings.Cut(name, "/")
	return rule, isPartial
}
