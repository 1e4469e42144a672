package adapters

import (
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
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

// KindSet is a set of furtherKinds, with one bit for each.
type KindSet uint64

// furtherKinds are the kinds that the permissions of an agent of release 0.2.0 do not include. Leases store their indexes, so a new
// one goes at the end.
var furtherKinds = []string{
	"services", "endpointslices.discovery.k8s.io", "ingresses.networking.k8s.io", "ingressclasses.networking.k8s.io",
	"gateways.gateway.networking.k8s.io", "httproutes.gateway.networking.k8s.io", "grpcroutes.gateway.networking.k8s.io",
	"tlsroutes.gateway.networking.k8s.io", "devicetaintrules.resource.k8s.io", "network-attachment-definitions.k8s.cni.cncf.io",
	"subnets.kubeovn.io", "vpcs.kubeovn.io", "userdefinednetworks.k8s.ovn.org", "clusteruserdefinednetworks.k8s.ovn.org",
	"clusternetworkconnects.k8s.ovn.org", "ciliumnodes.cilium.io", "tiers.crd.projectcalico.org", "tiers.projectcalico.org",
	"roles.rbac.authorization.k8s.io",
}

func newKindSet(kind *commit.Kind) KindSet {
	if index := slices.Index(furtherKinds, kind.String()); index >= 0 {
		return 1 << index
	}
	return 0
}

// ListReadableKinds returns the furtherKinds that an agent with o reads in scope.
func (o *Options) ListReadableKinds(scope commit.Scope) (readable KindSet) {
	for _, kind := range o.ListKinds() {
		if scope.IsReadable(kind) {
			readable |= newKindSet(kind)
		}
	}
	return readable
}

// NewUnreadableKindGap is NewKindGap without the partial rules of a further kind that is not in read. An agent that was upgraded
// before its permissions has lost no coverage, and the cell pages for each rule that a gap newly names.
func (o *Options) NewUnreadableKindGap(kind *commit.Kind, cause string, read KindSet) Gap {
	gap := o.NewKindGap(kind, cause)
	if newKindSet(kind)&^read != 0 {
		gap.Rules = slices.DeleteFunc(gap.Rules, func(name api.Rule) bool {
			_, isPartial := action.ParseGapRule(string(name))
			return isPartial
		})
	}
	return gap
}
