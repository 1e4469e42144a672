package node

// GetMaxClusters returns Options.MaxClusters.
func (n *Node) GetMaxClusters() int { return n.options.MaxClusters }
