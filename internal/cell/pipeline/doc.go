// Package pipeline turns the committed logs of a node into published verdicts.
//
//	action logs ─► dispatcher ─► one runner for each cluster ─► local steps
//	                                       ▲                        │ proposer, on any node
//	                        verify digests │                        ▼
//	                                  control log ◄─────────────────┘
//	                                       └─► publisher: verdict store, state machines
//
// Every node evaluates every cluster, but publishes only what the control log has accepted.
//
// # Invariants
//
//  1. A cluster's state and steps depend only on a committed prefix of its log.
//  2. No shared stage waits for one cluster. A cluster that falls behind is detached from the dispatcher and reads its
//     log by itself, and one with too much unpublished output stops.
//  3. Only one task uses a cluster at a time, and a cluster without input has no task.
//
// A Pipeline continues from one checkpoint. To install another, the caller closes it and opens a new one. Open may be
// called anywhere; every method must be called on the loop.
package pipeline
