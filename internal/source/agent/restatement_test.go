package agent

import (
	"testing"

	"github.com/stretchr/testify/require"
	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func (r clusterRecord) listBrokenRules() (rules []api.Rule) {
	for _, alert := range r.alerts {
		rules = append(rules, alert.Rules...)
	}
	return rules
}

func TestPoolThatExceedsOneActionNeedsNoSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startAgent()
		slices := kubetest.NewOversizedPool("node")
		for _, slice := range slices {
			f.commitObjects(slice)
		}
		for _, name := range []string{"first", "second"} {
			f.commitObjects(kubetest.AllocateClaim(kubetest.NewClaim("prod", name), "node", slices[0].Spec.Devices[0].Name))
		}
		require.Equal(t, []api.Rule{api.RuleDeviceConflict}, f.requireCurrent(testCluster, 1, 0).listBrokenRules())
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
		require.Equal(t, []api.Rule{api.RuleNetworkExposed}, f.requireCurrent(testCluster, 1, 0).listBrokenRules())

		f.store.CommitChange(watch.Deleted, inside)
		f.commitObjects(kubetest.NewNamespace("test", "initech"))
		require.Len(t, f.requireCurrent(testCluster, 1, 0).alerts, 1)
	})
}
