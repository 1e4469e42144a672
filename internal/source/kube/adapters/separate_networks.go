package adapters

import (
	"cmp"
	"encoding/json"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// A pod in a VPC of Kube-OVN, or on a primary network of OVN-Kubernetes, can exchange traffic only within that network. That
// becomes a deny rule before every policy. A label or annotation counts only if the plug-in's kinds are defined.

const (
	kubeOVNGroup = "kubeovn.io"
	// ovnProvider is that of the primary network. Each provider prefixes the annotations of its attachment.
	ovnProvider         = "ovn"
	vpcAnnotationSuffix = ".kubernetes.io/logical_router"
	vpcAnnotation       = ovnProvider + vpcAnnotationSuffix
	defaultVPC          = "ovn-cluster"
	ovnGroup            = "k8s.ovn.org"
	primaryNetworkLabel = "k8s.ovn.org/primary-user-defined-network"
	podNetworksKey      = "k8s.ovn.org/pod-networks"
)

var (
	// namespaceVPCs maps a namespace to the VPC of each of its pods and subnets, which is "" for the default one. vpcNamespaces
	// is its inverse, without the default.
	namespaceVPCs = NewIndex[string]("namespace VPCs")
	vpcNamespaces = NewIndex[string]("VPC namespaces")
	// distinctVPCs has the distinct values of namespaceVPCs, which change less often.
	distinctVPCs = NewIndex[[]string]("distinct VPCs")
	// subnetVPCs has the VPC of each subnet that selects namespaces, under the keys of listSelectorKeys. listingVPCs maps a
	// namespace to each Vpc that lists it.
	subnetVPCs  = NewIndex[subnetSelection]("subnet VPCs")
	listingVPCs = NewIndex[string]("listing VPCs")
	// defaultVPCs has each Vpc that is the cluster's own, and peerVPCs maps one to those that it peers with.
	defaultVPCs = NewIndex[struct{}]("default VPCs")
	peerVPCs    = NewIndex[string]("peer VPCs")
	// vpcTypes has the key "default" while the cluster's own Vpc exists, and "custom" while another does.
	vpcTypes = NewIndex[struct{}]("VPC types")

	// primaryNetworkNamespaces has each namespace with a primary UserDefinedNetwork, or with a pod on a primary network.
	primaryNetworkNamespaces = NewIndex[struct{}]("namespaces with a primary network")
	// defaultNetworkNamespaces has each namespace with a pod whose primary network is the default one.
	defaultNetworkNamespaces = NewIndex[struct{}]("namespaces on the default network")
	// sharedNetworks has the selector of each primary ClusterUserDefinedNetwork, under the keys of listSelectorKeys.
	sharedNetworks = NewIndex[*metav1.LabelSelector]("shared primary networks")
)

type subnetSelection struct {
	selector *metav1.LabelSelector
	vpc      string
}

type kubeOVNSubnet struct {
	Spec struct {
		VPC        string                 `json:"vpc"`
		Provider   string                 `json:"provider"`
		Namespaces []string               `json:"namespaces"`
		Selectors  []metav1.LabelSelector `json:"namespaceSelectors"`
	} `json:"spec"`
}

type kubeOVNVPC struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Namespaces []string `json:"namespaces"`
		Peerings   []struct {
			RemoteVPC string `json:"remoteVpc"`
		} `json:"vpcPeerings"`
	} `json:"spec"`
	Status struct {
		IsDefault bool `json:"default"`
	} `json:"status"`
}

type ovnNetworkSpec struct {
	Layer2 ovnTopology `json:"layer2"`
	Layer3 ovnTopology `json:"layer3"`
}

type ovnTopology struct {
	Role string `json:"role"`
}

func (s *ovnNetworkSpec) isPrimary() bool {
	return cmp.Or(s.Layer2.Role, s.Layer3.Role) == "Primary"
}

type ovnNetwork struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              ovnNetworkSpec `json:"spec"`
}

type ovnClusterNetwork struct {
	Spec struct {
		NamespaceSelector metav1.LabelSelector `json:"namespaceSelector"`
		Network           ovnNetworkSpec       `json:"network"`
	} `json:"spec"`
}

var (
	subnetKind            = commit.NewCustomKind(kubeOVNGroup, "subnets")
	vpcKind               = commit.NewCustomKind(kubeOVNGroup, "vpcs")
	ovnNetworkKind        = commit.NewCustomKind(ovnGroup, "userdefinednetworks")
	ovnClusterNetworkKind = commit.NewCustomKind(ovnGroup, "clusteruserdefinednetworks")
)

