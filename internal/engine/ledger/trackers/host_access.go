package trackers

import (
	"cmp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/records"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var workloadChecks = rules.SelectChecks[rules.WorkloadView]()

// hostAccessTracker evaluates host-access and dedicated-host-access.
type hostAccessTracker struct {
	*context
	inventory *inventoryTracker

	// pods has every live pod with host access, also those without a tenant, which can get one.
	pods                        records.Table
	podsByNamespace, podsByNode records.Multimap
	// podsByWorkload has the pods with a tenant, keyed by workload.getKey.
	podsByWorkload records.Multimap
	// ownPodCounts counts the pods with isOnOwnNode, keyed by node and tenant. The empty tenant has the node's total.
	ownPodCounts records.Counts
	masks        conditionMasks

	// podChanges has the record that each touched pod had before the current action, or 0.
	podChanges records.Changes[string, handle]
	// workloadChanges has, for each kind of node, the last pod there that the action gave more access, or 0.
	workloadChanges records.Changes[workload, [nodeKindCount]handle]
	// placements has the tenants whose pods the action has put on a node of ownPodCounts.
	placements records.Changes[tenantPlacement, struct{}]
	// returnedNodes has the nodes that the action has stated again under a pod with isOnOwnNode.
	returnedNodes records.Changes[string, struct{}]
	// hasOwnerChange reports that it has changed the owner of a namespace.
	hasOwnerChange bool
}

type tenantPlacement struct{ node, tenant string }

// hostPod is a record of hostAccessTracker.pods.
type hostPod struct {
	id, namespace, name, workload, node string
	// tenant is the present owner of namespace, and dedication is the tenant that node was last dedicated to.
	tenant, dedication string
	// access is sorted and has no duplicate.
	access []string
	stamp  batch.Stamp
}

// workload is the subject of the rules: a workload of a namespace, or a pod that has none.
type workload struct{ namespace, name, pod string }

const nodeKindCount = rules.OwnNode + 1

func (w workload) getKey(kind rules.NodeKind) string {
	return new(records.Writer).WriteStrings(w.namespace, w.name, w.pod).WriteInteger(int64(kind)).String()
}

func (p *hostPod) getWorkload() workload {
	if p.workload == "" {
		return workload{namespace: p.namespace, pod: p.id}
	}
	return workload{namespace: p.namespace, name: p.workload}
}

func (p *hostPod) getNodeKind() rules.NodeKind {
	if p.dedication == p.tenant {
		return rules.OwnNode
	}
	return rules.SharedNode
}

func (p *hostPod) isOnOwnNode() bool { return p.tenant != "" && p.getNodeKind() == rules.OwnNode }

// hasMoreAccess reports whether p has a kind of access, a node or a tenant that it had not before, or no longer has its
// node to itself.
func (p *hostPod) hasMoreAccess(before *hostPod) bool {
	return p.tenant != before.tenant || p.node != before.node ||
		p.getNodeKind() == rules.SharedNode && before.getNodeKind() == rules.OwnNode ||
		slices.ContainsFunc(p.access, func(kind string) bool {
			_, found := slices.BinarySearch(before.access, kind)
			return !found
		})
}

func (t *hostAccessTracker) encodePod(p *hostPod) string {
	return t.value.Reset().WriteStrings(p.namespace, p.name, p.workload, p.node, p.tenant, p.dedication).WriteList(p.access).WriteInteger(p.stamp).String()
}

func decodeHostPod(id, value string) (hostPod, error) {
	r := records.NewReader(value)
	decoded := hostPod{id, r.ReadString(), r.ReadString(), r.ReadString(), r.ReadString(), r.ReadString(), r.ReadString(), r.ReadList(), r.ReadStamp()}
	return decoded, r.Finish()
}

// getPod returns a record. The zero handle gives a pod that is in no condition.
func (t *hostAccessTracker) getPod(record handle) hostPod {
	if record == 0 {
		return hostPod{}
	}
	return requireDecoded(decodeHostPod(t.pods.GetKey(record), t.pods.GetValue(record)))
}

func (t *hostAccessTracker) ListTables() []records.StoredTable {
	return []records.StoredTable{{Table: &t.pods, Restore: func(key, value string) error {
		_, err := decodeHostPod(key, value)
		if err == nil {
			t.indexPod(t.pods.Add(key, value))
		}
		return err
	}}}
}

func (t *hostAccessTracker) ListContainers() []records.Container {
	return []records.Container{&t.pods, &t.podsByNamespace, &t.podsByNode, &t.podsByWorkload, &t.ownPodCounts, &t.masks}
}

func (t *hostAccessTracker) touchWorkload(member *hostPod) *[nodeKindCount]handle {
	return t.workloadChanges.Touch(member.getWorkload(), [nodeKindCount]handle{})
}

func (t *hostAccessTracker) countOwnPods(node, tenant string) int64 {
	return t.ownPodCounts.Count(t.key.Reset().WriteStrings(node, tenant).String())
}

func (t *hostAccessTracker) updateOwnPodCounts(pod *hostPod, delta int64) {
	if pod.isOnOwnNode() {
		t.ownPodCounts.Add(t.key.Reset().WriteStrings(pod.node, pod.tenant).String(), delta)
		t.ownPodCounts.Add(t.key.Reset().WriteStrings(pod.node, "").String(), delta)
	}
}

func (t *hostAccessTracker) indexPod(record handle) {
	added := t.getPod(record)
	t.podsByNamespace.Add(added.namespace, record)
	t.podsByNode.Add(added.node, record)
	t.updateOwnPodCounts(&added, 1)
	if added.tenant != "" {
		t.touchWorkload(&added)
		t.podsByWorkload.Add(added.getWorkload().getKey(added.getNodeKind()), record)
	}
}

func (t *hostAccessTracker) unindexPod(record handle) {
	removed := t.getPod(record)
	t.podChanges.Touch(removed.id, record)
	t.podsByNamespace.Remove(removed.namespace, record)
	t.podsByNode.Remove(removed.node, record)
	t.updateOwnPodCounts(&removed, -1)
	if removed.tenant != "" {
		t.touchWorkload(&removed)
		t.podsByWorkload.Remove(removed.getWorkload().getKey(removed.getNodeKind()), record)
	}
}

// rewritePod replaces a record if changed differs from it, and returns the pod's record.
func (t *hostAccessTracker) rewritePod(record handle, changed *hostPod) handle {
	if value := t.encodePod(changed); value != t.pods.GetValue(record) {
		t.unindexPod(record)
		record = t.pods.Rewrite(record, value)
		t.indexPod(record)
	}
	return record
}

func (t *hostAccessTracker) putPod(body *action.Bind) {
	if len(body.HostAccess) == 0 {
		t.removePod(body.Pod)
		return
	}
	record := t.pods.Find(body.Pod)
	pod := t.getPod(record)
	if record == 0 {
		namespace, name, isLive := t.host.FindPod(body.Pod)
		if !isLive {
			namespace, name = body.Namespace, body.Name
		}
		pod = hostPod{id: body.Pod, namespace: namespace, name: name, tenant: t.host.GetOwner(namespace), stamp: t.stamp}
	}
	if pod.node != body.Node {
		pod.dedication, _ = t.inventory.getDedication(body.Node)
	}
	pod.node = body.Node
	pod.workload = body.Workload
	pod.access = slices.Compact(slices.Sorted(slices.Values(body.HostAccess)))
	if record != 0 {
		t.pods.Mark(t.rewritePod(record, &pod))
		return
	}
	record = t.pods.Add(pod.id, t.encodePod(&pod))
	t.podChanges.Touch(t.pods.GetKey(record), 0)
	t.indexPod(record)
}

func (t *hostAccessTracker) removePod(id string) {
	if record := t.pods.Find(id); record != 0 {
		t.unindexPod(record)
		t.pods.Remove(record)
	}
}

// dedicateNode must precede the put_node of the inventory tracker.
func (t *hostAccessTracker) dedicateNode(name, tenant string) {
	former, isLive := t.inventory.getDedication(name)
	if isLive && former == tenant {
		return
	}
	for record := range t.podsByNode.All(name) {
		pod := t.getPod(record)
		// A deleted node can return before it is dedicated again. The pods that it finds are those of its predecessor.
		if !isLive && pod.isOnOwnNode() {
			t.returnedNodes.Touch(strings.Clone(name), struct{}{})
			continue
		}
		pod.dedication = tenant
		t.rewritePod(record, &pod)
	}
}

// recordPlacement must precede the routing of body.
func (t *hostAccessTracker) recordPlacement(body *action.Bind) {
	if t.ownPodCounts.Len() == 0 || t.countOwnPods(body.Node, "") == 0 || t.host.IsPodOnNode(body.Pod, body.Node) {
		return
	}
	namespace, _, isLive := t.host.FindPod(body.Pod)
	if !isLive {
		namespace = body.Namespace
	}
	if tenant := t.host.GetOwner(namespace); tenant != "" {
		t.placements.Touch(tenantPlacement{strings.Clone(body.Node), strings.Clone(tenant)}, struct{}{})
	}
}

// endExemptions gives the dedication of a live node to the pods there that dedicateNode has exempted, unless they belong
// to placed.tenant.
func (t *hostAccessTracker) endExemptions(placed tenantPlacement) {
	dedication, isLive := t.inventory.getDedication(placed.node)
	exemptCount := t.countOwnPods(placed.node, "") - t.countOwnPods(placed.node, placed.tenant)
	if dedication != "" && dedication != placed.tenant {
		exemptCount -= t.countOwnPods(placed.node, dedication)
	}
	if !isLive || exemptCount == 0 {
		return
	}
	for record := range t.podsByNode.All(placed.node) {
		if pod := t.getPod(record); pod.isOnOwnNode() && pod.tenant != placed.tenant {
			pod.dedication = dedication
			t.rewritePod(record, &pod)
		}
	}
}

func (t *hostAccessTracker) changeOwner(namespace string) {
	t.hasOwnerChange = t.ownPodCounts.Len() > 0
	for record := range t.podsByNamespace.All(namespace) {
		pod := t.getPod(record)
		pod.tenant = t.host.GetOwner(namespace)
		t.rewritePod(record, &pod)
	}
}

func (t *hostAccessTracker) TouchAll() {
	for _, id := range t.pods.ListKeys() {
		pod := t.getPod(t.pods.Find(id))
		t.touchWorkload(&pod)
	}
}

func (t *hostAccessTracker) FinishAction(reporter *report.Reporter) {
	for placed := range t.placements.All() {
		t.endExemptions(placed)
	}
	t.placements.Reset()
	revealedPods := t.endSharedExemptions(reporter)
	var widenedNodes map[string][]string
	for id, beforeRecord := range t.podChanges.All() {
		record := t.pods.Find(id)
		before, after := t.getPod(beforeRecord), t.getPod(record)
		if after.tenant != "" && after.hasMoreAccess(&before) && !t.adoptions.Has(after.namespace) && !revealedPods[id] {
			t.touchWorkload(&after)[after.getNodeKind()] = record
			key := after.getWorkload().getKey(after.getNodeKind())
			store.Put(&widenedNodes, key, append(widenedNodes[key], strings.Clone(after.node)))
		}
	}
	for touched, widenedPods := range t.workloadChanges.All() {
		view := &workloadView{t, touched, widenedPods, widenedNodes}
		evaluateSubject[rules.WorkloadView](reporter, workloadChecks, view, &t.masks, touched.getKey(rules.SharedNode))
	}
	t.podChanges.Reset()
	t.workloadChanges.Reset()
}

func (t *hostAccessTracker) answer(query *report.Query) bool {
	view := &workloadView{tracker: t, workload: workload{namespace: query.Subject.Namespace, name: query.Subject.Workload}}
	if query.Subject.Pod != "" {
		pod := t.getPod(t.pods.Find(query.Subject.Pod))
		view.workload = pod.getWorkload()
	}
	return report.Answer[rules.WorkloadView](query, workloadChecks, view)
}

// workloadView implements rules.WorkloadView.
type workloadView struct {
	tracker *hostAccessTracker
	workload
	widenedPods [nodeKindCount]handle
	// widenedNodes has, by workload.getKey, the nodes of the pods to which the current action gave access.
	widenedNodes map[string][]string
}

func (v *workloadView) GetSubject() api.Subject {
	return cloneSubject(api.Subject{Tenant: v.tracker.host.GetOwner(v.namespace), Namespace: v.namespace, Workload: v.name, Pod: v.pod})
}

func (v *workloadView) AppendTenants(tenants []string) []string { return tenants }

func (v *workloadView) AppendNodes(nodes []string, rule *rules.Rule) []string {
	key := v.getKey(rules.SharedNode)
	if rule.Name == api.RuleDedicatedHostAccess {
		key = v.getKey(rules.OwnNode)
	}
	if widened := v.widenedNodes[key]; widened != nil {
		return append(nodes, widened...)
	}
	for record := range v.tracker.podsByWorkload.All(key) {
		nodes = append(nodes, strings.Clone(v.tracker.getPod(record).node))
	}
	return nodes
}

func (v *workloadView) CountPods(kind rules.NodeKind) int {
	return v.tracker.podsByWorkload.Count(v.getKey(kind))
}

func (v *workloadView) IsWidened(kind rules.NodeKind) bool { return v.widenedPods[kind] != 0 }

func (v *workloadView) DescribePods(kind rules.NodeKind, evidence *api.Evidence) (example api.Holder, access []string) {
	exampleRecord := v.widenedPods[kind]
	evidence.HolderCount = v.CountPods(kind)
	for record := range v.tracker.podsByWorkload.All(v.getKey(kind)) {
		exampleRecord = cmp.Or(exampleRecord, record)
		evidence.Holders = append(evidence.Holders, v.describePod(v.tracker.getPod(record)))
		if len(evidence.Holders) == rules.MaxHolders {
			break
		}
	}
	pod := v.tracker.getPod(exampleRecord)
	evidence.Node = strings.Clone(pod.node)
	for _, name := range pod.access {
		access = append(access, strings.Clone(name))
	}
	return v.describePod(pod), access
}

func (v *workloadView) describePod(pod hostPod) api.Holder {
	return api.Holder{
		Pod: strings.Clone(pod.id), Namespace: strings.Clone(pod.namespace), Name: strings.Clone(pod.name),
		Tenant: strings.Clone(pod.tenant), Version: v.tracker.GetVersion(pod.stamp),
	}
}
