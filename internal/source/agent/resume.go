package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	revisionPollInterval = 250 * time.Millisecond
	// maxRemapEpoch is the last epoch that a changed mapping starts. A cell accepts at least 64, and restores need the rest.
	maxRemapEpoch = 32
)

var (
	errUnusedVersion = errors.New("the version after the last action is unused")
	errUnreadCommit  = errors.New("the version of the snapshot has a commit that the former mapping has not read")
)

// restoreState returns the state at the cursor if the chain can continue from there with the mapping of connection.
// Otherwise it appends a snapshot, as early as it can, and returns the state of that snapshot.
func (f *follower) restoreState(ctx context.Context, connection stream.Connection) (stream.State, error) {
	revision, err := f.options.Source.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	if known := max(f.cursor.Revision, f.foreignVersion); revision < known {
		if err := f.abandonChain(ctx, fmt.Sprintf("its revision is %d, but revision %d was already observed", revision, known)); err != nil {
			return nil, err
		}
	}
	fingerprint := connection.GetFingerprint()
	chainFingerprint := cmp.Or(f.cursor.Fingerprint, f.cursor.SnapshotFingerprint)
	var canFollowFormer bool
	if chainFingerprint == fingerprint {
		if state, err := f.loadCursorState(ctx, connection); state != nil || err != nil {
			return state, err
		}
	} else if former := connection.WithFlags(f.cursor.Flags); former.GetFingerprint() == chainFingerprint {
		canFollowFormer = true
		if err := f.followUntilUnusedVersion(ctx, former); err != nil {
			return nil, err
		}
	}
	// The digest and the witness of another mapping cannot be compared.
	if chainFingerprint != fingerprint && f.cursor.Sample.Hash != 0 {
		err := connection.VerifySample(ctx, f.cursor.Sample)
		if errors.Is(err, stream.ErrHistoryDiverged) {
			err = f.abandonChain(ctx, err.Error())
		}
		if err != nil {
			return nil, err
		}
	}
	// Each function above that finds the history lost clears the cursor's fingerprints.
	isMappingChanged, cause := f.cursor.Fingerprint != 0 || f.cursor.SnapshotFingerprint != 0 && !f.isLostWindowPending(), f.getHistoryObstacle()
	if isMappingChanged {
		cause = obstacleMapping
	}
	if err := f.waitForSnapshotPermission(ctx, cause); err != nil {
		return nil, err
	}
	f.isLoadingSnapshot.Store(true)
	if isMappingChanged {
		state, err := f.remapState(ctx, connection, canFollowFormer)
		if !errors.Is(err, stream.ErrHistoryLost) || !f.isPromoted {
			return state, err
		}
		f.options.Logger.Warn("cannot resume", "cause", err)
	}
	state, revision, err := f.loadStateAfterLostWindow(ctx, connection, isMappingChanged && !f.canStartEpoch())
	if err != nil {
		return nil, err
	}
	if f.cursor.Version > 0 {
		f.outbox.markLostWindow()
	}
	f.cursor.ContinuesEpoch = false
	return state, f.appendMappedSnapshot(ctx, connection, state, revision, revision, 0)
}

// isLostWindowPending reports whether the cell has yet to record a lost window before the cursor's unfinished snapshot. The next
// epoch would leave those versions without an incident.
func (f *follower) isLostWindowPending() bool {
	return f.evaluatedVersion > 0 && f.evaluatedVersion < cmp.Or(f.cursor.LinkedVersion, f.cursor.Version-1)
}

// isFirstWindowPending reports whether the cursor's unfinished snapshot starts an epoch after missed commits, which the cell may not know yet.
func (f *follower) isFirstWindowPending() bool {
	return f.cursor.Fingerprint == 0 && !f.cursor.ContinuesEpoch && f.evaluatedVersion == 0
}

// loadCursorState returns the state at the cursor, or nil if the chain cannot continue from there. It appends the snapshot
// that a former holder has not finished, whose parts equal those that the cell has.
func (f *follower) loadCursorState(ctx context.Context, connection stream.Connection) (stream.State, error) {
	state, err := f.loadState(ctx, connection, f.cursor.Revision)
	switch {
	case errors.Is(err, stream.ErrHistoryLost):
		f.options.Logger.Warn("cannot resume", "cause", err)
		f.cursor.Fingerprint, f.cursor.SnapshotFingerprint = 0, 0
		return nil, nil
	case err != nil:
		return nil, err
	case state.GetDigest() != f.cursor.StateDigest:
		return nil, f.abandonChain(ctx, fmt.Sprintf("its objects at revision %d differ from those observed earlier", f.cursor.Revision))
	}
	switch err := state.AdoptWitness(ctx, f.cursor.Witness, f.cursor.Sample); {
	case errors.Is(err, stream.ErrHistoryDiverged):
		return nil, f.abandonChain(ctx, err.Error())
	case err != nil:
		return nil, err
	case f.cursor.Fingerprint == 0:
		return state, f.appendMappedSnapshot(ctx, connection, state, f.cursor.Revision, f.cursor.Version, f.cursor.LinkedVersion)
	default:
		return state, nil
	}
}

// followUntilUnusedVersion continues the chain with former, the mapping that produced it, until the snapshot of another
// mapping can follow without a lost window.
func (f *follower) followUntilUnusedVersion(ctx context.Context, former stream.Connection) error {
	if f.cursor.Fingerprint != 0 && f.hasUnusedVersion(f.cursor.Revision) {
		return nil
	}
	state, err := f.loadCursorState(ctx, former)
	if state == nil {
		return err
	}
	f.options.Logger.Info("following the cluster with the mapping of the stored chain", "cluster", f.cursor.Cluster, "revision", f.cursor.Revision)
	if err := state.FollowCommits(ctx, unusedVersionReceiver{commitReceiver{ctx, f, state}}); !errors.Is(err, errUnusedVersion) {
		return err
	}
	return nil
}

