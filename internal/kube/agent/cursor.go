package agent

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/mapping"
)

// cursor is a position in both the store's history and the action chain. The lease stores it as JSON.
type cursor struct {
	// Cluster is the cluster name with its epoch.
	Cluster string `json:"cluster"`
	// Version is the version of the newest action. No commit after it, up to Revision, gives an action.
	Version  int64 `json:"version"`
	Revision int64 `json:"revision"`
	// Fingerprint identifies the mapping that produced the chain. If it is 0, the next action must be a snapshot.
	Fingerprint uint64 `json:"fingerprint,string"`
	// StateDigest identifies the objects of the store at Revision.
	StateDigest uint64 `json:"state_digest,string"`
	// ReusedSetNames is the value of the mapper at Revision.
	ReusedSetNames mapping.SetNameFilter `json:"reused_set_names,string"`
}

// advanceToRevision moves c to revision, at which the store has state.
func (c *cursor) advanceToRevision(revision int64, state *storeState) {
	c.Revision, c.StateDigest, c.ReusedSetNames = revision, state.digest, state.mapper.ReusedSetNames
}

// computeFingerprint hashes every input of the mapping other than the objects.
func computeFingerprint(options mapping.Options, scope commit.Scope) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%d %q %q", mapping.Version, options, scope)) | 1
}
