package cluster_test

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// newPool returns a pool of 80 units with three devices of the given cost.
func newPool(cost int64) *action.PutPool {
	pool := &action.PutPool{Name: "gpu", Counters: action.Amounts{{Name: "memory", Value: 80}}}
	for _, name := range []string{"0", "1", "2"} {
		pool.Devices = append(pool.Devices, action.Device{Name: name, Consumes: action.Amounts{{Name: "memory", Value: cost}}})
	}
	return pool
}

func newClaim(name, device string) *action.Allocate {
	return &action.Allocate{Claim: name, Namespace: "batch", Devices: []action.Entry{{Pool: "gpu", Device: device}}}
}

func (c *testCluster) listFindingRules() (epoch string, rules []api.Rule) {
	require.NoError(c.t, c.ReadLedger(func(name string, current *ledger.Ledger) {
		epoch = name
		findings, _ := current.ListFindings(ledger.FindingQuery{})
		for _, finding := range findings {
			rules = append(rules, finding.Rule)
		}
	}))
	return epoch, rules
}

func TestNewEpochInheritsFrozenChargesAndAlertsOnlyOnWhatIsNew(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	outcome := c.applyActions(
		newAction("a", 1, newPool(60)), newAction("a", 2, newClaim("first", "0")),
		newAction("a", 3, newPool(30)), newAction("a", 4, newClaim("second", "1")),
	)[0]
	require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, outcome.Alerts[0].Rules)

	outcomes := c.applyActions(newHeartbeat("a@2", 0))
	require.True(t, outcomes[0].State.Retired)
	epoch, rules := c.listFindingRules()
	require.Equal(t, "a", epoch, "a heartbeat is no evidence")
	require.Contains(t, rules, api.RuleCounterOvercommit)

	c.reload()
	outcome = c.applyActions(newSnapshot("a@2", 0, 2, newPool(30), newClaim("first", "0"), newClaim("second", "1")))[0]
	require.Empty(t, outcome.Alerts)
	require.Empty(t, outcome.Cleared)
	require.True(t, outcome.HasFindingCounts)
	c.reload()
	epoch, rules = c.listFindingRules()
	require.Equal(t, "a@2", epoch)
	require.Contains(t, rules, api.RuleCounterOvercommit, "the first claim keeps its charge of 60")

	outcome = c.applyActions(newSnapshot("a@3", 0, 1, newPool(30), newClaim("first", "0"), newClaim("second", "1"), newClaim("third", "1")))[1]
	require.Equal(t, "a@3:1", outcome.Alerts[0].ID)
	require.Contains(t, outcome.Alerts[0].Rules, api.RuleDeviceConflict)
	require.False(t, outcome.Alerts[0].FirstSnapshot)
}

func TestEarlierEpochEvaluatesUntilLaterOneTakesTheLedger(t *testing.T) {
	c := newTestCluster(t, cluster.Options{StepActionCount: 2})
	c.applyActions(newViolation("a", 0, 1), newSafeAction("a", 8, 9))
	outcomes := c.applyActions(append(newSafeActions("a", 1, 5), newViolation("a@2", 0, 1))...)
	require.Equal(t, []int64{2, 3, 4, 5, 6}, outcomes[0].Evaluated)
	require.Equal(t, cluster.ChainState{End: 6, Highest: 9, Gap: true, Retired: true}, outcomes[0].State)
	require.Len(t, outcomes[1].Alerts, 1, "an epoch without a snapshot starts empty")
	require.False(t, outcomes[1].State.Retired)
	require.False(t, c.HasLateArrival())

	require.Equal(t, []int64{7}, c.applyActions(newViolation("a", 6, 7))[0].Unchecked)
	require.True(t, c.HasLateArrival())
	require.Equal(t, []int64{9}, c.applyTimeout("a", 7, 0)[0].Unchecked)
}

func newNodes(prefix string, count int) (nodes []action.Body) {
	for index := range count {
		nodes = append(nodes, &action.PutNode{Name: fmt.Sprint(prefix, index)})
	}
	return nodes
}

