package cluster

import (
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/chain"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Before feature.UnlistedFindings, a snapshot adds a condition for each object and each own rule that it breaks. A bound would
// change the digests of such a log, so the step waits for its memory as that of a configuration does.

// snapshotPeakFactor relates the memory of a snapshot's step to the size of its conditions. Their events take the rest.
const snapshotPeakFactor = 3

// measuredSnapshot is the memory that the own rules of configure need for the snapshot id.
type measuredSnapshot struct {
	id          SnapshotID
	configure   *Configure
	growthBytes int64
}

// findUnboundedSnapshot returns the snapshot that the draining epoch can take next, if own rules list all its findings.
func (c *Cluster) findUnboundedSnapshot() (SnapshotID, *chain.Assembled) {
	if c.state.Configure.CountOwnRules() == 0 || c.hasFeature(feature.UnlistedFindings) {
		return SnapshotID{}, nil
	}
	e := c.findDrainingEpoch()
	if next := e.chain.PeekSnapshot(); next != nil && !c.isSuperseded(e) {
		return SnapshotID{e.Name, next.Version}, next
	}
	return SnapshotID{}, nil
}

// getSnapshotGrowth returns the last result of measureSnapshotGrowth, or 0 if that is not about the next step.
func (c *Cluster) getSnapshotGrowth() int64 {
	if id, next := c.findUnboundedSnapshot(); next != nil && id == c.measured.id && c.measured.configure == c.state.Configure {
		return c.measured.growthBytes
	}
	return 0
}

// measureSnapshotGrowth returns the memory that own rules need in the next step of a draining cluster.
func (c *Cluster) measureSnapshotGrowth() int64 {
	id, next := c.findUnboundedSnapshot()
	if next != nil && (id != c.measured.id || c.measured.configure != c.state.Configure) {
		c.measured = measuredSnapshot{id, c.state.Configure, c.estimateSnapshotGrowth(id.Cluster, next)}
	}
	return c.getSnapshotGrowth()
}

// estimateSnapshotGrowth evaluates snapshot in a ledger of its own. It returns 0 if even the worst case is small, and for a snapshot
// that mostly restates the ledger, beside which that copy may not fit.
func (c *Cluster) estimateSnapshotGrowth(epochName string, snapshot *chain.Assembled) (byteCount int64) {
	configure := c.state.Configure
	if snapshot.GrowthBytes <= c.getLedgerLimit()/8/int64(configure.CountOwnRules()) || snapshot.GrowthBytes < 2*c.countLedgerBytes() {
		return 0
	}
	trial := ledger.New(epochName, c.options.Ledger)
	defer trial.Close()
	// The step itself meets the same panic or error, and handles it.
	_ = c.recoverPanic(epochName, func() {
		trial.Configure(nil, int(configure.FeatureVersion))
		if _, err := trial.ApplyParts(snapshot.PartCount, snapshot.ReadPart, c.state.Clock); err == nil {
			byteCount = snapshotPeakFactor * trial.EstimateConfigureGrowth(configure.Evaluation, int(configure.FeatureVersion), 0)
		}
	})
	return byteCount
}
