package exposure

import (
	"math"

	"github.com/to-harbor/plimsoll/action"
)

type selectorList = map[*selector]struct{}

// selectorLists maps features to the selectors that are listed under them.
type selectorLists map[feature]selectorList

func (l selectorLists) add(shared *selector, terms ...term) {
	for _, features := range terms {
		for _, key := range features {
			list := l[key]
			if list == nil {
				list = selectorList{}
				l[key] = list
			}
			list[shared] = struct{}{}
		}
	}
}

func (l selectorLists) remove(shared *selector, terms ...term) {
	for _, features := range terms {
		for _, key := range features {
			list := l[key]
			if delete(list, shared); len(list) == 0 {
				delete(l, key)
			}
		}
	}
}

// selectorGroup indexes selectors in two ways. byAnchor lists each under one term that all its matches satisfy.
// byRequired and byExcluded list it under every feature whose gain or loss can satisfy one of its terms.
type selectorGroup struct{ byAnchor, byRequired, byExcluded selectorLists }

// selectorSet holds the distinct selectors of all policies.
type selectorSet struct {
	byKey map[string]*selector
	// Selectors without a required term are all anchored on universalTerm. They form a group of their own, so that
	// their number does not make byAnchor useless for the others.
	anchored, unanchored selectorGroup
	queryCount           uint64
	keyBuffer            []byte
}

func newSelectorSet() *selectorSet {
	return &selectorSet{
		byKey:      map[string]*selector{},
		anchored:   selectorGroup{selectorLists{}, selectorLists{}, selectorLists{}},
		unanchored: selectorGroup{selectorLists{}, selectorLists{}, selectorLists{}},
	}
}

func (s *selectorSet) getGroup(shared *selector) *selectorGroup {
	if len(shared.required) == 0 {
		return &s.unanchored
	}
	return &s.anchored
}

// ensure returns the shared selector that equals definition, and adds it if there is none.
func (s *selectorSet) ensure(definition *action.Selector, namespaces *NamespaceSet) *selector {
	s.keyBuffer = appendSelectorKey(s.keyBuffer[:0], definition)
	if existing := s.byKey[string(s.keyBuffer)]; existing != nil {
		return existing
	}
	added := newSelector(definition, string(s.keyBuffer))
	added.anchor = s.selectAnchor(added, namespaces)
	s.byKey[added.key] = added
	group := s.getGroup(added)
	group.byAnchor.add(added, added.anchor)
	group.byRequired.add(added, added.required...)
	group.byExcluded.add(added, added.excluded...)
	return added
}

// selectAnchor returns the required term that the fewest namespaces satisfy and the fewest selectors are anchored on.
func (s *selectorSet) selectAnchor(shared *selector, namespaces *NamespaceSet) term {
	best, bestCost := universalTerm, math.MaxInt
	for _, required := range shared.required {
		cost := namespaces.countMembers(required)
		for _, key := range required {
			cost += len(s.anchored.byAnchor[key])
		}
		if cost < bestCost {
			best, bestCost = required, cost
		}
	}
	return best
}

func (s *selectorSet) remove(shared *selector) {
	delete(s.byKey, shared.key)
	group := s.getGroup(shared)
	group.byAnchor.remove(shared, shared.anchor)
	group.byRequired.remove(shared, shared.required...)
	group.byExcluded.remove(shared, shared.excluded...)
}

// findNewMatches returns the selectors that match labels and do not match reference, which may be nil.
func (s *selectorSet) findNewMatches(labels action.Labels, reference *member) []*selector {
	s.queryCount++
	var matches []*selector
	for _, group := range [...]*selectorGroup{&s.anchored, &s.unanchored} {
		for _, list := range group.selectCandidates(labels, reference) {
			for candidate := range list {
				if candidate.lastQuery != s.queryCount && candidate.Matches(labels) &&
					(reference == nil || !candidate.Matches(reference.labels)) {
					matches = append(matches, candidate)
				}
				candidate.lastQuery = s.queryCount
			}
		}
	}
	return matches
}

// selectCandidates returns the shorter of the group's two supersets of the result of findNewMatches.
func (g *selectorGroup) selectCandidates(labels action.Labels, reference *member) []selectorList {
	var byAnchor, byDifference candidateLists
	if reference != nil {
		for gained := range subtractFeatures(labels, reference.labels) {
			byDifference.add(g.byRequired[gained])
		}
		for lost := range subtractFeatures(reference.labels, labels) {
			byDifference.add(g.byExcluded[lost])
		}
		if byDifference.selectorCount <= len(labels) {
			return byDifference.lists
		}
	}
	for present := range iterateFeatures(labels) {
		byAnchor.add(g.byAnchor[present])
	}
	if reference != nil && byDifference.selectorCount < byAnchor.selectorCount {
		return byDifference.lists
	}
	return byAnchor.lists
}

type candidateLists struct {
	lists         []selectorList
	selectorCount int
}

func (c *candidateLists) add(list selectorList) {
	if len(list) > 0 {
		c.lists = append(c.lists, list)
		c.selectorCount += len(list)
	}
}