func TestEpochsShareOneLedgerWhichDeletionFrees(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	first := c.apply(cluster.Input{}, newSnapshot("a", 0, 1, newNodes("node-", 100)...)).State.LedgerBytes
	for epoch := 2; epoch <= 60; epoch++ {
		require.Equal(t, first, c.apply(cluster.Input{}, newSnapshot(fmt.Sprint("a@", epoch), 0, 1, newNodes("node-", 100)...)).State.LedgerBytes)
	}
	var pointer weak.Pointer[ledger.Ledger]
	require.NoError(t, c.ReadLedger(func(_ string, current *ledger.Ledger) { pointer = weak.Make(current) }))

	require.Nil(t, c.applyLifecycle(cluster.Delete, 2).Lifecycle, "the generation is not the next one")
	outcome := c.applyLifecycle(cluster.Delete, 1)
	require.NotNil(t, outcome.Lifecycle)
	require.Equal(t, cluster.State{Ownership: cluster.Ownership{Generation: 1}, DeletedEpoch: 60}, outcome.State)
	runtime.GC()
	runtime.GC()
	require.Nil(t, pointer.Value())
	require.NoError(t, freezeCluster(t, c.Cluster).ReleaseBlocks())
	require.Empty(t, c.listKeys())

	require.Len(t, c.applyActions(newViolation("a@61", 0, 1))[0].Alerts, 1)
	require.Nil(t, c.applyLifecycle(cluster.Delete, 1).Lifecycle, "a repeated deletion spares the new cluster")
}

func TestDeletedEpochNeverRepeatsAnAlertID(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	require.Equal(t, "a@2:1", c.applyActions(newViolation("a@2", 0, 1))[0].Alerts[0].ID)
	c.applyLifecycle(cluster.Delete, 1)
	require.Equal(t, 2, c.applyLifecycle(cluster.Delete, 2).State.DeletedEpoch, "the deletion of an empty cluster forgets nothing")
	c.reload()
	require.Empty(t, c.applyActions(newViolation("a@2", 0, 1), newViolation("a", 0, 1), newHeartbeat("a@2", 1)))
	outcomes := c.applyActions(newViolation("a@3", 0, 1), newViolation("a@2", 0, 1), newViolation("a@3", 1, 2))
	require.Len(t, outcomes, 1)
	require.Equal(t, []int64{1, 2}, outcomes[0].Evaluated)
}

func TestSupersededEpochIsRetiredAndReportsNoHeartbeat(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newSafeAction("a", 0, 1))
	c.applyActions(newSafeAction("a@1", 0, 1))
	outcome := c.applyActions(newViolation("a", 1, 2), newHeartbeat("a", 2))[0]
	require.Equal(t, []int64{2}, outcome.Unchecked)
	require.True(t, outcome.State.Retired)
	require.False(t, outcome.Heartbeat, "the status would read current")
}

// newClusterOverLimit returns a cluster whose ledger is over its limit at version 3, with the action at version 4 waiting.
func newClusterOverLimit(t *testing.T) *testCluster {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newAction("a", 1, newPool(60)), newAction("a", 2, newClaim("first", "0")))
	c.applyActions(newSnapshot("a", 2, 3, append(newNodes("node-", 1000), newPool(60), newClaim("first", "0"))...))
	small := newSnapshot("a", 0, 1, newPool(30), newClaim("first", "0"), newClaim("second", "1"))
	require.True(t, c.applyConfigure(cluster.Configure{MaxLedgerBytes: 2 * ledger.EstimateGrowth(&small)})[0].State.OverLimit)
	c.reload()
	outcome := c.applyActions(newAction("a", 4, newClaim("second", "1")))[0]
	require.Equal(t, cluster.EpochOutcome{Cluster: "a", State: cluster.ChainState{End: 3, Highest: 4, Gap: true, OverLimit: true}}, outcome)
	return c
}

func TestLedgerOverLimitContinuesOnceLimitIsRaised(t *testing.T) {
	c := newClusterOverLimit(t)
	outcome := c.applyConfigure(cluster.Configure{MaxLedgerBytes: 1 << 30})[0]
	require.Equal(t, cluster.ChainState{End: 4, Highest: 4}, outcome.State)
	require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, outcome.Alerts[0].Rules)
}

