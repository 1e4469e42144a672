package adapters_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func selectRelease030(options *adapters.Options) { options.FeatureVersion = feature.Release030 }

// TestLargeObjects has fewer variants than TestScripts, because each evaluates the large objects again.
func TestLargeObjects(t *testing.T) {
	for _, s := range readScripts(t, "testdata/large-objects.txt") {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.runSteps(t, "uninterrupted", func(*kubetest.Cluster, int) {})
			s.runSteps(t, "with restarts and snapshots", func(c *kubetest.Cluster, _ int) {
				c.Mapper = loadMapper(t, c.Store, c.Mapper.GetHistory())
				require.Empty(t, c.ApplySnapshot().Rules)
			})
			// An earlier feature version has other verdicts, but must get past each commit too.
			c := kubetest.NewCluster(t, selectRelease030)
			for _, step := range s.steps {
				if step.object != nil {
					step.applyChange(t, c)
				}
			}
			require.NotContains(t, c.FormatCoverage(), "which is a bug")
		})
	}
}

func TestSelectorWithManyNegationsIsNotEvaluated(t *testing.T) {
	var terms []string
	for index := range 12 {
		terms = append(terms, fmt.Sprintf("has(a%d) && has(b%[1]d)", index))
	}
	selector := strings.Repeat("!", 2000) + "(" + strings.Join(terms, " || ") + ")"
	for _, c := range []*kubetest.Cluster{kubetest.NewCluster(t), kubetest.NewCluster(t, selectRelease030)} {
		c.RequirePut(kubetest.NewNamespace("acme", "acme"))
		c.RequirePut(kubetest.ParseObject(t, `{apiVersion: crd.projectcalico.org/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: web}, spec: {selector: "`+selector+`"}}`))
		require.Contains(t, c.FormatCoverage(), "some objects of acme are not checked, because they exceed")
	}
}

// newWideService returns a Service that needs the highest cost tier.
func newWideService(namespace string, index int) *corev1.Service {
	service := &corev1.Service{}
	service.Namespace, service.Name = namespace, fmt.Sprint("wide-", index)
	for number := range 70 {
		service.Spec.ExternalIPs = append(service.Spec.ExternalIPs, fmt.Sprintf("198.18.%d.%d", index, number))
		service.Spec.Ports = append(service.Spec.Ports, corev1.ServicePort{Port: int32(1 + number)})
	}
	return service
}

// The test is not parallel, because it measures the allocations of the process.
func TestFirstEgressPolicyEvaluatesNoOtherTenant(t *testing.T) {
	measureToggle := func(tenantCount int) uint64 {
		mapper := kubetest.NewMapper()
		for index := range tenantCount {
			name := fmt.Sprint("tenant-", index)
			mapper.LoadObject(commit.Namespaces, kubetest.NewNamespace(name, name))
			ingress := &metav1.LabelSelector{MatchLabels: map[string]string{corev1.LabelMetadataName: "ingress"}}
			mapper.LoadObject(commit.NetworkPolicies, kubetest.NewPolicy(name, "named", networkingv1.NetworkPolicyPeer{NamespaceSelector: ingress}))
			mapper.LoadObject(commit.NetworkPolicies, kubetest.NewPolicy(name, "all", networkingv1.NetworkPolicyPeer{NamespaceSelector: &metav1.LabelSelector{}}))
		}
		mapper.FinishLoading()
		policy := kubetest.NewPolicy("tenant-0", "egress")
		policy.Spec.PolicyTypes = []networkingv1.PolicyType{networkingv1.PolicyTypeEgress}
		return measureAllocation(func() {
			for _, eventType := range []watch.EventType{watch.Added, watch.Deleted} {
				require.NotEmpty(t, mapper.MapEvent(commit.Event{Kind: commit.NetworkPolicies, Type: eventType, Object: policy}))
			}
		})
	}
	// Four queries scan the namespaces. The evaluation of a namespace and its policies takes over 20 KiB.
	require.Less(t, measureToggle(600), measureToggle(300)+300*1024)
}

func TestLargeEgressRulesCostTheirReceiversLittle(t *testing.T) {
	c := kubetest.NewCluster(t)
	for _, name := range []string{"acme", "globex"} {
		namespace := kubetest.NewNamespace(name, name)
		namespace.Labels[corev1.LabelMetadataName] = name
		c.RequirePut(namespace)
	}
	newPeers := func(namespace string, count int) (peers []networkingv1.NetworkPolicyPeer) {
		for index := range count {
			peers = append(peers, networkingv1.NetworkPolicyPeer{
				NamespaceSelector: &metav1.LabelSelector{MatchLabels: map[string]string{adapters.TenantLabel: namespace}},
				PodSelector:       &metav1.LabelSelector{MatchLabels: map[string]string{"app": fmt.Sprint(index)}},
			})
		}
		return peers
	}
	egress := kubetest.NewPolicy("acme", "egress")
	egress.Spec.PolicyTypes = []networkingv1.PolicyType{networkingv1.PolicyTypeEgress}
	egress.Spec.Egress = []networkingv1.NetworkPolicyEgressRule{{To: newPeers("globex", 3000)}}
	c.RequirePut(egress)
	c.RequirePut(kubetest.NewPolicy("globex", "web", newPeers("acme", 100)...), api.RuleNetworkExposed)
	require.NotContains(t, c.FormatCoverage(), "some objects")
}

