package exposure

import (
	"math"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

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

// selectAnchor returns the index of the term that the fewest namespaces satisfy and the fewest selectors are anchored on.
func (x *Index) selectAnchor(required []term) (best uint32) {
	bestCost := math.MaxInt
	for index, ids := range required {
		cost := x.features.countMembers(ids)
		for _, id := range ids {
			cost += x.features.getMentions(id).anchored.count()
		}
		if cost < bestCost {
			best, bestCost = uint32(index), cost
		}
	}
	return best
}

// updateSelectorLists calls update on each list that a selector belongs in.
func (x *Index) updateSelectorLists(shared *selector, update func(*set[selector], *offheap.Heap, *selector) bool) {
	for _, id := range shared.getAnchor() {
		update(&x.features.ensureMentions(id).anchored, x.heap, shared)
	}
	group := unanchoredGroup
	for _, ids := range shared.getRequired() {
		group = anchoredGroup
		for _, id := range ids {
			update(&x.features.ensureMentions(id).required, x.heap, shared)
		}
	}
	for _, ids := range shared.getExcluded() {
		for _, id := range ids {
			update(&x.features.ensureMentions(id).excluded[group], x.heap, shared)
		}
	}
}

// findNewMatches returns the selectors that match features and do not match reference, with which compareFeatures has
// compared them. reference may be nil.
func (x *Index) findNewMatches(features []featureID, reference *Member) []*selector {
	var matches []*selector
	examineList := func(list *set[selector]) {
		for _, candidate := range list.getElements() {
			if candidate.lastPut != x.changeCount && candidate.matches(features) && (reference == nil || !candidate.matches(reference.features.Elements())) {
				matches = append(matches, candidate)
			}
			candidate.lastPut = x.changeCount
		}
	}
	for group := range selectorGroupCount {
		anchorCount, differenceCount := 0, 0
		x.visitDifferenceLists(group, func(list *set[selector]) { differenceCount += list.count() })
		if differenceCount > 0 {
			x.visitAnchorLists(group, features, func(list *set[selector]) { anchorCount += list.count() })
		}
		if reference != nil && differenceCount <= anchorCount {
			x.visitDifferenceLists(group, examineList)
		} else {
			x.visitAnchorLists(group, features, examineList)
		}
	}
	return matches
}

func (x *Index) visitAnchorLists(group selectorGroup, features []featureID, visit func(*set[selector])) {
	for _, id := range features {
		if (id == universalFeature) == (group == unanchoredGroup) {
			visit(&x.features.getMentions(id).anchored)
		}
	}
}

func (x *Index) visitDifferenceLists(group selectorGroup, visit func(*set[selector])) {
	if group == anchoredGroup {
		for _, id := range x.gained {
			visit(&x.features.getMentions(id).required)
		}
	}
	for _, id := range x.lost {
		visit(&x.features.getMentions(id).excluded[group])
	}
}
