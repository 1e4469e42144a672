package api

// HeaderGrant is in the reply to a write, with a token that names the term of the answering instance of the cell. A source
// sends the token with the highest term back. An instance with a lower term then stops.
const HeaderGrant = "Plimsoll-Grant"

// HeaderFormerGrant accompanies HeaderGrant in a cell that was a single cell before it joined its fleet. It is a token of that
// single cell, above the term of each of its instances.
const HeaderFormerGrant = "Plimsoll-Former-Grant"

// CellMap assigns clusters to cells. It is the reply of GET /v1/cells.
type CellMap struct {
	Cells []Cell `json:"cells"`
	// Revision rises with each change of Cells, Pins or Balancing. It is 0 until the directory has stored the map.
	Revision uint64 `json:"revision,omitempty"`
	// Term is that of the directory, or 0 if it has none. A restore of the directory raises it, and can lower Revision.
	Term uint64 `json:"term,omitempty"`
	// Directory is the name of the cell that keeps the fleet's directory.
	Directory string `json:"directory,omitempty"`
	// FormerDirectories lists the cells that have kept the directory before a failover, oldest first.
	FormerDirectories []string `json:"former_directories,omitempty"`
	// Pins maps cluster names, and prefixes that end in "*", to the cell in which those clusters belong.
	Pins map[string]string `json:"pins,omitempty"`
	// Balancing makes the directory move clusters off overloaded cells.
	Balancing bool `json:"balancing,omitempty"`
	// Moves holds the assignment or the newest known move of each cluster, by name without an epoch. It overrides Cells.
	Moves map[string]Move `json:"moves,omitempty"`
}

// Cell is one group of nodes. Clusters and Default never change. They select the home cell of a cluster, which
// proposes its first owner to the directory.
type Cell struct {
	Name string `json:"name"`
	// Servers lists the API URLs of the nodes.
	Servers []string `json:"servers"`
	// Clusters lists names without an epoch, and prefixes that end in "*".
	Clusters []string `json:"clusters,omitempty"`
	// Default makes the cell the home of a share, by hash, of the clusters that no cell lists. It implies Shared.
	Default bool `json:"default,omitempty"`
	// Shared lets the cell take clusters that are not pinned to it.
	Shared bool      `json:"shared,omitempty"`
	State  CellState `json:"state,omitempty"`
}

// TakesUnpinnedClusters reports whether new clusters and a rebalance can select the cell.
func (c Cell) TakesUnpinnedClusters() bool { return (c.Default || c.Shared) && c.State == CellActive }

// CellState is how far a cell is drained.
type CellState string

// The states, in the order of a drain.
const (
	CellActive   CellState = ""
	CellDraining CellState = "draining" // it gets no further cluster
	CellClosed   CellState = "closed"   // it acknowledges no action
	CellRemoved  CellState = "removed"  // the directory's cell has its alerts, and it can be switched off
)

// CellChange is the body of PUT /v1/cells/{name}. With Servers it adds a cell, or replaces its servers and makes it active.
type CellChange struct {
	Servers []string `json:"servers,omitempty"`
	// Dedicated makes an added cell take only the clusters that are pinned or moved to it.
	Dedicated bool      `json:"dedicated,omitempty"`
	State     CellState `json:"state,omitempty"`
	// Initializes creates the directory of a new fleet from the cell map file. The name must be that of the directory's cell.
	Initializes bool `json:"initializes,omitempty"`
	// ConfirmedCells tells a restored directory all cells that the fleet has now. The name must be that of the directory's cell.
	ConfirmedCells []string `json:"confirmed_cells,omitempty"`
	// DrainedCells accompanies ConfirmedCells. It lists the cells that were drained after the backup.
	DrainedCells []string `json:"drained_cells,omitempty"`
	// ReplacesDirectory names the lost cell whose directory the cell takes over. The request must go to the latter.
	ReplacesDirectory string `json:"replaces_directory,omitempty"`
}

// Pin is the body of POST /v1/pins.
type Pin struct {
	// Pattern is a cluster name without an epoch, or a prefix that ends in "*".
	Pattern string `json:"pattern"`
	// Cell is empty to remove the pin.
	Cell string `json:"cell,omitempty"`
}

// Balancing is the body of PUT /v1/fleet/balancing.
type Balancing struct {
	Enabled bool `json:"enabled"`
}

// Move is the transfer of one cluster between two cells.
type Move struct {
	// Generation rises with each move. It is 0 in the assignment of a new cluster by its home cell.
	Generation uint64 `json:"generation"`
	From       string `json:"from"`
	To         string `json:"to"`
	// Done is false while neither cell accepts the cluster's actions, and true once To owns the cluster.
	Done bool `json:"done"`
	// Cancelled marks the cancellation of the previous generation, which would have moved the cluster from To to From.
	Cancelled bool `json:"cancelled,omitempty"`
	// Lost marks the move of a cluster that a restore has lost, and whose source has sent nothing since.
	Lost bool `json:"lost,omitempty"`
	// Deleted marks the move of a cluster that has had no input since its deletion. With Lost, a restore may have lost such input.
	Deleted bool `json:"deleted,omitempty"`
	// Recreated marks the record that the owner, which is From and To, creates when a deleted cluster has input again.
	Recreated bool `json:"recreated,omitempty"`
	// DeletedEpoch is the highest epoch of the cluster that had been deleted when the record was created, or 0.
	DeletedEpoch int `json:"deleted_epoch,omitempty"`
}

// Supersedes reports whether m is newer than other.
func (m Move) Supersedes(other Move) bool {
	return m.Generation > other.Generation || m.Generation == other.Generation && m.Done && !other.Done
}

// IsPending reports whether the move has begun and is neither decided nor cancelled.
func (m Move) IsPending() bool { return m.Generation > 0 && !m.Done }

// Plan is the reply of GET /v1/fleet/plan.
type Plan struct {
	Cells []CellLoad    `json:"cells"`
	Moves []PlannedMove `json:"moves"`
}

// CellLoad is the share of a cell's ledger memory or of its cores that its clusters use, whichever is higher, before and after a plan.
type CellLoad struct {
	Cell         string  `json:"cell"`
	ClusterCount int     `json:"cluster_count"`
	Load         float64 `json:"load"`
	PlannedLoad  float64 `json:"planned_load"`
}

// PlannedMove is one step of a Plan.
type PlannedMove struct {
	Cluster string `json:"cluster"`
	From    string `json:"from"`
	// To is empty if no cell can take the cluster.
	To string `json:"to"`
	// Refusal says why each cell that could be selected may not take the cluster, if To is empty.
	Refusal string `json:"refusal,omitempty"`
	// Reason is "pin", "drain" or "load".
	Reason string `json:"reason"`
	// MemoryBytes is the cluster's size. The pause of the move grows with it.
	MemoryBytes int64 `json:"memory_bytes"`
}
