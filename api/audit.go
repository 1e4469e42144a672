package api

import "time"

// The limits of an AuditReport.
const (
	// MaxAuditItems bounds Writes and Deletions together.
	MaxAuditItems = 32
	// MaxAuditTextBytes bounds each string.
	MaxAuditTextBytes = 512
	// MaxAuditAge is how late a write can be reported.
	MaxAuditAge = time.Hour
)

// AuditReport is the body of POST /v1/audit/{cluster}: what a source has learnt from its cluster's audit stream.
// It changes no verdict, and can be sent any number of times.
type AuditReport struct {
	// IsReceiving states that the stream has just delivered an event of any kind.
	IsReceiving bool             `json:"is_receiving,omitempty"`
	Writes      []ForeignWrite   `json:"writes,omitempty"`
	Deletions   []AuditedVersion `json:"deletions,omitempty"`
	// Receiver replaces IsReceiving once a reply has had AcceptsReceiver.
	Receiver *AuditReceiverState `json:"receiver,omitempty"`
}

// AuditRetryPeriod is just below the 81.25 s after which an API server with the default backoff can drop a batch.
const AuditRetryPeriod = 80 * time.Second

// AuditReceiverState describes one process that receives an audit stream. It reports at least every 20 s.
type AuditReceiverState struct {
	// ID differs for each process.
	ID string `json:"id"`
	// Reception is nil until its first batch.
	Reception *AuditReception `json:"reception,omitempty"`
	// PendingCount is the number of suspected writes that only its memory holds, and DroppedCount of those that it has
	// discarded since its start.
	PendingCount int `json:"pending_count,omitempty"`
	DroppedCount int `json:"dropped_count,omitempty"`
	// IsStopping marks its last report.
	IsStopping bool `json:"is_stopping,omitempty"`
}

// AuditReception is a run of batches that were at most AuditRetryPeriod apart. Ages need no agreement between clocks.
type AuditReception struct {
	StartAgeMilliseconds int64 `json:"start_age_ms"`
	EndAgeMilliseconds   int64 `json:"end_age_ms"`
}

// ForeignWrite is a write by a tenant into a namespace that it does not own.
type ForeignWrite struct {
	// ID is the same in each report of one write.
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	User string    `json:"user"`
	// Tenant is the one that User belongs to.
	Tenant    string `json:"tenant"`
	Namespace string `json:"namespace"`
	// Owner is the tenant of Namespace, or empty for the platform.
	Owner string `json:"owner,omitempty"`
	// Request says what was written, as in "patch deployments.apps web".
	Request string `json:"request"`
}

// AuditedVersion names the user who requested the commit of a version in the cluster's newest epoch.
type AuditedVersion struct {
	Version int64  `json:"version"`
	User    string `json:"user"`
}

// AuditReply answers an AuditReport.
type AuditReply struct {
	// CheckedVersion is the version after which the cell has ignored the deletions. Send those again later.
	CheckedVersion int64 `json:"checked_version"`
	// AcceptsReceiver says that every node of the cell accepts AuditReport.Receiver.
	AcceptsReceiver bool `json:"accepts_receiver,omitempty"`
}

// AuditedDeletion names the user whose deletion raised an alert.
type AuditedDeletion struct {
	AlertID string `json:"alert_id"`
	User    string `json:"user"`
}
