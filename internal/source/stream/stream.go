// Package stream is the interface between the agent and a store whose commits it sends, such as a Kubernetes cluster.
package stream

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

var (
	// ErrHistoryLost reports that the store cannot supply the commits after a revision, or the state at it.
	ErrHistoryLost = errors.New("history is not available")
	// ErrHistoryDiverged reports that the store has other commits than those that were observed, as after a restore from a backup.
	ErrHistoryDiverged = errors.New("the store has another history")
	// ErrRecordingFull reports that a Recorder has reached its size.
	ErrRecordingFull = errors.New("the recording has reached the size of the buffer")
	// ErrUnsupported reports a cluster or configuration that cannot be checked. A retry does not help.
	ErrUnsupported = errors.New("cannot check this cluster")
	// ErrCellUnavailable reports that the cell has not yet supplied the inputs of the mapping that it decides.
	ErrCellUnavailable = errors.New("the cell is unavailable")
	// ErrRevisionDecreased reports that the store is behind a revision that was already observed.
	ErrRevisionDecreased = errors.New("the revision of the store decreased")
)

// MaxFlagBytes bounds Connection.EncodeFlags as a JSON string, so that the lease can hold it.
const MaxFlagBytes = 1024

// Source is a store with one sequence of revisions. Its methods are safe for concurrent use.
type Source interface {
	// Connect verifies that the store is supported, and determines what can be read of it.
	Connect(ctx context.Context) (Connection, error)
	// ReadRevision returns the current revision with a linearizable read.
	ReadRevision(ctx context.Context) (int64, error)
	// NewRecorder returns a Recorder that uses about maxBytes at most. It has what an earlier process has recorded and not cleared.
	NewRecorder(maxBytes int) Recorder
}

// Recorder keeps the objects and commits of a Source, unmapped, so that they outlast the store's history. One
// goroutine at a time may call RecordCommits or Clear, and any the other methods.
type Recorder interface {
	// RecordCommits records from startRevision or the end of the recording, whichever is later, or from the current revision if the
	// store lacks that. It always returns an error. Unless that is ErrRecordingFull, another call can continue.
	RecordCommits(ctx context.Context, startRevision int64) error
	Clear()
	CountBytes() int
	// GetEndRevision returns the newest recorded revision, or 0.
	GetEndRevision() int64
	// FindRevision returns the first revision from minRevision on that is recorded with its successor, or 0.
	FindRevision(minRevision int64) int64
	// LoadState is connection.LoadState from the recording. The result follows only the commits that are recorded by now.
	LoadState(ctx context.Context, connection Connection, revision int64, history History) (State, error)
}

// Connection reads a store under one set of permissions.
type Connection interface {
	// GetIdentity returns a value that differs between clusters, and that a restore from a backup keeps.
	GetIdentity() string
	// CanMarkReplayed reports whether the cell accepts action.Action.Replayed.
	CanMarkReplayed() bool
	// GetFingerprint hashes every input of the actions other than the store's objects and the History. It is not 0.
	GetFingerprint() uint64
	// EncodeFlags returns the inputs of the fingerprint that another agent can adopt, or "" if they exceed MaxFlagBytes.
	EncodeFlags() string
	// WithFlags returns this Connection with the result of another one's EncodeFlags, or unchanged if that is malformed.
	// Only an equal fingerprint shows that it has reproduced the other mapping.
	WithFlags(encoded string) Connection
	// VerifySample returns ErrHistoryDiverged if the store has other content than sample, a result of State.GetSample under any mapping.
	VerifySample(ctx context.Context, sample Witness) error
	// LoadState returns the state at exactly revision. history is that of an earlier State at or before revision. The State
	// may read ahead until ctx ends, and must not follow commits after that.
	LoadState(ctx context.Context, revision int64, history History) (State, error)
}

// History is all that a State knows beyond the store's objects. Its size is bounded, so that the lease can hold it.
type History struct {
	// Filter is a Bloom filter of facts that were once true.
	Filter uint64 `json:"reused_set_names,string"`
	// Clock is the highest time that the store has recorded, in Unix seconds.
	Clock int64 `json:"clock"`
	// Retained encodes values that were removed from the store while a charge depends on them.
	Retained string `json:"retained,omitempty"`
	// ReadKinds has a bit for each kind that has been readable, of those that an earlier release did not read.
	ReadKinds uint64 `json:"read_kinds,omitempty"`
}

// Witness identifies the newest write of a followed object, which a later commit may have deleted. It distinguishes two histories
// that end with equal objects. The zero value is satisfied by every history.
type Witness struct {
	// Revision is that of the write. If Hash is 0, it is the revision at which the State was loaded, and no write has followed.
	Revision int64  `json:"revision"`
	Hash     uint64 `json:"hash,string"`
}

// State is a store at one revision. Two States with equal fingerprints, objects and History give equal actions.
// It is not safe for concurrent use.
type State interface {
	// GetDigest identifies the objects. It differs between two histories that have diverged.
	GetDigest() uint64
	GetHistory() History
	GetWitness() Witness
	// GetSample returns a hash of content that changes even in an idle store, at a recent revision, or the zero value.
	GetSample() Witness
	// AdoptWitness continues witness and sample, which are those of an earlier State at the same revision. It returns
	// ErrHistoryDiverged if the store has other writes since witness.Revision, or another sample.
	AdoptWitness(ctx context.Context, witness, sample Witness) error
	// MayEndWithUnreadCommit reports whether the commit of the State's revision can be one that the mapping with formerFlags,
	// a result of Connection.EncodeFlags, could not read. Call it before FollowCommits.
	MayEndWithUnreadCommit(ctx context.Context, formerFlags string) bool
	ListCoverageGaps() []action.CoverageGap
	// BuildSnapshot yields the parts of a snapshot of the state.
	BuildSnapshot() iter.Seq[action.Body]
	// FollowCommits applies each later commit and then passes it to receiver, whose methods may use the State. It
	// always returns an error, after which the State must not be used.
	FollowCommits(ctx context.Context, receiver Receiver) error
}

// Receiver accepts the output of State.FollowCommits, from one goroutine at a time.
type Receiver interface {
	// AddCommit passes the parts of the action of revision, which lack Cluster and PrevVersion. There may be none.
	AddCommit(revision int64, parts []action.Action) error
	// AddProgress states that every commit up to revision was passed. completeAt is the latest time at which the
	// store's revision is proven to have been at most revision, or zero.
	AddProgress(revision int64, completeAt time.Time) error
}
