// Package authoritymodel model-checks the grants and terms of docs/concepts/authority.md. Each decision is that of package membership.
//
// The model has the instances of one cell, the directory's record of its term, and one source. An instance comes from a
// restore, from empty disks, or from an old copy of a single node's disk. Any two parties can exchange terms at any time or
// never, so every partition and every pause is covered. The properties are:
//
//  1. An instance acknowledges nothing once a later grant has reached it, by any path.
//  2. A source that has not restarted never accepts an acknowledgement under an earlier grant than one that it has seen.
//  3. The instance with the latest grant is never superseded.
//
// So two instances acknowledge only if nothing has reached the earlier one, and its source has not seen the later one.
// One experiment shows that this exception is reachable.
//
// Not modelled: Raft, of which each instance is a sequential log; the registration with the directory, which only
// restricts when an instance takes a grant; and moves, which test/simulation covers.
//
//	go test ./test/authoritymodel
package authoritymodel
