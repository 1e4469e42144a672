package ingest

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// Every node must evaluate an acknowledged action, again after each restart. Two mechanisms keep that within its
// memory (journal/memory-admission.md). Admission reserves an estimate for the input that is about to be evaluated.
// And each batch carries a budget at which evaluation stops, which covers what no estimate can: the actions behind a
// gap, most of which cancel out, and growth that depends on the ledger's contents.
const (
	// maxSmallGrowthBytes bounds Limits.getSmallGrowthBytes.
	maxSmallGrowthBytes = 8 << 20
	// longQueueBytes is the Load.QueuedBytes above which a cluster shares the free memory with others like it. The
	// shorter queues of 4,096 clusters add up to 1 GiB.
	longQueueBytes = 256 << 10
	// removalReserveDivisor gives the part of a limit that only a share with mostly removals may use.
	removalReserveDivisor = 20
)

// checkMemory returns the reason why the ledgers have no room for s. otherBytes is the growth of the request's earlier
// shares.
func (i *Ingester) checkMemory(s *share, total Load, limits Limits, fillsGap bool, otherBytes int64) error {
	addedBytes := s.growthBytes + s.snapshotBytes
	if addedBytes == 0 {
		return nil
	}
	load := i.cell.GetClusterLoad(s.name)
	if err := s.checkPartBitmaps(load, limits); err != nil {
		return err
	}
	// Each part of a transaction fills the gap that its first part has opened, and stays reserved until the last.
	isLargeTransaction := slices.ContainsFunc(s.transactionVersions, func(version int64) bool {
		receivedBytes := load.Waiting.TransactionBytes[cluster.SnapshotID{Cluster: s.epoch, Version: version}]
		return receivedBytes+s.queue.getGrowthBytes()+addedBytes > limits.getSmallGrowthBytes()
	})
	if s.snapshotBytes == 0 && fillsGap && load.Waiting.HasActions && !isLargeTransaction {
		return nil // Acknowledged actions depend on it, and may free memory. The budget bounds what they add.
	}
	if s.snapshotBytes > 0 {
		// A snapshot skips all else that waits. So neither the actions behind a gap nor the parts of an abandoned
		// snapshot may keep it out.
		load.QueuedBytes = 0
		load.WaitingBytes -= load.Waiting.GrowthBytes
		total.WaitingBytes -= load.Waiting.GrowthBytes
		wholeBytes := load.WaitingBytes + s.measureReceivedParts(load.Waiting) + addedBytes
		if limits.isRestatement(wholeBytes, load.Load, total) {
			return nil
		}
		if err := limits.checkSnapshot(s.epoch, wholeBytes); err != nil {
			return err
		}
		// Its objects take the memory of those that it replaces.
		addedBytes = wholeBytes - load.WaitingBytes - load.LedgerBytes
		if addedBytes <= 0 {
			return nil
		}
	}
	reservedBytes := load.WaitingBytes + load.BacklogBytes + s.queue.getGrowthBytes() + addedBytes
	// A snapshot replaces the ledger, and checkSnapshot has compared it with the limit.
	if s.snapshotBytes == 0 && load.LedgerBytes+reservedBytes > limits.LedgerBytes-limits.LedgerBytes/removalReserveDivisor+s.getRemovalReserve(limits.LedgerBytes) {
		return fmt.Errorf("%w: the ledger of cluster %s has %s, and its input could add %s, too much for %s",
			ErrOverloaded, s.name, formatBytes(load.LedgerBytes), formatBytes(reservedBytes), limits.describeLedgerLimit())
	}
	availableBytes := limits.TotalLedgerBytes
	if reservedBytes+load.QueuedBytes > limits.getSmallGrowthBytes() || load.LedgerBytes > availableBytes/10 {
		availableBytes -= availableBytes / 10
	}
	availableBytes += s.getRemovalReserve(limits.TotalLedgerBytes)
	totalReservedBytes := total.WaitingBytes + total.BacklogBytes + i.pendingGrowthBytes + otherBytes + addedBytes
	total.LedgerBytes += total.FreeSpaceBytes + limits.CopyBytes
	if total.LedgerBytes+totalReservedBytes > availableBytes {
		return fmt.Errorf("%w: the ledgers have %s, and their input could add %s, too much for %s",
			ErrOverloaded, formatBytes(total.LedgerBytes), formatBytes(totalReservedBytes), limits.describeTotalLimit())
	}
	if total.LedgerBytes+totalReservedBytes+limits.IncidentBytes > availableBytes {
		return fmt.Errorf("%w: incidents take %s of %s, which leaves too little for the input",
			ErrOverloaded, formatBytes(limits.IncidentBytes), limits.describeTotalLimit())
	}
	return nil
}

// getRemovalReserve returns the further memory that s may reserve under a limit of limitBytes. A source sends in version order, so
// the removals that would shrink a full ledger come together with additions. Even if they remove nothing, the ledger does not stop.
func (s *share) getRemovalReserve(limitBytes int64) int64 {
	if s.netAdditionCount > 0 || s.snapshotBytes > 0 || len(s.transactionVersions) > 0 {
		return 0
	}
	return limitBytes / removalReserveDivisor
}

