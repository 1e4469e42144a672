package agent

import (
	"encoding/json"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// cursor is a position in both the store's history and the action chain.
type cursor struct {
	// Cluster is the cluster name with its epoch.
	Cluster string `json:"cluster"`
	// Identity is that of the store from which the chain comes.
	Identity string `json:"identity,omitempty"`
	// Version is the version of the newest action. No commit after it, up to Revision, gives an action.
	Version  int64 `json:"version"`
	Revision int64 `json:"revision"`
	// Fingerprint identifies the mapping that produced the chain. If it is 0, the next action must be a snapshot.
	Fingerprint uint64 `json:"fingerprint,string"`
	// SnapshotFingerprint replaces Fingerprint until the last part of the snapshot at Version is acknowledged.
	SnapshotFingerprint uint64 `json:"snapshot_fingerprint,string,omitempty"`
	// SnapshotVersion is that of the chain's newest snapshot, or 0 if an agent of release 0.2.0 has stored the cursor since.
	SnapshotVersion int64 `json:"snapshot_version,omitempty"`
	// LinkedVersion is set only while a snapshot is being sent that follows an empty transaction. It is the prev_version of that.
	LinkedVersion int64 `json:"linked_version,omitempty"`
	// ContinuesEpoch is set only while a snapshot is being sent that starts an epoch where the preceding one has ended.
	ContinuesEpoch bool `json:"continues_epoch,omitempty"`
	// Flags are those of that mapping, from stream.Connection.EncodeFlags.
	Flags string `json:"flags,omitempty"`
	// StateDigest identifies the objects of the store at Revision.
	StateDigest uint64 `json:"state_digest,string"`
	// Witness is that of the stream.State at Revision. Release 0.2.0 omits it.
	Witness stream.Witness `json:"witness,omitzero"`
	// Sample is that of the stream.State at Revision. Releases up to 0.3.0 omit it.
	Sample stream.Witness `json:"sample,omitzero"`
	// History is that of the stream.State at Revision.
	stream.History
}

// unknownFingerprint is that of no mapping, because their fingerprints are odd.
const unknownFingerprint = 2

// newReplayCursor returns a cursor from which any agent starts the epoch after newestEpoch with a snapshot at revision, and sends
// the later commits. restored is the cursor of a restored cell that has evaluated up to revision, and lacks the start of the
// chain that it has received since.
func newReplayCursor(newestEpoch string, restored cursor, revision int64) cursor {
	return cursor{
		Cluster: newestEpoch, Identity: restored.Identity, Version: revision, Revision: revision,
		SnapshotFingerprint: unknownFingerprint, History: restored.History,
	}
}

// findReplayRevision returns the revision up to which a cell has every commit, given its cursor c and its newest evaluated epoch.
func (c *cursor) findReplayRevision(evaluated *api.ClusterStatus) int64 {
	if evaluated.Cluster == c.Cluster && evaluated.CheckedVersion >= c.Version {
		return max(c.Revision, evaluated.CheckedVersion)
	}
	return evaluated.CheckedVersion
}

// advanceToRevision moves c to revision, at which the store has state.
func (c *cursor) advanceToRevision(revision int64, state stream.State) {
	c.Revision, c.StateDigest, c.Witness, c.History = revision, state.GetDigest(), state.GetWitness(), state.GetHistory()
	c.Sample = state.GetSample()
}

// hasSameOrigin reports whether the chains of c and other start at one complete snapshot and have one mapping.
func (c *cursor) hasSameOrigin(other *cursor) bool {
	return c.Fingerprint != 0 && c.Fingerprint == other.Fingerprint && c.Cluster == other.Cluster && c.SnapshotVersion == other.SnapshotVersion
}

// holderState says whether a standby should take the lease from a holder that still renews it. It is empty if not.
type holderState string

const (
	// holderStalled cannot deliver its batch, or has nothing to send and no recent proof that it has read every commit.
	holderStalled holderState = "stalled"
	// holderStalledInSnapshot cannot deliver a part of a snapshot. No standby is ahead of that.
	holderStalledInSnapshot holderState = "stalled-in-snapshot"
	// holderLosingWindow is about to send a snapshot that ends a lost window.
	holderLosingWindow holderState = "losing-window"
)

// leaseRecord is the JSON document in api.Lease.Cursor.
type leaseRecord struct {
	cursor
	// UsedVersion is set only in a lease that was released. No agent has sent a higher version, or a part of one.
	UsedVersion int64 `json:"used_version,omitempty"`
	// RenewsFast reports that the holder renews once per fastRenewInterval, and that the cell has feature.FastTakeover.
	RenewsFast  bool        `json:"renews_fast,omitempty"`
	HolderState holderState `json:"holder_state,omitempty"`
	// KeepsActions reports that the cell has an archive, and that the holder keeps what that lacks.
	KeepsActions bool `json:"keeps_actions,omitempty"`
}

// hasChain is false until a holder has stored a cursor for its first snapshot, which it does before it sends a part.
func (r *leaseRecord) hasChain() bool {
	return r.Version != 0 || r.Fingerprint != 0 || r.SnapshotFingerprint != 0
}

// decodeLeaseRecord returns the zero record, which leads to a snapshot, if encoded is empty or from another kind of source.
func decodeLeaseRecord(encoded string) leaseRecord {
	var decoded leaseRecord
	if err := json.Unmarshal([]byte(encoded), &decoded); err != nil {
		return leaseRecord{}
	}
	return decoded
}
