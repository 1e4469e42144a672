package action

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// unevaluatedPrefix begins an element of CoverageGap.Rules or of Snapshot.OmittedSources. No rule or kind has such a name.
const unevaluatedPrefix = "unevaluated-objects/"

// FormatUnevaluatedRule returns the element of CoverageGap.Rules which says that the source could not evaluate some objects of
// tenant, so that any rule can miss a violation. tenant is empty for objects without one.
func FormatUnevaluatedRule(tenant string) string { return unevaluatedPrefix + tenant }

// ParseUnevaluatedRule reverses FormatUnevaluatedRule.
func ParseUnevaluatedRule(name string) (tenant string, isUnevaluated bool) {
	return strings.CutPrefix(name, unevaluatedPrefix)
}

// FormatOmittedObject returns the element of Snapshot.OmittedSources which keeps the unlisted object with key. It is a
// cryptographic hash, because tenants choose names, and those can fill an element.
func FormatOmittedObject(key Key) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%s", key.Kind, key.Scope, key.Name))
	return fmt.Sprintf("%s%x", unevaluatedPrefix, digest[:16])
}

// IsOmittedObject reports whether FormatOmittedObject built source.
func IsOmittedObject(source string) bool { return strings.HasPrefix(source, unevaluatedPrefix) }
