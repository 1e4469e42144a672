package store

import (
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

// Label is an action.Label with interned strings.
type Label struct{ Key, Value offheap.Text }

// Labels is action.Labels or action.Units in a heap. Set replaces the whole list, so a copy keeps its labels until
// offheap.Heap.Reclaim.
type Labels struct{ list offheap.List[Label] }

// Elements returns the labels in key order.
func (l *Labels) Elements() []Label { return l.list.Elements() }

// Get returns the value of key.
func (l *Labels) Get(key string) (value string, found bool) {
	index, found := slices.BinarySearchFunc(l.Elements(), key, func(label Label, key string) int { return strings.Compare(label.Key.String(), key) })
	if !found {
		return "", false
	}
	return l.Elements()[index].Value.String(), true
}

// Equal reports whether l has exactly labels.
func (l *Labels) Equal(labels action.Labels) bool {
	return slices.EqualFunc(l.Elements(), labels, func(stored Label, stated action.Label) bool {
		return stored.Key.String() == stated.Key && stored.Value.String() == stated.Value
	})
}

// Unpack returns labels whose strings alias the heap.
func (l *Labels) Unpack() action.Labels {
	labels := slices.Grow(action.Labels(nil), l.list.Len())
	for _, label := range l.Elements() {
		labels = append(labels, action.Label{Key: label.Key.String(), Value: label.Value.String()})
	}
	return labels
}

// Set replaces the labels. nil frees them.
func (l *Labels) Set(heap *offheap.Heap, labels action.Labels) {
	if l.Equal(labels) {
		return
	}
	previous := l.list
	l.list = offheap.List[Label]{}
	l.list.Grow(heap, len(labels))
	// Most labels keep their index, where comparing costs less than interning.
	copy(l.Elements(), previous.Elements())
	for index, label := range labels {
		stored := &l.Elements()[index]
		stored.Key.Set(heap, label.Key)
		stored.Value.Set(heap, label.Value)
	}
	for _, dropped := range previous.Elements()[min(len(labels), previous.Len()):] {
		dropped.Key.Release(heap)
		dropped.Value.Release(heap)
	}
	previous.Free(heap)
}
