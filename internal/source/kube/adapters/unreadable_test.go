package adapters_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The ledger keeps the objects of an unreadable kind only if its gap names their rule.
func TestGapOfUnreadableKindNamesItsRules(t *testing.T) {
	options := adapters.NewDefaultOptions()
	for kind, expectedRules := range map[*commit.Kind][]api.Rule{
		commit.PersistentVolumes:   {api.RuleVolumeConflict},
		commit.RoleBindings:        {api.RuleForeignRoleBinding},
		commit.ClusterRoles:        {api.RuleClusterRoleBinding},
		commit.ClusterRoleBindings: {api.RuleClusterRoleBinding},
		commit.PriorityClasses:     {},
		commit.NewCustomKind("scheduling.volcano.sh", "queues"): {api.RuleQueueExceeded},
		commit.NewCustomKind("scheduling.run.ai", "podgroups"):  {api.RuleQueueExceeded},
	} {
		require.ElementsMatch(t, expectedRules, options.NewKindGap(kind, "forbidden").Rules, kind.String())
	}
}
