package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func TestMergedPeriodsKeepEveryDisabledRule(t *testing.T) {
	c := newPublishedCluster(t)
	names := []api.Rule{api.RuleHostAccess, api.RuleForeignClaim}
	const firstVersion, lastVersion = 3, 150
	for version := int64(firstVersion); version <= lastVersion; version++ {
		c.applyConfigure(cluster.Configure{Evaluation: &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{names[version%2]: {Mode: config.ModeOff}}}})
		c.sendActions(newSafeAction("a", version-1, version))
	}
	history := c.getState().DisabledRules
	require.Len(t, history, 100)
	require.Empty(t, history.ListRules(1, firstVersion-1))
	for version := int64(firstVersion); version <= lastVersion; version++ {
		require.Contains(t, history.ListRules(version, version), names[version%2])
	}
	require.Len(t, history.ListRules(lastVersion-1, lastVersion-1), 1)
}

var hostAccessOff = &config.Evaluation{Rules: map[api.Rule]config.RuleSetting{api.RuleHostAccess: {Mode: config.ModeOff}}}

// newUpgradedCluster evaluates one action under each of evaluations at release 0.2.0, from version 3, and then upgrades.
func newUpgradedCluster(t *testing.T, evaluations ...*config.Evaluation) *publishedCluster {
	c := newPublishedCluster(t)
	configure := func(version uint64, evaluation *config.Evaluation) {
		c.publishInput(&cluster.DecodedInput{Input: cluster.Input{
			Configure: &cluster.Configure{Revision: c.AddedIndex() + 1, FeatureVersion: version, Evaluation: evaluation},
		}})
	}
	for index, evaluation := range evaluations {
		configure(feature.Release020, evaluation)
		c.sendActions(newSafeAction("a", int64(index+2), int64(index+3)))
	}
	require.Empty(t, c.getState().DisabledRules)
	configure(feature.Release030, evaluations[len(evaluations)-1])
	return c
}

func TestRuleThatIsOffAtTheUpgradeIsNamedForEarlierVersions(t *testing.T) {
	c := newUpgradedCluster(t, hostAccessOff)
	require.Equal(t, []api.Rule{api.RuleHostAccess}, c.getState().DisabledRules.ListRules(3, 3))
	c.applyConfigure(cluster.Configure{FeatureVersion: feature.Release030})
	c.sendActions(newSafeAction("a", 3, 4))
	require.Equal(t, []api.Rule{api.RuleHostAccess}, c.getState().DisabledRules.ListRules(3, 3))
	require.Empty(t, c.getState().DisabledRules.ListRules(4, 4))
}

// Release 0.2.0 stored nothing that tells the two histories apart.
func TestRulesFromBeforeTheUpgradeAreIncomplete(t *testing.T) {
	ruleWasOff, ruleWasOn := newUpgradedCluster(t, hostAccessOff, nil), newUpgradedCluster(t, nil, nil)
	require.Equal(t, ruleWasOn.getState(), ruleWasOff.getState())
	ruleWasOff.sendActions(newSafeAction("a", 4, 5))
	history := ruleWasOff.getState().DisabledRules
	require.True(t, history.IsIncomplete(3))
	require.True(t, history.IsIncomplete(4))
	require.False(t, history.IsIncomplete(5))
}

// The Unfence of an arrival, and that of a cancelled move, are the first steps that evaluate under the new feature version.
func TestRuleHistoryStartsWhenAClusterOfRelease020IsUnfenced(t *testing.T) {
	c := newPublishedCluster(t)
	publish := func(input cluster.Input) { c.publishInput(&cluster.DecodedInput{Input: input}) }
	publish(cluster.Input{Configure: &cluster.Configure{Revision: c.AddedIndex() + 1, FeatureVersion: feature.Release020, Evaluation: hostAccessOff}})
	c.sendActions(newSafeAction("a", 2, 3))
	publish(cluster.Input{Lifecycle: &cluster.Lifecycle{Kind: cluster.Fence, Name: "a", Generation: 1}})
	publish(cluster.Input{Configure: &cluster.Configure{Revision: c.AddedIndex() + 1, FeatureVersion: feature.Release031}})
	publish(cluster.Input{Lifecycle: &cluster.Lifecycle{Kind: cluster.Unfence, Name: "a", Generation: 1}})
	history := c.getState().DisabledRules
	require.Equal(t, []api.Rule{api.RuleHostAccess}, history.ListRules(3, 3))
	require.True(t, history.IsIncomplete(3))
}
