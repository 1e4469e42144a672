package tenant

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// The sizes of the slots of one record in this stage and the next.
const podSlotBytes, entrySlotBytes = 10, 36

// Worker serves one shard, or all of them. It keeps nothing of a ledger between batches.
type Worker struct {
	// Charges receives the messages for the counter owners.
	Charges  batch.Outbox[batch.Charge]
	Reporter report.Reporter

	state          *State
	directory      *router.Directory
	counterUpdater counter.Updater
	// shard and shardIndex are those of the current operation's tenant.
	shard      *shard
	shardIndex uint32

	// These are buffers.
	packer     amount.Packer
	diff       entryDiff
	claimView  claimView
	prefetcher store.Prefetcher
	groups     batch.Groups
}

// Attach prepares the worker for a batch with workerCount counter owners.
func (w *Worker) Attach(state *State, workerCount int) {
	w.state = state
	w.directory = state.records.directory
	w.Reporter.Context = state.context
	w.counterUpdater.Reporter = &w.Reporter
	w.counterUpdater.Source = quotas{state}
	if w.Charges == nil {
		// Each send writes a queue's length. This capacity fills whole cache lines, which no other worker shares.
		w.Charges = make(batch.Outbox[batch.Charge], 16)
	}
	store.Resize(&w.Charges, workerCount)
}

// Detach drops the references to the ledger, and returns by how much the worker has changed its size.
func (w *Worker) Detach() (byteDelta int64) {
	invariants.Assert(!w.counterUpdater.HasChanges(), "a tenant ledger ends a batch inside an action")
	byteDelta = w.counterUpdater.ByteDelta
	w.counterUpdater.ByteDelta = 0
	w.counterUpdater.Source, w.counterUpdater.ChecksUnits = nil, false
	w.Reporter.Context = nil
	w.state = nil
	w.directory = nil
	w.shard = nil
	w.claimView = claimView{}
	return byteDelta
}

func (w *Worker) selectTenant(index uint32) {
	w.shardIndex = w.state.records.getShard(index)
	w.shard = &w.state.records.shards[w.shardIndex]
}

// ApplyOperations applies the worker's share of a segment.
func (w *Worker) ApplyOperations(operations []batch.Operation, segment *batch.Segment) {
	w.counterUpdater.ChecksUnits = w.directory.MayMixUnits()
	for index := range operations {
		if index%batch.WindowSize == 0 {
			w.prefetchOperations(operations[index:min(len(operations), index+batch.WindowSize)])
		}
		current := &operations[index]
		if current.ActionIndex != w.Reporter.ActionIndex {
			w.finishAction()
			w.Reporter.StartAction(current.ActionIndex)
		}
		w.applyOperation(current, segment.EntryPools)
	}
	if w.Reporter.ActionIndex != segment.OpenAction {
		w.finishAction()
	}
}

func (w *Worker) applyOperation(current *batch.Operation, entryPools []uint32) {
	w.selectTenant(current.Tenant)
	w.counterUpdater.Flags = current.Flags & batch.Compound
	if (current.Kind == batch.Unbind || current.Kind == batch.Release) && w.counterUpdater.Flags == 0 {
		w.counterUpdater.Flags = batch.RemovalOnly
	}
	switch current.Kind {
	case batch.Bind:
		w.bindPod(current)
	case batch.Unbind:
		w.removePod(current, current.Object)
	case batch.Allocate:
		entries := current.Body.(*action.Allocate).Devices
		w.allocateClaim(current, entries, entryPools[current.Target:][:len(entries)])
	case batch.Release:
		w.releaseClaim(current)
	case batch.FinishClaim:
		w.evaluateClaim(current)
	case batch.PutQuota:
		w.putQuota(current.Tenant, current.Body.(*action.PutQuota))
	case batch.AdoptPod:
		w.adoptPod(current)
	case batch.AdoptClaim:
		w.adoptClaim(current)
	default:
		panic("a tenant ledger got a message for a counter owner")
	}
}

func (w *Worker) finishAction() {
	if w.counterUpdater.HasChanges() {
		w.counterUpdater.EvaluateChanges()
		w.counterUpdater.FinalizeChanges()
	}
}

func (w *Worker) isTransaction(source *batch.Operation) bool {
	return source.Flags.Has(batch.Compound) && w.Reporter.Purpose == batch.Actions
}

// sendCharge tags a charge with the position of its source and sends it to the owner of its target.
func (w *Worker) sendCharge(source *batch.Operation, message batch.Charge) {
	message.Position = source.Position
	message.Flags |= w.counterUpdater.Flags
	w.Charges.Send(message.Target, message)
}

