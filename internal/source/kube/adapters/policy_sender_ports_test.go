package adapters_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// measureEgressEdits returns the bytes that one of tenantCount tenants allocates by allowing egress to each of ports in turn. All
// others send to port 443, and admit everyone on port 9090. Its callers are not parallel, because it measures the whole process.
func measureEgressEdits(t *testing.T, tenantCount int, ports ...int) uint64 {
	const policyFormat = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: tenant-%d, name: policy}, spec: {policyTypes: [Ingress, Egress],
		egress: [{ports: [{port: %d}]}], ingress: [{from: [{namespaceSelector: {}}], ports: [{port: 9090}]}]}}`
	mapper := kubetest.NewMapper()
	for index := range tenantCount {
		name := fmt.Sprint("tenant-", index)
		mapper.LoadObject(commit.Namespaces, kubetest.NewNamespace(name, name))
		mapper.LoadObject(commit.NetworkPolicies, kubetest.ParseObject(t, fmt.Sprintf(policyFormat, index, 443)))
	}
	mapper.FinishLoading()
	return measureAllocation(func() {
		for _, port := range ports {
			mapper.MapEvent(commit.Event{Kind: commit.NetworkPolicies, Type: watch.Modified, Object: kubetest.ParseObject(t, fmt.Sprintf(policyFormat, 0, port))})
		}
	})
}

func TestEditOfAnEgressPortThatNobodyAdmitsEvaluatesNoReceiver(t *testing.T) {
	require.Less(t, measureEgressEdits(t, 600, 1000, 1001), measureEgressEdits(t, 300, 1000, 1001)+300*2048)
}

// TestOpenBugEgressToAnAdmittedPortEvaluatesEveryReceiver is an expected failure.
func TestOpenBugEgressToAnAdmittedPortEvaluatesEveryReceiver(t *testing.T) {
	require.Greater(t, measureEgressEdits(t, 600, 9090, 1001), measureEgressEdits(t, 300, 9090, 1001)+300*2048, "the bug is fixed: remove its known issue")
	t.Skip("expected failure: each write of one tenant costs time for every other")
}
