package agent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const retryInterval = time.Second

var errStopped = errors.New("stopped before an unused version")

// follower reads the source and appends the action chain to its outbox. Until promote is called, it only continues the
// chain that another agent has started, with that agent's mapping if it can.
type follower struct {
	options   Options
	recorder  stream.Recorder
	outbox    *outbox
	startedAt time.Time
	cancel    context.CancelFunc
	// done is closed after err is set.
	done      chan struct{}
	err       error
	promotion chan formerVersions
	// obstacle is set while the follower waits for promote. Other goroutines may read it.
	obstacle atomic.Pointer[obstacle]
	// isLoadingSnapshot reports that the follower has left the chain for a snapshot. Other goroutines may read it.
	isLoadingSnapshot atomic.Bool
	// snapshotRequest is the newest status that asks for a snapshot. Other goroutines may set it.
	snapshotRequest atomic.Pointer[api.ClusterStatus]
	// isSourceUnreachable reports that the last attempt to contact the source failed. Other goroutines may read it.
	isSourceUnreachable atomic.Bool
	// isStopping makes run return once the version after the cursor's is unused. Other goroutines may set it.
	isStopping atomic.Bool

	cursor cursor
	// releaseState ends the watches of the newest state.
	releaseState context.CancelFunc
	isPromoted   bool
	// formerVersions is valid if isPromoted is set.
	formerVersions
	// ownVersion is the highest version of which this follower has appended a part in this epoch.
	ownVersion int64
	// snapshotVersion is the version of this follower's newest snapshot in this epoch.
	snapshotVersion int64
	// unreadRevision is the newest revision that cannot be the version of a snapshot, because the former mapping has not read its commit.
	unreadRevision int64
	// lostRevision is that of the cursor at the last stream.ErrHistoryLost.
	lostRevision int64
	// needsLostWindow reports that a commit was missed, perhaps at or below the last version that was sent. The next
	// snapshot then skips a version, because the cell records a lost window only for versions between the two.
	needsLostWindow bool
	// isChainAbandoned reports that the next snapshot starts the epoch that follows a restore of the store.
	isChainAbandoned bool
	// restoreDetectionRevision is the store's revision when a standby detected that restore, or 0. It is reset once a state is loaded.
	restoreDetectionRevision int64
}

// startFollower returns a running follower that continues after the last chunk of queue.
func startFollower(options Options, recorder stream.Recorder, queue *outbox) *follower {
	ctx, cancel := context.WithCancel(context.Background())
	f := &follower{options: options, recorder: recorder, outbox: queue, startedAt: time.Now(), cancel: cancel, done: make(chan struct{}), promotion: make(chan formerVersions, 1)}
	f.releaseState = func() {}
	f.cursor, f.ownVersion = queue.getEnd()
	go func() {
		defer close(f.done)
		if err := f.run(ctx); ctx.Err() == nil {
			f.err = err
		}
	}()
	return f
}

// stop returns once the follower has ended. Its fields can then be read.
func (f *follower) stop() {
	f.cancel()
	<-f.done
}

// getError returns the failure that has ended the follower, or nil. Any goroutine may call it.
func (f *follower) getError() error {
	select {
	case <-f.done:
		return f.err
	default:
		return nil
	}
}

// run follows the source, and starts again from the cursor after every failure that a retry can resolve.
func (f *follower) run(ctx context.Context) error {
	return pollUntil(ctx, retryInterval, func(ctx context.Context) (bool, error) {
		err := f.followSource(ctx)
		if errors.Is(err, errPromoted) || errors.Is(err, errUnreadCommit) {
			err = f.followSource(ctx)
		}
		if errors.Is(err, errStopped) {
			return true, nil
		}
		if ctx.Err() != nil || errors.Is(err, stream.ErrUnsupported) {
			return false, err
		}
		if f.isHistoryLost(err) {
			f.cursor.Fingerprint, f.cursor.SnapshotFingerprint = 0, 0
			f.needsLostWindow = f.cursor.Version > 0
		}
		f.options.Logger.Warn("reading the cluster again", "revision", f.cursor.Revision, "cause", err)
		return false, nil
	})
}

func (f *follower) followSource(ctx context.Context) error {
	defer func() { f.releaseState() }()
	if !f.isHolder() && f.cursor.Fingerprint == 0 {
		cause := f.getHistoryObstacle()
		if f.cursor.SnapshotFingerprint != 0 {
			cause = obstacleSnapshot
		}
		if err := f.waitForSnapshotPermission(ctx, cause); err != nil {
			return err
		}
	}
	connection, err := f.options.Source.Connect(ctx)
	f.isSourceUnreachable.Store(err != nil)
	if err != nil {
		return err
	}
	if err := verifyIdentity(f.options.Cluster, f.cursor.Identity, connection.GetIdentity()); err != nil {
		return err
	}
	f.cursor.Identity = connection.GetIdentity()
	state, err := f.restoreState(ctx, connection)
	f.isLoadingSnapshot.Store(false)
	if err != nil {
		return err
	}
	f.restoreDetectionRevision = 0
	f.options.Logger.Info("following the cluster", "cluster", f.cursor.Cluster, "revision", f.cursor.Revision)
	return state.FollowCommits(ctx, commitReceiver{ctx, f, state})
}

