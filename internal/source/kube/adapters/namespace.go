package adapters

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// tenantNamespaces has a value under the empty key for each namespace that has an owner.
var tenantNamespaces = NewIndex[struct{}]("tenant namespaces")

func init() {
	register(Adapter{Name: "namespaces", Handlers: []Handler{OnObject(commit.Namespaces, adaptNamespace), OnCluster(describeTenancyGaps)}})
}

// FindTenant returns the tenant that the labels of a namespace name, or "".
func (o *Options) FindTenant(labels map[string]string) (tenant string) {
	for _, label := range o.TenantLabels {
		tenant = cmp.Or(tenant, labels[label])
	}
	return tenant
}

func adaptNamespace(c *Context, namespace *corev1.Namespace) {
	body := &action.PutNamespace{
		Name:   namespace.Name,
		Labels: action.NewLabels(namespace.Labels),
		System: slices.Contains(c.Options.SystemNamespaces, namespace.Name),
		Tenant: c.Options.FindTenant(namespace.Labels),
	}
	var owner string
	switch {
	case body.System:
	case body.Tenant == "":
		body.Adoptable = true
		c.AddObjectGap("no isolation rule protects a namespace without a tenant")
	default:
		owner = body.Tenant
		tenantNamespaces.Publish(c, "", struct{}{})
	}
	namespaceOwners.Publish(c, namespace.Name, owner)
	c.Emit(body)
}

func describeTenancyGaps(c *Context) {
	c.AddGap("a Kubernetes commit does not record the tenant that requested it", api.RuleCrossTenantWrite)
	if c.Options.FeatureVersion.Has(feature.InlineVolumes) {
		c.AddGap("no rule checks storage that a pod mounts without a PersistentVolume, except for NFS, iSCSI, FC and some cloud disks")
	} else {
		c.AddGap("no rule checks RoleBindings in a system namespace, or network storage that a pod mounts without a PersistentVolume")
	}
	if !tenantNamespaces.Has(c, "") {
		c.AddGap(fmt.Sprintf("no namespace has a tenant label (%s), so no isolation rule applies; see --tenant-label", strings.Join(c.Options.TenantLabels, ", ")))
	}
}