func TestLargeObjectsOfOneTenantShareItsSlots(t *testing.T) {
	c := kubetest.NewCluster(t)
	for namespace, tenant := range map[string]string{"dev": "acme", "prod": "acme", "other": "globex"} {
		c.RequirePut(kubetest.NewNamespace(namespace, tenant))
	}
	for index := range 8 {
		c.RequirePut(newWideService("dev", index))
	}
	c.RequirePut(newWideService("other", 20))
	require.NotContains(t, c.FormatCoverage(), "some objects")

	c.RequirePut(newWideService("prod", 9))
	require.Contains(t, c.FormatCoverage(), "may cost: services prod/wide-9\n")
	require.Equal(t, c.Mapper.ListCoverageGaps(), loadMapper(t, c.Store, c.Mapper.GetHistory()).ListCoverageGaps())

	c.ApplyEvent(c.Store.CommitChange(watch.Deleted, newWideService("dev", 0)))
	require.NotContains(t, c.FormatCoverage(), "some objects")
}

func TestManyEgressRulesLeaveTheirSenderConfined(t *testing.T) {
	const policyFormat = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: %s, name: egress}, spec: {policyTypes: [Egress], egress: [%s]}}`
	const rulesFormat = `{to: [{podSelector: {matchLabels: {app: a%d}}}]}, {to: [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: %s}}}], ports: [{port: 1%[1]d}]},`
	c := kubetest.NewCluster(t)
	for _, name := range []string{"acme", "globex", "initech"} {
		namespace := kubetest.NewNamespace(name, name)
		namespace.Labels[corev1.LabelMetadataName] = name
		c.RequirePut(namespace)
		c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(policyFormat, name, "")))
	}
	for _, name := range []string{"acme", "globex"} {
		pod := kubetest.BindPod(kubetest.NewPod(name, name, "1"), "a")
		pod.Status.Phase = corev1.PodRunning
		c.RequirePut(pod)
	}
	for _, receiver := range []string{"kube-system", "initech"} {
		var rules strings.Builder
		for index := range 1500 {
			fmt.Fprintf(&rules, rulesFormat, index, receiver)
		}
		c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(policyFormat, "acme", rules.String())))
		require.Equal(t, receiver == "initech", strings.Contains(c.FormatCoverage(), "very large egress rules"))
	}
}

func TestDenialsOfThePlatformDoNotUseUpATenantsLimits(t *testing.T) {
	for _, example := range []struct {
		count     int
		keyFormat string
	}{{100, "zone: z%d"}, {7, "zone%d: z"}} {
		var denials strings.Builder
		for index := range example.count {
			fmt.Fprintf(&denials, `{action: Deny, from: [{namespaces: {matchLabels: {%s}}}], ports: [{portNumber: {port: %d}}]},`, fmt.Sprintf(example.keyFormat, index), 1000+7*index)
		}
		s := scenario{kubetest.NewCluster(t), t}
		s.RequirePut(kubetest.NewNamespace("acme", "acme"))
		s.RequirePut(kubetest.NewNamespace("globex", "globex"))
		s.RequirePut(s.parseObject(`{apiVersion: policy.networking.k8s.io/v1alpha1, kind: AdminNetworkPolicy, metadata: {name: denials},
			spec: {subject: {namespaces: {}}, ingress: [%s]}}`, denials.String()))
		const policyFormat = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: %s}, spec: {podSelector: {matchLabels: {app: %[1]s}},
			policyTypes: [Ingress], ingress: [{ports: [{port: 8080}, {port: metrics}], from: [{podSelector: {matchLabels: {app: a}}}, {podSelector: {matchLabels: {app: b}}},
			{podSelector: {matchLabels: {app: c}}}, {namespaceSelector: {matchLabels: {plimsoll.io/tenant: %s}}}]}]}}`
		for index := range 10 {
			s.RequirePut(s.parseObject(policyFormat, fmt.Sprint("a", index), "monitoring"))
		}
		s.RequirePut(s.parseObject(policyFormat, "web", "globex"), api.RuleNetworkExposed)
		for index := range 10 {
			pod := kubetest.BindPod(kubetest.NewPod("globex", fmt.Sprint("p", index), "1"), "a")
			pod.Status.Phase = corev1.PodRunning
			s.ApplyEvent(s.Store.CommitChange(watch.Modified, pod))
		}
		require.NotContains(t, s.FormatCoverage(), "some objects")
	}
}
