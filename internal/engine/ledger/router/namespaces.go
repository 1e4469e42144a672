package router

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/batch"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/exposure"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var namespaceChecks = rules.SelectChecks[rules.NamespaceView]()

// namespace is a namespace that is known, or that a live object or a policy names.
// The fields before changeIndex are those that a write of a pod or claim uses.
type namespace struct {
	// tenantName caches the name of tenant, so that a write does not read the tenant's row.
	tenantName   offheap.Text
	tenant       uint32
	objectCounts [objectKindCount]int32
	// openCount and closedCount are the numbers of its pods with batch.IngressOpen and batch.IngressClosed.
	openCount, closedCount int32
	// allPodsCount is the number of its all_pods policies.
	allPodsCount int32
	isAdoptable  bool
	isDeleted    bool
	// isReported is set once an action leaves pods without a stated ingress unprotected, until one leaves an all_pods
	// policy, changes the owner or forgets the namespace. isExcused reports that the settings kept it from an alert.
	isReported, isExcused bool
	// changeIndex is the index in Workspace.namespaceChanges plus 1, or 0 if the current action has not touched it.
	changeIndex uint32
	mask        rules.Mask
	write       writeMark
	definition  namespaceDefinition
	// definitionBytes is countNamespaceBytes of the definition.
	definitionBytes int64
	// member is nil unless the namespace had an owner at the end of the last action.
	member *exposure.Member
	// policies maps names to indexes in Router.policies.
	policies store.Table[uint32]
	// formerOwners counts, by tenant, the live objects whose frozen tenant is not the current owner.
	formerOwners offheap.PinnedMap[uint32, int32]
}

// namespaceChange is what the current action has done to one namespace.
type namespaceChange struct {
	index uint32
	// definitionBefore has no references of its own.
	definitionBefore                     namespaceDefinition
	openCountBefore, unstatedCountBefore int
	// addedCount is the number of its objects that a transaction added.
	addedCount int32
	// hadObjects reports that it had objects when its owner changed.
	hadObjects, isAdopted bool
}

func (n *namespace) countObjects() int32 { return n.objectCounts[Pod] + n.objectCounts[Claim] }

func (n *namespace) countUnprotectedPods() (openCount, unstatedCount int) {
	if n.tenant == NoTenant || n.allPodsCount > 0 {
		return 0, 0
	}
	return int(n.openCount), int(n.objectCounts[Pod] - n.openCount - n.closedCount)
}

// startChange returns the change of the namespace, which is at index, before an action has done anything to it.
func (n *namespace) startChange(index uint32) namespaceChange {
	openCount, unstatedCount := n.countUnprotectedPods()
	return namespaceChange{index: index, definitionBefore: n.definition, openCountBefore: openCount, unstatedCountBefore: unstatedCount}
}

// isTransferred reports whether the current action has changed the owner of a namespace, so that nothing which was
// reported for the former owner counts.
func (r *Router) isTransferred(target *namespace) bool {
	return target.changeIndex != 0 && r.work.namespaceChanges[target.changeIndex-1].definitionBefore.getOwner() != target.tenantName.String() &&
		r.context.Settings.Has(feature.NamespaceTransfers)
}

// touchNamespace must precede a change that a rule on namespaces can see.
func (r *Router) touchNamespace(index uint32) *namespaceChange {
	touched, changes := r.directory.namespaces.Get(index), &r.work.namespaceChanges
	if touched.changeIndex == 0 {
		*changes = append(*changes, touched.startChange(index))
		touched.changeIndex = uint32(len(*changes))
	}
	return &(*changes)[touched.changeIndex-1]
}

// countObject adds delta, 1 or -1, to the counts of the object's namespace.
func (r *Router) countObject(kind ObjectKind, counted *object, traits batch.PodTraits, delta int32) {
	parent := r.directory.namespaces.Get(counted.namespace)
	// Rules see only whether a count is 0, apart from those that countIngress covers.
	if parent.objectCounts[kind]+min(delta, 0) == 0 || counted.tenant != parent.tenant {
		r.touchNamespace(counted.namespace)
	}
	if kind == Pod {
		r.countIngress(counted, traits, delta)
	}
	parent.objectCounts[kind] += delta
	if counted.tenant != parent.tenant {
		r.countFormerOwner(parent, counted.tenant, delta)
	}
}

func (r *Router) countIngress(pod *object, traits batch.PodTraits, delta int32) {
	parent := r.directory.namespaces.Get(pod.namespace)
	if parent.allPodsCount == 0 && parent.tenant != NoTenant {
		r.touchNamespace(pod.namespace)
	}
	if traits&batch.IngressOpen != 0 {
		parent.openCount += delta
	} else if traits&batch.IngressClosed != 0 {
		parent.closedCount += delta
	}
}