func init() {
	register(Adapter{Name: "separate networks", Gate: orderedPoliciesGate, PartialRules: networkRules, Handlers: []Handler{
		OnObject(commit.Pods, publishPodNetwork),
		OnObject(commit.Namespaces, publishNamespaceVPCs),
		OnCustomResource(subnetKind, publishSubnet),
		OnCustomResource(vpcKind, publishVPC),
		OnIndexKey(namespaceVPCs, publishDistinctVPCs),
		OnCustomResource(ovnNetworkKind, func(c *Context, network *ovnNetwork) {
			if network.Spec.isPrimary() {
				primaryNetworkNamespaces.Publish(c, network.Namespace, struct{}{})
			}
		}),
		OnCustomResource(ovnClusterNetworkKind, func(c *Context, network *ovnClusterNetwork) {
			if selector := &network.Spec.NamespaceSelector; network.Spec.Network.isPrimary() {
				for _, key := range listSelectorKeys(c.Options, convertSelector(selector)) {
					sharedNetworks.Publish(c, key, selector)
				}
			}
		}),
		OnObject(commit.NewCustomKind(ovnGroup, "clusternetworkconnects"), func(c *Context, connection commit.Object) {
			addUnmodelledGap(c, "clusternetworkconnects."+ovnGroup, "those that "+connection.GetName()+" connects", networkRules...)
		}),
	}})
}

func isAnyDefined(c *Context, kinds ...*commit.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind *commit.Kind) bool { return establishedDefinitions.Has(c, kind.String()) })
}

// findVPC returns the VPC of the attachment that provider gives pod, or "" if that is on the cluster's own network.
func findVPC(c *Context, pod *corev1.Pod, provider string) string {
	if name := pod.Annotations[provider+vpcAnnotationSuffix]; name != "" && isAnyDefined(c, subnetKind, vpcKind) {
		return resolveVPC(c, name)
	}
	return ""
}

func resolveVPC(c *Context, name string) string {
	if name == defaultVPC || defaultVPCs.Has(c, name) {
		return ""
	}
	return ShortenName(name)
}

func publishPodNetwork(c *Context, pod *corev1.Pod) {
	if !isReachable(pod) || isFinished(pod) {
		return
	}
	if pod.Annotations[vpcAnnotation] != "" {
		vpc := findVPC(c, pod, ovnProvider)
		namespaceVPCs.Publish(c, pod.Namespace, vpc)
		if vpc != "" {
			addWritableAnnotationGap(c, "Kube-OVN's VPCs", vpcAnnotation)
		}
	}
	if annotation := pod.Annotations[podNetworksKey]; annotation != "" {
		var networks map[string]ovnTopology
		if err := json.Unmarshal([]byte(annotation), &networks); err != nil {
			c.AddObjectGap("the primary network of a pod is taken from its namespace where the annotation " + podNetworksKey + " cannot be parsed")
		} else if role := networks["default"].Role; role == "infrastructure-locked" {
			primaryNetworkNamespaces.Publish(c, pod.Namespace, struct{}{})
		} else if role == "primary" {
			defaultNetworkNamespaces.Publish(c, pod.Namespace, struct{}{})
		}
	}
}

func publishSubnet(c *Context, subnet *kubeOVNSubnet) {
	// A subnet of another provider is that of a secondary network.
	if cmp.Or(subnet.Spec.Provider, ovnProvider) != ovnProvider {
		return
	}
	selectors := subnet.Spec.Selectors
	for _, namespace := range subnet.Spec.Namespaces {
		selectors = append(selectors, metav1.LabelSelector{MatchLabels: map[string]string{corev1.LabelMetadataName: namespace}})
	}
	for _, selector := range selectors {
		for _, key := range listSelectorKeys(c.Options, convertSelector(&selector)) {
			subnetVPCs.Publish(c, key, subnetSelection{&selector, resolveVPC(c, subnet.Spec.VPC)})
		}
	}
}

// publishNamespaceVPCs publishes the VPCs in which Kube-OVN starts the pods of namespace: those of its subnets, or if it has
// none, of the Vpc that lists it.
func publishNamespaceVPCs(c *Context, namespace *corev1.Namespace) {
	var vpcs []string
	for _, key := range listLabelKeys(namespace.Labels) {
		for _, subnet := range subnetVPCs.List(c, key) {
			if selector := convertSelector(subnet.selector); selector.Matches(action.NewLabels(namespace.Labels)) {
				vpcs = append(vpcs, subnet.vpc)
			}
		}
	}
	if len(vpcs) == 0 {
		vpcs = listingVPCs.List(c, namespace.Name)
	}
	for _, vpc := range vpcs {
		namespaceVPCs.Publish(c, namespace.Name, vpc)
	}
}

