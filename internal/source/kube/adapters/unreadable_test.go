package adapters_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// The ledger keeps the objects of an unreadable kind only if its gap names their rule.
func TestGapOfUnreadableKindNamesItsRules(t *testing.T) {
	options := adapters.NewDefaultOptions()
	for kind, expectedRules := range map[*commit.Kind][]api.Rule{
		commit.PersistentVolumes:   {api.RuleVolumeConflict},
		commit.RoleBindings:        {api.RuleForeignRoleBinding},
		commit.ClusterRoles:        {api.RuleClusterRoleBinding},
		commit.ClusterRoleBindings: {api.RuleClusterRoleBinding},
		commit.PriorityClasses:     {"queue-exceeded/priorityclasses.scheduling.k8s.io"},
		commit.NewCustomKind("scheduling.volcano.sh", "queues"): {api.RuleQueueExceeded},
		commit.NewCustomKind("scheduling.run.ai", "podgroups"):  {api.RuleQueueExceeded},
	} {
		require.ElementsMatch(t, expectedRules, options.NewKindGap(kind, "forbidden").Rules, kind.String())
	}
}

// A gap without rules would leave the windows of an unread violation clear.
func TestGapOfEveryCheckedKindNamesARule(t *testing.T) {
	// The objects of these kinds only state coverage gaps.
	uncheckedKinds := []string{
		"customquotas.capsule.clastix.io", "globalcustomquotas.capsule.clastix.io", "globalresourcequotas.capsule.clastix.io",
		"resourcepools.capsule.clastix.io", "multi-networkpolicies.k8s.cni.cncf.io",
	}
	for family, expectedName := range map[action.Family]string{
		action.FamilyQuota:  "quota-exceeded/customresourcedefinitions.apiextensions.k8s.io/boards.example.com",
		action.FamilyDevice: "counter-overcommit/customresourcedefinitions.apiextensions.k8s.io/boards.example.com",
	} {
		options := readAllocatorOptions(t)
		options.OwnCounters[0].Family = family
		var kindsWithoutRules []string
		for _, kind := range options.ListKinds() {
			if !kind.IsRequired() && len(options.NewKindGap(kind, "forbidden").Rules) == 0 {
				kindsWithoutRules = append(kindsWithoutRules, kind.String())
			}
		}
		require.ElementsMatch(t, uncheckedKinds, kindsWithoutRules)
		require.Contains(t, options.NewKindGap(commit.NewCustomKind("example.com", "boards"), "forbidden").Rules, api.Rule(expectedName))
	}
}

func TestGapOfDefinitionsNamesTheRulesOfCustomKinds(t *testing.T) {
	options := adapters.NewDefaultOptions()
	suffix := api.Rule("/" + commit.Definitions.String())
	require.ElementsMatch(t, []api.Rule{
		api.RuleNetworkUnprotected, api.RuleQueueExceeded, api.RuleUnknownDevice + suffix, api.RuleNetworkExposed + suffix, api.RuleFabricConflict + suffix,
		api.RuleClusterRoleBinding + suffix, api.RuleCounterOvercommit + suffix, api.RuleQuotaExceeded + suffix, api.RuleTrafficCapture + suffix,
	}, options.NewKindGap(commit.Definitions, "forbidden").Rules)
}

func TestGapOfUnservedKindNamesNoPartialRule(t *testing.T) {
	options := adapters.NewDefaultOptions()
	name := api.Rule("quota-exceeded/" + commit.ResourceClaims.String())
	require.Contains(t, options.NewKindGap(commit.ResourceClaims, "forbidden").Rules, name)
	require.NotContains(t, options.NewKindGap(commit.ResourceClaims, "the API server does not serve resourceclaims in resource.k8s.io/v1").Rules, name)
}

// The cell pages for each rule that a gap newly names.
func TestGapOfFurtherKindNamesItsRuleOnlyAfterItWasRead(t *testing.T) {
	forbidden := commit.Scope{Unreadable: map[string]string{commit.Services.String(): "forbidden"}}
	listGapRules := func(mapper *mapping.Mapper) []string {
		mapper.FinishLoading()
		gaps := mapper.ListCoverageGaps()
		index := slices.IndexFunc(gaps, func(gap action.CoverageGap) bool { return strings.HasPrefix(gap.Reason, "forbidden") })
		require.GreaterOrEqual(t, index, 0, "the gap is stated")
		return gaps[index].Rules
	}
	options := adapters.NewDefaultOptions()
	options.FeatureVersion = feature.Release020
	released := mapping.New(options, commit.Scope{}, stream.History{})
	require.Zero(t, released.GetHistory())

	options.FeatureVersion = feature.Release030
	upgraded := mapping.New(options, forbidden, released.GetHistory())
	require.Empty(t, listGapRules(upgraded))
	require.Empty(t, listGapRules(mapping.New(options, forbidden, upgraded.GetHistory())))
	permitted := mapping.New(options, commit.Scope{}, upgraded.GetHistory())
	require.Equal(t, []string{"traffic-capture/services"}, listGapRules(mapping.New(options, forbidden, permitted.GetHistory())))
}
