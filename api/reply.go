package api

// Acknowledgement is the reply of POST /v1/actions.
type Acknowledgement struct {
	// Acknowledged is the number of actions in the request. Heartbeats are not counted.
	Acknowledged int `json:"acknowledged"`
}

// Error is the body of every reply whose status code is not 2xx.
type Error struct {
	Message string `json:"error"`
	// Line is the number, from 1, of the invalid line or binary record.
	Line int `json:"line,omitempty"`
	// Revision is set when a write has expected another revision than this, the current one.
	Revision uint64 `json:"revision,omitempty"`
	// OutcomeUnknown is set when an operator's write may be in the log, and can still take effect.
	OutcomeUnknown bool `json:"outcome_unknown,omitempty"`
	// RefusedClusters can be set with the status code 429. The actions of all other clusters of the request are then durable.
	RefusedClusters []string `json:"refused_clusters,omitempty"`
	// CellMap is set when the request names a cluster that another cell owns.
	CellMap *CellMap `json:"cell_map,omitempty"`
}

// OutcomeUnknownAdvice explains Error.OutcomeUnknown.
const OutcomeUnknownAdvice = "the outcome is unknown: the write may still take effect when the cell has quorum, so read its subject then, or repeat it"