// checkPartBitmaps bounds the incomplete actions whose parts are smaller than the bitmap that the first of them allocates.
func (s *share) checkPartBitmaps(load ClusterLoad, limits Limits) error {
	var addedBytes, largestBytes int64
	for version, bitmapBytes := range s.bitmapBytes {
		id := cluster.SnapshotID{Cluster: s.epoch, Version: version}
		_, isWaitingSnapshot := load.Waiting.SnapshotBytes[id]
		if _, isWaitingTransaction := load.Waiting.TransactionBytes[id]; !isWaitingSnapshot && !isWaitingTransaction {
			addedBytes, largestBytes = addedBytes+bitmapBytes, max(largestBytes, bitmapBytes)
		}
	}
	// Each action of the backlog may be such a part too.
	reservedBytes := load.Waiting.OverheadBytes + load.BacklogActions*largestBytes + s.queue.getGrowthBytes() + addedBytes
	if 2*addedBytes > s.growthBytes+s.snapshotBytes && reservedBytes > limits.getSmallGrowthBytes() {
		return fmt.Errorf("%w: tracking the parts of the incomplete actions of cluster %s could take %s, above %s",
			ErrOverloaded, s.name, formatBytes(reservedBytes), formatBytes(limits.getSmallGrowthBytes()))
	}
	return nil
}

// ComputeStopBytes returns the size of all ledgers at which they stop, for a Limits.TotalLedgerBytes.
func ComputeStopBytes(totalLedgerBytes int64) int64 { return totalLedgerBytes / 8 * 9 }

// computeLedgerBudget returns the cluster.Batch.LedgerBudget of a cluster whose unfinished requests can add growthBytes. It lies above the size at which
// checkMemory refuses the cluster's input, so that a source gets a refusal before its ledger stops.
func computeLedgerBudget(load, total Load, limits Limits, growthBytes int64) int64 {
	stopBytes := ComputeStopBytes(limits.TotalLedgerBytes)
	if load.QueuedBytes > limits.getSmallGrowthBytes() {
		stopBytes = limits.TotalLedgerBytes / 20 * 19 // This leaves half of the last tenth to the other clusters.
	}
	freeBytes := stopBytes - total.LedgerBytes - total.FreeSpaceBytes - total.WaitingBytes
	if load.LongQueueCount > 0 {
		// All gaps can fill at the same time.
		freeBytes = max(freeBytes-(total.QueuedBytes-load.QueuedBytes), freeBytes/total.LongQueueCount)
	}
	// The lowest budget stops the ledger, but lets a snapshot restate it.
	minBudget := max(load.LedgerBytes-1, 1)
	if load.QueuedBytes == 0 && growthBytes == 0 {
		minBudget = load.LedgerBytes + limits.getSmallGrowthBytes() // A full node still evaluates removals.
	}
	return max(cluster.RoundLedgerBudget(max(load.LedgerBytes+load.WaitingBytes+freeBytes, 1)), minBudget)
}

// getSmallGrowthBytes returns the growth up to which a cluster with at most a tenth of TotalLedgerBytes may use the last
// tenth. So a long gap, a large snapshot or a large ledger in one cluster does not refuse the others.
func (l Limits) getSmallGrowthBytes() int64 { return min(maxSmallGrowthBytes, l.TotalLedgerBytes/100) }

// isRestatement reports whether a snapshot is about as large as a ledger that is within the limits.
func (l Limits) isRestatement(snapshotBytes int64, load, total Load) bool {
	return snapshotBytes <= cluster.EstimateRestatement(load.LedgerBytes) && load.LedgerBytes <= l.LedgerBytes && total.LedgerBytes <= l.TotalLedgerBytes
}

func (l Limits) checkSnapshot(epoch string, snapshotBytes int64) error {
	switch {
	case snapshotBytes > l.LedgerBytes:
		return fmt.Errorf("%w: the snapshot of cluster %s could need %s, above %s", ErrTooLarge, epoch, formatBytes(snapshotBytes), l.describeLedgerLimit())
	case snapshotBytes > l.TotalLedgerBytes/10*9:
		return fmt.Errorf("%w: the snapshot of cluster %s could need %s, nearly all of %s", ErrTooLarge, epoch, formatBytes(snapshotBytes), l.describeTotalLimit())
	case l.HasOwnRules && snapshotBytes > l.TotalLedgerBytes/2:
		return fmt.Errorf("%w: the snapshot of cluster %s could need %s, and as much again if it breaks own rules, above %s",
			ErrTooLarge, epoch, formatBytes(snapshotBytes), l.describeTotalLimit())
	}
	return nil
}

func (l Limits) describeLedgerLimit() string {
	return fmt.Sprintf("the limit of %s for one ledger (limits.ledger_bytes)", formatBytes(l.LedgerBytes))
}

func (l Limits) describeTotalLimit() string {
	return fmt.Sprintf("the limit of %s for all ledgers (half of --memory-limit)", formatBytes(l.TotalLedgerBytes))
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(count)) }
