package api

// CellMap assigns clusters to cells. It is the reply of GET /v1/cells.
type CellMap struct {
	Cells []Cell `json:"cells"`
	// Moves holds the newest known move of each cluster, by name without an epoch. It overrides Cells.
	Moves map[string]Move `json:"moves,omitempty"`
}

// Cell is one group of nodes and the clusters that it owns.
type Cell struct {
	Name string `json:"name"`
	// Servers lists the API URLs of the nodes.
	Servers []string `json:"servers"`
	// Clusters lists names without an epoch, and prefixes that end in "*".
	Clusters []string `json:"clusters,omitempty"`
	// Default gives the cell a share, by hash, of the clusters that no cell lists.
	Default bool `json:"default,omitempty"`
}

// Move is the transfer of one cluster between two cells.
type Move struct {
	// Generation counts the cluster's moves from 1.
	Generation uint64 `json:"generation"`
	From       string `json:"from"`
	To         string `json:"to"`
	// Done is false while neither cell accepts the cluster's actions, and true once To owns the cluster.
	Done bool `json:"done"`
}

// Supersedes reports whether m is newer than other.
func (m Move) Supersedes(other Move) bool {
	return m.Generation > other.Generation || m.Generation == other.Generation && m.Done && !other.Done
}
