package cluster_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func TestStormOnASharedCounterRarelyRepeatsItsTenants(t *testing.T) {
	const alertCount, tenantCount, nameBytes = 96, 3500, 36
	tenants := make([]string, tenantCount+alertCount)
	for index := range tenants {
		tenants[index] = fmt.Sprintf("%0*d", nameBytes, index)
	}
	var actions []action.Action
	for version := range int64(alertCount) {
		actions = append(actions, newViolation("a", version, version+1))
	}
	// runStorm gives each alert the shared tenants and one of its own, and returns the size of each encoded result.
	runStorm := func(conditionCount int64) (resultSizes []int) {
		c := newTestCluster(t, cluster.Options{ApplyWork: func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
			output, err := work.ApplyTo(target)
			for index := range output.Alerts {
				alert := &output.Alerts[index]
				alert.Tenants = slices.Concat(tenants[:1], tenants[alert.Version:alert.Version+1], tenants[alertCount+1:])
				alert.Evidence[0].Condition = api.ConditionKey(fmt.Sprint(alert.Version % conditionCount))
			}
			return output, err
		}})
		for _, result := range c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(actions)}) {
			require.Less(t, result.MeasureBytes(), replica.MaxEntryBytes/8)
			resultSizes = append(resultSizes, len(result.Encode()))
		}
		return resultSizes
	}
	resultSizes := runStorm(1)
	require.LessOrEqual(t, len(resultSizes), alertCount/16)
	require.Less(t, slices.Max(resultSizes), 2*tenantCount*nameBytes)
	require.Len(t, runStorm(alertCount), alertCount/4, "the list of another condition has its full weight")
}
