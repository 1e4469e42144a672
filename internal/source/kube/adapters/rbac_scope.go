package adapters

import (
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"

	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file decides what a role reaches through a resource whose scope is not enough to know that, or is not in any object.
// See journal/bugs/roles-of-aggregated-apis-and-of-software.md.

const (
	calicoAPIGroup = "projectcalico.org"
	// calicoPassthroughSuffix ends the name of the role by which Calico lets every user reach its own authorization, which requires
	// the resource "tier.PLURAL".
	calicoPassthroughSuffix = "-tiered-policy-passthrough"
)

var (
	// clusterScopedGroups are the API groups of Kubernetes, present or former, that neither namespacedResources nor escalatingResources has.
	clusterScopedGroups = []string{"authorization.k8s.io", "extensions", "flowcontrol.apiserver.k8s.io", "internal.apiserver.k8s.io", "node.k8s.io", "storagemigration.k8s.io"}
	// aggregatedResources lists namespaced resources of aggregated APIs that are named after no definition.
	aggregatedResources = map[string][]string{"custom.metrics.k8s.io": {"pods", "services"}, "upload.cdi.kubevirt.io": {"uploadtokenrequests"}}
	// aggregatedInformation lists resources of aggregated APIs that have no objects.
	aggregatedInformation = map[string][]string{"subresources.kubevirt.io": {"guestfs", "version"}}
	// installationResources lists the kinds that configure an operator for the whole cluster. No object tells them from those of tenants.
	installationResources = map[string][]string{
		"kubevirt.io": {"kubevirts"}, "hco.kubevirt.io": {"hyperconvergeds"}, "ssp.kubevirt.io": {"ssps"},
		"keda.sh": {"kedacontrollers"}, "operator.knative.dev": {"knativeeventings", "knativeservings"},
	}
	// publicConfigMaps are those that Kubernetes publishes for every user.
	publicConfigMaps = []string{"cluster-info", "extension-apiserver-authentication", "kube-root-ca.crt"}
)

// resourceAccess is the reads or the writes of one resource in a rule of a role. resource may have a subresource, and names may be empty.
type resourceAccess struct {
	role, group, resource string
	names                 []string
	isWrite               bool
}

func (a resourceAccess) computeReach(c *Context) roleReach {
	reach := computeResourceReach(c, a.group, a.resource, a.isWrite)
	if !c.Options.FeatureVersion.Has(feature.RolePermissions) {
		return reach
	}
	if reach == reachesNothing {
		reach = a.computeAggregatedReach(c)
	}
	if reach == reachesTenants && a.isPublished() {
		return reachesPublishedObjects
	}
	return reach
}

// computeAggregatedReach infers a scope from the definitions, because an APIService lists no resources.
func (a resourceAccess) computeAggregatedReach(c *Context) roleReach {
	plural, _, _ := strings.Cut(a.resource, "/")
	if a.group == calicoAPIGroup {
		plural = strings.TrimPrefix(plural, "tier.")
	}
	label, parentGroup, _ := strings.Cut(a.group, ".")
	switch {
	case containsResource(aggregatedResources, a.group, plural), a.group == calicoAPIGroup && namespacedDefinitions.Has(c, plural+"."+a.group):
		return reachesTenants
	case a.group == rbacv1.APIGroupAll, namespacedResources[a.group] != nil, escalatingResources[a.group] != nil, slices.Contains(clusterScopedGroups, a.group),
		slices.Contains(aggregatedInformation[a.group], plural), definedGroups.Has(c, a.group):
		return reachesNothing
	// An API serves the subresources of the kinds of its parent group, or stores its objects in a group of its own.
	case (plural != rbacv1.ResourceAll || label == "subresources") && namespacedDefinitions.Has(c, plural+"."+parentGroup),
		namespacedDefinitions.Has(c, plural+".crd."+a.group):
		return reachesTenants
	default:
		return reachesUnknown
	}
}

// isPublished reports whether software gives a to every user, although its resource is namespaced.
func (a resourceAccess) isPublished() bool {
	if a.group == calicoAPIGroup && strings.HasSuffix(a.role, calicoPassthroughSuffix) {
		return a.resource == "networkpolicies" || a.resource == "stagednetworkpolicies"
	}
	if a.isWrite {
		return false
	}
	if a.group == corev1.GroupName && a.resource == "configmaps" {
		return len(a.names) > 0 && len(a.names) <= len(publicConfigMaps) && !slices.ContainsFunc(a.names, func(name string) bool { return !slices.Contains(publicConfigMaps, name) })
	}
	return slices.Contains(installationResources[a.group], a.resource)
}
