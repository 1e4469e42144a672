package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const revisionPollInterval = 250 * time.Millisecond

var errUnusedVersion = errors.New("the version after the last action is unused")

// restoreState returns the state at the cursor if the chain can continue from there. Otherwise it moves the cursor
// to the store's current revision, appends a snapshot and returns the state at that revision.
func (f *follower) restoreState(ctx context.Context, connection stream.Connection) (stream.State, error) {
	revision, err := f.options.Source.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	if known := max(f.cursor.Revision, f.foreignVersion); revision < known {
		f.startEpoch(fmt.Sprintf("its revision is %d, but revision %d was already observed", revision, known))
	}
	fingerprint := connection.GetFingerprint()
	if f.cursor.Fingerprint == fingerprint {
		if state, err := f.loadCursorState(ctx, connection); state != nil || err != nil {
			return state, err
		}
	} else if former := connection.WithFlags(f.cursor.Flags); former.GetFingerprint() == f.cursor.Fingerprint {
		if err := f.followUntilUnusedVersion(ctx, former); err != nil {
			return nil, err
		}
	}
	// Only the mapping has changed, and the version after the cursor's is unused.
	if f.cursor.Fingerprint != 0 && f.cursor.Fingerprint != fingerprint && f.cursor.Revision >= f.foreignVersion {
		state, err := f.remapState(ctx, connection)
		if !errors.Is(err, stream.ErrHistoryLost) {
			return state, err
		}
		f.options.Logger.Warn("cannot resume", "cause", err)
	}
	if revision, err = f.waitForUnusedRevision(ctx); err != nil {
		return nil, err
	}
	return f.loadSnapshot(ctx, connection, revision, revision)
}

// loadCursorState returns the state at the cursor, or nil if the chain cannot continue from there.
func (f *follower) loadCursorState(ctx context.Context, connection stream.Connection) (state stream.State, err error) {
	state, err = connection.LoadState(ctx, f.cursor.Revision, f.cursor.History)
	switch {
	case errors.Is(err, stream.ErrHistoryLost):
		f.options.Logger.Warn("cannot resume", "cause", err)
	case err != nil:
		return nil, err
	case state.GetDigest() == f.cursor.StateDigest:
		return state, nil
	default:
		f.startEpoch(fmt.Sprintf("its objects at revision %d differ from those observed earlier", f.cursor.Revision))
	}
	return nil, nil
}

// followUntilUnusedVersion continues the chain with former, the mapping that produced it, until the snapshot of another
// mapping can follow without a lost window.
func (f *follower) followUntilUnusedVersion(ctx context.Context, former stream.Connection) error {
	if f.hasUnusedVersion(f.cursor.Revision) {
		return nil
	}
	state, err := f.loadCursorState(ctx, former)
	if state == nil {
		return err
	}
	f.options.Logger.Info("following the cluster with the former flags until a version is unused", "cluster", f.cursor.Cluster, "revision", f.cursor.Revision)
	if err := state.FollowCommits(ctx, unusedVersionReceiver{commitReceiver{ctx, f, state}}); !errors.Is(err, errUnusedVersion) {
		return err
	}
	return nil
}

// hasUnusedVersion reports whether no agent can send the version after the cursor's. No commit between that and revision may give an action.
func (f *follower) hasUnusedVersion(revision int64) bool {
	return revision > f.cursor.Version && revision >= f.foreignVersion
}

// unusedVersionReceiver is a commitReceiver that returns errUnusedVersion as soon as the cursor's revision satisfies hasUnusedVersion.
type unusedVersionReceiver struct{ commitReceiver }

func (r unusedVersionReceiver) AddCommit(revision int64, parts []action.Action) error {
	if r.hasUnusedVersion(revision - 1) {
		r.cursor.Revision = revision - 1
		return errUnusedVersion
	}
	return r.commitReceiver.AddCommit(revision, parts)
}

func (r unusedVersionReceiver) AddProgress(revision int64, completeAt time.Time) error {
	err := r.commitReceiver.AddProgress(revision, completeAt)
	if err == nil && r.hasUnusedVersion(revision) {
		return errUnusedVersion
	}
	return err
}

// remapState appends a snapshot at the version after the cursor's, so that no version is lost and later commits follow as usual.
// No commit between that version and the cursor's revision gave an action, so the state can be that of the revision.
func (f *follower) remapState(ctx context.Context, connection stream.Connection) (stream.State, error) {
	if _, err := f.waitForUnusedRevision(ctx); err != nil {
		return nil, err
	}
	version := f.cursor.Version + 1
	if f.cursor.Revision < version {
		if err := f.verifyNoAction(ctx, connection, version); err != nil {
			return nil, err
		}
	}
	return f.loadSnapshot(ctx, connection, max(f.cursor.Revision, version), version)
}

// verifyNoAction returns stream.ErrHistoryLost if the commit of revision changes the mapped state. A snapshot of that version
// would stand for its action and be evaluated by fewer rules, so the version must be in a lost window instead.
func (f *follower) verifyNoAction(ctx context.Context, connection stream.Connection, revision int64) error {
	var digests [2]xxh3.Uint128
	for index := range digests {
		state, err := connection.LoadState(ctx, revision-1+int64(index), f.cursor.History)
		if err != nil {
			return err
		}
		hash := xxh3.New()
		for part := range state.BuildSnapshot() {
			_, _ = hash.Write(action.AppendBinary(nil, &action.Action{Body: part})) // A hash accepts every write.
		}
		digests[index] = hash.Sum128()
	}
	if digests[0] != digests[1] {
		f.needsLostWindow = true
		return fmt.Errorf("%w: the mapping has changed, and no version before the action of revision %d is unused", stream.ErrHistoryLost, revision)
	}
	return nil
}

// loadSnapshot moves the cursor to revision, and appends the state there as a snapshot of version.
func (f *follower) loadSnapshot(ctx context.Context, connection stream.Connection, revision, version int64) (stream.State, error) {
	state, err := connection.LoadState(ctx, revision, f.cursor.History)
	if err != nil {
		return nil, err
	}
	f.cursor.Fingerprint, f.cursor.Flags = connection.GetFingerprint(), connection.EncodeFlags()
	f.cursor.advanceToRevision(revision, state)
	return state, f.appendSnapshot(ctx, state, version)
}

// startEpoch abandons the chain, because the store reuses its versions.
func (f *follower) startEpoch(evidence string) {
	name, epoch := action.SplitEpoch(f.cursor.Cluster)
	f.cursor = cursor{Cluster: fmt.Sprintf("%s@%d", name, epoch+1), Identity: f.cursor.Identity}
	f.foreignVersion, f.ownVersion, f.snapshotVersion = 0, 0, 0
	f.options.Logger.Warn("the store was restored or replaced; starting a new epoch", "cluster", f.cursor.Cluster, "evidence", evidence)
}

// waitForUnusedRevision returns the store's revision once it exceeds every version that was sent, as the version of
// a snapshot must. The API server's own leases advance an otherwise idle store within seconds.
func (f *follower) waitForUnusedRevision(ctx context.Context) (revision int64, err error) {
	usedVersion := max(f.cursor.Version, f.foreignVersion)
	minRevision := usedVersion + 1
	if f.needsLostWindow {
		minRevision++
	}
	err = pollUntil(ctx, revisionPollInterval, func(ctx context.Context) (isUnused bool, err error) {
		revision, err = f.options.Source.ReadRevision(ctx)
		if err == nil && revision < usedVersion {
			err = stream.ErrRevisionDecreased
		}
		return revision >= minRevision, err
	})
	return revision, err
}
