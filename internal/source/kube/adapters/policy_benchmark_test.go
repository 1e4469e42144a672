package adapters_test

import (
	"fmt"
	"testing"

	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// BenchmarkPolicyCommit times the mapping of one commit among 5,000 tenants with 20,000 policies, which isolate them at the sender.
func BenchmarkPolicyCommit(b *testing.B) {
	const (
		namespaceFormat = `{apiVersion: v1, kind: Namespace, metadata: {name: t%d, labels: {kubernetes.io/metadata.name: t%[1]d, plimsoll.io/tenant: t%[1]d}}}`
		policyFormat    = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: t%d, name: p%d}, spec: {policyTypes: [Ingress, Egress],
			ingress: [{ports: [{port: %d}]}], egress: [{to: [{podSelector: {}}, {namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: kube-system}}}]}]}}`
		adminFormat = `{apiVersion: policy.networking.k8s.io/v1alpha1, kind: AdminNetworkPolicy, metadata: {name: admin}, spec: {subject: {namespaces: {}},
			ingress: [{action: Deny, from: [{namespaces: {}}], ports: [{portNumber: {port: %d}}]}]}}`
	)
	newEvent := func(eventType watch.EventType, format string, arguments ...any) commit.Event {
		object := kubetest.ParseObject(b, fmt.Sprintf(format, arguments...))
		return commit.Event{Kind: kubetest.FindKind(object), Type: eventType, Revision: 1, Object: object}
	}
	mapper := kubetest.NewMapper()
	for tenant := range 5000 {
		mapper.LoadObject(commit.Namespaces, newEvent(watch.Added, namespaceFormat, tenant).Object)
		for index := range 4 {
			mapper.LoadObject(commit.NetworkPolicies, newEvent(watch.Added, policyFormat, tenant, index, 80+index).Object)
		}
	}
	mapper.FinishLoading()
	for name, events := range map[string][2]commit.Event{
		"policy":       {newEvent(watch.Modified, policyFormat, 7, 0, 90), newEvent(watch.Modified, policyFormat, 7, 0, 80)},
		"namespace":    {newEvent(watch.Added, namespaceFormat, 5000), newEvent(watch.Deleted, namespaceFormat, 5000)},
		"cluster-wide": {newEvent(watch.Added, adminFormat, 22), newEvent(watch.Deleted, adminFormat, 22)},
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				mapper.MapEvent(events[index%2])
			}
			mapper.MapEvent(events[1])
		})
	}
}
