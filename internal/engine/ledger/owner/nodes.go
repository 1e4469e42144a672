package owner

import (
	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/counter"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var rejectionChecks = rules.SelectChecks[rules.RejectionView]()

// nodeChange is what rules.CounterView.IsAdmitted and IsReplaced report of a node.
type nodeChange struct{ isAdmitted, isReplaced bool }

type rejection struct {
	node uint32
	body *action.Reject
}

func (w *Worker) addPod(ref batch.RecordRef, flags batch.Flags) {
	pod := w.directory.GetPod(ref.Handle)
	index := pod.GetNode()
	target, scope := &w.nodes[index], getNodeScope(index)
	slot := target.pods.Add(w.context.Heap, ref.Handle)
	*pod.GetOwnerSlot() = slot
	w.counterUpdater.AddCharges(scope, &target.counters, 0, pod.GetRequests(), counter.NewHolder(pod.GetOrigin(), slot))
	if !target.isKnown || len(w.removedUncheckedNames) > 0 {
		w.markUncheckedRequests(ref.Handle, flags, target.isKnown)
	}
	if !target.isKnown && target.pods.Len() == 1 {
		w.updateUnknownNode(index)
	}
	if flags.Has(batch.Admitted) {
		store.Put(&w.nodeChanges, index, nodeChange{isAdmitted: true, isReplaced: w.nodeChanges[index].isReplaced})
	}
	if !target.tenant.IsEmpty() {
		w.countMember(scope, slot, 1)
	}
	if !flags.Has(batch.Restated) {
		w.notePlacement(scope, slot, ref)
	}
}

func (w *Worker) removePod(ref batch.RecordRef) {
	pod := w.directory.GetPod(ref.Handle)
	index, slot := pod.GetNode(), *pod.GetOwnerSlot()
	target, scope := &w.nodes[index], getNodeScope(index)
	w.counterUpdater.RemoveCharges(scope, &target.counters, 0, pod.GetRequests(), counter.NewHolder(pod.GetOrigin(), slot))
	if !target.tenant.IsEmpty() {
		w.countMember(scope, slot, -1)
	}
	w.removedUncheckedNames = nil
	if target.hasUnpublishedLimits() {
		w.removedUncheckedNames = w.takeUncheckedNames(ref.Handle)
	}
	target.pods.Remove(w.context.Heap, slot)
	if target.pods.Len() == 0 {
		w.emptiedNodes = append(w.emptiedNodes, index)
		if !target.isKnown {
			w.updateUnknownNode(index)
		}
	}
}

// ListNodePods returns the pods of a node. Every message must have been applied.
func (s *State) ListNodePods(index uint32) (pods []store.Handle) {
	for _, pod := range s.nodes[index].pods.All() {
		pods = append(pods, pod)
	}
	return pods
}

// ResetPodCharges is counter.Updater.ResetPodCharges.
func (w *Worker) ResetPodCharges() { w.counterUpdater.ResetPodCharges() }

// ComparePod is counter.Updater.CompareCharges for the node of a pod.
func (w *Worker) ComparePod(compared router.PodComparison) {
	pod := compared.Pod
	holder := counter.NewHolder(pod.GetOrigin(), *pod.GetOwnerSlot())
	w.counterUpdater.CompareCharges(getNodeScope(pod.GetNode()), holder, compared.NodeRequests, compared.Requests, compared.IsExisting)
}

// packRetained returns a string that is valid until the next call.
func (w *Worker) packRetained(resourceNames []string) string {
	if len(resourceNames) == 0 {
		return ""
	}
	return w.writer.Reset().WriteList(resourceNames).String()
}

func (w *Worker) isSameNode(target *node, body *action.PutNode) bool {
	stored := &target.definition
	return target.tenant.String() == body.Tenant && stored.uid.String() == body.UID && stored.capacity.get() == w.packer.Pack(body.Capacity) &&
		stored.labels.Equal(body.Labels) && stored.units.Equal(body.Units) && stored.retained.String() == w.packRetained(body.Retained)
}

// getBody returns the newest put_node of a known node. Its strings alias the heap.
func (n *node) getBody(name string) *action.PutNode {
	stored := &n.definition
	retained := records.NewReader(stored.retained.String())
	return &action.PutNode{
		Name: name, Tenant: n.tenant.String(), UID: stored.uid.String(), Capacity: stored.capacity.get().Unpack(),
		Labels: stored.labels.Unpack(), Units: stored.units.Unpack(), Retained: retained.ReadList(),
	}
}

func (w *Worker) putNode(index uint32, body *action.PutNode) {
	target, scope := &w.nodes[index], getNodeScope(index)
	target.isDeleted = false
	// The trackers have put every retained resource into Capacity, and a stored definition may not have it in both.
	unpublishedNames, hadUnpublishedLimits := body.Retained, target.hasUnpublishedLimits()
	if units := w.MergeNodeUnits(index, body); len(unpublishedNames) > 0 || len(units) > len(body.Units) {
		body = new(*body)
		body.Retained, body.Units = nil, units
	}
	if !hadUnpublishedLimits && w.isSameNode(target, body) {
		return
	}
	// A pod that the same snapshot adds is no pod of a predecessor, so a node without pods replaces none.
	if body.UID != "" && target.definition.uid.String() != body.UID && target.pods.Len() > 0 {
		store.Put(&w.nodeChanges, index, nodeChange{isAdmitted: w.nodeChanges[index].isAdmitted, isReplaced: true})
		w.recordReplacement(target)
	}
	// Any limit can change: that of an unlisted resource when the node becomes known, and any by a new label.
	w.counterUpdater.TouchLimits(scope, &target.counters)
	if changes := w.findNodeUnitChanges(index, body); len(changes) > 0 {
		w.counterUpdater.ConvertCounters(scope, &target.counters, changes) // the router converts the pods next
	}
	target.isKnown, target.awaitsLimits = true, false
	w.keepWithdrawnLimits(target, body)
	w.setNodeDefinition(&target.definition, body, router.CountDefinitionBytes(body))
	w.counterUpdater.PublishLimits(scope, &target.counters, body.Capacity)
	w.setDedication(scope, &target.tenant, body.Tenant)
	if hadUnpublishedLimits {
		w.updateUnknownNode(index)
		w.recheckRequests(index, unpublishedNames)
	}
}

// hasUnpublishedLimits reports whether the node can have elements of shard.uncheckedPods.
func (n *node) hasUnpublishedLimits() bool { return !n.isKnown || n.awaitsLimits }

func (w *Worker) setNodeDefinition(stored *nodeDefinition, body *action.PutNode, byteCount int64) {
	heap := w.context.Heap
	stored.uid.Set(heap, body.UID)
	stored.capacity.Set(heap, string(w.packer.Pack(body.Capacity)))
	stored.retained.Set(heap, w.packRetained(body.Retained))
	stored.labels.Set(heap, body.Labels)
	stored.units.Set(heap, body.Units)
	w.counterUpdater.ByteDelta += byteCount - stored.byteCount
	stored.byteCount = byteCount
}

func (w *Worker) deleteNode(index uint32) {
	target := &w.nodes[index]
	target.isDeleted = target.isKnown
	w.emptiedNodes = append(w.emptiedNodes, index)
}

// forgetNodes forgets the deleted nodes that no live pod names.
func (w *Worker) forgetNodes() {
	for _, index := range w.emptiedNodes {
		target := &w.nodes[index]
		if target.isDeleted && target.pods.Len() == 0 {
			w.counterUpdater.ForgetCounters(getNodeScope(index), &target.counters)
			w.removeForeignWrite(getNodeScope(index))
			w.setNodeDefinition(&target.definition, &action.PutNode{}, 0)
			w.setWithdrawnLimits(&target.definition, "")
			w.setDedication(getNodeScope(index), &target.tenant, "")
			target.isKnown = false
			target.isDeleted = false
			target.lastStaleStamp = 0
		}
		if !target.isKnown {
			w.idleNodes = append(w.idleNodes, index)
		}
	}
	store.Truncate(&w.emptiedNodes)
}

// evaluateRejections must precede Updater.FinalizeChanges.
func (w *Worker) evaluateRejections() {
	for _, rejected := range w.rejections {
		var mask rules.Mask
		report.Evaluate[rules.RejectionView](&w.Reporter, rejectionChecks, &rejectionView{w, rejected}, &mask)
		report.Remove[rules.RejectionView](&w.Reporter, rejectionChecks, &rejectionView{w, rejected}, mask)
	}
	clear(w.rejections)
	store.Truncate(&w.rejections)
}

// rejectionView implements rules.RejectionView.
type rejectionView struct {
	worker *Worker
	rejection
}

func (v *rejectionView) GetSubject() api.Subject {
	return api.Subject{Node: v.body.Node, Counter: v.body.Resource}
}

func (v *rejectionView) findCounter() rules.CounterView {
	return counter.FindView(v.worker.context, &v.worker.counters, getNodeScope(v.node), v.body.Resource)
}

func (v *rejectionView) AppendTenants(tenants []string) []string {
	if view := v.findCounter(); view != nil {
		return view.AppendTenants(tenants)
	}
	return tenants
}

func (v *rejectionView) GetPod() api.Holder {
	return api.Holder{Pod: v.body.Pod, Namespace: v.body.Namespace, Name: v.body.Name}
}

func (v *rejectionView) WasWithinLimit() bool {
	return !v.worker.counterUpdater.WasOverLimit(getNodeScope(v.node), &v.worker.nodes[v.node].counters, v.body.Resource)
}

func (v *rejectionView) DescribeUsage(evidence *api.Evidence) {
	// A counter without a limit has no usage that evidence could state.
	if view := v.findCounter(); view != nil && v.worker.nodes[v.node].isKnown {
		view.DescribeUsage(evidence)
	}
}
