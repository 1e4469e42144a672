package recovery

// Position is the term and index of a log's last entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsBefore reports whether a log that ends at p is less up to date, in Raft's sense, than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || (p.Term == other.Term && p.Index < other.Index)
}

// Floor is the least log position for which a node may vote, and a node whose log reached it.
type Floor struct {
	Position
	Holder string `json:"holder,omitempty"`
}

// GroupReport is the durable state of one Raft group on one node.
type GroupReport struct {
	Term   uint64   `json:"term"`
	LogEnd Position `json:"log_end"`
	// Floor is LogEnd, or the node's own floor if that is higher.
	Floor Floor `json:"floor"`
	// MembershipVersion and Voters describe the last membership that the node has applied.
	MembershipVersion uint64   `json:"membership_version"`
	Voters            []string `json:"voters"`
	// LatestVersion and LatestMembers, learners included, describe the last membership in its log, applied or not.
	LatestVersion uint64   `json:"latest_version"`
	LatestMembers []string `json:"latest_members"`
}

// Report is what a node answers once it has durably recorded the asking node's incarnation.
type Report struct {
	// IsRecovered is false while the node cannot prove its own disk.
	IsRecovered bool `json:"recovered"`
	// HasLostWrites is true from when the node finds that synced writes are missing until it has reached its floors.
	HasLostWrites bool          `json:"lost_writes"`
	Groups        []GroupReport `json:"groups"`
}
