package adapters

import (
	"slices"
	"strings"
	"unicode"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file reads the paths that may be regular expressions. Such a path claims its text, like any other. If it has a dot, it is
// also compared with each other path of its hostname, because no key can find those that the dot matches.

const (
	patternOperators = `\.+*?()|[]{}^$`
	// segmentEnd is the usual way to end a segment.
	segmentEnd = "(/|$)"
	// anyCharacter stands for a dot in the path of a dottedPrefix.
	anyCharacter = '\x00'
	// maxPathComparisons bounds the product of the dottedPrefix matches of a hostname and all its matches. A long path counts
	// once more for each bytesPerComparison.
	maxPathComparisons = 1 << 18
	bytesPerComparison = 32
)

// comparedMatch has the listRepresentatives of match.
type comparedMatch struct {
	match     routeMatch
	claimants []claimant
}

// dottedMatches and plainMatches have each match under the key of its hostname, and of each claimed wildcard for that.
var (
	dottedMatches = NewIndex[comparedMatch]("route matches with a dot")
	plainMatches  = NewIndex[comparedMatch]("route matches without a dot")
)

func init() {
	register(newCaptureAdapter("the paths of routes", OnIndexKey(dottedMatches, compareDottedMatches)))
}

// listPatternMatches returns prefixes of all that path matches, if it may be a regular expression or a glob. The first takes
// its dots as text. A second, if it has any, is a dottedPrefix.
func listPatternMatches(c *Context, path string) []pathMatch {
	path = strings.TrimPrefix(path, "^")
	start, rest := splitPattern(path, c.Options.FeatureVersion.Has(feature.DottedPaths))
	switch {
	case rest == "":
	case hasTopLevelAlternative(path):
		start = ""
	case !strings.HasPrefix(rest, segmentEnd):
		start = start[:strings.LastIndex(start, "/")+1]
	}
	dotted := newPathMatch(start, pathPrefix)
	if !c.Options.FeatureVersion.Has(feature.DottedPaths) || !strings.ContainsRune(dotted.path, anyCharacter) {
		return []pathMatch{dotted}
	}
	return []pathMatch{{strings.ReplaceAll(dotted.path, string(anyCharacter), "."), pathPrefix}, {dotted.path, dottedPrefix}}
}

// splitPattern returns the start of pattern that matches a fixed number of characters, and the rest. With readsDots, start has
// anyCharacter for a dot, and an escaped dot, slash or hyphen as it is.
func splitPattern(pattern string, readsDots bool) (start, rest string) {
	var builder strings.Builder
	for rest = pattern; rest != ""; rest = rest[1:] {
		character, length := rest[0], 1
		switch {
		case strings.IndexByte(patternOperators, character) < 0:
			builder.WriteByte(character)
			continue
		case readsDots && character == '.':
			character = anyCharacter
		case readsDots && character == '\\' && len(rest) > 1 && strings.IndexByte("./-", rest[1]) >= 0:
			character, length = rest[1], 2
		default:
			return builder.String(), rest
		}
		if len(rest) > length && strings.IndexByte("*+?{", rest[length]) >= 0 {
			break
		}
		builder.WriteByte(character)
		rest = rest[length-1:]
	}
	return builder.String(), rest
}

// hasTopLevelAlternative reports whether pattern may have a "|" outside parentheses.
func hasTopLevelAlternative(pattern string) bool {
	if strings.ContainsAny(pattern, `\[`) {
		return strings.Contains(strings.ReplaceAll(pattern, segmentEnd, ""), "|")
	}
	var depth int
	for _, r := range pattern {
		switch {
		case r == '(':
			depth++
		case r == ')':
			depth--
		case r == '|' && depth <= 0:
			return true
		}
	}
	return false
}

// publishComparedMatch passes match to compareDottedMatches. wildcards are the claimed ones for its hostname.
func publishComparedMatch(c *Context, match routeMatch, claimants []claimant, wildcards []string) {
	index := plainMatches
	if match.matchType == dottedPrefix {
		index = dottedMatches
	}
	for _, hostname := range append(slices.Clip(wildcards), match.hostname) {
		index.Publish(c, formatHostnameKey(match.scope, hostname), comparedMatch{match, claimants})
	}
}

// compareDottedMatches compares the pairs under key of which one has the hostname of key.
func compareDottedMatches(c *Context, key string, dotted []comparedMatch) {
	first := dotted[0].match
	hostnames := append(listWildcards(first.hostname, first.scope.hasDeepWildcards), first.hostname)
	hostname := hostnames[slices.IndexFunc(hostnames, func(each string) bool { return formatHostnameKey(first.scope, each) == key })]
	var own, covered []*comparedMatch
	all := append(plainMatches.List(c, key), dotted...)
	for index := range all {
		if all[index].match.hostname == hostname {
			own = append(own, &all[index])
		} else {
			covered = append(covered, &all[index])
		}
	}
	var comparisonCount int
	for _, pattern := range dotted {
		others := [][]*comparedMatch{own}
		if pattern.match.hostname == hostname {
			others = append(others, covered)
		}
		for _, group := range others {
			if comparisonCount += len(group) * (1 + len(pattern.match.path)/bytesPerComparison); comparisonCount > maxPathComparisons {
				c.AddExampleGap("traffic-capture takes the dots of some regular expressions as text, because their hostname has too many paths", first.scope.name+"/"+hostname)
				return
			}
			if index := slices.IndexFunc(group, pattern.isCapturedBy); index >= 0 && !first.scope.isAwaitingAddresses(c) {
				overlapping := pattern.match
				if overlapping.hostname == hostname {
					overlapping = group[index].match
				}
				competitors := append(listCompetitors(pattern.claimants, group[index].claimants), listCompetitors(group[index].claimants, pattern.claimants)...)
				emitClaims(c, action.FamilyRoute, overlapping.formatCounter(), competitors...)
			}
		}
	}
}

// isCapturedBy reports whether m and other have two tenants, and a request path matches both.
func (m *comparedMatch) isCapturedBy(other *comparedMatch) bool {
	shorter, longer := m.match.pathMatch, other.match.pathMatch
	if len(shorter.path) > len(longer.path) {
		shorter, longer = longer, shorter
	}
	// ingress-nginx ignores the case in a regular expression.
	ignoresCase := strings.HasPrefix(m.match.scope.name, ingressScopePrefix)
	isEqual := func(a, b byte) bool {
		return a == b || a == anyCharacter || b == anyCharacter || ignoresCase && unicode.ToLower(rune(a)) == unicode.ToLower(rune(b))
	}
	if length := len(shorter.path); length < len(longer.path) && (shorter.matchType == exactPath || !isEqual(longer.path[length], '/')) {
		return false
	}
	for index := len(shorter.path) - 1; index >= 0; index-- {
		if !isEqual(shorter.path[index], longer.path[index]) {
			return false
		}
	}
	return len(listCompetitors(m.claimants, other.claimants)) > 0
}
