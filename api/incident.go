package api

import "time"

// IncidentClusterUnchecked is the Rule of an Incident about a cluster that stays unchecked. No verdict has it.
const IncidentClusterUnchecked Rule = "cluster-unchecked"

// Incident groups the alerts of one cluster, rule and actor: one line of GET /v1/incidents.
type Incident struct {
	// ID is the ID of the first action, a colon and the rule.
	ID       string   `json:"id"`
	Cluster  string   `json:"cluster"`
	Rule     Rule     `json:"rule"`
	Actor    string   `json:"actor,omitempty"`
	Severity Severity `json:"severity"`
	// Summary and Description are those of the first alert.
	Summary      string    `json:"summary"`
	Description  string    `json:"description,omitempty"`
	AlertCount   int       `json:"alert_count"`
	FirstAlertID string    `json:"first_alert_id,omitempty"`
	LastAlertID  string    `json:"last_alert_id,omitempty"`
	OpenedAt     time.Time `json:"opened_at"`
	UpdatedAt    time.Time `json:"updated_at"`
	// ResolvedAt and Resolution are absent while the incident is open.
	ResolvedAt time.Time  `json:"resolved_at,omitzero"`
	Resolution Resolution `json:"resolution,omitempty"`
	// Muted reports that a maintenance window has held back every notification so far.
	Muted bool `json:"muted,omitempty"`
}

// Resolution says why an incident ended.
type Resolution string

// The resolutions.
const (
	ResolutionCleared Resolution = "cleared" // no subject is in the condition, and the cluster is current
	ResolutionRetired Resolution = "retired" // the cell has been told to stop checking the cluster
	ResolutionMoved   Resolution = "moved"   // the cluster has moved, and its new cell continues the incident
)

// Notification is the body of a webhook request.
type Notification struct {
	Type      NotificationType `json:"type"`
	Timestamp time.Time        `json:"timestamp"`
	Data      NotificationData `json:"data"`
}

// NotificationData holds the field that the type of its Notification names.
type NotificationData struct {
	Incident *Incident `json:"incident,omitempty"`
	Alert    *Alert    `json:"alert,omitempty"`
	Node     string    `json:"node,omitempty"`
	// URL is a page of the web console, if its address is configured.
	URL string `json:"url,omitempty"`
}

// NotificationType classifies a Notification.
type NotificationType string

// The notification types.
const (
	NotificationIncidentOpened   NotificationType = "incident.opened"
	NotificationIncidentResolved NotificationType = "incident.resolved"
	NotificationAlertRaised      NotificationType = "alert.raised"
	NotificationQuorumLost       NotificationType = "node.quorum_lost"
	NotificationQuorumRestored   NotificationType = "node.quorum_restored"
	NotificationWatchdog         NotificationType = "node.watchdog"
)
