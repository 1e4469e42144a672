package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestNodeFilterMatchesEveryNodeOfAnAction(t *testing.T) {
	for rule, templates := range map[api.Rule][]string{
		api.RuleNodeOvercommit: {`"put_node":{"name":"node#","capacity":{"cpu":1}}`, formatBind("p#", "node#", 2)},
		api.RuleCounterOvercommit: {
			`"put_pool":{"name":"pool#","node":"node#","counters":{"memory":1},"devices":[{"name":"d","consumes":{"memory":2}}]}`,
			`"allocate":{"claim":"c#","namespace":"batch","devices":[{"pool":"pool#","device":"d"}]}`,
		},
		api.RuleHostAccess: {`"bind":{"pod":"p#","namespace":"acme","node":"node#","workload":"DaemonSet/a","host_access":["hostPID"]}`},
	} {
		for _, nodeCount := range []int{6, 5 * api.MaxListedNodes} {
			t.Run(fmt.Sprint(rule, nodeCount), func(t *testing.T) {
				s := newScript(t)
				s.requireSafe(`"put_namespace":{"name":"acme","tenant":"acme"}`)
				var changes []string
				for index := range nodeCount {
					for _, template := range templates {
						changes = append(changes, strings.ReplaceAll(template, "#", fmt.Sprint(index)))
					}
				}
				alert := s.applyAction(formatTransaction(changes...))
				require.Contains(t, alert.Rules, rule)
				for index := range nodeCount {
					require.True(t, (&api.AlertFilter{Node: fmt.Sprint("node", index)}).Matches(&alert), index)
				}
				require.Equal(t, nodeCount >= api.MaxListedNodes, (&api.AlertFilter{Node: "other"}).Matches(&alert))
			})
		}
	}
}
