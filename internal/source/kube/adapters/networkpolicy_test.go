package adapters_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func newIPBlockPolicy(cidr string, except ...string) *networkingv1.NetworkPolicy {
	return kubetest.NewPolicy("prod", "allow", networkingv1.NetworkPolicyPeer{IPBlock: &networkingv1.IPBlock{CIDR: cidr, Except: except}})
}

func TestPolicyPeers(t *testing.T) {
	f := newFixture(t)
	selector := &metav1.LabelSelector{MatchLabels: map[string]string{"team": "a"}}
	policy := kubetest.NewPolicy("prod", "allow", networkingv1.NetworkPolicyPeer{PodSelector: selector})
	expected := &action.PutPolicy{Namespace: "prod", Name: "allow", AllPods: true}
	require.Equal(t, expected, f.putObject(policy), "a pod selector alone admits only the policy's namespace")

	policy.Spec.Ingress[0].From[0].NamespaceSelector = selector
	expected.FromNamespaces = []action.Selector{{MatchLabels: action.Labels{{Key: "team", Value: "a"}}}}
	require.Equal(t, expected, f.putObject(policy))

	policy.Spec.Ingress[0].From, policy.Spec.PodSelector = nil, *selector
	policy.Annotations = map[string]string{adapters.PublicAnnotation: "true"}
	expected.FromNamespaces, expected.AllPods, expected.Public = []action.Selector{{}}, false, true
	require.Equal(t, expected, f.putObject(policy), "a rule without peers admits everyone")

	policy = newIPBlockPolicy("0.0.0.0/0")
	policy.Spec.PolicyTypes = []networkingv1.PolicyType{networkingv1.PolicyTypeEgress}
	require.Equal(t, &action.PutPolicy{Namespace: "prod", Name: "allow"}, f.putObject(policy), "an egress policy neither protects nor admits")
}

func TestIPBlockAdmitsEveryoneIfItCoversPodAddresses(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCIDRs      []string
		configuredCIDR string
		policy         *networkingv1.NetworkPolicy
		admitsEveryone bool
	}{
		"unknown ranges, all of IPv4":  {policy: newIPBlockPolicy("0.0.0.0/0"), admitsEveryone: true},
		"unknown ranges, all of IPv6":  {policy: newIPBlockPolicy("::/0"), admitsEveryone: true},
		"unknown ranges, exception":    {policy: newIPBlockPolicy("0.0.0.0/0", "10.0.0.0/8")},
		"unknown ranges, small block":  {policy: newIPBlockPolicy("10.5.0.0/24")},
		"part of a node range":         {nodeCIDRs: []string{"10.244.1.0/24"}, policy: newIPBlockPolicy("10.244.1.7/32"), admitsEveryone: true},
		"leading zeros":                {nodeCIDRs: []string{"10.244.1.0/24"}, policy: newIPBlockPolicy("010.0.0.0/8"), admitsEveryone: true},
		"other IP family":              {nodeCIDRs: []string{"10.244.1.0/24"}, policy: newIPBlockPolicy("::/0")},
		"two exceptions cover a range": {nodeCIDRs: []string{"10.244.1.0/24"}, policy: newIPBlockPolicy("10.0.0.0/8", "10.244.1.0/25", "10.244.1.128/25")},
		"configured range":             {configuredCIDR: "10.5.0.0/16", policy: newIPBlockPolicy("10.5.0.0/24"), admitsEveryone: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, func(options *adapters.Options) {
				if test.configuredCIDR != "" {
					options.PodCIDRs = []netip.Prefix{netip.MustParsePrefix(test.configuredCIDR)}
				}
			})
			node := kubetest.NewNode("node", "8")
			node.Spec.PodCIDRs = test.nodeCIDRs
			f.putObject(node)
			require.Equal(t, test.admitsEveryone, len(f.putObject(test.policy).(*action.PutPolicy).FromNamespaces) == 1)
		})
	}
}

func TestBlockWithManyNamespacesAdmitsOnlyThose(t *testing.T) {
	s := newScenario(t)
	addTenant := func(name, tenant, address string, expectedRules ...api.Rule) {
		namespace, pod := kubetest.NewNamespace(name, tenant), s.newRunningPod(name, "client", "")
		namespace.Labels[corev1.LabelMetadataName], pod.Status.PodIP = name, address
		s.RequirePut(namespace)
		s.RequirePut(kubetest.NewPolicy(name, "deny"))
		s.RequirePut(pod, expectedRules...)
	}
	for index := range 40 {
		addTenant(fmt.Sprint("globex-", index), "globex", fmt.Sprint("10.8.1.", index+1))
	}
	s.RequirePut(kubetest.NewPolicy("acme", "block", networkingv1.NetworkPolicyPeer{IPBlock: &networkingv1.IPBlock{CIDR: "10.8.0.0/20"}}), api.RuleNetworkExposed)
	addTenant("outside", "outside", "10.8.16.1")
	addTenant("inside", "inside", "10.8.1.200", api.RuleNetworkExposed)
}

// A partial rule makes the cell's windows unchecked, and leaves the rule on for the other namespaces.
func TestGapOfUnmodelledPolicyNamesPartialRules(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(s.parseObject(`{apiVersion: cilium.io/v2, kind: CiliumNetworkPolicy, metadata: {namespace: acme, name: broken}, spec: {ingress: 7}}`))
	var rules []string
	for _, gap := range s.Mapper.ListCoverageGaps() {
		rules = append(rules, gap.Rules...)
	}
	require.ElementsMatch(t, []string{string(api.RuleCrossTenantWrite), "network-exposed/unmodelled", "network-unprotected/unmodelled"}, rules)
}
