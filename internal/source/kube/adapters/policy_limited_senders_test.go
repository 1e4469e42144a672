package adapters_test

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// requirePortVerdict has senderCount senders, which use portCount ports in turn. Each can reach its port in every namespace, if the
// receiving pod has a label with that sender's name. A receiver then admits everyone on admittedPort.
func requirePortVerdict(t *testing.T, senderCount, portCount, admittedPort int, expected ...api.Rule) {
	const policyFormat = `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: %s, name: policy}, spec: {policyTypes: [%s], %s: [{ports: [{port: %d}], %s}]}}`
	c := kubetest.NewCluster(t)
	for index := range senderCount {
		sender := fmt.Sprintf("sender-%03d", index)
		peers := fmt.Sprintf("to: [{namespaceSelector: {}, podSelector: {matchLabels: {client: %s}}}]", sender)
		namespace := kubetest.NewNamespace(sender, sender)
		namespace.Labels[corev1.LabelMetadataName] = sender
		c.RequirePut(namespace)
		c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(policyFormat, sender, "Egress", "egress", 1000+index%portCount, peers)))
	}
	c.RequirePut(kubetest.NewNamespace("acme", "acme"))
	c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(policyFormat, "acme", "Ingress", "ingress", admittedPort, "")), expected...)
}

func TestManyLimitedSendersAreComparedByPort(t *testing.T) {
	requirePortVerdict(t, 400, 1, 80)
	requirePortVerdict(t, 400, 1, 1000, api.RuleNetworkExposed)
	requirePortVerdict(t, 64, 64, 80)
	requirePortVerdict(t, 70, 70, 1069, api.RuleNetworkExposed)
}

// TestOpenBugSenderBeyondTheGroupsUsesEveryPort is an expected failure.
func TestOpenBugSenderBeyondTheGroupsUsesEveryPort(t *testing.T) {
	requirePortVerdict(t, 65, 65, 80, api.RuleNetworkExposed)
	t.Skip("expected failure: no sender can use port 80")
}
