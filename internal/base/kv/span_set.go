package kv

import (
	"bytes"
	"slices"
	"sort"
)

// SealedSpan is a span of entries that never change, and that every node of a cell stores alike.
type SealedSpan struct {
	Span
	// Tag distinguishes the entries from others that have had, or will have, the same keys.
	Tag uint64 `json:"tag,omitempty"`
}

func (s Span) isEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Intersect returns the keys that s and other, which both have an End, share, and whether there are any.
func (s Span) Intersect(other Span) (Span, bool) {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s, !s.isEmpty()
}

// spanSet is sorted. Its spans are disjoint and not empty, and two that touch differ in their Tag.
type spanSet []SealedSpan

// findOverlap returns the index range of the spans that share a key with span.
func (s spanSet) findOverlap(span Span) (first, end int) {
	first = sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].End, span.Start) > 0 })
	if span.isEmpty() {
		return first, first
	}
	return first, sort.Search(len(s), func(index int) bool { return bytes.Compare(s[index].Start, span.End) >= 0 })
}

// intersect returns the part of s within span, in new memory.
func (s spanSet) intersect(span Span) spanSet {
	first, end := s.findOverlap(span)
	shared := slices.Clone(s[first:end])
	for index := range shared {
		shared[index].Span, _ = shared[index].Intersect(span)
	}
	return shared
}

// remove takes the keys of span out of s.
func (s *spanSet) remove(span Span) {
	first, end := s.findOverlap(span)
	if first == end {
		return
	}
	below, above := (*s)[first], (*s)[end-1]
	below.End = span.Start
	above.Start = span.End
	rest := slices.DeleteFunc(spanSet{below, above}, SealedSpan.isEmpty)
	*s = slices.Replace(*s, first, end, rest...)
}

// add gives the keys of added its Tag.
func (s *spanSet) add(added SealedSpan) {
	if added.isEmpty() {
		return
	}
	s.remove(added.Span)
	first, end := s.findOverlap(added.Span)
	if first > 0 && (*s)[first-1].Tag == added.Tag && bytes.Equal((*s)[first-1].End, added.Start) {
		first--
		added.Start = (*s)[first].Start
	}
	if end < len(*s) && (*s)[end].Tag == added.Tag && bytes.Equal((*s)[end].Start, added.End) {
		added.End = (*s)[end].End
		end++
	}
	*s = slices.Replace(*s, first, end, added)
}

// subtract returns the part of s that is not in other, whatever its tags, in new memory.
func (s spanSet) subtract(other spanSet) spanSet {
	rest := slices.Clone(s)
	for _, span := range other {
		rest.remove(span.Span)
	}
	return rest
}

// selectEqual returns the part of s that has the keys and the Tag of span.
func (s spanSet) selectEqual(span SealedSpan) spanSet {
	return slices.DeleteFunc(s.intersect(span.Span), func(shared SealedSpan) bool { return shared.Tag != span.Tag })
}

// listGaps returns all keys that are not in s.
func (s spanSet) listGaps() spanSet { return spanSet{{Span: AllKeys}}.subtract(s) }
