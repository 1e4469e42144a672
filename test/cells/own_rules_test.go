package cells_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestOwnRulesAndFleetLimitsFollowAMove(t *testing.T) {
	fleet, operator := startFleet(t, regions, localcell.Options{NodeCount: 1})
	settings := harness.ListManualExamples(t, "guides/own-rules.md", "A tenant in one region")[0] + "fleet_limits: [{name: gpus, resource: gpu, limit: 8}]"
	harness.RunCommand(t, 0, append([]string{"config", "apply", "--fleet", harness.WriteFile(t, "plimsoll.yaml", settings)}, fleet.Cells[0].ClientArguments()...)...)
	const (
		node = `"put_node":{"name":%q,"capacity":{"gpu":8},"labels":{"topology.kubernetes.io/region":%q}}`
		bind = `"bind":{"pod":%q,"namespace":"acme","node":%[1]q,"requests":{"gpu":3},"ingress":"closed"}`
	)
	version := 0
	sendLine := func(c require.TestingT, body string) {
		line := fmt.Sprintf(`{"cluster":"eu-1","version":%d,%s}`, version, body)
		require.NoError(c, operator.SendBatch(t.Context(), client.Batch{Body: []byte(line), Encoding: client.EncodingJSON}))
	}
	sendActions := func(bodies ...string) {
		for _, body := range bodies {
			version++
			sendLine(t, body)
		}
	}
	waitForUsage := func(expected int64) {
		harness.WaitUntil(t, func(c *assert.CollectT) {
			sendLine(c, `"heartbeat":{}`)
			statuses, err := operator.ListLimits(t.Context())
			require.NoError(c, err)
			shares := []api.ClusterShare{{Cluster: "eu-1", Version: int64(version), Amount: expected}}
			require.Equal(c, []api.TenantUsage{{Tenant: "acme", Used: expected, Shares: shares}}, statuses[0].Tenants)
			require.Equal(c, api.LimitWithin, statuses[0].State)
		})
	}
	sendActions(`"put_namespace":{"name":"acme","tenant":"acme"}`, fmt.Sprintf(node, "a", "eu-west-1"), fmt.Sprintf(node, "b", "us-east-1"), fmt.Sprintf(bind, "a"), fmt.Sprintf(bind, "b"))
	waitForUsage(6)
	_, err := operator.MoveCluster(t.Context(), "eu-1", regions[1].Name)
	require.NoError(t, err)
	waitForUsage(6)

	// Pod b breaks the rule before and after its node changes. Pod a breaks it only afterwards.
	sendActions(fmt.Sprintf(node, "b", "us-east-2"), fmt.Sprintf(node, "a", "us-east-2"), `"unbind":{"pod":"b"}`)
	waitForUsage(3)
	waitForFleetAlerts(t, operator, "", api.AlertQuery{}, "eu-1:5", "eu-1:7")
}