func publishVPC(c *Context, vpc *kubeOVNVPC) {
	for _, namespace := range vpc.Spec.Namespaces {
		listingVPCs.Publish(c, namespace, resolveVPC(c, vpc.Name))
	}
	if vpc.Status.IsDefault || vpc.Name == defaultVPC {
		vpcTypes.Publish(c, "default", struct{}{})
	} else {
		vpcTypes.Publish(c, "custom", struct{}{})
	}
	if vpc.Status.IsDefault {
		defaultVPCs.Publish(c, vpc.Name, struct{}{})
	}
	for _, peering := range vpc.Spec.Peerings {
		peerVPCs.Publish(c, vpc.Name, peering.RemoteVPC)
	}
}

func publishDistinctVPCs(c *Context, namespace string, vpcs []string) {
	vpcs = slices.Compact(slices.Sorted(slices.Values(vpcs)))
	distinctVPCs.Publish(c, namespace, vpcs)
	for _, vpc := range vpcs {
		if vpc != "" {
			vpcNamespaces.Publish(c, vpc, namespace)
		}
	}
}

// listNetworkBoundaries returns an object for each separate network that a pod of namespace is on, with its policy for direction.
func listNetworkBoundaries(c *Context, namespace tenantNamespace, direction reachability.Direction) (objects []*policyObject) {
	addBoundary := func(kind *commit.Kind, subject, members reachability.Match) {
		objects = append(objects, &policyObject{kind: kind.String(), namespace: namespace.name, policies: []reachability.Policy{{
			Position: networkTier, Direction: direction, Subject: subject, Rules: []reachability.Rule{{Verdict: reachability.Deny, Match: members.Not(c)}},
		}}})
	}
	vpcs, _ := distinctVPCs.Get(c, namespace.name)
	// sender.isNetworkUnknown stands for the egress, which must not protect the pods of other namespaces.
	if direction == reachability.Ingress && isNetworkUnknown(c, namespace.name) {
		addBoundary(vpcKind, reachability.Everything, matchNamespaces(namespace.name))
	}
	for index, vpc := range vpcs {
		// A pod that does not exist yet is in one of these too. The first is the default one, if the namespace uses that.
		subject := reachability.MatchLabel(reachability.SubjectPod, vpcLabel, action.OperatorIn, vpc)
		if index == 0 {
			subject = reachability.MatchLabel(reachability.SubjectPod, vpcLabel, action.OperatorNotIn, vpcs[1:]...)
		}
		if vpc != "" {
			addBoundary(vpcKind, subject, matchVPCMembers(c, vpc))
		}
	}
	if members, found := matchPrimaryNetwork(c, namespace); found {
		addBoundary(ovnClusterNetworkKind, reachability.Everything, members)
	}
	return objects
}

// isNetworkUnknown reports whether only the next pod of namespace will show which VPC it is in. Until then it exposes nobody.
func isNetworkUnknown(c *Context, namespace string) bool {
	return isAnyDefined(c, vpcKind) && (vpcTypes.Has(c, "custom") || !vpcTypes.Has(c, "default")) &&
		!distinctVPCs.Has(c, namespace) && !populatedNamespaces.Has(c, namespace)
}

// matchVPCMembers matches the namespaces in vpc, and in each VPC that has a peering with it in both directions.
func matchVPCMembers(c *Context, vpc string) reachability.Match {
	members := vpcNamespaces.List(c, vpc)
	for _, peer := range peerVPCs.List(c, vpc) {
		if !slices.Contains(peerVPCs.List(c, peer), vpc) {
			continue
		}
		if resolveVPC(c, peer) == "" {
			return reachability.Everything
		}
		members = append(members, vpcNamespaces.List(c, peer)...)
	}
	return matchNamespaces(members...)
}

// matchPrimaryNetwork matches the namespaces that share the primary network of namespace, if that is not the default one.
func matchPrimaryNetwork(c *Context, namespace tenantNamespace) (members reachability.Match, found bool) {
	_, isLabelled := namespace.labels[primaryNetworkLabel]
	if !isLabelled || !isAnyDefined(c, ovnNetworkKind, ovnClusterNetworkKind) || defaultNetworkNamespaces.Has(c, namespace.name) {
		return members, false
	}
	for _, key := range listLabelKeys(namespace.labels) {
		for _, selector := range sharedNetworks.List(c, key) {
			shared := matchSelector(c, reachability.PeerNamespace, selector).And(c, reachability.MatchLabel(reachability.PeerNamespace, primaryNetworkLabel, action.OperatorExists))
			if len(shared.GetRegion(reachability.Lower).Bind(c, reachability.PeerNamespace, namespace.labels)) > 0 {
				return shared, true
			}
		}
	}
	// A namespace gets its label before its network, and its pods only after that. Until then it can reach nobody.
	return matchNamespaces(namespace.name), primaryNetworkNamespaces.Has(c, namespace.name) || !populatedNamespaces.Has(c, namespace.name)
}