// hasUnusedVersion reports whether no agent can send the version after the cursor's. No commit between that and revision may give an action.
func (f *follower) hasUnusedVersion(revision int64) bool {
	return f.canUseVersion() && revision > max(f.cursor.Version, f.unreadRevision) && revision >= f.foreignVersion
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

// remapState appends a snapshot that leaves no commit without its action, and returns its state. Its version is the revision of
// that state, so that the coverage gaps of the former mapping include every commit that it has not read.
func (f *follower) remapState(ctx context.Context, connection stream.Connection, canFollowFormer bool) (stream.State, error) {
	revision := max(f.cursor.Revision, f.cursor.Version+1)
	isUnused, err := f.isNextVersionUnused(ctx, connection)
	if err != nil {
		return nil, err
	}
	if !isUnused && !f.canStartEpoch() {
		f.needsLostWindow = true
		return nil, fmt.Errorf("%w: the mapping has changed in %s, and no version is unused", stream.ErrHistoryLost, f.cursor.Cluster)
	}
	if !isUnused {
		// A former holder may have sent actions after its last renewal, and their alerts must not be repeated.
		revision = max(f.cursor.Revision, f.evaluatedVersion)
	}
	state, err := f.loadState(ctx, connection, revision)
	if err != nil {
		return nil, err
	}
	if isUnused && canFollowFormer && revision == f.cursor.Revision && state.MayEndWithUnreadCommit(ctx, f.cursor.Flags) {
		f.unreadRevision = revision
		return nil, errUnreadCommit
	}
	var continuesEpoch bool
	if !isUnused {
		// The next epoch takes over the ledger, can use any version, and keeps late requests of this one from being evaluated.
		isWindowPending := f.isFirstWindowPending()
		// A replay cursor does not show whether the store has kept its history since, so the cell reports its first window.
		isReplay := f.cursor.SnapshotFingerprint == unknownFingerprint
		f.startEpoch("the mapping of the cell's chain cannot be reproduced, and no version is unused")
		continuesEpoch = !isReplay && !isWindowPending && connection.CanMarkReplayed()
	}
	f.cursor.ContinuesEpoch = continuesEpoch
	return state, f.appendMappedSnapshot(ctx, connection, state, revision, revision, f.cursor.Version)
}

// canStartEpoch reports whether a changed mapping may start the next epoch.
func (f *follower) canStartEpoch() bool {
	_, epoch := action.SplitEpoch(f.cursor.Cluster)
	return epoch < maxRemapEpoch
}

// isNextVersionUnused reports whether a snapshot can have the version after the cursor's. It cannot if another agent may
// have sent that version, or if its commit changes the mapped state: a snapshot is evaluated by fewer rules than that action.
func (f *follower) isNextVersionUnused(ctx context.Context, connection stream.Connection) (bool, error) {
	isSnapshotUnfinished := f.cursor.Fingerprint == 0
	if !f.isPromoted || f.cursor.Revision < f.foreignVersion || isSnapshotUnfinished || !f.canUseVersion() && f.canStartEpoch() {
		return false, nil
	}
	if _, err := f.waitForUnusedRevision(ctx); err != nil || f.cursor.Revision > f.cursor.Version {
		return true, err
	}
	var digests [2]xxh3.Uint128
	for index := range digests {
		state, err := f.loadState(ctx, connection, f.cursor.Version+int64(index))
		if err != nil {
			return false, err
		}
		hash := xxh3.New()
		for part := range state.BuildSnapshot() {
			_, _ = hash.Write(action.AppendBinary(nil, &action.Action{Body: part})) // A hash accepts every write.
		}
		digests[index] = hash.Sum128()
	}
	return digests[0] == digests[1], nil
}

// appendMappedSnapshot moves the cursor to revision and to the mapping of connection, and calls appendSnapshot.
func (f *follower) appendMappedSnapshot(ctx context.Context, connection stream.Connection, state stream.State, revision, version, linkedVersion int64) error {
	f.cursor.Fingerprint, f.cursor.SnapshotFingerprint, f.cursor.Flags = connection.GetFingerprint(), 0, connection.EncodeFlags()
	f.cursor.advanceToRevision(revision, state)
	return f.appendSnapshot(ctx, state, version, linkedVersion)
}

// abandonChain starts the next epoch, because the store reuses its versions.
func (f *follower) abandonChain(ctx context.Context, evidence string) error {
	if !f.isPromoted && f.restoreDetectionRevision == 0 {
		// The snapshot must precede the commits that the store makes while a standby waits for its permission.
		revision, err := f.options.Source.ReadRevision(ctx)
		if err != nil {
			return err
		}
		f.restoreDetectionRevision = revision
	}
	err := f.waitForSnapshotPermission(ctx, obstacleRestore)
	if err == nil {
		f.isChainAbandoned = true
		f.startEpoch("the store was restored or replaced: " + evidence)
	}
	return err
}

func (f *follower) startEpoch(cause string) {
	name, epoch := action.SplitEpoch(f.cursor.Cluster)
	f.cursor = cursor{Cluster: fmt.Sprintf("%s@%d", name, epoch+1), Identity: f.cursor.Identity}
	f.formerVersions, f.ownVersion, f.snapshotVersion, f.unreadRevision = formerVersions{}, 0, 0, 0
	f.options.Logger.Warn("starting a new epoch", "cluster", f.cursor.Cluster, "cause", cause)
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
