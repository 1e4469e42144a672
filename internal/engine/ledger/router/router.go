// Package router is the first stage of a ledger. It resolves names and decides which tenant an object belongs to, so it
// holds the namespaces, the policies, the pods, the index of live claims and the claims that pods list. It evaluates the rules
// that need only those, and sends everything else to the later stages.
package router

import (
	"fmt"

	"golang.org/x/sys/cpu"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/exposure"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/trackers"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Shards is what the router needs of the later stages.
type Shards interface {
	// Wait returns when they have applied what was sent to them.
	Wait()
	// Flush applies the queued messages. The action at openAction continues afterwards.
	Flush(openAction uint32)
	// StartFlush is Flush, but may return before they are applied.
	StartFlush(openAction uint32)
	// HasQuota reports whether a tenant that an earlier batch has named has limits, before the queued messages.
	HasQuota(tenant uint32, limits action.Amounts) bool
	// ListEntries returns the entries of a live claim as they were stated. Its messages must have been applied, and no shard may run.
	ListEntries(claim store.Handle) []action.Entry
	// ListPoolClaims returns the claim of each entry of a pool. It must follow Flush.
	ListPoolClaims(pool uint32) []store.Handle
	// ListNodePods returns the pods of a node. It must follow Flush.
	ListNodePods(node uint32) []store.Handle
	// GetPoolNode returns the node of a pool, which aliases the heap. It must follow Flush.
	GetPoolNode(pool uint32) string
	// MatchEntries is tenant.Records.MatchEntries, with the requirements of ListEntries.
	MatchEntries(claim store.Handle, entries []action.Entry, packer *amount.Packer) bool
	// ListChargedEntries is ListEntries with the present names and units of their counters. It must follow Flush.
	ListChargedEntries(claim store.Handle) []action.Entry
	// ListHoldMatchers returns, in the order of ListEntries, functions that report whether a new entry on the same device
	// would take the same kind of hold, with no higher charge. It must follow Flush.
	ListHoldMatchers(claim store.Handle) []func(isExclusive bool) bool
	// PinDevices keeps the devices held that claim holds and entries name, until unpin. By then entries must hold them.
	// Both calls must follow Flush.
	PinDevices(claim store.Handle, entries []action.Entry) (unpin func())
	// ListConvertedPods returns the changes of unit that body makes to a node and, if there are any, its pods. It must follow Flush.
	ListConvertedPods(node uint32, body *action.PutNode) (amount.UnitChanges, []store.Handle)
	// MergeNodeUnits returns the units that a node has after body. It must follow Flush.
	MergeNodeUnits(node uint32, body *action.PutNode) action.Units
	// NoteConversion is counter.Updater.NoteConversion for a quota. It must follow Flush.
	NoteConversion(tenant uint32, before, after amount.Packed)
	// ComparePods replaces what the current action counts as having charged to nodes and quotas. It must follow Flush.
	ComparePods(pods []PodComparison)
}

// Workspace holds the buffers of one batch. It keeps nothing of a ledger between batches.
type Workspace struct {
	// Segment receives the messages for the later stages.
	Segment  batch.Segment
	Reporter report.Reporter
	resolver resolver
	// window holds the changes that have been queued and not routed.
	window     [batch.WindowSize]lookup
	windowSize int
	// actionEnd is the index of the first action whose changes are not routed.
	actionEnd int
	// occupancyCount is the most conditions that the batch's dedications of nodes and pools can begin in the counter owners.
	occupancyCount int
	// The current action has touched these.
	namespaceChanges []namespaceChange
	touchedPolicies  []uint32
	touchedListings  []store.Handle
	// claimChanges is keyed by encoded identifier.
	claimChanges map[string]*claimChange
	// These are filled only by a transaction. movedPods holds the pods that it has put on their node.
	movedPods       map[store.Handle]struct{}
	addedObjects    map[objectRef]struct{}
	allocatedClaims []store.Handle
	podChanges      podChangeLog
	// postponedChanges holds, by claim, the last change whose removals postponeRemovals has left out.
	postponedChanges map[string]action.Body
	// allocations belongs to the transaction whose changes are being queued.
	allocations Allocations
	// adoptingTenants holds the tenants that the current action has given an adoptable namespace.
	adoptingTenants map[string]struct{}
	// These are buffers of single functions.
	listedClaims         []store.Handle
	prefetchedNamespaces []uint32
	prefetchedListings   []store.Handle
	packer               amount.Packer
	podValue             []byte
	textBuffer           textBuffer
	writer               records.Writer
	views                views
}

// views are reused, so that evaluating a subject does not allocate.
type views struct {
	listing       listingView
	namespace     namespaceView
	policy        policyView
	releasedClaim releasedClaimView
}

// Router is the state of the stage.
type Router struct {
	// The padding keeps what the shards read out of the cache lines that the router writes for each action.
	directory Directory
	_         cpu.CacheLinePad
	listings  store.Arena[listing]
	policies  store.Slab[policy]
	exposure  *exposure.Index
	// policyVisitor is visitPolicy, bound once so that a round does not allocate.
	policyVisitor exposure.Visitor
	trackers      *trackers.Set
	// observer is nil unless the cluster has own rules.
	observer Observer
	// foreignObjects holds the live pods and claims that have been written on behalf of a tenant that did not own them.
	foreignObjects map[objectRef]rules.Mask
	// seizedOwners has, by the index of a namespace with a foreign write, the sorted owners that such writes have replaced.
	// A list is replaced, never modified.
	seizedOwners map[uint32][]string
	// releasedClaims holds the claims that were released or reduced while a pod listed them, and that one still lists.
	releasedClaims map[store.Handle]release
	// adminClaims holds the live claims without a tenant that have an admin entry.
	adminClaims map[store.Handle]struct{}
	orphans     orphanIndex
	// idleNamespaces and idleTenants list the rows that the batch may have left without a use.
	idleNamespaces, idleTenants []uint32
	// byteCount is the size of the names and definitions.
	byteCount int64

	context *batch.Context
	shards  Shards
	// work is nil between batches.
	work *Workspace
	// current is the change that is being routed, and nextOrdinal the ordinal of its action's next message.
	current     action.Body
	flags       batch.Flags
	nextOrdinal uint32
	stamp       batch.Stamp
}

// New returns an empty router.
func New(context *batch.Context, shards Shards) *Router {
	r := &Router{context: context, shards: shards, exposure: exposure.NewIndex(context.Heap, rules.MaxNamedTenants+1)}
	r.policyVisitor = r.visitPolicy
	r.trackers = trackers.New(context, trackerHost{r})
	r.directory.tenants.Ensure(context.Heap, "") // the first row is NoTenant
	r.directory.tenantNames = []string{NoTenant: ""}
	for kind := range r.directory.objects {
		r.directory.objects[kind].Heap = context.Heap
		r.directory.objects[kind].BeforeGrowth = shards.Wait
	}
	r.listings.Heap = context.Heap
	return r
}

// GetDirectory returns what the later stages may read.
func (r *Router) GetDirectory() *Directory { return &r.directory }

// Attach gives the router the workspace of a batch.
func (r *Router) Attach(work *Workspace) {
	r.work = work
	work.occupancyCount = 0
	work.Reporter.Context = r.context
	work.resolver.directory = &r.directory
}

// Detach drops the references between the router and its workspace.
func (r *Router) Detach() {
	r.work.Reporter.Context = nil
	r.work.resolver.directory = nil
	r.work.views = views{}
	r.work = nil
	r.current = nil
}

// RouteActions routes the whole actions Actions[first:end] of the batch, none of which is a snapshot.
// It returns the index after the last action that it has routed. That is below end if their results have filled the
// reporter, since one small action can change any number of conditions. The batch must then end there.
func (r *Router) RouteActions(first, end int) (routedEnd int) {
	r.work.actionEnd = end
	for index := first; index < r.work.actionEnd; index++ {
		next := r.context.Actions[index]
		store.PrefetchName(&r.work.resolver.prefetcher, next.Tenant)
		transaction, isTransaction := next.Body.(*action.Transaction)
		if !isTransaction {
			r.queueChange(next.Body, uint32(index), startsAction|endsAction)
			continue
		}
		r.queueChange(transaction, uint32(index), startsAction)
		for _, change := range transaction.Changes {
			r.work.allocations.AddChange(change)
		}
		var joiner action.PoolJoiner
		queue := func(change action.Body) { r.queueChange(change, uint32(index), 0) }
		for _, change := range transaction.Changes {
			joiner.Add(change, queue)
		}
		joiner.Flush(queue)
		r.queueChange(transaction, uint32(index), endsAction)
	}
	r.RouteQueued()
	return r.work.actionEnd
}

// StartAction starts the only action of the batch, a snapshot or transaction whose changes come one by one.
func (r *Router) StartAction() {
	r.work.actionEnd = 1
	r.queueChange(r.context.Actions[0].Body, 0, startsAction)
	r.RouteQueued()
}

// StartTransaction is StartAction for a transaction.
func (r *Router) StartTransaction(allocations Allocations) {
	r.work.allocations = allocations
	r.StartAction()
}

// QueueChange queues a change of that action. RouteQueued must precede any other call.
func (r *Router) QueueChange(change action.Body) { r.queueChange(change, 0, 0) }

// FinishAction ends that action.
func (r *Router) FinishAction() {
	r.queueChange(r.context.Actions[0].Body, 0, endsAction)
	r.RouteQueued()
}

func (r *Router) queueChange(body action.Body, actionIndex uint32, role role) {
	queued := &r.work.window[r.work.windowSize]
	queued.body = body
	queued.actionIndex = actionIndex
	queued.role = role
	if r.work.allocations.addedCount > 0 {
		queued.isAllocatedLater = r.work.allocations.takeChange(body)
		if role == endsAction {
			r.work.allocations = Allocations{}
		}
	}
	r.work.windowSize++
	if r.work.windowSize == len(r.work.window) {
		r.RouteQueued()
	}
}

// RouteQueued routes the queued changes.
func (r *Router) RouteQueued() {
	window := r.work.window[:r.work.windowSize]
	r.work.resolver.resolveWindow(window)
	r.prefetchReferences(&r.work.resolver.prefetcher, window)
	for index := range window {
		next := &window[index]
		if next.role&startsAction != 0 {
			if r.work.Reporter.IsFull() || r.work.occupancyCount >= maxBatchOccupancies {
				r.work.actionEnd = min(r.work.actionEnd, int(next.actionIndex))
			} else {
				r.startAction(next)
			}
		}
		if int(next.actionIndex) >= r.work.actionEnd {
			break
		}
		if next.isAllocatedLater || len(r.work.postponedChanges) > 0 {
			next.body = r.postponeRemovals(next)
		}
		if next.body != nil {
			r.applyChange(next)
		}
		if next.role&endsAction != 0 {
			r.finishAction()
		}
	}
	clear(window)
	r.work.windowSize = 0
}

func (r *Router) applyChange(change *lookup) {
	change.body = r.trackers.Apply(change.body, r.stamp)
	if change.body != nil {
		r.routeChange(change)
	}
}

func (r *Router) startAction(first *lookup) {
	r.work.Reporter.StartAction(first.actionIndex)
	r.stamp = r.work.Reporter.GetCurrentStamp()
	r.nextOrdinal = 0
	r.flags = 0
	if first.role&endsAction == 0 {
		r.flags = batch.Compound
	}
}

func (r *Router) isTransaction() bool {
	return r.flags.Has(batch.Compound) && r.context.Purpose == batch.Actions
}

func (r *Router) routeChange(hints *lookup) {
	r.current = hints.body
	if r.observer != nil {
		r.observer.ObserveChange(hints.body, r.flags.Has(batch.Compound))
	}
	switch body := hints.body.(type) {
	case *action.Bind:
		r.bindPod(body, hints)
	case *action.Unbind:
		r.unbindPod(hints.getObjectKey(Pod))
	case *action.Allocate:
		r.allocateClaim(body, hints)
	case *action.Release:
		r.releaseClaim(hints.getObjectKey(Claim))
	case *action.PutNamespace:
		r.putNamespace(body)
	case *action.DeleteNamespace:
		r.deleteNamespace(body.Name)
	case *action.PutPolicy:
		r.putPolicy(body)
	case *action.DeletePolicy:
		r.deletePolicy(body.Namespace, body.Name)
	case *action.PutQuota:
		r.putQuota(body)
	case *action.PutNode:
		r.countDedication(body.Tenant)
		r.putNode(body)
	case *action.DeleteNode:
		index := r.ensureNode(body.Name)
		r.setNodeUnits(index, nil, nil)
		r.sendInventory(batch.DeleteNode, index, nil)
	case *action.Reject:
		r.sendInventory(batch.Reject, r.ensureNode(body.Node), body)
	case *action.PutPool:
		r.countDedication(body.Tenant)
		r.sendInventory(batch.PutPool, r.ensurePool(body.Name), body)
		r.nextOrdinal += uint32(len(body.Devices))
	case *action.DeletePool:
		r.sendInventory(batch.DeletePool, r.ensurePool(body.Name), nil)
	case *action.Snapshot, *action.Transaction:
		// The body only marks the start or the end of its changes.
	case *action.PutCoverage:
		// The Ledger applies it before the batch.
	default:
		panic(fmt.Sprintf("the ledger cannot apply a %s", body.Kind()))
	}
}

// maxBatchOccupancies is the Workspace.occupancyCount from which a batch ends.
const maxBatchOccupancies = 1 << 19

func (r *Router) countDedication(tenant string) {
	if tenant != "" && r.context.Purpose == batch.Actions {
		r.work.occupancyCount += r.directory.tenants.Len() + r.directory.namespaces.Len()
	}
}

func (r *Router) takePosition() batch.Position {
	r.nextOrdinal++
	return batch.Position{ActionIndex: r.work.Reporter.ActionIndex, Ordinal: r.nextOrdinal - 1}
}

func (r *Router) sendInventory(kind batch.Kind, target uint32, body action.Body) {
	r.work.Segment.Charges.Send(target, batch.Charge{Position: r.takePosition(), Kind: kind, Flags: r.flags, Target: target, Body: body})
}

// sendOperation completes message and sends it to the ledger of its tenant.
func (r *Router) sendOperation(message batch.Operation) {
	message.Position = r.takePosition()
	message.Flags |= r.flags
	r.work.Segment.Operations.Send(message.Tenant, message)
}

func (r *Router) putQuota(body *action.PutQuota) {
	r.observeUnits(body.Units)
	index := r.ensureTenant(body.Tenant)
	target := r.directory.tenants.Get(index)
	target.hasQuota = len(body.Limits) > 0
	isRestated := r.context.Purpose == batch.Snapshot && target.quotaWrite.isForeign && r.shards.HasQuota(index, body.Limits)
	r.evaluateDefinitionWrite(&target.quotaWrite, r.getQuotaSubject(index), index, !isRestated)
	r.sendOperation(batch.Operation{Kind: batch.PutQuota, Tenant: index, Body: body})
	r.idleTenants = append(r.idleTenants, index)
}

// finishAction evaluates the rules on what the action touched, and then forgets what it left without a use.
func (r *Router) finishAction() {
	work := r.work
	if r.flags.Has(batch.Compound) {
		r.finishClaims()
		r.finishPodChanges()
	}
	if r.observer != nil {
		r.observer.FinishAction(&work.Reporter)
	}
	if len(work.claimChanges) > 0 {
		r.evaluateReleases()
	}
	if len(work.touchedListings) > 0 {
		r.evaluateListings()
	}
	if len(work.namespaceChanges) > 0 || len(work.touchedPolicies) > 0 {
		if r.context.Purpose == batch.Snapshot && r.context.Settings.Has(feature.SnapshotNamespaceRemoval) {
			// An unlisted namespace need not have existed together with any object that the snapshot adds.
			r.forgetEmptyNamespaces()
		}
		r.trackers.FinishAction(&work.Reporter) // before any other action forgets a namespace
		r.finishNamespaces()
	}
	r.trackers.FinishAction(&work.Reporter)
	store.Empty(&work.addedObjects)
	store.Empty(&work.movedPods)
}
