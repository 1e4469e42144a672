package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/merge"
)

const (
	retryInterval = time.Second
	scopeInterval = 15 * time.Second
)

var errScopeChanged = errors.New("the readable kinds or the coverage changed")

// follower reads the source and appends the action chain to its outbox.
type follower struct {
	options Options
	outbox  *outbox
	// snapshotRequest is the newest status that asks for a snapshot. Other goroutines may set it.
	snapshotRequest atomic.Pointer[api.ClusterStatus]
	// isSourceUnreachable reports that the last attempt to contact the source failed. Other goroutines may read it.
	isSourceUnreachable atomic.Bool

	cursor cursor
	// foreignVersion is the highest version that another agent can have sent in this epoch.
	foreignVersion int64
	// snapshotVersion is the version of this follower's newest snapshot in this epoch.
	snapshotVersion int64
}

func newFollower(options Options, start cursor, foreignVersion int64) *follower {
	return &follower{options: options, outbox: newOutbox(options.BufferBytes, options.Logger), cursor: start, foreignVersion: foreignVersion}
}

// run follows the source, and starts again from the cursor after every failure that a retry can resolve.
func (f *follower) run(ctx context.Context) error {
	return wait.PollUntilContextCancel(ctx, retryInterval, true, func(ctx context.Context) (bool, error) {
		err := f.followSource(ctx)
		if ctx.Err() != nil || errors.Is(err, commit.ErrUnsupported) {
			return false, err
		}
		if errors.Is(err, commit.ErrHistoryLost) {
			f.cursor.Fingerprint = 0
		}
		f.options.Logger.Warn("reading the cluster again", "revision", f.cursor.Revision, "cause", err)
		return false, nil
	})
}

func (f *follower) followSource(ctx context.Context) error {
	scope, err := f.options.Source.DiscoverScope(ctx)
	f.isSourceUnreachable.Store(err != nil)
	if err != nil {
		return err
	}
	state, err := f.restoreState(ctx, scope)
	if err != nil {
		return err
	}
	f.options.Logger.Info("following the cluster", "cluster", f.cursor.Cluster, "revision", f.cursor.Revision)
	merger := merge.New(scope.Kinds, f.cursor.Revision)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return f.options.Source.WatchCommits(groupContext, scope.Kinds, merger) })
	group.Go(func() error { return f.watchScope(groupContext, scope) })
	group.Go(func() error {
		for {
			batch, err := merger.ReadBatch(groupContext)
			if err != nil {
				return err
			}
			// A failure of the source must not discard a batch that is proven complete, so this uses ctx.
			if err := f.appendBatch(ctx, state, batch); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (f *follower) watchScope(ctx context.Context, scope commit.Scope) error {
	fingerprint := computeFingerprint(f.options.Mapping, scope)
	return wait.PollUntilContextCancel(ctx, scopeInterval, false, func(ctx context.Context) (bool, error) {
		// Other errors are ignored, because the etcd source continues while the API server is down.
		current, err := f.options.Source.DiscoverScope(ctx)
		if errors.Is(err, commit.ErrUnsupported) || (err == nil && computeFingerprint(f.options.Mapping, current) != fingerprint) {
			return false, errScopeChanged
		}
		return false, nil
	})
}

func (f *follower) appendBatch(ctx context.Context, state *storeState, batch merge.Batch) error {
	for _, event := range batch.Events {
		mapped, needsSnapshot := state.applyEvent(event)
		f.cursor.advanceToRevision(event.Revision, state)
		if needsSnapshot {
			if err := f.appendSnapshot(ctx, state); err != nil {
				return err
			}
		}
		if mapped == nil {
			continue
		}
		mapped.Cluster, mapped.PrevVersion = f.cursor.Cluster, f.cursor.Version
		f.cursor.Version = event.Revision
		if err := f.outbox.addAction(ctx, mapped, f.cursor); err != nil {
			return err
		}
	}
	f.cursor.advanceToRevision(batch.Revision, state)
	if f.isSnapshotDue() {
		if err := f.appendSnapshot(ctx, state); err != nil {
			return err
		}
	}
	f.outbox.addProgress(progress{cursor: f.cursor, completeAt: batch.CompleteAt})
	return nil
}

// isSnapshotDue reports whether the cell asks for a snapshot although it has evaluated the last one, and the
// cursor's revision is above every version that was sent.
func (f *follower) isSnapshotDue() bool {
	request := f.snapshotRequest.Load()
	return request != nil && request.Cluster == f.cursor.Cluster && request.CheckedVersion >= f.snapshotVersion &&
		f.cursor.Revision > max(f.cursor.Version, f.foreignVersion, request.CheckedVersion)
}

// appendSnapshot appends a snapshot of state, which is the state at the cursor's revision.
func (f *follower) appendSnapshot(ctx context.Context, state *storeState) error {
	parts := state.mapper.BuildSnapshot(f.cursor.Cluster, f.cursor.Revision)
	f.cursor.Version, f.snapshotVersion = f.cursor.Revision, f.cursor.Revision
	f.options.Logger.Info("sending a snapshot", "id", parts[0].ID(), "parts", len(parts))
	if !state.mapper.HasTenants() {
		f.options.Logger.Warn(describeMissingTenants(f.options.Mapping))
	}
	// Another agent can resume only from a cursor that follows the last part.
	unfinished := f.cursor
	unfinished.Fingerprint = 0
	for index := range parts {
		if err := f.outbox.addAction(ctx, &parts[index], unfinished); err != nil {
			return err
		}
	}
	f.outbox.addProgress(progress{cursor: f.cursor})
	return nil
}
