package exposure

import (
	"cmp"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// featureID is the index of a feature in the featureTable.
type featureID = uint32

// universalFeature is a feature that every namespace has.
const universalFeature featureID = 0

// term is a sorted list of features of which a namespace has at most one.
type term []featureID

// isSatisfiedBy reports whether the sorted features have one of the term.
func (t term) isSatisfiedBy(features []featureID) bool {
	shorter, longer := []featureID(t), features
	if len(shorter) > len(longer) {
		shorter, longer = longer, shorter
	}
	return slices.ContainsFunc(shorter, func(id featureID) bool { return hasFeature(longer, id) })
}

// includes reports whether t has every feature of other.
func (t term) includes(other term) bool {
	return !slices.ContainsFunc(other, func(id featureID) bool { return !hasFeature(t, id) })
}

var universalTerm = term{universalFeature}

// featureName is a label key, or a label key with one value.
type featureName struct {
	key, value offheap.Text
	hasValue   bool
}

func (n featureName) getHash() offheap.Hash {
	if !n.hasValue {
		return n.key.Hash()
	}
	return (n.key.Hash()*31 ^ n.value.Hash()) | 1
}

// feature is a property that a namespace has or that a selector mentions.
type feature struct {
	// members lists the namespaces that have the feature.
	members postingList
	// mentions is nil unless a selector mentions the feature, or is anchored on it.
	mentions *mentions
	name     featureName
}

// mentions holds the selectors that have one feature in a term.
type mentions struct {
	// anchored holds the selectors whose anchor has the feature, and required those with a required term that has it.
	anchored, required set[selector]
	// excluded holds the selectors with an excluded term that has the feature, by selectorGroup.
	excluded [selectorGroupCount]set[selector]
}

// noMentions is never written.
var noMentions mentions

func (m *mentions) isEmpty() bool {
	return m.anchored.count()+m.required.count()+m.excluded[anchoredGroup].count()+m.excluded[unanchoredGroup].count() == 0
}

// featureTable interns features.
type featureTable struct {
	store.Slab[feature]
	heap   *offheap.Heap
	byName offheap.Index[featureID]
}

func newFeatureTable(heap *offheap.Heap) featureTable {
	table := featureTable{heap: heap}
	table.Add(heap, feature{}) // the first is universalFeature
	return table
}

// getMentions returns what must not be changed.
func (t *featureTable) getMentions(id featureID) *mentions {
	return cmp.Or(t.Get(id).mentions, &noMentions)
}

// ensureMentions is getMentions for a change, after which removeUnused must follow unless it was an addition.
func (t *featureTable) ensureMentions(id featureID) *mentions {
	target := t.Get(id)
	if target.mentions == nil {
		target.mentions = offheap.New[mentions](t.heap)
	}
	return target.mentions
}

func (t *featureTable) ensure(name featureName) featureID {
	hash := name.getHash()
	for id := range t.byName.Lookup(hash) {
		if t.Get(id).name == name {
			return id
		}
	}
	id := t.Add(t.heap, feature{name: featureName{name.key.Retain(), name.value.Retain(), name.hasValue}})
	t.byName.Insert(t.heap, hash, id)
	return id
}

// ensureStated is ensure for strings that are not interned.
func (t *featureTable) ensureStated(key, value string, hasValue bool) featureID {
	name := featureName{t.heap.Intern(key), t.heap.Intern(value), hasValue}
	defer name.key.Release(t.heap)
	defer name.value.Release(t.heap)
	return t.ensure(name)
}

// removeUnused removes those of ids that no namespace has and no selector mentions.
func (t *featureTable) removeUnused(ids []featureID) {
	for _, id := range ids {
		f := t.Get(id)
		if f.mentions != nil && f.mentions.isEmpty() {
			offheap.Free(t.heap, f.mentions)
			f.mentions = nil
		}
		if f.members.count == 0 && f.mentions == nil && id != universalFeature && t.Has(id) {
			t.byName.Remove(f.name.getHash(), id)
			f.name.key.Release(t.heap)
			f.name.value.Release(t.heap)
			t.Remove(id)
		}
	}
}

// appendFeatures appends the sorted features of a namespace with labels.
func (t *featureTable) appendFeatures(ids []featureID, labels []store.Label) []featureID {
	ids = append(ids, universalFeature)
	for _, label := range labels {
		ids = append(ids, t.ensure(featureName{key: label.Key}), t.ensure(featureName{label.Key, label.Value, true}))
	}
	slices.Sort(ids)
	return ids
}

// appendDifference appends the sorted features that the sorted other lacks.
func appendDifference(difference, features, other []featureID) []featureID {
	for _, id := range features {
		for len(other) > 0 && other[0] < id {
			other = other[1:]
		}
		if len(other) == 0 || other[0] != id {
			difference = append(difference, id)
		}
	}
	return difference
}

// countMembers returns the total length of the member lists of features.
func (t *featureTable) countMembers(ids []featureID) int {
	count := 0
	for _, id := range ids {
		count += t.Get(id).members.count
	}
	return count
}
