package exposure

import (
	"iter"

	"github.com/to-harbor/plimsoll/action"
)

// feature is an indexed property of a namespace. The zero feature is one that every namespace has.
type feature struct {
	key, value string
	kind       featureKind
}

type featureKind uint8

const (
	featureUniversal featureKind = iota
	featureKey
	featureKeyAndValue
)

// term is a list of features of which a namespace has at most one.
type term []feature

var universalTerm = term{{kind: featureUniversal}}

// subtractFeatures iterates over the features that labels has and other lacks.
func subtractFeatures(labels, other action.Labels) iter.Seq[feature] {
	return func(yield func(feature) bool) {
		for _, label := range labels {
			otherValue, hasKey := other.Get(label.Key)
			if !hasKey && !yield(feature{key: label.Key, kind: featureKey}) {
				return
			}
			if (!hasKey || otherValue != label.Value) && !yield(feature{label.Key, label.Value, featureKeyAndValue}) {
				return
			}
		}
	}
}

// iterateFeatures iterates over all features of a namespace with labels.
func iterateFeatures(labels action.Labels) iter.Seq[feature] {
	return func(yield func(feature) bool) {
		if yield(feature{kind: featureUniversal}) {
			subtractFeatures(labels, nil)(yield)
		}
	}
}