func TestLedgerOverLimitKeepsFrozenChargesForSnapshotThatFits(t *testing.T) {
	c := newClusterOverLimit(t)
	require.Empty(t, c.applyActions(newSnapshot("a", 4, 5, newNodes("node-", 1000)...))[0].Evaluated)
	outcome := c.applyActions(newSnapshot("a", 5, 6, newPool(30), newClaim("first", "0"), newClaim("second", "1")))[0]
	require.Equal(t, []int64{4, 5}, outcome.Unchecked)
	require.Equal(t, cluster.ChainState{End: 6, Highest: 6}, outcome.State)
	require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, outcome.Alerts[0].Rules, "60 + 30 of 80")
}

func TestActionsBehindLedgerOverLimitAreUncheckedAfterTwoTimeouts(t *testing.T) {
	c := newClusterOverLimit(t)
	c.applyTimeout("a", 3, 0)
	outcome := c.applyTimeout("a", 3, 1)[0]
	require.Equal(t, []int64{4}, outcome.Unchecked)
	require.True(t, outcome.State.OverLimit)
}

func TestTimeoutOfEarlierEpochDoesNotRestartGapTimerOfLaterOne(t *testing.T) {
	c := newTestCluster(t, cluster.Options{StepActionCount: 1})
	c.applyConfigure(cluster.Configure{MaxLedgerBytes: 20_000})
	growth := newAction("a", 4, &action.Transaction{Parts: 1, Changes: newNodes("node-", 1000)})
	c.applyActions(newSnapshot("a", 2, 3), growth)
	c.applyActions(newSnapshot("a@2", 2, 5), newSafeAction("a@2", 5, 6), newSafeAction("a@2", 7, 8))
	// The ledger goes over its limit, which makes the snapshot of a@2 applicable.
	c.AddInput(c.AddedIndex()+1, &cluster.DecodedInput{Input: cluster.Input{GapTimeout: &cluster.GapTimeout{Cluster: "a"}}})
	var state cluster.ChainState
	for c.HasWork() {
		results, err := c.RunSteps(0)
		require.NoError(t, err)
		if epochs := results[0].Outcome.Epochs; len(epochs) > 0 && epochs[len(epochs)-1].Cluster == "a@2" {
			state = epochs[len(epochs)-1].State
			require.True(t, state.Gap)
			require.Zero(t, state.GetTimedEnd())
		}
		c.reload()
	}
	require.EqualValues(t, 6, state.End)
	require.Equal(t, cluster.ChainState{End: 6, Highest: 8, Gap: true, TimeoutCount: 1, NeedsSnapshot: true}, c.applyTimeout("a@2", 0, 0)[0].State)
	require.Equal(t, []int64{8}, c.applyTimeout("a@2", 6, 1)[0].Unchecked)
}

func TestOnlyProgressOfTheSourceRestartsGapTimer(t *testing.T) {
	c := newClusterOverLimit(t)
	c.applyActions(newSafeAction("a", 6, 7))
	state := c.applyConfigure(cluster.Configure{})[0].State
	require.Equal(t, cluster.ChainState{End: 4, Highest: 7, Gap: true, IndirectProgress: 1}, state)
	require.EqualValues(t, 3, c.applyActions(newHeartbeat("a", 7))[0].State.GetTimedEnd())
	require.EqualValues(t, 5, c.applyActions(newSafeAction("a", 4, 5))[0].State.GetTimedEnd())
	require.Empty(t, c.applyTimeout("a", 3, 0))
}

func TestDrainStopsAtTheBudgetOfItsBatchUntilALaterOneRaisesIt(t *testing.T) {
	const nodeCount, stepActionCount, budget = 1000, 10, 50_000
	c := newTestCluster(t, cluster.Options{StepActionCount: stepActionCount})
	var actions []action.Action
	for index, node := range newNodes("node-", nodeCount) {
		actions = append(actions, newAction("a", int64(index+1), node))
	}
	applyBatch := func(ledgerBudget int64, batched ...action.Action) cluster.Outcome {
		input := clustertest.NewInput(startTime, batched...)
		input.Batches[0].LedgerBudget = ledgerBudget
		parsed, err := cluster.ParseInput(input.Encode())
		require.NoError(t, err)
		return c.apply(*parsed, batched...)
	}
	applyBatch(budget, actions[1:]...)
	outcome := applyBatch(budget, actions[0])
	require.True(t, outcome.Epochs[0].State.OverLimit)
	require.InDelta(t, budget, outcome.State.LedgerBytes, float64(stepActionCount*ledger.EstimateGrowth(&actions[nodeCount-1])))
	c.reload()
	require.Empty(t, c.applyConfigure(cluster.Configure{}), "the budget outlasts a restart and an entry without a batch")
	require.Equal(t, cluster.ChainState{End: nodeCount, Highest: nodeCount}, applyBatch(100*budget, newHeartbeat("a", nodeCount)).Epochs[0].State)
}

