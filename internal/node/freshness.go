package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/pipeline"
	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/status"
)

const (
	// waitTimeout limits a request that waits for the pipeline.
	waitTimeout = 10 * time.Second
	// maxEvaluationLagCuts is how far local evaluation may trail the committed results on a node that is to lead.
	maxEvaluationLagCuts = 64
	// maxEvaluationDelay is how long a committed cut may wait for evaluation on such a node. It exceeds an election.
	maxEvaluationDelay = 750 * time.Millisecond
)

// Ready reports whether the node has caught up and is in a quorum.
func (n *Node) Ready() bool { return n.freshness.checkReady() == nil }

// ControlProofAge returns a time within which the node is proven to have published all of the control log.
func (n *Node) ControlProofAge() time.Duration {
	return n.Clock.Elapsed() - n.tracker.ListProgress()[replica.ControlGroup].PublishedAt
}

// SyncControl waits until the node has published every control entry that was committed before the call.
func (n *Node) SyncControl(ctx context.Context) error {
	return n.runOperation(ctx, func(done func(error)) { n.freshness.syncGroups(1, done) })
}

// SyncVerdicts waits until the node has published the results for all that was acknowledged before the call.
func (n *Node) SyncVerdicts(ctx context.Context) error {
	return n.runOperation(ctx, func(done func(error)) { n.freshness.syncGroups(n.countGroups(), done) })
}

// freshness gathers the proofs of package status, and knows from them whether the node has caught up.
type freshness struct {
	*environment
	// isCaughtUp implies that there is a pipeline, and that the cell has formed.
	isCaughtUp      atomic.Bool
	published       *pipeline.Publication
	lastRequestedAt time.Duration
	waiters         []waiter
}

type waiter struct {
	isSatisfied func() bool
	deadline    time.Duration
	done        func(error)
}

// requestProofs asks for a proof of each group below groupCount. It returns their time, which no earlier proof has.
func (f *freshness) requestProofs(groupCount int) time.Duration {
	requestedAt := max(f.Clock.Elapsed(), f.lastRequestedAt+1)
	f.lastRequestedAt = requestedAt
	var committedCut uint64
	if f.pipeline != nil {
		committedCut = f.pipeline.GetState().LastCut.Number
	}
	for group := range groupCount {
		f.log.ReadIndex(group, func(index uint64, err error) {
			if err != nil {
				return
			}
			f.tracker.AddProof(group, requestedAt, index)
			if group == replica.ControlGroup || len(f.waiters) > 0 {
				f.update()
			}
			if group != replica.ControlGroup && f.pipeline != nil {
				f.pipeline.ObserveRead(group, committedCut, index)
			}
		})
	}
	return requestedAt
}

func (f *freshness) syncGroups(groupCount int, done func(error)) {
	requestedAt := f.requestProofs(groupCount)
	f.waitUntil(func() bool {
		return !slices.ContainsFunc(f.tracker.ListProgress()[:groupCount], func(group status.GroupProgress) bool {
			return group.PublishedAt < requestedAt
		})
	}, done)
}

// waitUntil calls done once the node has caught up and isSatisfied holds, or after waitTimeout.
func (f *freshness) waitUntil(isSatisfied func() bool, done func(error)) {
	f.checkWaiter(waiter{isSatisfied, f.Clock.Elapsed() + waitTimeout, done})
}

func (f *freshness) checkWaiter(waiting waiter) {
	switch {
	case f.isCaughtUp.Load() && waiting.isSatisfied():
		waiting.done(nil)
	case f.Clock.Elapsed() > waiting.deadline:
		waiting.done(fmt.Errorf("%w: it did not catch up with the request within %s", ErrUnavailable, waitTimeout))
	default:
		f.waiters = append(f.waiters, waiting)
	}
}

// update must be called after the pipeline has made progress.
func (f *freshness) update() {
	wasCaughtUp := f.isCaughtUp.Load()
	isCaughtUp := f.pipeline != nil && f.pipeline.GetState().Routing != nil && (wasCaughtUp || !f.isEvaluationLagging()) &&
		status.IsCaughtUp(wasCaughtUp, f.tracker.ListProgress(), f.Clock.Elapsed())
	if isCaughtUp != wasCaughtUp {
		f.isCaughtUp.Store(isCaughtUp)
		f.logger.Info("catch-up state changed", "caught_up", isCaughtUp)
	}
	waiters := f.waiters
	f.waiters = nil
	for _, waiting := range waiters {
		f.checkWaiter(waiting)
	}
}

func (f *freshness) isEvaluationLagging() bool {
	return f.pipeline.GetState().ResultNumber > f.pipeline.GetEvaluatedCut()+maxEvaluationLagCuts
}

// checkReady is safe for concurrent use.
func (f *freshness) checkReady() error {
	switch {
	case !f.tracker.HasQuorum(f.Clock.Elapsed()):
		return errNoQuorum
	case !f.isCaughtUp.Load():
		return errCatchingUp
	default:
		return nil
	}
}

// mayLead reports whether the node could cut and evaluate every log without delay.
func (f *freshness) mayLead() bool {
	return f.holdsForEveryGroup(status.GroupProgress.IsAvailable) && !f.isEvaluationLagging() &&
		f.pipeline.MeasureEvaluationDelay() <= maxEvaluationDelay
}

func (f *freshness) isEveryGroupFresh() bool {
	return f.holdsForEveryGroup(status.GroupProgress.IsFresh)
}

func (f *freshness) holdsForEveryGroup(holds func(status.GroupProgress, time.Duration) bool) bool {
	now := f.Clock.Elapsed()
	return f.isCaughtUp.Load() &&
		!slices.ContainsFunc(f.tracker.ListProgress(), func(group status.GroupProgress) bool { return !holds(group, now) })
}
