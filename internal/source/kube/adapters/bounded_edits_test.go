package adapters_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestEditOfARoleRestatesOnlyFourOfItsBindings(t *testing.T) {
	const role = `{apiVersion: rbac.authorization.k8s.io/v1, kind: Role, metadata: {namespace: acme, name: reader}, rules: [{apiGroups: [""], resources: [%s], verbs: [get]}]}`
	c := kubetest.NewCluster(t)
	c.RequirePut(kubetest.NewNamespace("acme", "acme"))
	c.RequirePut(kubetest.NewNamespace("globex", "globex"))
	c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(role, "pods")))
	for index := range 20 {
		c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(`{apiVersion: rbac.authorization.k8s.io/v1, kind: RoleBinding, metadata: {namespace: acme, name: binding-%d},
			roleRef: {kind: Role, name: reader}, subjects: [{kind: ServiceAccount, namespace: globex, name: app}]}`, index)), api.RuleForeignRoleBinding)
	}
	actions := c.Mapper.MapEvent(c.Store.CommitChange(watch.Modified, kubetest.ParseObject(t, fmt.Sprintf(role, "secrets"))))
	require.Len(t, actions, 1)
	require.Len(t, actions[0].Body.(*action.Transaction).Changes, 4)
}

func TestAddressOfOneIngressEvaluatesNoOtherIngress(t *testing.T) {
	countAllocations := func(class string, otherCount int, otherAddresses string) float64 {
		newEvent := func(name, addresses string) commit.Event {
			return commit.Event{Kind: commit.Ingresses, Type: watch.Modified, Revision: 1, Object: kubetest.ParseObject(t, fmt.Sprintf(
				`{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {namespace: acme, name: %s, uid: %[1]s}, spec: {ingressClassName: %s, rules: [{host: %[1]s.example}]},
				status: {loadBalancer: {ingress: [%[3]s]}}}`, name, class, addresses))}
		}
		mapper := kubetest.NewMapper()
		mapper.LoadObject(commit.Namespaces, kubetest.NewNamespace("acme", "acme"))
		for index := range otherCount {
			mapper.LoadObject(commit.Ingresses, newEvent(fmt.Sprint("other-", index), otherAddresses).Object)
		}
		mapper.FinishLoading()
		served, pending := newEvent("web", "{ip: 192.0.2.2}"), newEvent("web", "")
		return testing.AllocsPerRun(5, func() {
			mapper.MapEvent(served)
			mapper.MapEvent(pending)
		})
	}
	for _, class := range []string{"nginx", "unknown"} {
		for _, addresses := range []string{"", "{ip: 192.0.2.1}"} {
			require.Less(t, countAllocations(class, 300, addresses), 3*countAllocations(class, 3, addresses), "class %s, addresses %q", class, addresses)
		}
	}
}
