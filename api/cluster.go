package api

// Cluster is the reply of GET /v1/clusters/{name}.
type Cluster struct {
	// Name has no epoch suffix.
	Name string `json:"name"`
	// Generation rises each time the cluster is deleted or moved. A request to delete it must name the current one.
	Generation uint64   `json:"generation"`
	Epochs     []string `json:"epochs"`
	// Identity is the first that a source has stated. The agent states the UID of the namespace kube-system.
	Identity string `json:"identity,omitempty"`
	// LedgerBytes is the size of the ledger, and ReservedBytes the most that waiting snapshots and transactions can add to it.
	LedgerBytes   int64 `json:"ledger_bytes"`
	ReservedBytes int64 `json:"reserved_bytes"`
}
