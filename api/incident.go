package api

import "time"

// The rules of the incidents that no single verdict causes.
const (
	// IncidentCellUnreachable is about another cell of the fleet that does not answer.
	IncidentCellUnreachable Rule = "cell-unreachable"
	// IncidentArchiveBehind is about a cell whose archive lacks its recent logs, checkpoints or index.
	IncidentArchiveBehind Rule = "archive-behind"
	// IncidentClusterUnchecked is about a cluster that stays unchecked.
	IncidentClusterUnchecked Rule = "cluster-unchecked"
	// IncidentDataLoss is about a cell that has continued without log entries which may have been acknowledged.
	IncidentDataLoss Rule = "data-loss"
	// IncidentExistingConditions summarizes critical conditions that no action is blamed for.
	IncidentExistingConditions Rule = "existing-conditions"
	// IncidentFleetLimitExceeded is about a tenant that holds too much in several clusters together.
	IncidentFleetLimitExceeded Rule = "fleet-limit-exceeded"
	// IncidentLedgerStopped is about a ledger that has failed or outgrown its limit.
	IncidentLedgerStopped Rule = "ledger-stopped"
	// IncidentNotificationsDropped is about a receiver that was down for longer than its notifications were kept.
	IncidentNotificationsDropped Rule = "notifications-dropped"
	// IncidentWindowDisputed is about published verdicts that a majority of the nodes computed differently.
	IncidentWindowDisputed Rule = "window-disputed"
	// IncidentWindowLost is about versions of an attached cluster that can never be checked.
	IncidentWindowLost Rule = "window-lost"
)

// IncidentRules lists the rules that only incidents have.
var IncidentRules = []Rule{
	IncidentArchiveBehind, IncidentCellUnreachable, IncidentClusterUnchecked, IncidentDataLoss, IncidentExistingConditions, IncidentFleetLimitExceeded, IncidentLedgerStopped,
	IncidentNotificationsDropped, IncidentWindowDisputed, IncidentWindowLost,
}

// Incident is one breach, which pages once: one line of GET /v1/incidents.
type Incident struct {
	// ID is the ID of the action that opened it, a colon and the rule. A time follows if no action opened it.
	ID string `json:"id"`
	// Cluster is empty for an incident about the cell, and for a group.
	Cluster  string   `json:"cluster"`
	Rule     Rule     `json:"rule"`
	Actor    string   `json:"actor,omitempty"`
	Severity Severity `json:"severity"`
	// Summary and Description describe what still stands, or else what stood last.
	Summary     string `json:"summary"`
	Description string `json:"description,omitempty"`
	// Tenants lists the affected tenants, sorted.
	Tenants []string `json:"tenants,omitempty"`
	// Subjects lists the first of its subjects, the active ones first.
	Subjects []IncidentSubject `json:"subjects,omitempty"`
	// ActiveCount is the number of its conditions that still stand. The subjects that its alerts omit count as one.
	ActiveCount int `json:"active_count,omitempty"`
	// UncheckedAfterVersion is set in an open incident while its cluster is unchecked. What stands is known only up to that version.
	UncheckedAfterVersion *int64 `json:"unchecked_after_version,omitempty"`
	// Deletions lists the newest of its alerts that an audit stream has attributed to a user's deletion.
	Deletions []AuditedDeletion `json:"deletions,omitempty"`
	// Group is the ID of the group that pages for this incident, if there is one.
	Group string `json:"group,omitempty"`
	// Clusters and MemberCount are set only in a group: the sorted names, without epochs, of the clusters in which it has
	// had a member, and the number of its open members.
	Clusters    []string `json:"clusters,omitempty"`
	MemberCount int      `json:"member_count,omitempty"`
	// Storm marks the incident that takes the breaches of a cluster, rule and actor past the first ten.
	Storm        bool      `json:"storm,omitempty"`
	AlertCount   int       `json:"alert_count"`
	FirstAlertID string    `json:"first_alert_id,omitempty"`
	LastAlertID  string    `json:"last_alert_id,omitempty"`
	OpenedAt     time.Time `json:"opened_at"`
	UpdatedAt    time.Time `json:"updated_at"`
	// ResolvedAt and Resolution are absent while the incident is open.
	ResolvedAt time.Time  `json:"resolved_at,omitzero"`
	Resolution Resolution `json:"resolution,omitempty"`
	// Muted reports that a maintenance window or a silence has held back every notification so far.
	Muted        bool          `json:"muted,omitempty"`
	Acknowledged *OperatorNote `json:"acknowledged,omitempty"`
	Closed       *OperatorNote `json:"closed,omitempty"`
}

