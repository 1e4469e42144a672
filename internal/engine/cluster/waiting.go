package cluster

import (
	"unsafe"

	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// Waiting measures the actions that wait behind a gap or for further parts.
type Waiting struct {
	// HasActions reports that any action or part waits.
	HasActions bool
	// QueuedBytes is what the actions without parts would add to the ledger if none removed or replaced anything.
	// They are evaluated in bounded steps, between which the ledger can stop, so they need no reservation.
	QueuedBytes int64
	// ActionBytes is the approximate size of those actions, removals included.
	ActionBytes int64
	// GrowthBytes is the most that the actions in parts can add to the ledger. A snapshot replaces the ledger, so only
	// the largest counts, and only for what it has beyond the ledger.
	GrowthBytes int64
	// OverheadBytes is the memory that tracks their parts.
	OverheadBytes int64
	// SnapshotBytes has the most that the received parts of each snapshot can take in a ledger. It is nil if none waits.
	SnapshotBytes map[SnapshotID]int64
	// TransactionBytes is the same for each transaction in parts.
	TransactionBytes map[SnapshotID]int64
}

// SnapshotID names a snapshot.
type SnapshotID struct {
	// Cluster is the name with its epoch suffix.
	Cluster string
	Version int64
}

// MeasureWaiting measures the actions that wait after the last step.
func (c *Cluster) MeasureWaiting() (waiting Waiting) {
	var largestSnapshotBytes int64
	for _, e := range c.epochs {
		if e.chain == nil {
			continue
		}
		waiting.HasActions = waiting.HasActions || e.chain.HasWaitingActions()
		waiting.QueuedBytes += e.chain.EstimateQueueGrowth()
		waiting.ActionBytes += e.chain.MeasureQueue()
		for _, assembly := range e.chain.ListAssemblies() {
			waiting.OverheadBytes += int64(len(assembly.Received) + len(assembly.Growth.Rows)*int(unsafe.Sizeof(ledger.SampledRow{})))
			growthBytes := assembly.Growth.CountBytes()
			if assembly.IsTransaction {
				waiting.GrowthBytes += growthBytes
				if waiting.TransactionBytes == nil {
					waiting.TransactionBytes = map[SnapshotID]int64{}
				}
				waiting.TransactionBytes[SnapshotID{e.Name, assembly.Version}] = growthBytes
				continue
			}
			if waiting.SnapshotBytes == nil {
				waiting.SnapshotBytes = map[SnapshotID]int64{}
			}
			waiting.SnapshotBytes[SnapshotID{e.Name, assembly.Version}] = growthBytes
			largestSnapshotBytes = max(largestSnapshotBytes, growthBytes)
		}
	}
	waiting.GrowthBytes += max(largestSnapshotBytes-c.countLedgerBytes(), 0)
	return waiting
}

// EstimateRestatement returns the ledger.EstimateGrowth up to which a snapshot is about as large as a ledger. The
// estimate of the same pods can be a quarter above their size, and a source cannot resume without its snapshot.
func EstimateRestatement(ledgerBytes int64) int64 { return ledgerBytes / 4 * 5 }

// estimateWaitingBytes returns State.WaitingBytes. Each action in parts takes a step, so while many of them drain it
// keeps its last result: measuring all at each step would take quadratic time.
func (c *Cluster) estimateWaitingBytes() int64 {
	const maxMeasuredAssemblies = 16
	if e := c.findDrainingEpoch(); e != nil && c.state.InputWaitingBytes > 0 && len(e.chain.ListAssemblies()) > maxMeasuredAssemblies {
		return c.state.InputWaitingBytes
	}
	waiting := c.MeasureWaiting()
	return waiting.OverheadBytes + waiting.GrowthBytes
}
