package ledger

import "github.com/sourcegraph/conc"

// journal/ledger-sharding.md has the measurements behind these sizes.
const (
	// maxInlineBatchSize keeps the records of a batch in the CPU cache from one stage to the next.
	maxInlineBatchSize = 256
	// maxParallelBatchSize bounds the records that are removed but not reclaimed yet.
	maxParallelBatchSize = 32768
	// maxSegmentSize amortizes the cost of starting and joining the workers' goroutines.
	maxSegmentSize = 1024
	// minSegmentCount keeps the last two steps of a batch, in which the router is idle, short.
	minSegmentCount = 6
	stageCount      = 3
)

// pipeline moves batches through the stages.
//
// While the stages overlap, each reads tables and arenas that an earlier one extends. That is safe except when a row
// or a page moves, so the earlier stage first waits for the later ones to finish their segments.
type pipeline struct {
	router        *router
	tenantLedgers []*tenantLedger
	owners        []*owner
	// inline has queues for one worker of each stage, which serves all shards. That keeps its prefetch windows full.
	inline *segment
	// segments have queues for one worker of each shard.
	segments                    [stageCount]*segment
	tenantWorkers, ownerWorkers conc.WaitGroup
}

func newPipeline(shared *state) *pipeline {
	p := &pipeline{inline: newSegment(1)}
	p.router = newRouter(shared, p.waitForWorkers)
	for kind := range shared.objects {
		shared.objects[kind].BeforeMove = p.waitForWorkers
	}
	for shard := range shared.records {
		shared.records[shard].pods.BeforeMove, shared.records[shard].entries.BeforeMove = p.ownerWorkers.Wait, p.ownerWorkers.Wait
		p.tenantLedgers = append(p.tenantLedgers, &tenantLedger{accountant: newAccountant(shared)})
		p.owners = append(p.owners, &owner{accountant: newAccountant(shared)})
	}
	for index := range p.segments {
		p.segments[index] = newSegment(len(shared.records))
	}
	return p
}

// runInline passes one segment, which route fills, through the stages on the calling goroutine.
func (p *pipeline) runInline(route func(index int)) {
	p.router.output = p.inline
	route(0)
	p.runTenantLedger(0, p.inline)
	p.runOwner(0, p.inline)
	p.inline.reset()
	for shard := range p.owners {
		p.reclaimRecords(shard)
	}
	p.owners[0].reclaimNames()
	p.router.reclaim()
}

// runParallel passes segmentCount segments through the stages. In each step the router fills one segment, while the
// tenant ledgers work on the one before it and the counter owners on the one before that.
func (p *pipeline) runParallel(segmentCount int, route func(index int)) {
	// No worker may outlive a panic.
	defer p.ownerWorkers.Wait()
	defer p.tenantWorkers.Wait()
	for step := range segmentCount + stageCount - 1 {
		for worker := 0; step >= 2 && worker < len(p.owners); worker++ {
			p.ownerWorkers.Go(func() { p.runOwner(worker, p.segments[(step-2)%stageCount]) })
		}
		for worker := 0; step >= 1 && step <= segmentCount && worker < len(p.owners); worker++ {
			p.tenantWorkers.Go(func() { p.runTenantLedger(worker, p.segments[(step-1)%stageCount]) })
		}
		if step < segmentCount {
			p.router.output = p.segments[step%stageCount]
			route(step)
		}
		if p.waitForWorkers(); step >= 2 {
			p.segments[(step-2)%stageCount].reset()
		}
	}
	for shard, worker := range p.owners {
		p.tenantWorkers.Go(func() { p.reclaimRecords(shard) })
		worker.reclaimNames()
	}
	p.router.reclaim()
}

func (p *pipeline) waitForWorkers() {
	p.tenantWorkers.Wait()
	p.ownerWorkers.Wait()
}

func (p *pipeline) runTenantLedger(worker int, input *segment) {
	p.tenantLedgers[worker].charges = input.charges[worker]
	p.tenantLedgers[worker].applyOperations(input.operations[worker], input.entryPools)
}

func (p *pipeline) runOwner(worker int, input *segment) {
	p.owners[worker].addQueue(input.inventory[worker])
	for _, charges := range input.charges {
		p.owners[worker].addQueue(charges[worker])
	}
	p.owners[worker].applyQueues()
}

// reclaimRecords frees what the batch removed, once no counter owner reads it any more.
func (p *pipeline) reclaimRecords(shard int) {
	p.router.records[shard].pods.Reclaim()
	p.router.records[shard].entries.Reclaim()
}
