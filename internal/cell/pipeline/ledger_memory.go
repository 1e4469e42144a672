package pipeline

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

// ledgerMemory is what the ledgers take, or are about to, besides their sizes in ingest.Load.
type ledgerMemory struct {
	// heapBytes is the sum of their heaps.
	heapBytes int64
	// growthBytes is reserved for the configurations of running tasks. waiting has the runners whose next step does not fit.
	growthBytes int64
	waiting     []*runner
	// exempt is the last runner that has gone on although the ledgers were full, or nil.
	exempt *runner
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

// hasRoomForGrowth reports whether the ledgers stay below the size at which they stop, if the next step of r applies its
// configuration. One that the log replaces by fewer rules takes its memory only briefly, and may use three quarters of the node's.
func (r *runner) hasRoomForGrowth() bool {
	p := r.pipeline
	limitBytes := ingest.ComputeStopBytes(p.options.TotalLedgerBytes)
	if r.hasFewerRulesInLog() {
		limitBytes = p.options.MemoryLimitBytes / 4 * 3
	}
	return p.load.LedgerBytes+p.memory.growthBytes+r.summary.growthBytes <= limitBytes
}

func (r *runner) hasFewerRulesInLog() bool {
	return r.dispatcher.state.getConfigure().CountOwnRules() < r.summary.ownRuleCount
}

// hasRoomForFindings reports whether a task of r that is not small may start. Admission reserves nothing for the findings of own
// rules, and the budgets of batches that were admitted together each have all the free memory. So such tasks wait while the
// ledgers are a quarter above their limit. Once the rules are removed, one cluster at a time evaluates its input up to that entry.
func (r *runner) hasRoomForFindings() bool {
	p := r.pipeline
	if r.summary.ownRuleCount == 0 || p.options.TotalLedgerBytes == 0 || p.load.LedgerBytes <= p.options.TotalLedgerBytes/4*5 {
		return true
	}
	if exempt := p.memory.exempt; r.approachesRuleRemoval() && (exempt == nil || !exempt.approachesRuleRemoval()) {
		p.memory.exempt = r
	}
	return p.memory.exempt == r && r.approachesRuleRemoval()
}

// approachesRuleRemoval reports whether the runner's log has a configuration with fewer own rules, towards which it can proceed.
func (r *runner) approachesRuleRemoval() bool {
	return r.machine != nil && r.summary.growthBytes == 0 && r.hasFewerRulesInLog()
}

// admitGrowth reports whether the ledgers have room for the next task of r. Otherwise r is scheduled again at the next tick.
// Other nodes may take its steps meanwhile, since waiting changes no result.
func (r *runner) admitGrowth(isSmall bool) bool {
	p := r.pipeline
	if growthBytes := r.summary.growthBytes; growthBytes > 0 && r.hasRoomForGrowth() || growthBytes == 0 && (isSmall || r.hasRoomForFindings()) {
		return true
	}
	if !r.awaitsGrowth {
		r.awaitsGrowth, p.memory.waiting = true, append(p.memory.waiting, r)
		r.updateLoad()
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

// ListClustersAwaitingMemory returns the sorted names of the clusters for whose findings of own rules there is no room in the node's memory.
func (p *Pipeline) ListClustersAwaitingMemory() (names []string) {
	for _, r := range p.memory.waiting {
		names = append(names, r.name)
	}
	slices.Sort(names)
	return names
}
