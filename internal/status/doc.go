// Package status decides what a node may call checked.
//
// The evidence is a proof: the answer to a ReadIndex request on one Raft group. Its index covers everything that
// the group had committed when the request was made. Once the node has published the verdicts through that index,
// it has accounted for every action that the group acknowledged before that time.
//
// The package is pure. Every time is a reading of the caller's monotonic clock, which must count pauses, and a
// proof is dated by its request, never by its answer.
package status
