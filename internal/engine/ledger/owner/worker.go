package owner

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/invariants"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/amount"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
)

// Worker serves one shard, or all of them. It keeps nothing of a ledger between batches.
type Worker struct {
	Reporter report.Reporter

	// counters has the state.
	counters
	counterUpdater counter.Updater
	// queues holds the non-empty queues of the segment, each in version order.
	queues [][]batch.Charge

	// deferredEntries holds the entries that a snapshot adds. They wait until it has removed all dropped ones.
	deferredEntries []batch.RecordRef
	// removedPod is the record of the last batch.Unbind. That of a restated pod directly precedes its batch.Bind.
	removedPod store.Handle
	// removedUncheckedNames is what shard.uncheckedPods had for removedPod.
	removedUncheckedNames []string
	// resizedRecord is that of the last batch.StartResize.
	resizedRecord batch.RecordRef
	// The current action has touched these. touchedEntries may repeat a slot, and have one that is free by now.
	touchedDevices, touchedEntries []member
	resizedEntries                 []member
	touchedDrifts                  []driftRef
	nodeChanges                    map[uint32]nodeChange
	rejections                     []rejection
	occupancyChanges
	// emptiedNodes and emptiedPools list the rows that the current action may have left ready to forget.
	emptiedNodes, emptiedPools []uint32
	// idleNodes and idlePools list the rows that the batch may have left without a use.
	idleNodes, idlePools []uint32

	// These are buffers.
	packer            amount.Packer
	writer            records.Writer
	listedDevices     []uint32
	deviceView        deviceView
	entryView         entryView
	window            []batch.Charge
	prefetcher        store.Prefetcher
	groups            batch.Groups
	prefetchedDevices []prefetchedDevice
}

// member locates a device or an entry of a pool.
type member struct{ pool, index uint32 }

// Attach prepares the worker for a batch.
func (w *Worker) Attach(state *State) {
	w.counters = counters{state, w}
	w.Reporter.Context = state.context
	w.counterUpdater.Reporter = &w.Reporter
	w.counterUpdater.Source = &w.counters
}

// Detach drops the references to the ledger, and returns by how much the worker has changed its size.
func (w *Worker) Detach() (byteDelta int64) {
	invariants.Assert(!w.counterUpdater.HasChanges() && len(w.touchedDevices) == 0, "a counter owner ends a batch inside an action")
	byteDelta = w.counterUpdater.ByteDelta
	w.counterUpdater.ByteDelta = 0
	w.counters = counters{}
	w.Reporter.Context = nil
	w.deviceView = deviceView{}
	w.entryView = entryView{}
	return byteDelta
}

// AddQueue adds the charges of one sender to those that ApplyQueues applies.
func (w *Worker) AddQueue(queue []batch.Charge) {
	if len(queue) > 0 {
		w.queues = append(w.queues, queue)
	}
}

// ApplyQueues applies the charges of all queues in version order. The action at openAction continues afterwards.
func (w *Worker) ApplyQueues(openAction uint32) {
	for len(w.queues) > 0 {
		window := w.takeWindow()
		w.prefetchCharges(window)
		for index := range window {
			current := &window[index]
			if current.ActionIndex != w.Reporter.ActionIndex {
				w.finishAction()
				w.Reporter.StartAction(current.ActionIndex)
			}
			w.applyCharge(current)
		}
		clear(window)
	}
	if w.Reporter.ActionIndex != openAction {
		w.finishAction()
	}
}

// takeWindow merges the queues until it has batch.WindowSize charges. Charges with one position have one sender.
func (w *Worker) takeWindow() []batch.Charge {
	w.window = w.window[:0]
	for len(w.window) < batch.WindowSize && len(w.queues) > 0 {
		next := 0
		for index := 1; index < len(w.queues); index++ {
			if w.queues[index][0].GetSortKey() < w.queues[next][0].GetSortKey() {
				next = index
			}
		}
		w.window = append(w.window, w.queues[next][0])
		w.queues[next] = w.queues[next][1:]
		if len(w.queues[next]) == 0 {
			w.queues = slices.Delete(w.queues, next, next+1)
		}
	}
	return w.window
}