func (r *Router) putNamespace(body *action.PutNamespace) {
	index := r.ensureNamespace(body.Name)
	target := r.directory.namespaces.Get(index)
	isChanged := target.isDeleted || !target.definition.isEqual(body)
	target.isDeleted = false
	name := r.directory.GetNamespaceName(index)
	if target.definition.isKnown {
		r.evaluateDefinitionWrite(&target.write, api.Subject{Namespace: name}, target.tenant, isChanged)
	}
	if target.definition.isEqual(body) {
		return
	}
	r.touchNamespace(index)
	wasAdoptable := target.isAdoptable
	r.setNamespaceDefinition(target, body)
	if owner := r.ensureTenant(target.definition.getOwner()); owner != target.tenant {
		if target.write.isForeign && r.context.Settings.Has(feature.SeizedNamespaces) {
			r.addSeizedOwner(index, r.directory.GetTenantName(target.tenant))
		}
		r.changeOwner(index, owner)
		r.trackers.ChangeOwner(name, wasAdoptable)
		if wasAdoptable {
			r.adoptNamespace(index)
		}
	}
}

// setNamespaceDefinition makes the namespace unknown if body is nil.
func (r *Router) setNamespaceDefinition(target *namespace, body *action.PutNamespace) {
	target.definition.set(r.context.Heap, body)
	target.isAdoptable = body != nil && body.Adoptable && !body.System && body.Tenant == ""
	r.byteCount -= target.definitionBytes
	target.definitionBytes = 0
	if body != nil {
		target.definitionBytes = countNamespaceBytes(body)
	}
	r.byteCount += target.definitionBytes
}

func (r *Router) changeOwner(index, owner uint32) {
	target := r.directory.namespaces.Get(index)
	if ownedCount := target.countObjects(); ownedCount > 0 {
		r.touchNamespace(index).hadObjects = true
		for _, count := range target.formerOwners.GetMap() {
			ownedCount -= count
		}
		r.countFormerOwner(target, target.tenant, ownedCount)
		r.countFormerOwner(target, owner, -target.formerOwners.GetMap()[owner])
	}
	r.setOwner(target, owner)
	for _, policyIndex := range target.policies.All() {
		r.touchPolicy(*policyIndex)
	}
}

func (r *Router) setOwner(target *namespace, owner uint32) {
	r.countTenantUse(target.tenant, -1)
	r.countTenantUse(owner, 1)
	target.tenant = owner
	target.tenantName.Release(r.context.Heap)
	target.tenantName = r.directory.tenants.GetText(owner).Retain()
}

func (r *Router) countTenantUse(index uint32, delta int) {
	r.directory.tenants.Get(index).namespaceCount += delta
	if delta < 0 {
		r.idleTenants = append(r.idleTenants, index)
	}
}

func (r *Router) countFormerOwner(target *namespace, tenantIndex uint32, delta int32) {
	before := target.formerOwners.GetMap()[tenantIndex]
	if before == 0 {
		r.countTenantUse(tenantIndex, 1)
	}
	if before+delta != 0 {
		target.formerOwners.Put(r.context.Heap, tenantIndex, before+delta)
		return
	}
	target.formerOwners.Delete(r.context.Heap, tenantIndex)
	r.countTenantUse(tenantIndex, -1)
}

func (r *Router) deleteNamespace(name string) {
	index, found := r.directory.namespaces.Find(name)
	if !found || !r.directory.namespaces.Get(index).definition.isKnown {
		return
	}
	target := r.directory.namespaces.Get(index)
	r.evaluateDefinitionWrite(&target.write, api.Subject{Namespace: r.directory.GetNamespaceName(index)}, target.tenant, !target.isDeleted)
	r.touchNamespace(index)
	target.isDeleted = true
}

// finishNamespaces evaluates the touched namespaces and policies. Then it forgets the deleted namespaces that no live
// object names, which can only end conditions of other policies.
func (r *Router) finishNamespaces() {
	changes := r.work.namespaceChanges
	for index := range changes {
		if changed := r.directory.namespaces.Get(changes[index].index); changed.definition != changes[index].definitionBefore {
			r.indexNamespace(changes[index].index)
		}
	}
	r.evaluatePolicies()
	store.Empty(&r.work.adoptingTenants)
	for index := range changes {
		if changed := r.directory.namespaces.Get(changes[index].index); changed.isReported && r.isTransferred(changed) {
			changed.isReported = false
		}
		r.evaluateNamespace(&changes[index])
		r.work.views.namespace.updateReported()
	}
	if r.forgetEmptyNamespaces() {
		r.evaluatePolicies()
	}
	r.resetNamespaceChanges()
}

// forgetEmptyNamespaces forgets the touched namespaces that are deleted and that no live object names.
func (r *Router) forgetEmptyNamespaces() (hasForgotten bool) {
	for index := range r.work.namespaceChanges {
		change := &r.work.namespaceChanges[index]
		if changed := r.directory.namespaces.Get(change.index); changed.isDeleted && changed.countObjects() == 0 {
			r.forgetNamespace(change)
			hasForgotten = true
		}
	}
	return hasForgotten
}

func (r *Router) resetNamespaceChanges() {
	for _, change := range r.work.namespaceChanges {
		changed := r.directory.namespaces.Get(change.index)
		changed.changeIndex = 0
		if !changed.definition.isKnown {
			r.idleNamespaces = append(r.idleNamespaces, change.index)
		}
	}
	clear(r.work.namespaceChanges)
	store.Truncate(&r.work.namespaceChanges)
}

