package exposure

import "math"

// Each selector is listed in two ways: under the features of its anchor, and under every feature whose gain or loss can
// satisfy one of its terms. Either gives a superset of the selectors that a namespace newly matches.

// selectorGroup separates the selectors without a required term. They are all anchored on universalTerm, and their
// number must not make the anchors useless for the others.
type selectorGroup int

const (
	anchoredGroup selectorGroup = iota
	unanchoredGroup
	selectorGroupCount
)

// selectAnchor returns the required term that the fewest namespaces satisfy and the fewest selectors are anchored on.
func (x *Index) selectAnchor(shared *selector) term {
	best, bestCost := universalTerm, math.MaxInt
	for _, required := range shared.required {
		cost := x.features.countMembers(required)
		for _, id := range required {
			cost += len(x.features.Get(id).anchored.elements)
		}
		if cost < bestCost {
			best, bestCost = required, cost
		}
	}
	return best
}

// updateSelectorLists calls update on each list that a selector belongs in.
func (x *Index) updateSelectorLists(shared *selector, update func(*set[*selector], *selector) bool) {
	for _, id := range shared.anchor {
		update(&x.features.Get(id).anchored, shared)
	}
	group := unanchoredGroup
	for _, ids := range shared.required {
		group = anchoredGroup
		for _, id := range ids {
			update(&x.features.Get(id).required, shared)
		}
	}
	for _, ids := range shared.excluded {
		for _, id := range ids {
			update(&x.features.Get(id).excluded[group], shared)
		}
	}
}

// findNewMatches returns the selectors that match features and do not match reference, from which deriveFeatures has
// derived them. reference may be nil.
func (x *Index) findNewMatches(features []featureID, reference *member) []*selector {
	var matches []*selector
	examineList := func(list *set[*selector]) {
		for _, candidate := range list.elements {
			if candidate.lastPut != x.putCount && candidate.matches(features) && (reference == nil || !candidate.matches(reference.features)) {
				matches = append(matches, candidate)
			}
			candidate.lastPut = x.putCount
		}
	}
	for group := range selectorGroupCount {
		anchorCount, differenceCount := 0, 0
		x.visitDifferenceLists(group, func(list *set[*selector]) { differenceCount += len(list.elements) })
		if differenceCount > 0 {
			x.visitAnchorLists(group, features, func(list *set[*selector]) { anchorCount += len(list.elements) })
		}
		if reference != nil && differenceCount <= anchorCount {
			x.visitDifferenceLists(group, examineList)
		} else {
			x.visitAnchorLists(group, features, examineList)
		}
	}
	return matches
}

func (x *Index) visitAnchorLists(group selectorGroup, features []featureID, visit func(*set[*selector])) {
	for _, id := range features {
		if (id == universalFeature) == (group == unanchoredGroup) {
			visit(&x.features.Get(id).anchored)
		}
	}
}

func (x *Index) visitDifferenceLists(group selectorGroup, visit func(*set[*selector])) {
	if group == anchoredGroup {
		for _, id := range x.gained {
			visit(&x.features.Get(id).required)
		}
	}
	for _, id := range x.lost {
		visit(&x.features.Get(id).excluded[group])
	}
}
