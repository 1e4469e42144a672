package agent

import "github.com/to-harbor/plimsoll/internal/source/stream"

// cursor is a position in both the store's history and the action chain. The lease stores it as JSON.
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
	// Flags are those of that mapping, from stream.Connection.EncodeFlags.
	Flags string `json:"flags,omitempty"`
	// StateDigest identifies the objects of the store at Revision.
	StateDigest uint64 `json:"state_digest,string"`
	// UsedVersion is set only in a lease that was released. No agent has sent a higher version, or a part of one.
	UsedVersion int64 `json:"used_version,omitempty"`
	// History is that of the stream.State at Revision.
	stream.History
}

// advanceToRevision moves c to revision, at which the store has state.
func (c *cursor) advanceToRevision(revision int64, state stream.State) {
	c.Revision, c.StateDigest, c.History = revision, state.GetDigest(), state.GetHistory()
}