func (r *Router) indexNamespace(index uint32) {
	target := r.directory.namespaces.Get(index)
	if target.tenant == NoTenant {
		r.exposure.RemoveNamespace(target.member)
		target.member = nil
	} else {
		target.member = r.exposure.PutNamespace(target.member, target.tenantName, target.definition.labels.Elements())
	}
}

func (r *Router) evaluateNamespace(change *namespaceChange) {
	view := &r.work.views.namespace
	*view = namespaceView{r, r.directory.namespaces.Get(change.index), change}
	report.Evaluate[rules.NamespaceView](&r.work.Reporter, namespaceChecks, view, &view.namespace.mask)
}

func (r *Router) forgetNamespace(change *namespaceChange) {
	target := r.directory.namespaces.Get(change.index)
	for _, policyIndex := range target.policies.All() {
		if !r.policies.Get(*policyIndex).isDeleted {
			r.markPolicyDeleted(*policyIndex)
		}
	}
	if target.mask != 0 {
		report.Remove[rules.NamespaceView](&r.work.Reporter, namespaceChecks, &namespaceView{r, target, change}, target.mask)
	}
	r.removeDefinitionWrite(&target.write, api.Subject{Namespace: r.directory.GetNamespaceName(change.index)})
	r.setNamespaceDefinition(target, nil)
	r.setOwner(target, NoTenant)
	r.indexNamespace(change.index)
	*target = namespace{changeIndex: target.changeIndex, policies: target.policies}
	r.trackers.ChangeOwner(r.directory.GetNamespaceName(change.index), false)
}

// newIdleChange returns the change of a namespace that no action is changing.
func (r *Router) newIdleChange(index uint32) *namespaceChange {
	return new(r.directory.namespaces.Get(index).startChange(index))
}

// namespaceView implements rules.NamespaceView.
type namespaceView struct {
	router    *Router
	namespace *namespace
	change    *namespaceChange
}

func (v *namespaceView) GetSubject() api.Subject {
	return api.Subject{Namespace: v.router.directory.GetNamespaceName(v.change.index), Tenant: v.namespace.definition.tenant.String()}
}

func (v *namespaceView) AppendTenants(tenants []string) []string {
	return append(append(tenants, v.GetOwner()), v.ListFormerOwners()...)
}

func (v *namespaceView) GetOwner() string { return v.namespace.tenantName.String() }

func (v *namespaceView) GetOwnerBefore() string { return v.change.definitionBefore.getOwner() }

func (v *namespaceView) IsAdopted() bool { return v.change.isAdopted && v.GetOwnerBefore() == "" }

func (v *namespaceView) GetIgnoredOwner() (tenant string, isChanged bool) {
	tenant = v.namespace.definition.getIgnoredOwner()
	return tenant, tenant != v.change.definitionBefore.getIgnoredOwner()
}

func (v *namespaceView) CountObjects() (podCount, claimCount int) {
	return int(v.namespace.objectCounts[Pod]), int(v.namespace.objectCounts[Claim])
}

// HasOlderObject relies on a snapshot removing its objects before it changes an owner, and adding them afterwards.
func (v *namespaceView) HasOlderObject() bool {
	return v.change.hadObjects && v.namespace.countObjects() > v.change.addedCount
}

func (v *namespaceView) HasFormerOwners() bool { return len(v.namespace.formerOwners.GetMap()) > 0 }

func (v *namespaceView) ListFormerOwners() (names []string) {
	for formerOwner := range v.namespace.formerOwners.GetMap() {
		names = append(names, v.router.directory.GetTenantName(formerOwner))
	}
	slices.Sort(names)
	return names
}

func (v *namespaceView) CountUnprotectedPods() (openCount, unstatedCount int) {
	return v.namespace.countUnprotectedPods()
}

func (v *namespaceView) CountOpenPodsBefore() int {
	if _, unstatedCount := v.CountUnprotectedPods(); v.namespace.isReported && !v.namespace.isExcused {
		return v.change.openCountBefore + max(v.change.unstatedCountBefore-unstatedCount, 0)
	}
	return v.change.openCountBefore
}

func (v *namespaceView) IsReported() bool {
	_, unstatedCount := v.CountUnprotectedPods()
	return v.namespace.isReported && (!v.namespace.isExcused || unstatedCount <= v.change.unstatedCountBefore)
}

// updateReported follows the evaluation of the namespace for an action.
func (v *namespaceView) updateReported() {
	context := v.router.context
	if _, unstatedCount := v.CountUnprotectedPods(); unstatedCount > 0 && !v.IsReported() {
		v.namespace.isReported = true
		v.namespace.isExcused = context.Purpose != batch.Restore && context.Settings.Has(feature.NamespaceTransfers) &&
			v.router.work.Reporter.IsExcused(rules.Find(api.RuleNetworkUnprotected), v)
	} else if v.namespace.allPodsCount > 0 {
		v.namespace.isReported = false
	}
}
