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
}

// AuditedDeletion names the user whose deletion raised an alert.
type AuditedDeletion struct {
	AlertID string `json:"alert_id"`
	User    string `json:"user"`
}
