package adapters_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// measureEgressEdits returns the bytes that one of tenantCount tenants allocates by setting its egress to each of rules in turn. All
// others send to port 443, and admit everyone on port 9090. Its callers are not parallel, because it measures the whole process.
func measureEgressEdits(t *testing.T, tenantCount int, rules ...string) uint64 {
	const policyFormat = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: tenant-%d, name: policy}, spec: {policyTypes: [Ingress, Egress],
		egress: [%s], ingress: [{from: [{namespaceSelector: {}}], ports: [{port: 9090}]}]}}`
	mapper := kubetest.NewMapper()
	for index := range tenantCount {
		name := fmt.Sprint("tenant-", index)
		mapper.LoadObject(commit.Namespaces, kubetest.NewNamespace(name, name))
		mapper.LoadObject(commit.NetworkPolicies, kubetest.ParseObject(t, fmt.Sprintf(policyFormat, index, "{ports: [{port: 443}]}")))
	}
	mapper.FinishLoading()
	return measureAllocation(func() {
		for _, rule := range rules {
			mapper.MapEvent(commit.Event{Kind: commit.NetworkPolicies, Type: watch.Modified, Object: kubetest.ParseObject(t, fmt.Sprintf(policyFormat, 0, rule))})
		}
	})
}

func TestEditOfAnEgressPortThatNobodyAdmitsEvaluatesNoReceiver(t *testing.T) {
	rules := []string{"{ports: [{port: 1000}]}", "{ports: [{port: 1001}]}"}
	require.Less(t, measureEgressEdits(t, 600, rules...), measureEgressEdits(t, 300, rules...)+300*2048)
}

// TestOpenBugEgressToAnAdmittedPortEvaluatesEveryReceiver is an expected failure.
func TestOpenBugEgressToAnAdmittedPortEvaluatesEveryReceiver(t *testing.T) {
	for _, rule := range []string{"{ports: [{port: 9090}]}", "{ports: [{port: metrics}]}", "{to: [{namespaceSelector: {}, podSelector: {matchLabels: {app: web}}}]}"} {
		rules := []string{rule, "{ports: [{port: 1001}]}"}
		require.Greater(t, measureEgressEdits(t, 600, rules...), measureEgressEdits(t, 300, rules...)+300*2048, "the bug is fixed for %s: correct its known issue", rule)
	}
	t.Skip("expected failure: each write of one tenant costs time for every other")
}
