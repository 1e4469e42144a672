// Package store provides the containers that hold a ledger's state, in its offheap.Heap.
//
// Arena and Dictionary hold the numerous records (pods, claims, entries) in pointer-free pages. Slab, Table and Slots hold
// values at stable indexes. All of them reuse freed space, so they do not allocate under steady churn.
//
// The zero value of each container is empty. None is safe for concurrent writes.
package store
