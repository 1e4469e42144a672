package router

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/offheap"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/exposure"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/store"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

var policyChecks = rules.SelectChecks[rules.PolicyView]()

// policy is a network policy. The exposure index learns of changes only at the end of an action, so it compares the
// states before and after the whole. For the same reason a deleted policy keeps its row until then.
type policy struct {
	name offheap.Text
	// selectors is the result of encodeSelectors.
	selectors offheap.Text
	// indexed is nil if the policy could not admit a tenant at the end of the last action.
	indexed *exposure.Policy
	// byteCount is countPolicyBytes of the definition, which spares reading it again.
	byteCount            int64
	namespace            uint32
	mask                 rules.Mask
	write                writeMark
	hasAllPods, isPublic bool
	isTouched, isDeleted bool
}

func (p *policy) getWriteSubject(namespaces *store.Table[namespace]) api.Subject {
	return api.Subject{Namespace: namespaces.Name(p.namespace), Policy: p.name.String()}
}

// findPolicy returns the index of a policy in Router.policies.
func (r *Router) findPolicy(namespaceName, name string) (index uint32, found bool) {
	namespaceIndex, found := r.directory.namespaces.Find(namespaceName)
	if !found {
		return 0, false
	}
	policies := &r.directory.namespaces.Get(namespaceIndex).policies
	row, found := policies.Find(name)
	if !found {
		return 0, false
	}
	return *policies.Get(row), true
}

func (r *Router) putPolicy(body *action.PutPolicy) {
	namespaceIndex := r.ensureNamespace(body.Namespace)
	parent := r.directory.namespaces.Get(namespaceIndex)
	row, found := parent.policies.Find(body.Name)
	if !found {
		row = parent.policies.Ensure(r.context.Heap, body.Name)
		*parent.policies.Get(row) = r.policies.Add(r.context.Heap, policy{name: parent.policies.GetText(row).Retain(), namespace: namespaceIndex, isDeleted: true})
	}
	index := *parent.policies.Get(row)
	target := r.policies.Get(index)
	selectors := encodeSelectors(&r.work.writer, body.FromNamespaces)
	isChanged := target.isDeleted || target.hasAllPods != body.AllPods || target.isPublic != body.Public || target.selectors.String() != selectors
	if isChanged {
		r.touchPolicy(index)
		if !target.isDeleted {
			r.countPolicy(target, -1)
		}
		target.selectors.Set(r.context.Heap, selectors)
		target.hasAllPods = body.AllPods
		target.isPublic = body.Public
		target.byteCount = countPolicyBytes(body)
		target.isDeleted = false
		r.countPolicy(target, 1)
	}
	r.evaluateDefinitionWrite(&target.write, target.getWriteSubject(&r.directory.namespaces), parent.tenant, isChanged)
}

// countPolicy adds a policy to the counts (1), or removes it from them (-1).
func (r *Router) countPolicy(counted *policy, delta int32) {
	r.byteCount += int64(delta) * counted.byteCount
	r.touchNamespace(counted.namespace)
	if counted.hasAllPods {
		r.directory.namespaces.Get(counted.namespace).allPodsCount += delta
	}
}

func (r *Router) touchPolicy(index uint32) {
	if touched := r.policies.Get(index); !touched.isTouched {
		touched.isTouched = true
		r.work.touchedPolicies = append(r.work.touchedPolicies, index)
	}
}

func (r *Router) deletePolicy(namespaceName, name string) {
	index, found := r.findPolicy(namespaceName, name)
	if !found || r.policies.Get(index).isDeleted {
		return
	}
	target := r.policies.Get(index)
	r.evaluateDefinitionWrite(&target.write, target.getWriteSubject(&r.directory.namespaces), r.directory.namespaces.Get(target.namespace).tenant, true)
	r.markPolicyDeleted(index)
}

