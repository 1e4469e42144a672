package cluster

// A configuration reaches every cluster at once, and each own rule can add a condition for every object. No admission
// precedes that step, so a node reserves its memory before it lets the cluster go on.

// EstimateGrowth returns about what configure would add to the ledger if that listed every finding. It visits every subject of the
// own rules that the ledger lacks.
func (c *Cluster) EstimateGrowth(configure *Configure) int64 { return c.estimateGrowth(configure, 0) }

// estimateGrowth takes the limitBytes of ledger.Ledger.SetLimit.
func (c *Cluster) estimateGrowth(configure *Configure, limitBytes int64) (byteCount int64) {
	if c.hasCurrentLedger() && !c.state.Ownership.IsFenced && configure.Evaluation != nil {
		// The step itself meets the same panic, and handles it.
		_ = c.recoverPanic(c.LedgerEpoch, func() {
			byteCount = c.ledger.EstimateConfigureGrowth(configure.Evaluation, int(configure.FeatureVersion), limitBytes)
		})
	}
	return byteCount
}

// exceedsGrowthLimit reports whether the next step, of which there must be one, has to wait for Resources.GrowthBytes.
func (c *Cluster) exceedsGrowthLimit() bool {
	if !c.resources.IsGrowthLimited {
		return false
	}
	growthBytes := c.measureNextGrowth()
	if growthBytes > c.resources.GrowthBytes {
		return true
	}
	c.resources.GrowthBytes -= growthBytes
	return false
}

func (c *Cluster) measureNextGrowth() int64 {
	if c.isDraining() {
		return c.measureSnapshotGrowth()
	}
	next := &c.queue[0]
	if next.Configure != nil && !next.isMeasured && next.Configure.Supersedes(c.state.Configure) {
		next.growthBytes, next.isMeasured = c.estimateGrowth(next.Configure, c.computeLedgerLimit(next.Configure)), true
	}
	return next.growthBytes
}

// GetAwaitedGrowth returns the Resources.GrowthBytes that the next step has been found to need, with its configuration, or
// else 0 and the present one.
func (c *Cluster) GetAwaitedGrowth() (int64, *Configure) {
	if c.isDraining() {
		return c.getSnapshotGrowth(), c.state.Configure
	}
	if len(c.queue) == 0 || c.queue[0].growthBytes == 0 {
		return 0, c.state.Configure
	}
	return c.queue[0].growthBytes, c.queue[0].Configure
}

// CountOwnRules accepts nil.
func (c *Configure) CountOwnRules() int {
	if c == nil || c.Evaluation == nil {
		return 0
	}
	return len(c.Evaluation.OwnRules)
}