func (w *Worker) applyCharge(current *batch.Charge) {
	w.counterUpdater.Flags = current.Flags
	switch current.Kind {
	case batch.Bind:
		if current.Flags.Has(batch.Restated) {
			w.counterUpdater.Replaced = w.directory.GetPod(w.removedPod).GetRequests()
		}
		w.addPod(current.Record, current.Flags)
	case batch.Unbind:
		w.removedPod = current.Record.Handle
		w.removePod(current.Record)
	case batch.Allocate:
		if w.context.Purpose == batch.Snapshot {
			w.deferredEntries = append(w.deferredEntries, current.Record)
		} else {
			w.addEntry(current.Record)
		}
	case batch.Release:
		w.removeEntry(current.Record)
	case batch.StartResize:
		w.resizedRecord = current.Record
	case batch.FinishResize:
		w.resizeEntry(w.resizedRecord, current.Record)
	case batch.AdoptClaim:
		w.replaceEntry(current.Record)
	case batch.PutNode:
		body := current.Body.(*action.PutNode)
		w.evaluateWrite(getNodeScope(current.Target), action.KindPutNode, body.Tenant)
		w.putNode(current.Target, body)
	case batch.DeleteNode:
		w.evaluateWrite(getNodeScope(current.Target), action.KindDeleteNode, w.nodes[current.Target].tenant.String())
		w.deleteNode(current.Target)
	case batch.Reject:
		w.rejections = append(w.rejections, rejection{current.Target, action.CloneBody(current.Body.(*action.Reject))})
		w.emptiedNodes = append(w.emptiedNodes, current.Target)
	case batch.PutPool:
		body := current.Body.(*action.PutPool)
		w.evaluateWrite(getPoolScope(current.Target), action.KindPutPool, body.Tenant)
		w.putPool(current.Target, body, current.Ordinal)
	case batch.DeletePool:
		if !current.Flags.Has(batch.Deferred) {
			w.evaluateWrite(getPoolScope(current.Target), action.KindDeletePool, w.pools[current.Target].tenant.String())
		}
		w.deletePool(current.Target)
	default:
		panic("a counter owner got a message for a tenant ledger")
	}
}

// finishAction evaluates the rules on what the action touched, and then forgets what it left without a use.
func (w *Worker) finishAction() {
	if len(w.deferredEntries) > 0 {
		w.counterUpdater.Flags = batch.Compound
		for _, record := range w.deferredEntries {
			w.addEntry(record)
		}
		store.Truncate(&w.deferredEntries)
	}
	if len(w.rejections) > 0 {
		w.evaluateRejections()
	}
	if w.hasOccupancyChanges() {
		w.evaluateOccupancies()
	}
	if len(w.touchedDevices) > 0 {
		w.evaluateEntries()
		w.evaluateDevices()
		w.evaluateDrifts()
	}
	if w.counterUpdater.HasChanges() {
		w.counterUpdater.EvaluateChanges()
		w.counterUpdater.FinalizeChanges()
	}
	store.Truncate(&w.resizedEntries)
	if len(w.touchedDevices) > 0 {
		w.finalizeDevices()
	}
	if len(w.emptiedPools)+len(w.emptiedNodes) > 0 {
		w.forgetPools()
		w.forgetNodes()
	}
	store.Empty(&w.nodeChanges)
}

// ReclaimNames frees the indexes of the nodes and pools that are neither known nor named. No worker may run.
func (w *Worker) ReclaimNames(names *router.Router) {
	for _, index := range w.idleNodes {
		if idle := &w.nodes[index]; !idle.isKnown && idle.pods.Len() == 0 {
			idle.counters.Free(w.context.Heap)
			idle.pods.Free(w.context.Heap)
			names.RemoveNode(index)
		}
	}
	for _, index := range w.idlePools {
		if idle := &w.pools[index]; !idle.isKnown && idle.entries.Len() == 0 {
			idle.counters.Free(w.context.Heap)
			idle.devices.Free(w.context.Heap)
			idle.entries.Free(w.context.Heap)
			*idle = pool{}
			names.RemovePool(index)
		}
	}
	store.Truncate(&w.idleNodes)
	store.Truncate(&w.idlePools)
}
