package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

const revisionPollInterval = 250 * time.Millisecond

// restoreState returns the state at the cursor if the chain can continue from there. Otherwise it moves the cursor
// to the store's current revision, appends a snapshot and returns the state at that revision.
func (f *follower) restoreState(ctx context.Context, scope commit.Scope) (*storeState, error) {
	revision, err := f.options.Source.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	if known := max(f.cursor.Revision, f.foreignVersion); revision < known {
		f.startEpoch(fmt.Sprintf("its revision is %d, but revision %d was already observed", revision, known))
	}
	fingerprint := computeFingerprint(f.options.Mapping, scope)
	if f.cursor.Fingerprint == fingerprint {
		state, err := f.loadState(ctx, scope, f.cursor.Revision)
		switch {
		case errors.Is(err, commit.ErrHistoryLost):
			f.options.Logger.Warn("cannot resume", "cause", err)
		case err != nil:
			return nil, err
		case state.digest == f.cursor.StateDigest:
			return state, nil
		default:
			f.startEpoch(fmt.Sprintf("its objects at revision %d differ from those observed earlier", f.cursor.Revision))
		}
	}
	if revision, err = f.waitForUnusedRevision(ctx); err != nil {
		return nil, err
	}
	state, err := f.loadState(ctx, scope, revision)
	if err != nil {
		return nil, err
	}
	f.cursor.Fingerprint = fingerprint
	f.cursor.advanceToRevision(revision, state)
	return state, f.appendSnapshot(ctx, state)
}

// loadState returns the state at revision, with the history that the cursor carries.
func (f *follower) loadState(ctx context.Context, scope commit.Scope, revision int64) (*storeState, error) {
	state, err := loadState(ctx, f.options.Source, f.options.Mapping, scope, revision)
	if err == nil {
		state.mapper.ReusedSetNames |= f.cursor.ReusedSetNames
	}
	return state, err
}

// startEpoch abandons the chain, because the store reuses its versions.
func (f *follower) startEpoch(evidence string) {
	name, epoch := action.SplitEpoch(f.cursor.Cluster)
	f.cursor, f.foreignVersion, f.snapshotVersion = cursor{Cluster: fmt.Sprintf("%s@%d", name, epoch+1)}, 0, 0
	f.options.Logger.Warn("the store was restored or replaced; starting a new epoch", "cluster", f.cursor.Cluster, "evidence", evidence)
}

// waitForUnusedRevision returns the store's revision once it exceeds every version that was sent, as the version of
// a snapshot must. The API server's own leases advance an otherwise idle store within seconds.
func (f *follower) waitForUnusedRevision(ctx context.Context) (revision int64, err error) {
	usedVersion := max(f.cursor.Version, f.foreignVersion)
	err = wait.PollUntilContextCancel(ctx, revisionPollInterval, true, func(ctx context.Context) (isUnused bool, err error) {
		if revision, err = f.options.Source.ReadRevision(ctx); err == nil && revision < usedVersion {
			err = commit.ErrRevisionDecreased
		}
		return revision > usedVersion, err
	})
	return revision, err
}
