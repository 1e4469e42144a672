package action

import (
	"path"
	"strings"
)

// FormatPartialRule returns the element of CoverageGap.Rules which says that rule is evaluated without the objects of scope.
func FormatPartialRule(rule, scope string) string { return rule + "/" + scope }

// ParseGapRule returns the rule in an element of CoverageGap.Rules, and reports whether FormatPartialRule built the element.
func ParseGapRule(name string) (rule string, isPartial bool) {
	rule, _, isPartial = strings.Cut(name, "/")
	return rule, isPartial
}

// ListEnclosingGapRules returns the elements of CoverageGap.Rules that include the element name.
func ListEnclosingGapRules(name string) []string {
	rule, _ := ParseGapRule(name)
	return []string{name, path.Dir(name), rule}
}
