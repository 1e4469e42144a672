package agent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/kubetest"
)

func (r clusterRecord) listBrokenRules() (rules []api.Rule) {
	for _, alert := range r.alerts {
		rules = append(rules, alert.Rules...)
	}
	return rules
}

func TestOversizedPoolIsStatedAndOtherObjectsStayChecked(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		slices := kubetest.NewOversizedPool("node")
		for _, slice := range slices {
			f.commitObjects(slice)
		}
		for _, name := range []string{"first", "second"} {
			f.commitObjects(kubetest.AllocateClaim(kubetest.NewClaim("prod", name), "node", slices[0].Spec.Devices[0].Name))
		}
		f.commitObjects(kubetest.NewNode("node", "1"), kubetest.BindPod(kubetest.NewPod("prod", "web", "2"), "node"))
		record := f.requireCurrent(testCluster, 2, 0)
		expectedRules := []api.Rule{api.RuleUnknownDevice, api.RuleUnknownDevice, api.RuleNodeOvercommit}
		require.Equal(t, expectedRules, record.listBrokenRules())
		require.Contains(t, fmt.Sprint(record.Coverage), kubetest.Driver+"/node")

		// The next commit of a slice publishes the allocated devices, which judges their entries.
		f.commitObjects(slices[0])
		require.Equal(t, append(expectedRules, api.RuleDeviceConflict), f.requireCurrent(testCluster, 2, 0).listBrokenRules())

		for _, slice := range slices[1:] {
			f.store.CommitChange(watch.Deleted, slice)
		}
		require.NotContains(t, fmt.Sprint(f.requireCurrent(testCluster, 3, 0).Coverage), kubetest.Driver)
	})
}

func TestIPBlockIsComparedWithNodeThatJoinsOrLeaves(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		peer := networkingv1.NetworkPolicyPeer{IPBlock: &networkingv1.IPBlock{CIDR: "10.1.2.0/24"}}
		outside, inside := kubetest.NewNode("outside", "8"), kubetest.NewNode("inside", "8")
		outside.Spec.PodCIDRs, inside.Spec.PodCIDRs = []string{"10.1.1.0/24"}, []string{"10.1.2.0/24"}
		f.commitObjects(kubetest.NewNamespace("prod", "acme"), kubetest.NewNamespace("dev", "globex"), kubetest.NewPolicy("prod", "allow", peer), outside)
		require.Empty(t, f.requireCurrent(testCluster, 1, 0).alerts)

		f.commitObjects(inside)
		require.Equal(t, []api.Rule{api.RuleNetworkExposed}, f.requireCurrent(testCluster, 2, 0).listBrokenRules())

		f.store.CommitChange(watch.Deleted, inside)
		f.commitObjects(kubetest.NewNamespace("test", "initech"))
		require.Len(t, f.requireCurrent(testCluster, 3, 0).alerts, 1)
	})
}
