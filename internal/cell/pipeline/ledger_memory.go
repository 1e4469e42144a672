package pipeline

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

// ledgerMemory is what the ledgers take, or are about to, besides their sizes in ingest.Load.
type ledgerMemory struct {
	// heapBytes is the sum of their heaps.
	heapBytes int64
	// growthBytes is reserved for the configurations of running tasks. waiting has the runners whose next one does not fit.
	growthBytes int64
	waiting     []*runner
}

// measureFreeSpace returns the free space in the ledgers that the node has to count. The rest of its memory has room for a
// quarter of their size, and a thirty-second of the limit.
func (p *Pipeline) measureFreeSpace() int64 {
	return max(p.memory.heapBytes-p.load.LedgerBytes/4*5-p.options.MemoryLimitBytes/32, 0)
}

// isMemoryLow reports whether the heaps of the ledgers have half of what admission allows them.
func (p *Pipeline) isMemoryLow() bool {
	return p.options.TotalLedgerBytes > 0 && p.memory.heapBytes > p.options.TotalLedgerBytes/2
}

// hasRoomForGrowth reports whether the ledgers stay below the size at which they stop, if one grows by growthBytes.
func (p *Pipeline) hasRoomForGrowth(growthBytes int64) bool {
	return p.load.LedgerBytes+p.memory.growthBytes+growthBytes <= ingest.ComputeStopBytes(p.options.TotalLedgerBytes)
}

// admitGrowth reports whether the next step of r may apply its configuration. Otherwise r is scheduled again at the next tick.
// Other nodes may take the step meanwhile, since waiting changes no result.
func (r *runner) admitGrowth() bool {
	p := r.pipeline
	if r.summary.growthBytes == 0 || p.hasRoomForGrowth(r.summary.growthBytes) {
		return true
	}
	if !r.awaitsGrowth {
		r.awaitsGrowth, p.memory.waiting = true, append(p.memory.waiting, r)
	}
	return false
}

func (p *Pipeline) scheduleGrowingRunners() {
	waiting := p.memory.waiting
	p.memory.waiting = nil
	for _, r := range waiting {
		r.awaitsGrowth = false
		r.schedule()
	}
}

// ListClustersAwaitingMemory returns the sorted names of the clusters whose next configuration does not fit in the node's memory.
func (p *Pipeline) ListClustersAwaitingMemory() (names []string) {
	for _, r := range p.memory.waiting {
		names = append(names, r.name)
	}
	slices.Sort(names)
	return names
}
