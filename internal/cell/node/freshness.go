package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/status"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const (
	// waitTimeout limits a request that waits for the pipeline.
	waitTimeout = 10 * time.Second
)

// Ready reports whether the node has caught up and is in a quorum of the control log.
func (n *Node) Ready() bool { return n.freshness.checkReady() == nil && n.HasControlQuorum() }

// ControlProofAge returns a time within which the node is proven to have published all of the control log.
func (n *Node) ControlProofAge() time.Duration {
	return n.Clock.Elapsed() - n.tracker.GetProgress(replica.ControlGroup).AppliedAt
}

// HasControlQuorum reports whether the node has a recent proof of the control log's quorum, however far behind it is.
func (n *Node) HasControlQuorum() bool {
	return n.tracker.GetProgress(replica.ControlGroup).IsAvailable(n.Clock.Elapsed())
}

// ConfirmRead waits until the node has published every control entry that was committed before the call. A read that
// follows includes all that any node had published by then. Without a quorum it returns ErrUnavailable.
func (n *Node) ConfirmRead(ctx context.Context) error {
	return waitForCallback(ctx, n.ConfirmReadAsync)
}

// ConfirmReadAsync is ConfirmRead with a callback.
func (n *Node) ConfirmReadAsync(done func(error)) {
	n.startOperation(func(done func(error)) { n.freshness.syncGroups([]int{replica.ControlGroup}, n.tracker.IsApplied, done) }, done)
}

// SyncInput waits until the node has read every entry that was committed before the call. It waits for no cluster.
func (n *Node) SyncInput(ctx context.Context) error {
	return waitForCallback(ctx, n.SyncInputAsync)
}

// SyncInputAsync is SyncInput with a callback.
func (n *Node) SyncInputAsync(done func(error)) {
	n.startOperation(func(done func(error)) { n.freshness.syncGroups(n.listGroups(), n.tracker.IsApplied, done) }, done)
}

// SyncVerdicts waits until the node has published the results for all that was acknowledged before the call.
func (n *Node) SyncVerdicts(ctx context.Context) error {
	return waitForCallback(ctx, n.SyncVerdictsAsync)
}

// SyncVerdictsAsync is SyncVerdicts with a callback.
func (n *Node) SyncVerdictsAsync(done func(error)) { n.syncResults(n.listGroups(), "", done) }

// SyncCluster is SyncVerdicts for the cluster name alone, which has no epoch suffix.
func (n *Node) SyncCluster(ctx context.Context, name string) error {
	return waitForCallback(ctx, func(done func(error)) { n.SyncClusterAsync(name, done) })
}

// SyncClusterAsync is SyncCluster with a callback.
func (n *Node) SyncClusterAsync(name string, done func(error)) {
	n.syncResults([]int{replica.ControlGroup, n.options.Routing.SelectShard(name)}, name, done)
}

func (n *Node) syncResults(groups []int, name string, done func(error)) {
	n.startOperation(func(done func(error)) {
		n.freshness.syncGroups(groups, func(group int, index uint64) bool {
			if group == replica.ControlGroup {
				return n.tracker.IsApplied(group, index)
			}
			return n.tracker.IsPublished(group, index, name)
		}, done)
	}, done)
}

func (n *Node) listGroups() []int {
	groups := make([]int, n.countGroups())
	for group := range groups {
		groups[group] = group
	}
	return groups
}

// freshness gathers the proofs of package status, and knows from them whether the node has caught up.
type freshness struct {
	*environment
	clock          *cellClock
	reconciliation *reconciliation
	// isCaughtUp implies that there is a pipeline, and that the cell's time is known.
	isCaughtUp atomic.Bool
	// isLogIncomplete is set while the synced logs may lack entries that this node has acknowledged. The proofs do not
	// show that of a group without a leader, or of entries that wait for the disk.
	isLogIncomplete bool
	waiters         []waiter
	stalls          commitStalls
}

type waiter struct {
	isSatisfied func() bool
	deadline    time.Duration
	done        func(error)
}

func (f *freshness) requestProofs() {
	requestedAt := f.Clock.Elapsed()
	for group, local := range f.log.GetStatus().Groups {
		f.log.ReadIndex(group, func(index uint64, err error) {
			if err == nil && !f.stalls.recordIndexes(group, index, local.LastIndex, requestedAt) {
				f.tracker.AddProof(group, requestedAt, index)
				f.update()
			}
		})
	}
}

// syncGroups reads the commit index of each of groups from its quorum, and waits until hasReached holds for all.
func (f *freshness) syncGroups(groups []int, hasReached func(group int, index uint64) bool, done func(error)) {
	remainingCount := len(groups)
	finish := func(err error) {
		switch {
		case remainingCount == 0:
		case err != nil || remainingCount == 1:
			remainingCount = 0
			done(err)
		default:
			remainingCount--
		}
	}
	for _, group := range groups {
		f.log.ReadIndex(group, func(index uint64, err error) {
			if err != nil {
				finish(err)
				return
			}
			f.waitUntil(func() bool { return hasReached(group, index) }, finish)
		})
	}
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
	isCaughtUp := f.pipeline != nil && f.clock.isKnown() && !f.isLogIncomplete && f.reconciliation.isFinished() && !f.reconciliation.awaitsConfiguration() &&
		(wasCaughtUp || !f.pipeline.GetLoad().IsLagging()) &&
		status.IsCaughtUp(wasCaughtUp, f.tracker.ListProgress(), f.Clock.Elapsed())
	if isCaughtUp != wasCaughtUp {
		f.isCaughtUp.Store(isCaughtUp)
		f.logger.Info("catch-up state changed", "caught_up", isCaughtUp)
		if isCaughtUp {
			f.tracker.SetLoggedVersions(nil)
		}
	}
	waiters := f.waiters
	f.waiters = nil
	for _, waiting := range waiters {
		f.checkWaiter(waiting)
	}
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

// mayLead reports whether the node reads every log and evaluates about as fast as its peers.
func (f *freshness) mayLead() bool {
	now := f.Clock.Elapsed()
	return f.isCaughtUp.Load() && !f.pipeline.HasLastingLag() &&
		!slices.ContainsFunc(f.tracker.ListProgress(), func(group status.GroupProgress) bool { return !group.IsAvailable(now) })
}
