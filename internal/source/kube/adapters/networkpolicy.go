package adapters

import (
	"net/netip"
	"slices"

	"go4.org/netipx"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	netutils "k8s.io/utils/net"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// privateRanges lists, for each IP family, the ranges from which pod addresses are normally taken.
var privateRanges = [][]netip.Prefix{
	parseCIDRs("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10"),
	parseCIDRs("::/0"),
}

var (
	// isolatedNamespaces has each namespace in which an ingress policy selects every pod. Its pods do not read
	// ingressSelectors, so that another policy's commit does not evaluate them again.
	isolatedNamespaces = NewIndex[struct{}]("isolated namespaces")
	// ingressSelectors maps a namespace to the pod selectors of its other ingress policies.
	ingressSelectors = NewIndex[labels.Selector]("ingress selectors")
	// nodeRanges has the pod address ranges of all nodes under the empty key, and podRanges has their union.
	nodeRanges = NewIndex[netip.Prefix]("node ranges")
	podRanges  = NewIndex[[]netip.Prefix]("pod ranges")
)

func init() {
	register(Adapter{Name: "network policies", Rules: []api.Rule{api.RuleNetworkExposed, api.RuleNetworkUnprotected}, Handlers: append([]Handler{
		OnObject(commit.NetworkPolicies, adaptPolicy),
		OnObject(commit.Nodes, func(c *Context, node *corev1.Node) {
			for _, prefix := range parseCIDRs(node.Spec.PodCIDRs...) {
				nodeRanges.Publish(c, "", prefix)
			}
		}),
		OnIndexKey(nodeRanges, func(c *Context, _ string, prefixes []netip.Prefix) {
			podRanges.Publish(c, "", buildIPSet(prefixes, nil).Prefixes())
		}),
		OnCluster(func(c *Context) { c.AddGap("whether the network plug-in enforces NetworkPolicies is not visible") }),
	}, addressTenantHandlers...)})
}

func adaptPolicy(c *Context, policy *networkingv1.NetworkPolicy) {
	body := &action.PutPolicy{Namespace: policy.Namespace, Name: policy.Name, Public: policy.Annotations[PublicAnnotation] == "true"}
	if slices.Contains(policy.Spec.PolicyTypes, networkingv1.PolicyTypeIngress) {
		body.AllPods = len(policy.Spec.PodSelector.MatchLabels)+len(policy.Spec.PodSelector.MatchExpressions) == 0
		body.FromNamespaces = listAdmittedNamespaces(c, policy)
		if body.AllPods {
			isolatedNamespaces.Publish(c, policy.Namespace, struct{}{})
		} else if selector, err := metav1.LabelSelectorAsSelector(&policy.Spec.PodSelector); err == nil {
			ingressSelectors.Publish(c, policy.Namespace, selector)
		} else {
			c.AddObjectGap("a NetworkPolicy with an invalid podSelector is taken to select no pod")
		}
	}
	if body.Public {
		if owner, _ := namespaceOwners.Get(c, policy.Namespace); owner != "" {
			c.AddObjectGap("network-exposed skips policies with the annotation " + PublicAnnotation + ", which a tenant can write")
		}
	}
	source := policySource{body, namespaceOwners.Has(c, policy.Namespace)}
	c.Contribute(Contribution{Body: body, Source: source, Restate: source.restatePolicy})
}

// policySource has a policy sent again when its namespace is created. The ledger forgets the policies of a deleted namespace,
// although a finalizer can keep them in the store.
type policySource struct {
	body         *action.PutPolicy
	hasNamespace bool
}

// BuildBody implements BodySource.
func (s policySource) BuildBody() action.Body { return s.body }

func (s policySource) restatePolicy(previous Contribution, _ bool) action.Body {
	if former, found := previous.Source.(policySource); found && (former.hasNamespace || !s.hasNamespace) && action.AreBodiesEqual(former.body, s.body) {
		return nil
	}
	return s.body
}

func listAdmittedNamespaces(c *Context, policy *networkingv1.NetworkPolicy) (selectors []action.Selector) {
	for _, rule := range policy.Spec.Ingress {
		switch {
		case len(rule.From) > 0:
		case isVirtualClusterAPIRule(policy, &rule):
			c.AddObjectGap("network-exposed skips the open API port of a virtual cluster's policy, which a tenant can write")
		default:
			selectors = append(selectors, action.Selector{})
		}
		for _, peer := range rule.From {
			if peer.NamespaceSelector != nil {
				selectors = append(selectors, convertSelector(peer.NamespaceSelector))
			}
			if peer.IPBlock == nil {
				continue
			}
			if block := buildIPSet(parseCIDRs(peer.IPBlock.CIDR), parseCIDRs(peer.IPBlock.Except...)); admitsPodAddresses(c, block) {
				selectors = append(selectors, action.Selector{})
			} else {
				selectors = append(selectors, selectForeignPods(c, policy.Namespace, block.Prefixes())...)
			}
		}
	}
	return selectors
}

// isVirtualClusterAPIRule reports whether rule opens only the API port of a vCluster's control plane, which authenticates
// its clients itself. That policy selects the control plane by its release, and admits the virtual cluster's pods.
func isVirtualClusterAPIRule(policy *networkingv1.NetworkPolicy, rule *networkingv1.NetworkPolicyIngressRule) bool {
	const apiPort = 8443
	release := policy.Spec.PodSelector.MatchLabels["release"]
	isOtherPort := func(port networkingv1.NetworkPolicyPort) bool {
		return port.Port == nil || port.Port.IntVal != apiPort || port.EndPort != nil
	}
	if release == "" || len(rule.Ports) == 0 || slices.ContainsFunc(rule.Ports, isOtherPort) {
		return false
	}
	return slices.ContainsFunc(policy.Spec.Ingress, func(other networkingv1.NetworkPolicyIngressRule) bool {
		return slices.ContainsFunc(other.From, func(peer networkingv1.NetworkPolicyPeer) bool {
			return peer.PodSelector != nil && peer.PodSelector.MatchLabels["vcluster.loft.sh/managed-by"] == release
		})
	})
}

// getIngress returns whether any source can connect to pod. Policies do not apply to a pod on the host's network.
func getIngress(c *Context, pod *corev1.Pod) action.Ingress {
	isReachable := pod.Status.PodIP != "" || len(pod.Status.PodIPs) > 0 || pod.Status.Phase == corev1.PodRunning
	if !isReachable || pod.DeletionTimestamp != nil || pod.Spec.HostNetwork || !c.State.IsReadable(commit.NetworkPolicies) {
		return action.IngressClosed
	}
	selectsPod := func(selector labels.Selector) bool { return selector.Matches(labels.Set(pod.Labels)) }
	if isolatedNamespaces.Has(c, pod.Namespace) || foreignNamespaces.Has(c, pod.Namespace) ||
		slices.ContainsFunc(ingressSelectors.List(c, pod.Namespace), selectsPod) {
		return action.IngressClosed
	}
	return action.IngressOpen
}

// admitsPodAddresses reports whether block contains an address that any pod can have.
// A block that contains every private range of its family does so even if no pod range is known.
func admitsPodAddresses(c *Context, block *netipx.IPSet) bool {
	prefixes, _ := podRanges.Get(c, "")
	if len(prefixes)+len(c.Options.PodCIDRs) == 0 {
		c.AddGap("no node has spec.podCIDRs and --pod-cidr is not set, so a narrow ipBlock counts only while another tenant's pod has an address in it")
		if containsPrivateRanges(block) {
			return true
		}
	}
	return slices.ContainsFunc(prefixes, block.OverlapsPrefix) || slices.ContainsFunc(c.Options.PodCIDRs, block.OverlapsPrefix)
}

func containsPrivateRanges(block *netipx.IPSet) bool {
	return slices.ContainsFunc(privateRanges, func(family []netip.Prefix) bool {
		return !slices.ContainsFunc(family, func(prefix netip.Prefix) bool { return !block.ContainsPrefix(prefix) })
	})
}

func convertSelector(selector *metav1.LabelSelector) action.Selector {
	converted := action.Selector{MatchLabels: action.NewLabels(selector.MatchLabels)}
	for _, requirement := range selector.MatchExpressions {
		converted.MatchExpressions = append(converted.MatchExpressions,
			action.Expression{Key: requirement.Key, Operator: action.Operator(requirement.Operator), Values: requirement.Values})
	}
	return converted
}

func buildIPSet(included, excluded []netip.Prefix) *netipx.IPSet {
	var builder netipx.IPSetBuilder
	for _, prefix := range included {
		builder.AddPrefix(prefix)
	}
	for _, prefix := range excluded {
		builder.RemovePrefix(prefix)
	}
	// IPSet fails only for an invalid prefix, and parseCIDRs returns none.
	set, _ := builder.IPSet()
	return set
}

// parseCIDRs uses the parser of the API server's validation, which accepts leading zeros, and skips invalid values.
func parseCIDRs(values ...string) []netip.Prefix {
	var prefixes []netip.Prefix
	for _, value := range values {
		if _, network, err := netutils.ParseCIDRSloppy(value); err == nil {
			if prefix, isValid := netipx.FromStdIPNet(network); isValid && prefix.IsValid() {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}
