package exposure

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/ledger/store"
)

// featureID is the index of a feature in the featureTable.
type featureID = uint32

// universalFeature is a feature that every namespace has.
const universalFeature featureID = 0

// term is a list of features of which a namespace has at most one.
type term []featureID

var universalTerm = term{universalFeature}

// featureName is a label key, or a label key with one value.
type featureName struct {
	key, value string
	hasValue   bool
}

// feature is a property that a namespace has or that a selector mentions.
type feature struct {
	// members lists the namespaces that have the feature.
	members postingList
	// anchored holds the selectors whose anchor has the feature, and required those with a required term that has it.
	anchored, required set[*selector]
	// excluded holds the selectors with an excluded term that has the feature, by selectorGroup.
	excluded [selectorGroupCount]set[*selector]
	name     featureName
}

// featureTable interns features.
type featureTable struct {
	store.Slab[feature]
	byName map[featureName]featureID
}

func newFeatureTable() featureTable {
	table := featureTable{byName: map[featureName]featureID{}}
	table.Add(feature{}) // the first is universalFeature
	return table
}

func (t *featureTable) ensure(name featureName) featureID {
	id, found := t.byName[name]
	if !found {
		id = t.Add(feature{name: name})
		t.byName[name] = id
	}
	return id
}

// removeUnused removes those of ids that no namespace has and no selector mentions.
func (t *featureTable) removeUnused(ids []featureID) {
	for _, id := range ids {
		f := t.Get(id)
		useCount := f.members.count + len(f.required.elements) + len(f.excluded[anchoredGroup].elements) + len(f.excluded[unanchoredGroup].elements)
		if useCount == 0 && id != universalFeature && t.Has(id) {
			delete(t.byName, f.name)
			t.Remove(id)
		}
	}
}

// appendDifference appends the features that labels has and other lacks.
func (t *featureTable) appendDifference(ids []featureID, labels, other action.Labels) []featureID {
	for _, label := range labels {
		for len(other) > 0 && other[0].Key < label.Key {
			other = other[1:]
		}
		hasKey := len(other) > 0 && other[0].Key == label.Key
		if !hasKey {
			ids = append(ids, t.ensure(featureName{key: label.Key}))
		}
		if !hasKey || other[0].Value != label.Value {
			ids = append(ids, t.ensure(featureName{label.Key, label.Value, true}))
		}
	}
	return ids
}

// countMembers returns the total length of the member lists of features.
func (t *featureTable) countMembers(ids []featureID) int {
	count := 0
	for _, id := range ids {
		count += t.Get(id).members.count
	}
	return count
}
