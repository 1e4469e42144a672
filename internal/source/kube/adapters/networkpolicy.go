package adapters

import (
	"net/netip"
	"slices"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const virtualClusterGap = "network-exposed skips the open API port of a virtual cluster's policy, which a tenant can write"

var networkRules = []api.Rule{api.RuleNetworkExposed, api.RuleNetworkUnprotected}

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
	policyHandler := OnObject(commit.NetworkPolicies, adaptPolicy)
	policyHandler.HandleFailure = func(c *Context, object commit.Object) {
		var directions []reachability.Direction
		for direction, name := range [...]networkingv1.PolicyType{reachability.Ingress: networkingv1.PolicyTypeIngress, reachability.Egress: networkingv1.PolicyTypeEgress} {
			if slices.Contains(object.(*networkingv1.NetworkPolicy).Spec.PolicyTypes, name) {
				directions = append(directions, reachability.Direction(direction))
			}
		}
		describeUnevaluatedPolicy(c, object.GetNamespace(), object.GetName(), directions...)
	}
	register(Adapter{Name: "network policies", Rules: networkRules, Handlers: append([]Handler{
		policyHandler,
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

	register(Adapter{Name: "policies of secondary networks", Handlers: []Handler{
		OnObject(commit.NewCustomKind("k8s.cni.cncf.io", "multi-networkpolicies"), func(c *Context, policy commit.Object) {
			c.AddExampleGap("multi-networkpolicies protect only secondary networks, whose isolation is not checked; namespaces", policy.GetNamespace())
		}),
	}})
}

func adaptPolicy(c *Context, policy *networkingv1.NetworkPolicy) {
	object := newPolicyObject(c, commit.NetworkPolicies, policy, policy.Name)
	policy = applyCiliumParser(c, policy)
	isIngress := slices.Contains(policy.Spec.PolicyTypes, networkingv1.PolicyTypeIngress)
	selectsAllPods := isIngress && len(policy.Spec.PodSelector.MatchLabels)+len(policy.Spec.PodSelector.MatchExpressions) == 0
	if isIngress {
		if selectsAllPods {
			isolatedNamespaces.Publish(c, policy.Namespace, struct{}{})
		} else if isChangedByCilium(c, nil, &policy.Spec.PodSelector) {
			orderedNamespaces.Publish(c, policy.Namespace, struct{}{})
		} else if selector, err := metav1.LabelSelectorAsSelector(&policy.Spec.PodSelector); err == nil {
			ingressSelectors.Publish(c, policy.Namespace, selector)
		} else {
			c.AddObjectGap("a NetworkPolicy with an invalid podSelector is taken to select no pod")
		}
	}
	if !c.Options.FeatureVersion.Has(orderedPoliciesGate) {
		body := &action.PutPolicy{Namespace: policy.Namespace, Name: policy.Name, Public: object.isPublic, AllPods: selectsAllPods}
		if isIngress {
			body.FromNamespaces = listAdmittedNamespaces(c, policy)
		}
		contributePolicy(c, body)
		return
	}
	object.policies = compileNetworkPolicy(c, policy)
	publishPolicy(c, object)
	emitNamespacedPolicy(c, object, selectsAllPods)
}

func compileNetworkPolicy(c *Context, policy *networkingv1.NetworkPolicy) (policies []reachability.Policy) {
	// Calico orders a NetworkPolicy among its own by this name.
	position := defaultTier
	position.Name = formatCalicoSortKey(policy.Name, policy.Namespace)
	newPolicy := func(direction reachability.Direction) reachability.Policy {
		return reachability.Policy{Position: position, Direction: direction, Subject: matchLocalPods(c, reachability.SubjectNamespace, reachability.SubjectPod, &policy.Spec.PodSelector), Isolates: true}
	}
	addRule := func(compiled *reachability.Policy, peers []networkingv1.NetworkPolicyPeer, ports []networkingv1.NetworkPolicyPort) {
		match := matchAnyOrAll(c, peers, func(peer networkingv1.NetworkPolicyPeer) reachability.Match {
			return matchPolicyPeer(c, blockRule{policy.Namespace, compiled.Direction, reachability.Allow}, peer)
		})
		compiled.Rules = append(compiled.Rules, reachability.Rule{Verdict: reachability.Allow, Match: match.And(c, matchAnyOrAll(c, ports, matchPolicyPort))})
	}
	if slices.Contains(policy.Spec.PolicyTypes, networkingv1.PolicyTypeIngress) {
		compiled := newPolicy(reachability.Ingress)
		for _, rule := range policy.Spec.Ingress {
			if len(rule.From) == 0 && isVirtualClusterAPIRule(c, policy, &rule) {
				c.AddObjectGap(virtualClusterGap)
			} else {
				addRule(&compiled, rule.From, rule.Ports)
			}
		}
		policies = append(policies, compiled)
	}
	if slices.Contains(policy.Spec.PolicyTypes, networkingv1.PolicyTypeEgress) {
		compiled := newPolicy(reachability.Egress)
		for _, rule := range policy.Spec.Egress {
			addRule(&compiled, rule.To, rule.Ports)
		}
		policies = append(policies, compiled)
		orderedNamespaces.Publish(c, policy.Namespace, struct{}{})
	}
	return policies
}

func matchPolicyPeer(c *Context, rule blockRule, peer networkingv1.NetworkPolicyPeer) reachability.Match {
	switch {
	case peer.IPBlock != nil:
		return matchBlock(c, rule, []string{peer.IPBlock.CIDR}, peer.IPBlock.Except)
	case peer.NamespaceSelector == nil:
		return matchNamespaces(rule.namespace).And(c, matchLocalPods(c, reachability.PeerNamespace, reachability.PeerPod, peer.PodSelector))
	default:
		return matchStandardPods(c, reachability.PeerNamespace, reachability.PeerPod, peer.NamespaceSelector, peer.PodSelector)
	}
}

// matchLocalPods matches a selector of the pods in the namespace of its policy. The caller limits it to that namespace.
func matchLocalPods(c *Context, namespaceScope, podScope reachability.Scope, pods *metav1.LabelSelector) reachability.Match {
	if !isChangedByCilium(c, nil, pods) {
		return matchSelector(c, podScope, pods)
	}
	// Cilium overwrites this key with the policy's namespace.
	merged := mergeCiliumSelectors(nil, pods)
	delete(merged.MatchLabels, ciliumNamespaceKey)
	return matchCiliumEndpoints(c, merged, namespaceScope, podScope)
}

func matchPolicyPort(port networkingv1.NetworkPolicyPort) reachability.Match {
	protocol, number := string(ptr.Deref(port.Protocol, corev1.ProtocolTCP)), ptr.Deref(port.Port, intstr.IntOrString{})
	if number.Type == intstr.String {
		return reachability.MatchNamedPort(protocol, number.StrVal)
	}
	return reachability.MatchPorts(protocol, int64(number.IntVal), int64(ptr.Deref(port.EndPort, 0)))
}

func isSelectedByNetworkPolicy(c *Context, pod *corev1.Pod) bool {
	return isolatedNamespaces.Has(c, pod.Namespace) ||
		slices.ContainsFunc(ingressSelectors.List(c, pod.Namespace), func(selector labels.Selector) bool { return selector.Matches(labels.Set(pod.Labels)) })
}

// contributePolicy contributes the put_policy of a namespaced object.
func contributePolicy(c *Context, body *action.PutPolicy) {
	if body.Public && getOwner(c, body.Namespace) != "" {
		c.AddObjectGap("network-exposed skips policies with the annotation " + PublicAnnotation + ", which a tenant can write")
	}
	source := policySource{body, namespaceOwners.Has(c, body.Namespace)}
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

// isVirtualClusterAPIRule reports whether rule opens only the API port of a vCluster's control plane, which authenticates
// its clients itself. That policy selects the control plane by its release, and admits the virtual cluster's pods.
func isVirtualClusterAPIRule(c *Context, policy *networkingv1.NetworkPolicy, rule *networkingv1.NetworkPolicyIngressRule) bool {
	const apiPort = 8443
	release := policy.Spec.PodSelector.MatchLabels["release"]
	isOtherPort := func(port networkingv1.NetworkPolicyPort) bool {
		return port.Port == nil || port.Port.IntVal != apiPort || port.EndPort != nil ||
			ptr.Deref(port.Protocol, corev1.ProtocolTCP) != corev1.ProtocolTCP && hasEnforcedPolicies(c)
	}
	if release == "" || len(rule.Ports) == 0 || slices.ContainsFunc(rule.Ports, isOtherPort) {
		return false
	}
	return slices.ContainsFunc(policy.Spec.Ingress, func(other networkingv1.NetworkPolicyIngressRule) bool {
		c.ChargeWork((1 + len(other.From)) * 8)
		return slices.ContainsFunc(other.From, func(peer networkingv1.NetworkPolicyPeer) bool {
			return peer.PodSelector != nil && peer.PodSelector.MatchLabels["vcluster.loft.sh/managed-by"] == release
		})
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