func (w *Worker) putQuota(index uint32, body *action.PutQuota) {
	target, heap := &w.state.tenants[index], w.Reporter.Heap
	var units action.Units
	var byteCount int64
	if len(body.Limits) > 0 {
		units = body.Units
		byteCount = router.CountDefinitionBytes(body)
	}
	target.quota.limits.Set(heap, string(w.packer.Pack(body.Limits)))
	target.quota.units.Set(heap, units)
	w.counterUpdater.ByteDelta += byteCount - target.quota.byteCount
	target.quota.byteCount = byteCount
	w.counterUpdater.PublishLimits(getQuotaScope(index), &target.counters, body.Limits)
}

func (w *Worker) bindPod(source *batch.Operation) {
	w.counterUpdater.Flags |= source.Flags & batch.Unchanged
	if source.Target != 0 {
		w.removePod(source, store.Handle(source.Target))
		if former := w.directory.GetPod(store.Handle(source.Target)); former.GetTenant() != router.NoTenant {
			w.counterUpdater.Replaced = former.GetRequests()
		}
	}
	w.counterUpdater.Flags |= source.Flags & batch.Existing
	replaced := w.counterUpdater.Replaced
	pod := w.addPod(source.Object)
	if index := pod.GetTenant(); source.Flags.Has(batch.Unchanged) && index != router.NoTenant {
		w.NoteConversion(index, replaced, pod.GetRequests())
	}
	w.sendPod(source, batch.Bind, source.Flags&(batch.Admitted|batch.Restated), source.Object, pod)
}

// NoteConversion is counter.Updater.NoteConversion for the quota of the tenant at index.
func (w *Worker) NoteConversion(index uint32, before, after amount.Packed) {
	w.counterUpdater.NoteConversion(getQuotaScope(index), &w.state.tenants[index].counters, before, after)
}

// ResetPodCharges is counter.Updater.ResetPodCharges.
func (w *Worker) ResetPodCharges() { w.counterUpdater.ResetPodCharges() }

// ComparePod is counter.Updater.CompareCharges for the quota of a pod.
func (w *Worker) ComparePod(compared router.PodComparison) {
	if pod, index := compared.Pod, compared.Pod.GetTenant(); index != router.NoTenant {
		holder := counter.NewHolder(pod.GetOrigin(), *pod.GetTenantSlot())
		w.counterUpdater.CompareCharges(getQuotaScope(index), holder, compared.QuotaRequests, compared.Requests, compared.IsExisting)
	}
}

func (w *Worker) sendPod(source *batch.Operation, kind batch.Kind, flags batch.Flags, handle store.Handle, pod router.PodRecord) {
	w.sendCharge(source, batch.Charge{Kind: kind, Flags: flags, Target: pod.GetNode(), Record: batch.RecordRef{Handle: handle}})
}

// addPod charges the quota of a pod's tenant.
func (w *Worker) addPod(handle store.Handle) router.PodRecord {
	pod := w.directory.GetPod(handle)
	w.counterUpdater.ByteDelta += podSlotBytes
	if index := pod.GetTenant(); index != router.NoTenant {
		target := &w.state.tenants[index]
		added := counter.NewHolder(pod.GetOrigin(), target.pods.Add(w.Reporter.Heap, handle))
		*pod.GetTenantSlot() = added.Slot
		w.counterUpdater.AddCharges(getQuotaScope(index), &target.counters, 0, pod.GetRequests(), added)
		w.state.updateUnitCache(index, pod, true)
	}
	return pod
}

func (w *Worker) removePod(source *batch.Operation, handle store.Handle) {
	pod := w.directory.GetPod(handle)
	w.counterUpdater.ByteDelta -= podSlotBytes
	if index := pod.GetTenant(); index != router.NoTenant {
		target := &w.state.tenants[index]
		removed := counter.NewHolder(pod.GetOrigin(), *pod.GetTenantSlot())
		w.counterUpdater.RemoveCharges(getQuotaScope(index), &target.counters, 0, pod.GetRequests(), removed)
		w.state.updateUnitCache(index, pod, false)
		target.pods.Remove(w.Reporter.Heap, removed.Slot)
	}
	w.sendPod(source, batch.Unbind, 0, handle, pod)
}

// adoptPod charges a pod that had no tenant to its new one.
func (w *Worker) adoptPod(source *batch.Operation) {
	w.removePod(source, store.Handle(source.Target))
	// The pod has not grown, so its new tenant's quota is not evaluated for it.
	w.counterUpdater.Flags |= batch.Existing
	pod := w.addPod(source.Object)
	w.counterUpdater.Flags &^= batch.Existing
	w.sendPod(source, batch.Bind, batch.Restated|batch.Unchanged, source.Object, pod)
}