// IncidentSubject is one subject of an incident.
type IncidentSubject struct {
	Rule    Rule    `json:"rule"`
	Subject Subject `json:"subject,omitzero"`
	// Node is the node involved, if one is known.
	Node      string       `json:"node,omitempty"`
	Condition ConditionKey `json:"condition,omitempty"`
	Summary   string       `json:"summary"`
	// Active reports that its condition still stands.
	Active bool `json:"active,omitempty"`
}

// OperatorNote records who changed an incident or a silence.
type OperatorNote struct {
	// By is the name of the token. It is empty on a cell without authentication.
	By      string    `json:"by,omitempty"`
	At      time.Time `json:"at"`
	Comment string    `json:"comment,omitempty"`
}

// IncidentChange is the body of POST /v1/incidents/{id}/acknowledge and /close.
type IncidentChange struct {
	Comment string `json:"comment,omitempty"`
}

// IncidentFilter selects the incidents that match all of its non-empty fields.
type IncidentFilter struct {
	// Cluster without an epoch suffix matches every epoch of that cluster.
	Cluster string `json:"cluster,omitempty"`
	Tenant  string `json:"tenant,omitempty"`
	Node    string `json:"node,omitempty"`
	Rule    Rule   `json:"rule,omitempty"`
}

// Silence holds back the notifications of the incidents that open before End and match its filter.
type Silence struct {
	// ID is chosen by the client, so that a repeated request creates one silence.
	ID string `json:"id"`
	IncidentFilter
	// CopyOf is the ID of another cell's silence of all its clusters. This silence continues it for Clusters, which have
	// moved here, and ends when it does.
	CopyOf   string   `json:"copy_of,omitempty"`
	Clusters []string `json:"clusters,omitempty"`

	End     time.Time    `json:"end"`
	Created OperatorNote `json:"created"`
	// Expired is set if an operator ended the silence early.
	Expired *OperatorNote `json:"expired,omitempty"`
	// Warning says that the cell has no such tenant or node. Only the reply to the request that adds a silence has it.
	Warning string `json:"warning,omitempty"`
}

// SilenceRequest is the body of PUT /v1/silences/{id}.
type SilenceRequest struct {
	IncidentFilter
	// Duration is written as in "90m" or "2d", and counts from the cell's time.
	Duration string `json:"duration"`
	Comment  string `json:"comment"`
}

// Resolution says why an incident ended.
type Resolution string

// The resolutions.
const (
	ResolutionCleared Resolution = "cleared" // no subject is in the condition, and the cluster is current
	ResolutionClosed  Resolution = "closed"  // an operator closed it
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
	// Cell is the name of the cell of Node, or of an Incident without a cluster, if it has one.
	Cell string `json:"cell,omitempty"`
	// Instance changes when a cell is restored or replaced. It is set for an Incident and for OpenIncidents.
	Instance string `json:"instance,omitempty"`
	// Waits says which nodes must return before Node can have quorum.
	Waits []Wait `json:"waits,omitempty"`
	// OpenIncidents has, by the name of a cluster, the IDs of all its open incidents. The cell has lost every other
	// incident of those clusters that opened before OpenedBefore, and will send no resolution for it. The key "cell:NAME"
	// stands for the incidents without a cluster whose notifications had the Cell NAME. A group is also listed under
	// each cluster in which it has had a member.
	OpenIncidents map[string][]string `json:"open_incidents,omitempty"`
	OpenedBefore  time.Time           `json:"opened_before,omitzero"`
	// OwnedKeys has the keys of OpenIncidents under which no other running cell has incidents. There the cell has also lost
	// every unlisted incident that another Instance has opened, whatever its time.
	OwnedKeys []string `json:"owned_keys,omitempty"`
	// NodesWithoutQuorum accompanies the key "cell:NAME", and lists the members of Cell that may have no quorum. If it is not nil,
	// the outage of every other node of Cell has ended if it began before OpenedBefore. A lost node cannot report that.
	NodesWithoutQuorum []string `json:"nodes_without_quorum,omitzero"`
	// URL is a page of the web console, if its address is configured.
	URL string `json:"url,omitempty"`
}

// NotificationType classifies a Notification.
type NotificationType string

// The notification types.
const (
	NotificationIncidentOpened      NotificationType = "incident.opened"
	NotificationIncidentResolved    NotificationType = "incident.resolved"
	NotificationIncidentsReconciled NotificationType = "incidents.reconciled"
	NotificationAlertRaised         NotificationType = "alert.raised"
	NotificationQuorumLost          NotificationType = "node.quorum_lost"
	NotificationQuorumRestored      NotificationType = "node.quorum_restored"
	NotificationWatchdog            NotificationType = "node.watchdog"
)
