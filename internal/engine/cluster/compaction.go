package cluster

import (
	"bytes"
	"fmt"
)

// The records of a ledger never move, so those that stay after a peak keep all its pages. Loading the ledger's encoding
// packs them, and changes no result, as after a restart.

// ledgerSize is the size of a ledger's contents, and that of its heap with the free space.
type ledgerSize struct{ countedBytes, heapBytes int64 }

func (c *Cluster) measureLedger() ledgerSize {
	return ledgerSize{c.countLedgerBytes(), c.MeasureLedgerHeap()}
}

// MeasureLedgerHeap returns the memory that the ledger has outside the Go heap, with its free space. It differs between nodes.
func (c *Cluster) MeasureLedgerHeap() int64 {
	if c.ledger == nil {
		return 0
	}
	return c.ledger.MeasureHeap()
}

// estimatePackedBytes returns the heap that countedBytes would take after a compaction, if s is the size after the last one.
func (s ledgerSize) estimatePackedBytes(countedBytes int64) int64 {
	overheadBytes := float64(max(s.heapBytes-s.countedBytes, 0))
	if countedBytes < s.countedBytes {
		overheadBytes *= float64(countedBytes) / float64(s.countedBytes)
	}
	return countedBytes + int64(overheadBytes)
}

// CompactLedger returns the free space of the ledger if that is about half of its heap, or a third if isMemoryLow is set. The
// time follows the size of what is left, and so that of the removals since the last compaction.
// After an error the cluster must be loaded again.
func (c *Cluster) CompactLedger(isMemoryLow bool) error {
	if !c.hasCurrentLedger() {
		return nil
	}
	size := c.measureLedger()
	packedBytes := c.compacted.estimatePackedBytes(size.countedBytes)
	maxFreeBytes := packedBytes + 1<<20
	if isMemoryLow {
		maxFreeBytes = packedBytes/2 + 64<<10
	}
	// A view would keep the former heap beside the new one.
	if size.heapBytes-packedBytes <= maxFreeBytes || c.ledger.HasViews() {
		return nil
	}
	var encoded bytes.Buffer
	_, err := c.ledger.Freeze().WriteTo(&encoded)
	if err == nil {
		c.Close()
		err = c.loadLedger(&encoded)
	}
	if err != nil {
		return fmt.Errorf("compact the ledger of cluster %s: %w", c.LedgerEpoch, err)
	}
	return nil
}
