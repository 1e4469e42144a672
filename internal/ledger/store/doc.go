// Package store provides the containers that hold a ledger's state.
//
// Arena and Dictionary hold the numerous records (pods, claims, entries) in pointer-free pages,
// which the garbage collector does not scan. Slab and Table hold Go values at stable indexes. All of them reuse
// freed space, so they do not allocate under steady churn.
//
// The zero value of each container is empty and ready to use. None is safe for concurrent writes.
package store
