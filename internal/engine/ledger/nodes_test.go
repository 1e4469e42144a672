package ledger

import (
	"fmt"
	"slices"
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
				require.False(t, (&api.AlertFilter{Node: "other"}).Matches(&alert))
			})
		}
	}
}

func TestNodeFilterMatchesPoolsThatShareUUID(t *testing.T) {
	const pool = `"put_pool":{"name":%q,"node":%q,"devices":[{"name":"d","uuid":"u","shareable":%t,"capacity":{"memory":80}}]}`
	const claim = `"allocate":{"claim":%q,"namespace":"batch","devices":[{"pool":%[1]q,"device":"d","amounts":{"memory":60}}]}`
	for rule, isShareable := range map[api.Rule]bool{api.RuleDeviceConflict: false, api.RuleCounterOvercommit: true} {
		for _, secondNode := range []string{"node1", "node2", ""} {
			first := []string{fmt.Sprintf(pool, "a", "node1", isShareable), fmt.Sprintf(claim, "a")}
			second := []string{fmt.Sprintf(pool, "b", secondNode, isShareable), fmt.Sprintf(claim, "b")}
			for kind, actions := range map[string][]string{
				"allocate": second, "transaction": {formatTransaction(second...)}, "snapshot": {formatSnapshot(slices.Concat(first, second)...)},
			} {
				t.Run(fmt.Sprintf("%s/%s/%s", rule, kind, secondNode), func(t *testing.T) {
					s := newScript(t)
					s.requireSafe(slices.Concat(first, actions[:len(actions)-1])...)
					alert := s.requireRules(actions[len(actions)-1], rule)
					s.requireSafe(`"delete_pool":{"name":"a"}`)
					s.reloadLedger()
					findings := s.Findings()
					require.Len(t, findings, 1)
					for node, expected := range map[string]bool{"node1": true, "node2": secondNode == "node2"} {
						require.Equal(t, expected, (&api.AlertFilter{Node: node}).Matches(&alert), node)
						require.Equal(t, expected, (&api.FindingQuery{IncidentFilter: api.IncidentFilter{Node: node}}).Matches(&findings[0]), node)
					}
				})
			}
		}
	}
}
