package config

import "strings"

// IsGlob reports whether pattern can match more than one name, apart from the empty pattern.
func IsGlob(pattern string) bool { return strings.Contains(pattern, "*") }

// MatchGlob reports whether an optional name of the configuration matches name. An empty pattern matches everything.
// A * matches any text, slashes included, because pool and counter names have them; path.Match would not.
func MatchGlob(pattern, name string) bool {
	prefix, pattern, hasWildcard := strings.Cut(pattern, "*")
	if !hasWildcard {
		return prefix == "" || prefix == name
	}
	name, isMatch := strings.CutPrefix(name, prefix)
	for isMatch {
		var literal string
		literal, pattern, hasWildcard = strings.Cut(pattern, "*")
		if !hasWildcard {
			return strings.HasSuffix(name, literal)
		}
		_, name, isMatch = strings.Cut(name, literal)
	}
	return false
}
