package adapters

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file finds the requests that the routes of two tenants both match. Each match is one key, which looks up only the keys that
// contain it: its parent paths, under its own hostname and under the wildcards for that. Only path_pattern.go compares pairs.

const (
	// maxPathDepth bounds the parent paths of a match. A longer path counts as the prefix of this many segments.
	maxPathDepth = 8
	// maxRouteMatches bounds the product of one object's listeners, hostnames and paths before feature.ObjectLimits.
	maxRouteMatches = 4096
)

// routeScope is a set of routes that compete for the same requests.
type routeScope struct {
	// name begins the names of its counters. listener distinguishes the scopes that share those.
	name, listener string
	// hasDeepWildcards reports that "*." stands for any number of labels, and not only one.
	hasDeepWildcards bool
	// awaitedClass, unless it is empty, is the class whose Ingresses without an address these are.
	awaitedClass string
}

// pathMatch is the paths that one rule of a route matches. The zero value matches all.
type pathMatch struct {
	// path is empty, or segments that each begin with a slash.
	path      string
	matchType pathMatchType
}

type pathMatchType uint8

const (
	pathPrefix pathMatchType = iota
	exactPath
	// pathDescendant stands for any match below its path. No route has it.
	pathDescendant
	// unmatchedPaths are those that no rule of the hostname matches, which a default backend gets. Its path is empty.
	unmatchedPaths
	// dottedPrefix is a pathPrefix that other texts match too: through anyCharacter, or in an Ingress through the case of a letter.
	dottedPrefix
)

// routeMatch is the requests for one hostname and pathMatch. An empty hostname is the default for those that no route names.
type routeMatch struct {
	scope    routeScope
	hostname string
	pathMatch
}

type routeClaim struct {
	match routeMatch
	claimant
}

var (
	// routeClaims has each match of a tenant's route under its key. routeClaimants has the listRepresentatives of each key.
	routeClaims    = NewIndex[routeClaim]("route claims")
	routeClaimants = NewIndex[claimant]("route claimants")
	// claimedWildcards has the key of the zero pathMatch for each wildcard that has a claim.
	claimedWildcards = NewIndex[struct{}]("claimed wildcards")
)

func init() {
	register(newCaptureAdapter("the hostnames of routes", OnIndexKey(routeClaims, adaptRouteMatch)))
}

func (m routeMatch) formatKey() string {
	return fmt.Sprintf("%q%q%q%d%s", m.scope.name, m.scope.listener, m.hostname, m.matchType, m.path)
}

func formatHostnameKey(scope routeScope, hostname string) string {
	return routeMatch{scope: scope, hostname: hostname}.formatKey()
}

func (m routeMatch) formatCounter() string { return m.scope.name + "/" + cmp.Or(m.hostname, "*") }

func isWildcard(hostname string) bool { return strings.HasPrefix(hostname, "*.") }

// newPathMatch ignores empty segments, as a prefix does its final slash.
func newPathMatch(path string, matchType pathMatchType) (match pathMatch) {
	segments := strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
	if len(segments) > maxPathDepth {
		segments, matchType = segments[:maxPathDepth], pathPrefix
	}
	if len(segments) > 0 {
		match.path = "/" + strings.Join(segments, "/")
	}
	match.matchType = matchType
	return match
}

// listParents returns the paths that contain that of m, without it.
func (m pathMatch) listParents() (paths []string) {
	for path := m.path; path != ""; {
		path = path[:strings.LastIndex(path, "/")]
		paths = append(paths, path)
	}
	return paths
}

// routePublisher publishes the matches of one object.
type routePublisher struct {
	claimant
	matchCount  int
	isPublished map[routeMatch]bool
}

func newRoutePublisher(c *Context, namespace, description string) *routePublisher {
	return &routePublisher{claimant: newClaimant(c, namespace, description), isPublished: map[routeMatch]bool{}}
}