// verifyIdentity refuses to continue the chain of another cluster, whose ledger a snapshot would replace.
func verifyIdentity(cluster, recordedIdentity, identity string) error {
	if recordedIdentity == "" || recordedIdentity == identity {
		return nil
	}
	return fmt.Errorf("%w: the name %q belongs to the cluster with the identity %s, and this cluster has the identity %s; "+
		"pass another --cluster, or delete %q from the cell if this cluster replaces it", stream.ErrUnsupported, cluster, recordedIdentity, identity, cluster)
}

// commitReceiver implements stream.Receiver. ctx is that of the follower and not that of the source's watches, because
// a failure of the source must not discard commits whose order is proven.
type commitReceiver struct {
	ctx context.Context
	*follower
	state stream.State
}

func (r commitReceiver) AddCommit(revision int64, parts []action.Action) error {
	before, after := r.cursor, r.cursor
	after.advanceToRevision(revision, r.state)
	if len(parts) > 0 {
		after.Version, r.ownVersion = revision, revision
		r.options.Monitor.actionCount.Inc()
	}
	for index := range parts {
		parts[index].Cluster, parts[index].PrevVersion = before.Cluster, before.Version
		// An agent that resumes before the last part sends every part again.
		position := before
		if index == len(parts)-1 {
			position = after
		}
		if err := r.outbox.addAction(r.ctx, &parts[index], position); err != nil {
			return err
		}
	}
	r.cursor = after
	return nil
}

func (r commitReceiver) AddProgress(revision int64, completeAt time.Time) error {
	r.cursor.advanceToRevision(revision, r.state)
	if r.isSnapshotDue() {
		if err := r.appendSnapshot(r.ctx, r.state, revision, 0); err != nil {
			return err
		}
	}
	r.outbox.addProgress(progress{cursor: r.cursor, completeAt: completeAt})
	if r.isHolder() {
		r.options.Monitor.setCoverage(r.state.ListCoverageGaps())
	}
	if r.isStopping.Load() && revision > r.cursor.Version {
		return errStopped
	}
	return nil
}

// isSnapshotDue reports whether the cell asks for a snapshot although it has evaluated the last one, and the
// cursor's revision is above every version that was sent.
func (f *follower) isSnapshotDue() bool {
	request := f.snapshotRequest.Load()
	return request != nil && f.isHolder() && request.Cluster == f.cursor.Cluster && request.CheckedVersion >= f.snapshotVersion &&
		f.cursor.Revision > max(f.cursor.Version, f.foreignVersion, request.CheckedVersion)
}

// appendSnapshot appends a snapshot of state, which is the state at the cursor's revision. version is at most that.
// Its PrevVersion is 0, so that it depends on nothing but that state. linkedVersion is 0, or the version of the last action if
// no commit between the two gave one. An empty transaction then keeps those versions out of a lost window.
func (f *follower) appendSnapshot(ctx context.Context, state stream.State, version, linkedVersion int64) error {
	continuesEpoch := f.cursor.ContinuesEpoch
	f.cursor.LinkedVersion, f.cursor.ContinuesEpoch = 0, false
	f.cursor.Version, f.cursor.SnapshotVersion, f.ownVersion, f.snapshotVersion = version, version, version, version
	if f.isChainAbandoned {
		f.outbox.markRestore()
	}
	f.needsLostWindow, f.isChainAbandoned = false, false
	f.options.Logger.Info("sending a snapshot", "id", action.FormatID(f.cursor.Cluster, f.cursor.Version))
	f.options.Monitor.snapshotCount.Inc()
	for _, gap := range state.ListCoverageGaps() {
		f.options.Logger.Info("not checked", "reason", gap.Reason)
	}
	// Until the last part is acknowledged, another agent can resume only by sending all parts again.
	unfinished := f.cursor
	unfinished.Fingerprint, unfinished.SnapshotFingerprint, unfinished.ContinuesEpoch = 0, f.cursor.Fingerprint, continuesEpoch
	if linkedVersion > 0 && linkedVersion < version-1 {
		unfinished.LinkedVersion = linkedVersion
		link := &action.Action{Cluster: f.cursor.Cluster, Version: version - 1, PrevVersion: linkedVersion, Body: &action.Transaction{Parts: 1}}
		if err := f.outbox.addAction(ctx, link, unfinished); err != nil {
			return err
		}
	}
	isDelivering := true
	for part := range state.BuildSnapshot() {
		isDelivering = isDelivering && f.outbox.waitForShortQueue(ctx)
		if err := f.outbox.addAction(ctx, &action.Action{Cluster: f.cursor.Cluster, Version: f.cursor.Version, Replayed: continuesEpoch, Body: part}, unfinished); err != nil {
			return err
		}
	}
	f.outbox.addProgress(progress{cursor: f.cursor})
	return nil
}