func TestNewParentThatDoesNotFitWaitsUntilTheLimitIsRaised(t *testing.T) {
	amounts := map[string]int64{}
	for index := range 2000 {
		amounts[fmt.Sprint("resource-", index)] = 1
	}
	charges := &action.PutCharges{Holder: "h", Charges: []action.Charge{{Family: action.FamilyQueue, Counter: "leaf", Amounts: action.NewAmounts(amounts)}}}
	relink := &action.PutCounter{Family: action.FamilyQueue, Name: "leaf", Parent: "root"}
	for name, parts := range map[string][]action.Body{
		"single":   {relink},
		"in parts": {&action.Transaction{Parts: 2, Changes: []action.Body{relink}}, &action.Transaction{Part: 1, Parts: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, cluster.Options{})
			c.applyActions(newAction("a", 1, charges))
			c.applyConfigure(cluster.Configure{MaxLedgerBytes: 2 * c.State().LedgerBytes})
			actions := []action.Action{newSafeAction("a", 1, 2), newSafeAction("a", 3, 4)}
			for _, part := range parts {
				actions = append(actions, newAction("a", 3, part))
			}
			require.Equal(t, cluster.ChainState{End: 2, Highest: 4, Gap: true, OverLimit: true}, c.applyActions(actions...)[0].State)
			c.reload()
			require.Equal(t, []int64{3, 4}, c.applyConfigure(cluster.Configure{})[0].Evaluated)
		})
	}
}

func TestSnapshotOverLimitIsNeverEvaluated(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyConfigure(cluster.Configure{MaxLedgerBytes: 1000})
	outcome := c.apply(cluster.Input{}, newSnapshot("a", 0, 5, newNodes("node-", 1000)...))
	require.Equal(t, cluster.ChainState{Highest: 5, Gap: true, OverLimit: true}, outcome.Epochs[0].State)
	require.Zero(t, outcome.State.LedgerBytes)
	require.Equal(t, []int64{5}, c.applyConfigure(cluster.Configure{})[0].Evaluated)
}

func TestFencedClusterIgnoresInputUntilUnfence(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 2, 3))
	require.Equal(t, cluster.ChainState{End: 1, Highest: 3, Retired: true}, c.applyLifecycle(cluster.Fence, 1).Epochs[0].State)
	require.Empty(t, c.applyActions(newSafeAction("a", 1, 2), newSafeAction("a@2", 0, 1)))
	require.Empty(t, c.applyTimeout("a", 1, 0))
	require.Nil(t, c.applyLifecycle(cluster.Delete, 2).Lifecycle)
	c.reload()
	require.Equal(t, cluster.ChainState{End: 1, Highest: 3, Gap: true}, c.applyLifecycle(cluster.Unfence, 1).Epochs[0].State)
	require.Nil(t, c.applyLifecycle(cluster.Fence, 1).Lifecycle, "a late fence has no effect")
	require.Equal(t, []int64{2, 3}, c.applyActions(newSafeAction("a", 1, 2))[0].Evaluated)
}

func TestFindingCountsAndCoverageAreReportedWhenTheyChangeWithoutAlert(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	c.applyActions(newAction("a", 1, newPool(60)), newAction("a", 2, newClaim("first", "0")))
	outcome := c.applyActions(newAction("a", 3, newPool(30)))[0]
	require.Empty(t, outcome.Alerts)
	require.Len(t, outcome.FindingCounts, 1)
	require.Equal(t, api.FindingInventoryDrift, outcome.FindingCounts[0].Rule)

	outcome = c.applyActions(newAction("a", 4, &action.PutCoverage{Gaps: []action.CoverageGap{{Reason: "not observed"}}}))[0]
	require.Len(t, outcome.Coverage, 1)
	c.reload()
	require.Zero(t, c.applyActions(newSafeAction("a", 4, 5))[0].Documents)
}
