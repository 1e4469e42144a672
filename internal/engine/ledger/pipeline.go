package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sourcegraph/conc"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/owner"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/tenant"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// inlineChunkSize keeps the records of a chunk in the CPU cache from one stage to the next.
	inlineChunkSize = 256
	// parallelChunkSize amortizes the last segment, which the shards apply while the router is idle.
	// It also bounds the deleted records that are not reclaimed yet.
	parallelChunkSize = 65536
	// minSegmentSize is the number of actions that amortizes the cost of starting and joining the shards' goroutines.
	minSegmentSize = 512
)

// workspace holds the workers and the queues of one call. It keeps nothing of a ledger between batches, so all ledgers
// share a few, which stay in the CPU cache.
type workspace struct {
	// The router fills router.Segment while the shards read sent.
	router router.Workspace
	sent   batch.Segment
	// These have one element for each worker of the current batch. Their capacity keeps the unused ones.
	tenants []*tenant.Worker
	owners  []*owner.Worker
	// reporters has those of the router and of all workers.
	reporters []*report.Reporter
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// pipeline runs the stages. The router runs in the caller's goroutine, and may work on later changes while one segment
// is applied. Within a segment, all tenant ledgers finish before the first counter owner starts.
type pipeline struct {
	router  *router.Router
	tenants *tenant.State
	owners  *owner.State
	// shardByteCount is the size of what the workers account for.
	shardByteCount int64

	clusterName                   *string
	shardCount, parallelBatchSize int
	// work is nil between batches.
	work *workspace
	// segment runs the later stages of work.sent, during which isSegmentRunning is set.
	segment          conc.WaitGroup
	isSegmentRunning atomic.Bool
}

func (p *pipeline) isParallel(changeCount int) bool {
	return p.shardCount > 1 && changeCount >= p.parallelBatchSize
}

// attach prepares work for a batch of changeCount changes. In a large batch each shard has its own worker. In a small
// one the first worker of each stage serves all shards, which keeps its prefetch windows full.
func (p *pipeline) attach(work *workspace, changeCount int) {
	workerCount := 1
	if p.isParallel(changeCount) {
		workerCount = p.shardCount
	}
	p.work = work
	p.router.Attach(&work.router)
	for _, segment := range [...]*batch.Segment{&work.router.Segment, &work.sent} {
		store.Resize(&segment.Operations, workerCount)
		store.Resize(&segment.Charges, workerCount)
	}
	store.Resize(&work.tenants, workerCount)
	store.Resize(&work.owners, workerCount)
	work.reporters = append(work.reporters[:0], &work.router.Reporter)
	for index := range workerCount {
		if work.owners[index] == nil {
			work.tenants[index] = new(tenant.Worker)
			work.owners[index] = new(owner.Worker)
		}
		work.tenants[index].Attach(p.tenants, workerCount)
		work.owners[index].Attach(p.owners)
		work.reporters = append(work.reporters, &work.tenants[index].Reporter, &work.owners[index].Reporter)
	}
}

// detach drops the workspace's references to the ledger, so that the pool does not keep it alive.
func (p *pipeline) detach() {
	for index := range p.work.owners {
		p.shardByteCount += p.work.tenants[index].Detach() + p.work.owners[index].Detach()
	}
	p.router.Detach()
	p.work = nil
}

// routeActions routes the whole actions of the batch. If it has several workers, the shards take what the router has
// queued whenever they are idle. No state depends on where those segments end.
// It returns the number of routed actions, which is at least 1.
func (p *pipeline) routeActions(actionCount int) (routedCount int) {
	step := min(minSegmentSize, p.parallelBatchSize)
	defer p.Wait()
	for first := 0; first < actionCount; first += step {
		if first > 0 && len(p.work.owners) > 1 && !p.isSegmentRunning.Load() {
			p.StartFlush(batch.NoAction)
		}
		end := min(first+step, actionCount)
		if routedCount = p.router.RouteActions(first, end); routedCount < end {
			break
		}
	}
	return routedCount
}

// Wait implements router.Shards.
func (p *pipeline) Wait() { p.segment.Wait() }

// Flush implements router.Shards.
func (p *pipeline) Flush(openAction uint32) {
	runStage := (*pipeline).runStageInTurn
	if p.isSegmentParallel() {
		runStage = (*pipeline).runStage
	}
	p.sendSegment(openAction)
	p.applySegment(runStage)
}

// isSegmentParallel reports whether the queued messages amortize the shards' goroutines. Every release of a claim in use
// ends a segment, and on a busy host each goroutine can wait milliseconds for a core (journal/alert-evaluation.md).
func (p *pipeline) isSegmentParallel() bool {
	return len(p.work.owners) > 1 && p.work.router.Segment.CountMessages() >= min(minSegmentSize, p.parallelBatchSize)/2
}

// StartFlush implements router.Shards. It returns at once if the segment runs in parallel.
func (p *pipeline) StartFlush(openAction uint32) {
	if !p.isSegmentParallel() {
		p.Flush(openAction)
		return
	}
	p.sendSegment(openAction)
	p.isSegmentRunning.Store(true)
	p.segment.Go(func() {
		p.applySegment((*pipeline).runStage)
		p.isSegmentRunning.Store(false)
	})
}

// HasQuota implements router.Shards.
func (p *pipeline) HasQuota(tenant uint32, limits action.Amounts) bool {
	p.Wait()
	return slices.Equal(p.tenants.GetQuotaLimits(tenant), limits)
}

// ListEntries implements router.Shards.
func (p *pipeline) ListEntries(claim store.Handle) []action.Entry {
	var read rules.Object
	p.tenants.GetRecords().ReadEntries(claim, &read)
	for index, entry := range slices.Collect(p.tenants.GetRecords().IterateEntries(claim)) {
		read.Entries[index].Exclusive = entry.IsExclusive()
	}
	return read.Entries
}

// ListPoolClaims implements router.Shards.
func (p *pipeline) ListPoolClaims(pool uint32) []store.Handle { return p.owners.ListPoolClaims(pool) }

// GetPoolNode implements router.Shards.
func (p *pipeline) GetPoolNode(pool uint32) string { return p.owners.GetPoolNode(pool) }

// ListHoldMatchers implements router.Shards.
func (p *pipeline) ListHoldMatchers(claim store.Handle) (matchers []func(isExclusive bool) bool) {
	for entry := range p.tenants.GetRecords().IterateEntries(claim) {
		matchers = append(matchers, func(isExclusive bool) bool { return p.owners.MatchHold(entry, isExclusive) })
	}
	return matchers
}

// PinDevices implements router.Shards.
func (p *pipeline) PinDevices(claim store.Handle, entries []action.Entry) (unpin func()) {
	isNamed := map[[2]string]bool{}
	for _, entry := range entries {
		if !entry.Admin {
			isNamed[[2]string{entry.Pool, entry.Device}] = true
		}
	}
	var unpinFuncs []func()
	for entry := range p.tenants.GetRecords().IterateEntries(claim) {
		if isNamed[[2]string{p.router.GetDirectory().GetPoolName(entry.GetPool()), entry.GetDevice()}] {
			unpinFuncs = append(unpinFuncs, p.getOwnerWorker(entry.GetPool()).PinDevice(entry))
		}
	}
	return func() {
		for _, unpinDevice := range unpinFuncs {
			unpinDevice()
		}
	}
}

// getOwnerWorker returns the worker that serves the node or pool at index.
func (p *pipeline) getOwnerWorker(index uint32) *owner.Worker {
	return p.work.owners[batch.GetShard(index, len(p.work.owners))]
}

// MatchEntries implements router.Shards.
func (p *pipeline) MatchEntries(claim store.Handle, entries []action.Entry, packer *amount.Packer) bool {
	return p.tenants.GetRecords().MatchEntries(claim, entries, packer)
}

// ListChargedEntries implements router.Shards.
func (p *pipeline) ListChargedEntries(claim store.Handle) []action.Entry {
	entries := p.ListEntries(claim)
	for index, entry := range slices.Collect(p.tenants.GetRecords().IterateEntries(claim)) {
		entries[index].Amounts = p.owners.GetChargedAmounts(entry)
	}
	return entries
}

// ListNodePods implements router.Shards.
func (p *pipeline) ListNodePods(node uint32) []store.Handle { return p.owners.ListNodePods(node) }

// ListConvertedPods implements router.Shards.
func (p *pipeline) ListConvertedPods(node uint32, body *action.PutNode) (amount.UnitChanges, []store.Handle) {
	return p.owners.ListConvertedPods(node, body)
}

// MergeNodeUnits implements router.Shards.
func (p *pipeline) MergeNodeUnits(node uint32, body *action.PutNode) action.Units {
	return p.owners.MergeNodeUnits(node, body)
}

// NoteConversion implements router.Shards.
func (p *pipeline) NoteConversion(tenant uint32, before, after amount.Packed) {
	p.getTenantWorker(tenant).NoteConversion(tenant, before, after)
}

func (p *pipeline) getTenantWorker(index uint32) *tenant.Worker {
	return p.work.tenants[batch.GetShard(index, len(p.work.tenants))]
}

// ComparePods implements router.Shards.
func (p *pipeline) ComparePods(pods []router.PodComparison) {
	for index := range p.work.owners {
		p.work.tenants[index].ResetPodCharges()
		p.work.owners[index].ResetPodCharges()
	}
	for _, compared := range pods {
		p.getTenantWorker(compared.Pod.GetTenant()).ComparePod(compared)
		p.getOwnerWorker(compared.Pod.GetNode()).ComparePod(compared)
	}
}

// sendSegment passes the queued messages to the shards, and gives the router empty queues.
func (p *pipeline) sendSegment(openAction uint32) {
	p.Wait()
	p.growRows()
	p.work.router.Segment, p.work.sent = p.work.sent, p.work.router.Segment
	p.work.sent.OpenAction = openAction
}

func (p *pipeline) growRows() {
	tenantCount, nodeCount, poolCount := p.router.GetDirectory().CountSlots()
	p.tenants.Grow(tenantCount)
	p.owners.Grow(nodeCount, poolCount)
}

func (p *pipeline) applySegment(runStage func(*pipeline, func(*pipeline, int))) {
	runStage(p, (*pipeline).runTenantLedger)
	runStage(p, (*pipeline).runOwner)
	store.Truncate(&p.work.sent.EntryPools)
}

// runStage calls run for each worker of the batch, in parallel.
func (p *pipeline) runStage(run func(*pipeline, int)) {
	var group conc.WaitGroup
	defer group.Wait()
	for index := 1; index < len(p.work.owners); index++ {
		group.Go(func() { run(p, index) })
	}
	run(p, 0)
}

// runStageInTurn is runStage in the caller's goroutine.
func (p *pipeline) runStageInTurn(run func(*pipeline, int)) {
	for index := range p.work.owners {
		run(p, index)
	}
}

func (p *pipeline) runTenantLedger(index int) {
	p.runShardHook(index)
	sent := &p.work.sent
	p.work.tenants[index].ApplyOperations(sent.Operations[index], sent)
	sent.Operations.Reset(index)
}

func (p *pipeline) runOwner(index int) {
	worker, sent := p.work.owners[index], &p.work.sent
	worker.AddQueue(sent.Charges[index])
	for _, sender := range p.work.tenants {
		worker.AddQueue(sender.Charges[index])
	}
	worker.ApplyQueues(sent.OpenAction)
	sent.Charges.Reset(index)
	for _, sender := range p.work.tenants {
		store.Truncate(&sender.Charges[index]) // these have no bodies
	}
}

// reclaimRecords frees the removed pods, claims, entries and listings. It must follow Flush.
func (p *pipeline) reclaimRecords() {
	p.tenants.Reclaim()
	p.router.ReclaimObjects()
}

// reclaimNames frees the rows without a use, at the end of a batch.
func (p *pipeline) reclaimNames() {
	for _, worker := range p.work.owners {
		worker.ReclaimNames(p.router)
	}
	p.router.ReclaimNames(p.tenants.ForgetTenant)
}
