package adapters_test

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// BenchmarkPolicyCommit times the mapping of one commit among 5,000 tenants with 20,000 policies, which isolate them at the sender.
func BenchmarkPolicyCommit(b *testing.B) {
	for _, podCount := range []int{0, 10} {
		b.Run(fmt.Sprint("pods=", podCount), func(b *testing.B) { benchmarkPolicyCommit(b, podCount) })
	}
}

// benchmarkPolicyCommit gives each tenant podCount pods.
func benchmarkPolicyCommit(b *testing.B, podCount int) {
	const (
		namespaceFormat = `{apiVersion: v1, kind: Namespace, metadata: {name: t%d, labels: {kubernetes.io/metadata.name: t%[1]d, plimsoll.io/tenant: t%[1]d}}}`
		policyFormat    = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: t%d, name: p%d}, spec: {policyTypes: [Ingress, Egress],
			ingress: [{ports: [{port: %d}]}], egress: [{to: [{podSelector: {}}, {namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: kube-system}}}]}]}}`
		adminFormat = `{apiVersion: policy.networking.k8s.io/v1alpha1, kind: AdminNetworkPolicy, metadata: {name: admin}, spec: {subject: {namespaces: {}}, %s}}`
		denyPort    = `ingress: [{action: Deny, from: [{namespaces: {}}], ports: [{portNumber: {port: 22}}]}]`
		denyAll     = `ingress: [{action: Deny, from: [{namespaces: {}}]}]`
		allowOne    = `ingress: [{action: Allow, from: [{namespaces: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]}]`
		denyEgress  = `egress: [{action: Deny, to: [{namespaces: {}}], ports: [{portNumber: {port: 22}}]}]`
	)
	newEvent := func(eventType watch.EventType, format string, arguments ...any) commit.Event {
		object := kubetest.ParseObject(b, fmt.Sprintf(format, arguments...))
		return commit.Event{Kind: kubetest.FindKind(object), Type: eventType, Revision: 1, Object: object}
	}
	newAdminEvents := func(rules string) [2]commit.Event {
		return [2]commit.Event{newEvent(watch.Added, adminFormat, rules), newEvent(watch.Deleted, adminFormat, rules)}
	}
	mapper := kubetest.NewMapper()
	for tenant := range 5000 {
		mapper.LoadObject(commit.Namespaces, newEvent(watch.Added, namespaceFormat, tenant).Object)
		for index := range 4 {
			mapper.LoadObject(commit.NetworkPolicies, newEvent(watch.Added, policyFormat, tenant, index, 80+index).Object)
		}
		for index := range podCount {
			pod := kubetest.BindPod(kubetest.NewPod(fmt.Sprint("t", tenant), fmt.Sprint("pod-", index), "1"), "node")
			pod.UID, pod.Status.Phase = types.UID(pod.Namespace+pod.Name), corev1.PodRunning
			mapper.LoadObject(commit.Pods, pod)
		}
	}
	mapper.FinishLoading()
	for _, change := range []struct {
		name   string
		events [2]commit.Event
	}{
		{"policy", [2]commit.Event{newEvent(watch.Modified, policyFormat, 7, 0, 90), newEvent(watch.Modified, policyFormat, 7, 0, 80)}},
		{"namespace", [2]commit.Event{newEvent(watch.Added, namespaceFormat, 5000), newEvent(watch.Deleted, namespaceFormat, 5000)}},
		{"cluster-wide/deny-port", newAdminEvents(denyPort)},
		{"cluster-wide/deny-all", newAdminEvents(denyAll)},
		{"cluster-wide/allow-monitoring", newAdminEvents(allowOne)},
		{"cluster-wide/deny-egress", newAdminEvents(denyEgress)},
	} {
		b.Run(change.name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				mapper.MapEvent(change.events[index%2])
			}
			mapper.MapEvent(change.events[1])
		})
	}
}