func (r *Router) markPolicyDeleted(index uint32) {
	target := r.policies.Get(index)
	r.touchPolicy(index)
	r.countPolicy(target, -1)
	r.removeDefinitionWrite(&target.write, target.getWriteSubject(&r.directory.namespaces))
	target.isDeleted = true
}

// evaluatePolicies completes a round of the exposure index, whose namespaces are up to date.
func (r *Router) evaluatePolicies() {
	for _, index := range r.work.touchedPolicies {
		r.indexPolicy(index)
	}
	store.Truncate(&r.work.touchedPolicies)
	r.exposure.FinishRound(r.policyVisitor)
}

func (r *Router) visitPolicy(changed *exposure.Policy, newTenants []string) (isCounted bool) {
	exceptionCount := r.work.Reporter.CountExceptions()
	r.evaluatePolicy(r.policies.Get(changed.ID), newTenants)
	return r.work.Reporter.CountExceptions() == exceptionCount
}

func (r *Router) indexPolicy(index uint32) {
	target := r.policies.Get(index)
	parent := r.directory.namespaces.Get(target.namespace)
	target.isTouched = false
	var definition *exposure.Definition
	if !target.isDeleted && parent.tenant != NoTenant && !target.isPublic && !target.selectors.IsEmpty() {
		definition = &exposure.Definition{
			ID: index, Tenant: parent.tenantName, Namespace: r.directory.namespaces.GetText(target.namespace), Name: target.name,
			Selectors: decodeSelectors(target.selectors.String()),
		}
	}
	if r.isTransferred(parent) {
		target.indexed, _ = r.exposure.ReplacePolicy(target.indexed, nil)
	}
	var newTenants []string
	target.indexed, newTenants = r.exposure.ReplacePolicy(target.indexed, definition)
	if !target.isDeleted {
		r.evaluatePolicy(target, newTenants)
		return
	}
	if target.mask != 0 {
		report.Remove[rules.PolicyView](&r.work.Reporter, policyChecks, &policyView{router: r, policy: target}, target.mask)
	}
	row, _ := parent.policies.Find(target.name.String())
	parent.policies.Remove(r.context.Heap, row)
	target.name.Release(r.context.Heap)
	target.selectors.Release(r.context.Heap)
	r.policies.Remove(index)
}

func (r *Router) evaluatePolicy(target *policy, newTenants []string) {
	if len(r.work.adoptingTenants) > 0 {
		newTenants = r.removeAdoptedTenants(target, newTenants)
	}
	view := &r.work.views.policy
	*view = policyView{r, target, newTenants}
	report.Evaluate[rules.PolicyView](&r.work.Reporter, policyChecks, view, &target.mask)
}

// removeAdoptedTenants removes the new tenants of a policy that an adoption explains.
func (r *Router) removeAdoptedTenants(target *policy, newTenants []string) []string {
	if changeIndex := r.directory.namespaces.Get(target.namespace).changeIndex; changeIndex != 0 && r.work.namespaceChanges[changeIndex-1].isAdopted {
		return nil
	}
	return slices.DeleteFunc(newTenants, func(name string) bool {
		_, isAdopting := r.work.adoptingTenants[name]
		return isAdopting
	})
}

// policyView implements rules.PolicyView.
type policyView struct {
	router     *Router
	policy     *policy
	newTenants []string
}

func (v *policyView) GetSubject() api.Subject {
	subject := v.policy.getWriteSubject(&v.router.directory.namespaces)
	subject.Tenant = v.router.directory.namespaces.Get(v.policy.namespace).tenantName.String()
	return subject
}

// AppendTenants appends nothing, because it is the policy's own tenant that is exposed.
func (v *policyView) AppendTenants(tenants []string) []string { return tenants }

func (v *policyView) AdmitsOtherTenant() bool { return v.policy.indexed.IsExposed() }

func (v *policyView) ListAdmittedTenants() []string {
	if v.policy.indexed == nil {
		return nil
	}
	return v.router.exposure.ListTenants(v.policy.indexed)
}

func (v *policyView) ListNewTenants() []string { return v.newTenants }
