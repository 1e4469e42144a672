package agent

import (
	"context"
	"errors"
	"time"
)

// errPromoted makes a follower that has waited for the lease examine the source again.
var errPromoted = errors.New("the agent has taken the lease")

// obstacle is the reason for which the follower of a standby cannot go on. Each takes a snapshot.
type obstacle string

const (
	obstacleNone obstacle = ""
	// obstacleMapping is a chain whose mapping this agent cannot reproduce. A takeover loses no commit.
	obstacleMapping obstacle = "the holder has a mapping that this agent cannot reproduce"
	// obstacleSnapshot is a cursor within a snapshot, which the holder is expected to finish.
	obstacleSnapshot obstacle = "the holder is sending a snapshot"
	// obstacleRestore is a store with another history than that of the chain, so that the next epoch must start.
	obstacleRestore obstacle = "the store was restored or replaced"
	// obstacleHistory is a cursor that the store cannot continue, or one that demands a snapshot.
	obstacleHistory obstacle = "the chain cannot continue from the stored cursor"
)

// formerVersions is what a holder knows about the actions of its predecessors in the present epoch.
type formerVersions struct {
	// epoch is the cluster name, with its epoch, to which the versions belong.
	epoch string
	// foreignVersion is the highest version that another agent can have sent.
	foreignVersion int64
	// receivedVersion is the highest that the cell had received or a released lease named when none of them could send any more.
	receivedVersion int64
	// evaluatedVersion is the highest that the cell had evaluated when none of them could send any more.
	evaluatedVersion int64
}

// promote permits snapshots. Another goroutine may call it, once.
func (f *follower) promote(known formerVersions) { f.promotion <- known }

// isHolder reports whether promote was called.
func (f *follower) isHolder() bool {
	if !f.isPromoted {
		select {
		case known := <-f.promotion:
			f.acceptPromotion(known)
		default:
		}
	}
	return f.isPromoted
}

// acceptPromotion ignores the versions of an epoch that the follower has left as a standby. A restored store is behind them.
func (f *follower) acceptPromotion(known formerVersions) {
	if f.isPromoted = true; known.epoch == f.cursor.Cluster {
		f.formerVersions = known
	}
}

// getHistoryObstacle returns the cause of a snapshot that does not continue the chain.
func (f *follower) getHistoryObstacle() obstacle {
	if f.isChainAbandoned {
		return obstacleRestore
	}
	return obstacleHistory
}

// canUseVersion reports whether a snapshot for a changed mapping may take a version of the present epoch. A holder that is cut
// off from the cell acts as a standby instead, because it would discard that snapshot and all later actions with the lease.
func (f *follower) canUseVersion() bool {
	isRecording := f.options.Monitor.cellContactTime.Load() == 0
	return f.isHolder() && (isRecording || f.options.Monitor.getCellSilence() < leaseValidity)
}

// waitForSnapshotPermission returns nil if the follower may append a snapshot. A standby reports cause and blocks. It gets
// errPromoted once it holds the lease.
func (f *follower) waitForSnapshotPermission(ctx context.Context, cause obstacle) error {
	if f.isPromoted {
		return nil
	}
	f.obstacle.Store(&cause)
	defer f.obstacle.Store(nil)
	// The store's history can end before the outage does. A snapshot in the next epoch is valid whatever the holder has sent,
	// and so is a copy of its unfinished one.
	for cause == obstacleHistory || f.options.Monitor.getCellSilence() < outageTimeout {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case known := <-f.promotion:
			f.acceptPromotion(known)
			return errPromoted
		case <-time.After(retryInterval):
		}
	}
	return nil
}

// getObstacle may be called by any goroutine.
func (f *follower) getObstacle() obstacle {
	if cause := f.obstacle.Load(); cause != nil {
		return *cause
	}
	return obstacleNone
}
