package api

// FleetStatus is the reply of GET /v1/fleet/status.
type FleetStatus struct {
	// State is StateCurrent only if every cell and every cluster that is not retired is.
	State    State                `json:"state"`
	Cells    []CellStatus         `json:"cells"`
	Clusters []FleetClusterStatus `json:"clusters"`
}

// CellStatus says whether a cell has a ready node.
type CellStatus struct {
	Cell   string `json:"cell"`
	State  State  `json:"state"`
	Reason Reason `json:"reason,omitempty"`
	// Node is the node that answered for the cell, and Error says why none did.
	Node  string `json:"node,omitempty"`
	Error string `json:"error,omitempty"`
	// Warnings are those in the status of Node.
	Warnings []string `json:"warnings,omitempty"`
}

// FleetClusterStatus is the status of a cluster in the cell that owns it.
type FleetClusterStatus struct {
	Cell string `json:"cell"`
	ClusterStatus
}

// FleetAlert is one line of GET /v1/fleet/alerts: an alert, or a notice that a cell's alerts are missing.
type FleetAlert struct {
	Cell string `json:"cell"`
	// Cursor resumes the feed after this line. It lists the last Seq of each cell: "c1:17,c2:4".
	Cursor string `json:"cursor"`
	// Unavailable is set on a notice, and Alert is then nil. The cursor does not pass the missing alerts.
	Unavailable Reason `json:"unavailable,omitempty"`
	// Error is the cause of a notice, if it is an error.
	Error string `json:"error,omitempty"`
	*Alert
}

// MoveRequest is the body of POST /v1/moves.
type MoveRequest struct {
	// Cluster is a name without an epoch. All its epochs move.
	Cluster string `json:"cluster"`
	To      string `json:"to"`
}
