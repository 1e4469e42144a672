// Package status decides what a node may call checked.
//
// The evidence is a proof: the answer to a ReadIndex request on one Raft group. Its index covers everything that
// the group had committed when the request was made. Once each input of a cluster up to that index has a published
// result, the node has accounted for every action of the cluster that was acknowledged before that time. No cluster's
// status depends on another's.
//
// The package is pure. Every time is a reading of the caller's monotonic clock, which must count pauses, and a
// proof is dated by its request, never by its answer.
package status
