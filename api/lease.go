package api

// MaxLeaseFieldBytes bounds Lease.Holder and Lease.Note.
const MaxLeaseFieldBytes = 1024

// MaxLeaseCursorBytes bounds Lease.Cursor.
const MaxLeaseCursorBytes = 4096

// HeaderLeader is in every acknowledgement: "true" if the node leads its cell, and otherwise "false". Actions that are
// sent to the leader save a round trip.
const HeaderLeader = "Plimsoll-Leader"

// HeaderFeedPositions can be "true" in the request for a followed feed. That adds lines that have only a passed_seq or a cursor.
// They pass the alerts that do not match, whose expiry would otherwise make the follower's cursor invalid.
const HeaderFeedPositions = "Plimsoll-Feed-Positions"

// HeaderFeedGeneration carries AlertQuery.Generation. It is no parameter, because release 0.1.0 refuses unknown ones.
const HeaderFeedGeneration = "Plimsoll-Feed-Generation"

// HeaderFeedSkipExpired is "true" for AlertQuery.SkipExpired.
const HeaderFeedSkipExpired = "Plimsoll-Feed-Skip-Expired"

// HeaderFeedAnyOwner is "true" for AlertQuery.AllowAnyOwner.
const HeaderFeedAnyOwner = "Plimsoll-Feed-Any-Owner"

// HeaderLeaseHolder is an optional header of POST /v1/actions. A node answers 503 unless, at some time after it
// has received the request, the value is the Lease.Holder of every cluster in it.
const HeaderLeaseHolder = "Plimsoll-Lease-Holder"

// Lease is the request and the reply of POST /v1/leases/{cluster}: a compare-and-set register with which the
// sources of one cluster elect a sender and store its position. It affects no verdict and never expires.
//
// If the Generation of a request equals the stored one, the cell stores Holder and Cursor and increments the
// generation. In either case the reply is the stored lease. A cluster starts with the zero Lease.
type Lease struct {
	Generation uint64 `json:"generation"`
	// Holder names the source that sends. It is empty if the lease is free.
	Holder string `json:"holder"`
	// Cursor is opaque to the cell.
	Cursor string `json:"cursor"`
	// Note is what the holder says about itself, such as why it is slow. It appears as ClusterStatus.SourceNote.
	Note string `json:"note,omitempty"`
	// DeletedEpoch, in a reply, is the highest epoch of the cluster that was deleted, or 0. The cell accepts only
	// later ones. A request cannot set it.
	DeletedEpoch int `json:"deleted_epoch,omitempty"`
}
