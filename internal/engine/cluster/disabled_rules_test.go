package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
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
