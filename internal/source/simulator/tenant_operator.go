package simulator

import (
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
)

// tenantOperator manages the namespaces, network policies and quotas of all tenants.
type tenantOperator struct {
	*Cluster
	workloads *workloadController
	// previous is the namespace of the preceding reconciliation.
	previous *namespace
	// nameCount makes generated names unique.
	nameCount int
}

const operatorName = "tenant-operator"

var platformWriter = writer{actor: operatorName}

func startTenantOperator(c *Cluster, workloads *workloadController) {
	o := &tenantOperator{Cluster: c, workloads: workloads}
	for _, name := range systemNamespaces {
		c.store.putObject(new(objectIndex), platformWriter, buildSystemNamespace(name))
	}
	for _, owner := range c.topology.tenants {
		o.putQuota(owner)
		for index := range c.config.NamespacesPerTenant {
			environment := environments[index%len(environments)]
			created := &namespace{name: owner.name + "-" + environment, tenant: owner}
			if index >= len(environments) {
				created.name = o.generateUniqueName(created.name)
			}
			owner.namespaces, o.previous = append(owner.namespaces, created), created
			o.putNamespace(created, environment)
			o.createPolicies(created)
		}
	}
	c.runAtRate(c.config.TenantChangeRate, o.reconcileNamespace)
}

func (o *tenantOperator) generateUniqueName(prefix string) string {
	o.nameCount++
	return fmt.Sprintf("%s-%d", prefix, o.nameCount)
}

func (o *tenantOperator) reconcileNamespace() {
	target := pickItem(o.random, o.pickTenant().namespaces)
	switch percentile := o.random.IntN(100); {
	case percentile < 30:
		o.relabelNamespace(target)
	case percentile < 65:
		o.editPolicy(target)
	case percentile < 78:
		o.replaceDefaultPolicy(target)
	case percentile < 95:
		o.createPreview(target.tenant)
	case percentile < 97:
		o.putQuota(target.tenant)
	default:
		o.runDiagnostics()
	}
	o.previous = target
}

func (o *tenantOperator) putQuota(owner *tenant) {
	body := &action.PutQuota{Tenant: owner.name, Limits: owner.quota.toNodeAmounts(), Units: nodeUnits}
	o.store.putObject(&owner.quotaIndex, platformWriter, body)
}

func (o *tenantOperator) putNamespace(target *namespace, environment string) {
	body := buildNamespace(target.name, target.tenant, target.tenant.formatProject(), environment)
	o.store.putObject(&target.index, platformWriter, body)
}

func (o *tenantOperator) relabelNamespace(target *namespace) {
	owner, projectOwner, environment := target.tenant, target.tenant, pickItem(o.random, environments)
	if o.triggerBug(BugCopiedLabel) {
		projectOwner = o.previous.tenant
	} else if o.triggerBug(BugWrongTenant) {
		target = o.previous
	}
	body := buildNamespace(target.name, owner, projectOwner.formatProject(), environment)
	o.store.putObject(&target.index, writer{operatorName, owner.name}, body)
	if projectOwner != target.tenant {
		o.timer.send(func() { o.putNamespace(target, environment) })
	}
}

func (o *tenantOperator) createPolicies(parent *namespace) {
	parent.policies = make([]policy, o.config.PoliciesPerNamespace)
	for index := range parent.policies {
		parent.policies[index].name = "default-deny"
		if index > 0 {
			parent.policies[index].name = fmt.Sprintf("allow-ingress-%d", index)
		}
		o.putPolicy(parent, &parent.policies[index], parent.tenant, index)
	}
}

func (o *tenantOperator) putPolicy(parent *namespace, target *policy, owner *tenant, policyIndex int) {
	body := generatePolicy(o.random, owner, policyIndex)
	body.Namespace, body.Name = parent.name, target.name
	o.store.putObject(&target.index, writer{operatorName, owner.name}, body)
}

func (o *tenantOperator) deletePolicy(parent *namespace, target *policy) {
	body := &action.DeletePolicy{Namespace: parent.name, Name: target.name}
	o.store.deleteObject(&target.index, writer{operatorName, parent.tenant.name}, body)
}

func (o *tenantOperator) editPolicy(parent *namespace) {
	index := o.random.IntN(len(parent.policies))
	if !o.triggerBug(BugWrongTenant) {
		o.putPolicy(parent, &parent.policies[index], parent.tenant, index)
		return
	}
	wrongParent, misplaced := o.previous, &policy{name: o.generateUniqueName(parent.name)}
	o.putPolicy(wrongParent, misplaced, parent.tenant, index)
	o.timer.send(func() { o.deletePolicy(wrongParent, misplaced) })
}

// replaceDefaultPolicy creates the new policy before it deletes the old one, so parent stays protected.
func (o *tenantOperator) replaceDefaultPolicy(parent *namespace) {
	replacement := policy{name: o.generateUniqueName("default-deny")}
	o.putPolicy(parent, &replacement, parent.tenant, 0)
	o.deletePolicy(parent, &parent.policies[0])
	parent.policies[0] = replacement
}

func (o *tenantOperator) createPreview(owner *tenant) {
	created := &preview{namespace: &namespace{name: o.generateUniqueName(owner.name + "-preview"), tenant: owner}}
	o.putNamespace(created.namespace, "preview")
	o.workloads.preview = created
	finishCreation := func() {
		o.createPolicies(created.namespace)
		o.timer.send(func() { o.deletePreview(created) })
	}
	if o.triggerBug(BugOperatorCrash) {
		o.timer.send(finishCreation)
	} else {
		finishCreation()
	}
}

// deletePreview removes the pod, then the policies, then the namespace.
func (o *tenantOperator) deletePreview(target *preview) {
	if o.workloads.preview == target {
		o.workloads.preview = nil
	}
	if target.pod != nil && !target.pod.isRemoved {
		if host := target.pod.node; host != nil && slices.Contains(host.runningPods, target.pod) {
			o.terminatePod(host, slices.Index(host.runningPods, target.pod))
		}
		o.timer.send(func() { o.deletePreview(target) })
		return
	}
	parent := target.namespace
	for index := range parent.policies {
		o.deletePolicy(parent, &parent.policies[index])
	}
	o.store.deleteObject(&parent.index, writer{operatorName, parent.tenant.name}, &action.DeleteNamespace{Name: parent.name})
}

// runDiagnostics takes admin access to a GPU from the monitoring namespace, and releases it later.
func (o *tenantOperator) runDiagnostics() {
	target := pickItem(o.random, o.topology.gpuPools)
	body := &action.Allocate{
		Claim: o.random.generateUID(), Namespace: monitoringNamespace, Name: o.random.generateName("gpu-diagnostics-"),
		Devices: []action.Entry{{Pool: target.name, Device: pickItem(o.random, target.layout.body.Devices).Name, Admin: true}},
	}
	if o.triggerBug(BugWrongTenant) {
		body.Namespace = o.previous.name
	}
	var index objectIndex
	o.store.putObject(&index, platformWriter, body)
	o.timer.send(func() { o.store.deleteObject(&index, platformWriter, &action.Release{Claim: body.Claim}) })
}
