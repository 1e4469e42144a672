package api

// Health is the part of a Status that describes the answering node and its view of the cell.
type Health struct {
	Phase Phase `json:"phase,omitempty"`
	// AwaitedPeers names the peers that a node in PhaseRecovering has yet to hear from.
	AwaitedPeers []string `json:"awaited_peers,omitempty"`
	// RecoveryRevision accompanies AwaitedPeers. A forced recovery that names it can end only this wait.
	RecoveryRevision uint64 `json:"recovery_revision,omitempty"`
	// Waits lists the nodes that have been unable to take part in the cell for over a second: the answering node, and
	// its peers while it knows of no leader.
	Waits []Wait `json:"waits,omitempty"`
	// Warnings lists conditions that need an operator's attention.
	Warnings []string `json:"warnings,omitempty"`
	// ControlLeader is the leader of the control log, empty if the node knows of none.
	ControlLeader string        `json:"control_leader,omitempty"`
	Shards        []ShardStatus `json:"shards,omitempty"`
	Members       []Member      `json:"members,omitempty"`
	Disk          DiskStatus    `json:"disk,omitzero"`
	Memory        MemoryStatus  `json:"memory,omitzero"`
	// MembershipVersion rises with each change of Members.
	MembershipVersion uint64 `json:"membership_version,omitempty"`
	// MembershipChanging is set until every log has the membership in Members, and every member votes.
	MembershipChanging bool `json:"membership_changing,omitempty"`
	// Removed is set on a node that knows that it has been removed from its cell.
	Removed bool `json:"removed,omitempty"`
	// BacklogActions is the number of committed actions that the node has yet to evaluate or publish.
	BacklogActions int64 `json:"backlog_actions"`
	// FeatureVersion is the format and rule version that is active in the cell.
	FeatureVersion uint64 `json:"feature_version,omitempty"`
}

// Wait says for whom a node waits.
type Wait struct {
	Node string `json:"node"`
	// Reason is "formation", "unproven-disk", "vote-floor" or "lost-writes".
	Reason string `json:"reason"`
	// Peers names the awaited nodes or, with "lost-writes", the other nodes that have lost writes.
	Peers []string `json:"peers"`
}

// Phase is the stage of a node's life cycle.
type Phase string

// The phases.
const (
	PhaseRecovering Phase = "recovering"  // waiting for peers, to form the cell or to prove that the disk is current
	PhaseRebuilding Phase = "rebuilding"  // replacing damaged or divergent state with a peer's checkpoint
	PhaseCatchingUp Phase = "catching-up" // loading a checkpoint or replaying the logs
	PhaseRepairing  Phase = "repairing"   // ready, but still fetching older verdicts, alerts and digests from its peers
	PhaseServing    Phase = "serving"
)

// IsCaughtUp reports whether a node in phase p evaluates and publishes what the cell commits.
func (p Phase) IsCaughtUp() bool { return p == PhaseRepairing || p == PhaseServing }

// ShardStatus describes one action log.
type ShardStatus struct {
	// Shard counts from 1. It equals the number of the log's Raft group; group 0 is the control log.
	Shard int `json:"shard"`
	// Leader is empty if the node knows of none.
	Leader      string `json:"leader,omitempty"`
	Term        uint64 `json:"term"`
	CommitIndex uint64 `json:"commit_index"`
	// Available reports that a majority confirmed the leader within the last second.
	Available bool `json:"available"`
}

// Member is one node of a cell, as the answering node sees it.
type Member struct {
	Name string `json:"name"`
	// Address is the member's peer address.
	Address string `json:"address,omitempty"`
	// Voter is false while a new member is catching up.
	Voter bool `json:"voter"`
	// Reachable reports that the member was heard from within the last second. Phase is empty otherwise.
	Reachable bool  `json:"reachable"`
	Phase     Phase `json:"phase,omitempty"`
	// FeatureVersion is the highest one that a reachable member supports.
	FeatureVersion uint64 `json:"feature_version,omitempty"`
	// Utilization is the share of its cores that a reachable member has used or waited for in about the last 10 s, from 0 to 1.
	Utilization float64 `json:"utilization,omitempty"`
	// MissingSecret describes a secret of the receivers that a reachable member cannot read.
	MissingSecret string `json:"missing_secret,omitempty"`
	// CutOff reports that a reachable member has had no quorum for a second in which the answering node had one.
	CutOff bool `json:"cut_off,omitempty"`
}

// AddMemberRequest is the body of PUT /v1/members/{name}.
type AddMemberRequest struct {
	// Address is the HOST:PORT at which the other nodes reach the new one.
	Address string `json:"address"`
}

// MemoryStatus describes the memory that a node's ledgers use.
type MemoryStatus struct {
	LedgerBytes int64 `json:"ledger_bytes"`
	// ReservedBytes is reserved for the actions that are acknowledged but not evaluated, other than those behind a gap.
	ReservedBytes int64 `json:"reserved_bytes"`
	// LimitBytes bounds the sum of both. Actions that could exceed it are refused.
	LimitBytes int64 `json:"limit_bytes"`
}

// DiskStatus describes the file system of a node's data directory.
type DiskStatus struct {
	TotalBytes     uint64 `json:"total_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	// ReserveBytes is the free space below which the node accepts only requests that fill a gap.
	ReserveBytes uint64 `json:"reserve_bytes"`
	// LogBytes is the size of the log files, and CheckpointBytes that of the newest checkpoint.
	LogBytes        int64 `json:"log_bytes"`
	CheckpointBytes int64 `json:"checkpoint_bytes"`
	// VerdictStoreBytes is the part of CheckpointBytes that holds verdicts and alerts.
	VerdictStoreBytes int64 `json:"verdict_store_bytes"`
	// LogWrittenBytes counts the bytes appended to the log files since the process started.
	LogWrittenBytes int64 `json:"log_written_bytes"`
}

// IsCaughtUp reports whether the member is reachable, and its state is up to date.
func (m Member) IsCaughtUp() bool { return m.Reachable && m.Phase.IsCaughtUp() }
