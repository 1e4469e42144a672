package adapters_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// listRulesThatUpgradeNames returns the rules that only the gaps of upgradedVersion name, for each of which the cell pages. The agent
// has the role of release 0.2.0, which permits neither CiliumNodes nor Calico's tiers. The cluster has a Calico policy in tier.
func listRulesThatUpgradeNames(t *testing.T, tier string, upgradedVersion feature.Version) []string {
	forbidden := commit.Scope{Unreadable: map[string]string{"ciliumnodes.cilium.io": "forbidden", "tiers.crd.projectcalico.org": "forbidden"}}
	formatDefinition := func(name, version string) string {
		return fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %s},
			spec: {versions: [{name: %s, served: true, storage: true}]}, status: {conditions: [{type: Established, status: "True"}]}}`, name, version)
	}
	listGapRules := func(version feature.Version) (rules sets.Set[string], reasons string) {
		options := adapters.NewDefaultOptions()
		options.FeatureVersion = version
		mapper := mapping.New(options, forbidden, stream.History{})
		for _, manifest := range []string{
			formatDefinition("ciliumnodes.cilium.io", "v2"), formatDefinition("tiers.crd.projectcalico.org", "v1"),
			formatDefinition("networkpolicies.crd.projectcalico.org", "v1"),
			`{apiVersion: v1, kind: Namespace, metadata: {name: acme, labels: {plimsoll.io/tenant: acme}}}`,
			`{apiVersion: crd.projectcalico.org/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: policy}, spec: {types: [Ingress], tier: ` + tier + "}}",
		} {
			object := kubetest.ParseObject(t, manifest)
			mapper.LoadObject(kubetest.FindKind(object), object)
		}
		mapper.FinishLoading()
		rules = sets.New[string]()
		for _, gap := range mapper.ListCoverageGaps() {
			rules, reasons = rules.Insert(gap.Rules...), reasons+gap.Reason
		}
		return rules, reasons
	}
	formerRules, _ := listGapRules(feature.Release020)
	rules, reasons := listGapRules(upgradedVersion)
	for name := range forbidden.Unreadable {
		require.Contains(t, reasons, name, "the gap is stated")
	}
	return sets.List(rules.Difference(formerRules))
}

func TestUpgradeWithFormerRoleDoesNotPageForCiliumNodesOrTiers(t *testing.T) {
	require.Empty(t, listRulesThatUpgradeNames(t, "default", feature.Release030))
	require.Empty(t, listRulesThatUpgradeNames(t, "default", feature.Release031))
}

func TestUpgradeWithFormerRoleDoesNotPageForPolicyInOwnTier(t *testing.T) {
	require.Empty(t, listRulesThatUpgradeNames(t, "security", feature.Release031))
	require.Equal(t, []string{"network-exposed/unmodelled", "network-unprotected/unmodelled"}, listRulesThatUpgradeNames(t, "security", feature.Release030))
}

func TestTierThatWasNeverReadableHidesNoExposure(t *testing.T) {
	const calicoFormat = `{apiVersion: crd.projectcalico.org/v1, kind: NetworkPolicy, metadata: {namespace: %s, name: policy}, spec: {tier: security, %s}}`
	c := kubetest.NewCluster(t)
	c.Store.SetScope(commit.Scope{Unreadable: map[string]string{"tiers.crd.projectcalico.org": "forbidden"}})
	c.Mapper = loadMapper(t, c.Store, stream.History{})
	c.RequirePut(kubetest.NewNamespace("acme", "acme"))
	c.RequirePut(kubetest.NewNamespace("globex", "globex"))
	c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(calicoFormat, "globex", "types: [Egress]")))
	c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(calicoFormat, "acme", "types: [Ingress], ingress: [{action: Deny}]")))
	c.RequirePut(kubetest.ParseObject(t, `{apiVersion: networking.k8s.io/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: open},
		spec: {policyTypes: [Ingress], ingress: [{}]}}`), api.RuleNetworkExposed)
	require.Contains(t, c.FormatCoverage(), "Calico's tiers cannot be read")
}
