package model_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/test/model"
)

// simulateCluster returns at least actionCount actions of one buggy cluster, and the simulator's ground truth.
func simulateCluster(t *testing.T, actionCount int, configure func(*simulator.Config)) ([]action.Action, []api.Verdict) {
	config, err := simulator.NewConfig(simulator.PresetTiny)
	require.NoError(t, err)
	config.ClusterCount = 1
	configure(&config)
	fleet, err := simulator.NewFleet(config)
	require.NoError(t, err)
	cluster := fleet.Clusters[0]
	var actions []action.Action
	for len(actions) < actionCount || !cluster.CanStop() {
		actions = append(actions, cluster.Next(0).Action)
	}
	return actions, slices.Collect(cluster.ExpectedVerdicts())
}

func requireSameVerdicts(t *testing.T, expected, actual []api.Verdict) {
	require.Len(t, actual, len(expected))
	for index := range expected {
		require.Equal(t, expected[index], actual[index])
	}
}

// The fault suite trusts the simulator's ground truth, because the model is too slow for its load.
func TestSimulatorGroundTruthAgreesWithModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		actions, expected := simulateCluster(t, 3000, func(config *simulator.Config) {
			config.Seed, config.LossRate, config.SnapshotRate = seed, 0.003, 0.003
			config.GPUJobRate = 0.1 * float64(seed)
		})
		requireSameVerdicts(t, expected, model.CheckActions(actions, model.PricingFrozen))
	}
}

// checkInArrivalOrder is a baseline checker without a version chain. Each action is delayed by a random time of
// up to maxDelay commit intervals.
func checkInArrivalOrder(actions []action.Action, maxDelay float64) []api.Verdict {
	random := rand.New(rand.NewPCG(1, 1))
	arrivalOrder, arrivalTimes := make([]int, len(actions)), make([]float64, len(actions))
	for index := range actions {
		arrivalOrder[index], arrivalTimes[index] = index, float64(index)+maxDelay*random.Float64()
	}
	slices.SortFunc(arrivalOrder, func(a, b int) int { return cmp.Compare(arrivalTimes[a], arrivalTimes[b]) })
	ledger := model.NewLedger(model.PricingFrozen)
	verdicts := make([]api.Verdict, len(actions))
	for _, index := range arrivalOrder {
		verdicts[index] = model.NewVerdict(&actions[index], ledger.Apply(&actions[index]))
	}
	return verdicts
}

// countWrongVerdicts counts the violations that actual calls safe, and the safe actions that it calls violations.
func countWrongVerdicts(t *testing.T, checker string, expected, actual []api.Verdict) (missedCount, falseCount int) {
	violationCount, allRules, missedRules, falseRules := 0, ruleCounts{}, ruleCounts{}, ruleCounts{}
	for index, truth := range expected {
		violationCount += min(1, len(truth.Rules))
		allRules.addRules(truth.Rules)
		switch actual[index].Verdict {
		case truth.Verdict:
		case api.OutcomeSafe:
			missedCount++
			missedRules.addRules(truth.Rules)
		default:
			falseCount++
			falseRules.addRules(actual[index].Rules)
		}
	}
	t.Logf("%s: %d actions with %d violations (%d %s): %d missed %v, %d false %v", checker, len(expected), violationCount,
		allRules[api.RuleCounterOvercommit], api.RuleCounterOvercommit, missedCount, missedRules, falseCount, falseRules)
	return missedCount, falseCount
}

func TestBaselineCheckersGiveWrongVerdicts(t *testing.T) {
	t.Parallel()
	actions, expected := simulateCluster(t, 10_000, func(*simulator.Config) {})
	requireSameVerdicts(t, expected, model.CheckActions(actions, model.PricingFrozen))

	missedCount, _ := countWrongVerdicts(t, "current inventory", expected, model.CheckActions(actions, model.PricingCurrentInventory))
	require.Positive(t, missedCount)

	_, falseCount := countWrongVerdicts(t, "arrival order", expected, checkInArrivalOrder(actions, 8))
	require.Positive(t, falseCount)
}
