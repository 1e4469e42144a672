package incident

import "context"

// ProposeLostClusters marks those clusters of generations of which the cell has no state, although it owns them at that generation.
func ProposeLostClusters(ctx context.Context, proposer Proposer, generations map[string]uint64) error {
	return proposer.Propose(ctx, MachineName, encodeJSON(command{Lost: generations}))
}

func (s *State) applyLostClusters(generations map[string]uint64) {
	for name, generation := range generations {
		if tracked := s.EnsureCluster(name); tracked.Ownership.Generation <= generation && (!tracked.HasReported || tracked.Ownership.IsDropped) {
			tracked.IsLost = true
			s.applyReplacement()
		}
	}
}

// IsReattached reports whether epoch was the first of its cluster to be evaluated after a restore had lost that cluster.
func (t *Tracker) IsReattached(epoch string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.state.findCluster(epoch)
	return tracked != nil && tracked.ReattachedEpoch == epoch
}
