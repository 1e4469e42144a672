// Package action defines the committed changes that Plimsoll checks, their validation and their encodings.
//
// A valid action is in canonical form: every Amounts, Labels and Units list is sorted by name and has no
// duplicate. The decoders return canonical actions; call Normalize on an action that was built in code.
//
// The strings and slices of a decoded action share memory with the rest of its batch. They are immutable and
// stay valid, but code that keeps one for long must copy it, or the whole batch stays allocated.
package action

import "strconv"

// Input limits.
const (
	MaxNameBytes    = 512
	MaxLineBytes    = 4 << 20
	MaxRequestBytes = 32 << 20
	// MaxSnapshotParts bounds Snapshot.Parts and Transaction.Parts.
	MaxSnapshotParts = 1 << 16
)

// Action is one committed change in one cluster, or a heartbeat.
type Action struct {
	// Cluster is the cluster name, with its epoch suffix ("eu-1@2") if it has one.
	Cluster string
	Version int64
	// PrevVersion is the version of the preceding action, 0 for the first. It has no default in Go.
	PrevVersion int64
	// Time is the commit time in Unix nanoseconds, 0 if unknown.
	Time   int64
	Actor  string
	Tenant string
	Body   Body
	// ActorInferred reports that the source deduced Actor instead of observing it.
	ActorInferred bool
	// Replayed reports that the source learned of the commit late, so Time is only an upper bound of the commit time.
	Replayed bool

	// cachedDigest is 0 unless CacheDigests has set it.
	cachedDigest uint64
}

// ID returns "<cluster>:<version>".
func (a *Action) ID() string { return FormatID(a.Cluster, a.Version) }

// IsSnapshot reports whether a is a snapshot or a part of one.
func (a *Action) IsSnapshot() bool {
	_, isSnapshot := a.Body.(*Snapshot)
	return isSnapshot
}

// GetPart returns the index of a among the parts of its snapshot or transaction. Any other action is part 0 of 1.
func (a *Action) GetPart() (part, parts int) {
	switch body := a.Body.(type) {
	case *Snapshot:
		return body.Part, body.Parts
	case *Transaction:
		return body.Part, body.Parts
	default:
		return 0, 1
	}
}

// IsHeartbeat reports whether the body is a Heartbeat, which gets no verdict.
func (a *Action) IsHeartbeat() bool {
	_, isHeartbeat := a.Body.(*Heartbeat)
	return isHeartbeat
}

// GetIdentity returns the identity that a snapshot or a heartbeat states, or "".
func (a *Action) GetIdentity() string {
	switch body := a.Body.(type) {
	case *Snapshot:
		return body.Identity
	case *Heartbeat:
		return body.Identity
	default:
		return ""
	}
}

// FormatID returns the action ID of version in cluster.
func FormatID(cluster string, version int64) string {
	const maxDigitCount = 20
	return cluster + ":" + string(strconv.AppendInt(make([]byte, 0, maxDigitCount), version, 10))
}