func (p *routePublisher) publishMatches(c *Context, scope routeScope, hostname string, paths []pathMatch) {
	publish := func(path pathMatch) {
		if match := (routeMatch{scope, hostname, path}); !p.isPublished[match] {
			p.isPublished[match] = true
			// The function of its key looks up each parent path and each wildcard.
			c.chargeSize((2 + strings.Count(path.path, "/") + strings.Count(hostname, ".")) * (readUnits + len(scope.name) + len(hostname) + len(path.path)))
			routeClaims.Publish(c, match.formatKey(), routeClaim{match, p.claimant})
		}
	}
	for _, path := range paths {
		c.ChargeWork(elementUnits + (len(scope.name)+len(hostname)+len(path.path))/4)
		if !hasObjectLimits(c) {
			p.matchCount++
		}
		if p.matchCount == maxRouteMatches+1 {
			c.AddObjectGap(fmt.Sprintf("traffic-capture checks only the first %d combinations of a route's listeners, hostnames and paths", maxRouteMatches))
		}
		if p.matchCount > maxRouteMatches {
			return
		}
		if p.isPublished[routeMatch{scope, hostname, path}] {
			continue
		}
		publish(path)
		if !isWildcard(hostname) || path.matchType == unmatchedPaths || path.matchType == dottedPrefix {
			continue
		}
		// A more specific hostname also takes the wildcard's longer paths.
		claimedWildcards.Publish(c, formatHostnameKey(scope, hostname), struct{}{})
		publish(pathMatch{path.path, pathDescendant})
		for _, parent := range path.listParents() {
			publish(pathMatch{parent, pathDescendant})
		}
	}
}

func adaptRouteMatch(c *Context, key string, claims []routeClaim) {
	match, claimants := claims[0].match, make([]claimant, len(claims))
	for index, claim := range claims {
		claimants[index] = claim.claimant
	}
	firstClaimants, isComplete := listRepresentatives(claimants)
	if !isComplete {
		c.AddExampleGap(fmt.Sprintf("traffic-capture compares the Ingresses of only %d proxies of one class for each hostname and path", maxProxySets), match.formatCounter())
	}
	for _, first := range firstClaimants {
		routeClaimants.Publish(c, key, first)
	}
	if match.matchType == pathDescendant {
		return
	}
	var enclosing []claimant
	if match.matchType != unmatchedPaths {
		wildcards := slices.DeleteFunc(listWildcards(match.hostname, match.scope.hasDeepWildcards), func(wildcard string) bool {
			return !claimedWildcards.Has(c, formatHostnameKey(match.scope, wildcard))
		})
		if c.Options.FeatureVersion.Has(feature.DottedPaths) {
			publishComparedMatch(c, match, firstClaimants, wildcards)
		}
		if match.matchType == dottedPrefix {
			return
		}
		for _, overlapping := range listOverlappingMatches(match, wildcards) {
			enclosing = append(enclosing, routeClaimants.List(c, overlapping.formatKey())...)
		}
	}
	claimants = append(listCompetitors(claimants, slices.Concat(firstClaimants, enclosing)), listCompetitors(enclosing, firstClaimants)...)
	if claimants = listFirstClaimants(claimants, len(claimants)); len(claimants) > 1 && !match.scope.isAwaitingAddresses(c) {
		emitClaims(c, action.FamilyRoute, match.formatCounter(), claimants...)
	}
}

// listOverlappingMatches returns the matches that share a request with match and are less specific. wildcards are the
// claimed ones for its hostname.
func listOverlappingMatches(match routeMatch, wildcards []string) (matches []routeMatch) {
	var enclosing []pathMatch
	for _, parent := range match.listParents() {
		enclosing = append(enclosing, pathMatch{parent, pathPrefix})
	}
	ownPaths, wildcardPaths := enclosing, append(slices.Clip(enclosing), pathMatch{match.path, pathDescendant})
	if match.matchType == exactPath {
		ownPaths = append(slices.Clip(enclosing), pathMatch{match.path, pathPrefix})
		wildcardPaths = append(slices.Clip(ownPaths), match.pathMatch)
	}
	for _, path := range ownPaths {
		matches = append(matches, routeMatch{match.scope, match.hostname, path})
	}
	for _, wildcard := range wildcards {
		for _, path := range wildcardPaths {
			matches = append(matches, routeMatch{match.scope, wildcard, path})
		}
	}
	return matches
}

// listWildcards returns the other hostnames that match all that hostname does. isDeep is routeScope.hasDeepWildcards.
func listWildcards(hostname string, isDeep bool) (wildcards []string) {
	for _, domain, found := strings.Cut(hostname, "."); found; _, domain, found = strings.Cut(domain, ".") {
		if wildcard := "*." + domain; wildcard != hostname {
			wildcards = append(wildcards, wildcard)
		}
		if !isDeep {
			break
		}
	}
	return wildcards
}
