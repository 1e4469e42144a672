package store

import "slices"

// maxRetainedElements bounds the capacity that a buffer keeps after a snapshot has grown it.
const maxRetainedElements = 32768

// Truncate empties a buffer, and releases its memory if it is unusually large.
func Truncate[E any](buffer *[]E) {
	*buffer = (*buffer)[:0]
	if cap(*buffer) > maxRetainedElements {
		*buffer = nil
	}
}

// Resize sets the length of a slice, and keeps the elements in its capacity.
func Resize[S ~[]E, E any](slice *S, length int) {
	if length > cap(*slice) {
		*slice = slices.Grow((*slice)[:cap(*slice)], length-cap(*slice))
	}
	*slice = (*slice)[:length]
}

// Empty empties a map that serves as a buffer. Unlike clear, it takes no time in proportion to an earlier size.
func Empty[M ~map[K]V, K comparable, V any](buffer *M) {
	if len(*buffer) > maxScannedRows {
		*buffer = nil
	} else if len(*buffer) > 0 {
		clear(*buffer)
	}
}

// Put sets a key of a map, which it allocates if it is nil.
func Put[M ~map[K]V, K comparable, V any](target *M, key K, value V) {
	if *target == nil {
		*target = M{}
	}
	(*target)[key] = value
}

// InsertBounded inserts element into a sorted slice that keeps only its first limit elements.
func InsertBounded[T any](sorted []T, element T, limit int, compare func(T, T) int) []T {
	if len(sorted) == limit {
		if compare(element, sorted[limit-1]) >= 0 {
			return sorted
		}
		sorted = sorted[:limit-1]
	}
	index, _ := slices.BinarySearchFunc(sorted, element, compare)
	return slices.Insert(sorted, index, element)
}
