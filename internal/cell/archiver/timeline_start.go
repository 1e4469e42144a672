package archiver

import (
	"sync/atomic"
	"time"
)

// timelineStartTimeout bounds how long IsStartingTimeline holds, which delays the checking.
const timelineStartTimeout = 30 * time.Second

// timelineStart is the state of IsStartingTimeline.
type timelineStart struct {
	// firstSeenAt is the monotonic time of the first call during the start, or nil.
	firstSeenAt atomic.Pointer[time.Duration]
	hasEnded    atomic.Bool
}

// IsStartingTimeline reports whether the cell has lost data, and has yet to archive the checkpoint that starts its new timeline.
// No replay has the actions before that checkpoint, so they should wait. It is false while the uploads of this node fail.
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
	// Before feature version 4, a cursor has no DataLossID.
	if current.Destination == target.getDigest() || now-*start.firstSeenAt.Load() >= timelineStartTimeout {
		start.hasEnded.Store(true)
		return false
	}
	return true
}
