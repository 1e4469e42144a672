package archiver

import (
	"context"
	"sync/atomic"
	"time"
)

// timelineStartTimeout bounds how long IsStartingTimeline holds, which delays the checking.
const timelineStartTimeout = 30 * time.Second

// storeProbeTimeout is the time after which a node that uploads nothing takes the store for failed.
const storeProbeTimeout = 2 * time.Second

// timelineStart is the state of IsStartingTimeline.
type timelineStart struct {
	// firstSeenAt is the monotonic time of the first call during the start, or nil.
	firstSeenAt atomic.Pointer[time.Duration]
	hasEnded    atomic.Bool
	hasProbed   atomic.Bool
}

// IsStartingTimeline reports whether the cell has lost data, and has yet to archive the checkpoint that starts its new timeline.
// No replay has the actions before that checkpoint, so they should wait. It is false while the uploads of this node fail, or once it could not read the store.
func (a *Archiver) IsStartingTimeline() bool {
	start, current := &a.timelineStart, a.Cursor.current.Load()
	if current.Destination == "" || current.DataLossID == a.Node.GetDataLossID() || start.hasEnded.Load() {
		return false
	}
	target, isFound := a.findDestination()
	if failure := a.lastFailure.Load(); !isFound || failure != nil && *failure != nil {
		return false
	}
	now := a.Clock.Elapsed()
	start.firstSeenAt.CompareAndSwap(nil, &now)
	if !a.Node.IsControlLeader() && !start.hasProbed.Swap(true) {
		go a.probeStore()
	}
	// Before feature version 4, a cursor has no DataLossID.
	if current.Destination == target.getDigest() || now-*start.firstSeenAt.Load() >= timelineStartTimeout || a.isDataLossOld() {
		start.hasEnded.Store(true)
		return false
	}
	return true
}

// isDataLossOld keeps a node that starts later from waiting again.
func (a *Archiver) isDataLossOld() bool {
	if !a.Incidents.HasDataLoss(a.Node.GetDataLossID()) {
		return false
	}
	replacedAt := a.Incidents.GetReplacementTime()
	return !replacedAt.IsZero() && a.Node.GetCellTime().Sub(replacedAt) >= timelineStartTimeout
}

// probeStore ends the wait of a follower if the store fails, which only the leader's uploads would otherwise show.
func (a *Archiver) probeStore() {
	ctx, cancel := context.WithTimeout(context.Background(), storeProbeTimeout)
	defer cancel()
	err := a.runWithStore(ctx, func(ctx context.Context, target destination) error {
		_, err := target.timeline.ListLineage(ctx, target.store)
		return err
	})
	if err != nil {
		a.timelineStart.hasEnded.Store(true)
	}
}
