package adapters

import (
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// release020Kinds are the kinds that the built-in adapters of release 0.2.0 read.
var release020Kinds = []string{
	"adminnetworkpolicies.policy.networking.k8s.io", "baselineadminnetworkpolicies.policy.networking.k8s.io",
	"ciliumclusterwidenetworkpolicies.cilium.io", "ciliumnetworkpolicies.cilium.io", "clusternetworkpolicies.crd.antrea.io",
	"clusternetworkpolicies.policy.networking.k8s.io", "clusterqueues.kueue.x-k8s.io", "clusterrolebindings.rbac.authorization.k8s.io",
	"clusterroles.rbac.authorization.k8s.io", "cohorts.kueue.x-k8s.io", "customquotas.capsule.clastix.io",
	"customresourcedefinitions.apiextensions.k8s.io", "deviceclasses.resource.k8s.io", "devices.scheduling.koordinator.sh",
	"globalcustomquotas.capsule.clastix.io", "globalnetworkpolicies.crd.projectcalico.org", "globalnetworkpolicies.projectcalico.org",
	"globalresourcequotas.capsule.clastix.io", "multi-networkpolicies.k8s.cni.cncf.io", "namespaces", "networkpolicies.crd.antrea.io",
	"networkpolicies.crd.projectcalico.org", "networkpolicies.networking.k8s.io", "networkpolicies.projectcalico.org", "nodes",
	"persistentvolumeclaims", "persistentvolumes", "podgroups.scheduling.run.ai", "podgroups.scheduling.volcano.sh", "pods",
	"priorityclasses.scheduling.k8s.io", "queues.scheduling.run.ai", "queues.scheduling.volcano.sh", "reservations.scheduling.koordinator.sh",
	"resourceclaims.resource.k8s.io", "resourcepools.capsule.clastix.io", "resourcequotas", "resourceslices.resource.k8s.io",
	"rolebindings.rbac.authorization.k8s.io", "tenants.capsule.clastix.io", "workloads.kueue.x-k8s.io",
}

// isAwaitingGate reports whether kind is not followed at the feature version of o.
func (o *Options) isAwaitingGate(kind *commit.Kind) bool {
	name := kind.String()
	return !o.FeatureVersion.Has(feature.FurtherKinds) && !slices.Contains(release020Kinds, name) &&
		!slices.ContainsFunc(o.OwnCounters, func(counter config.OwnCounter) bool {
			return counter.Limits.Resource == name || counter.Charges.Resource == name
		})
}
