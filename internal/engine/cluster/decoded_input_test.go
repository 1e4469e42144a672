package cluster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

func generateActions(t *testing.T, preset simulator.Preset, count int) []action.Action {
	settings, err := simulator.NewConfig(preset)
	require.NoError(t, err)
	settings.ClusterCount = 1
	settings.SnapshotRate = 0.002
	fleet, err := simulator.NewFleet(settings)
	require.NoError(t, err)
	actions := make([]action.Action, count)
	for index := range actions {
		actions[index] = fleet.Next(1).Action
		actions[index].Cluster = "a"
	}
	return actions
}

// The build tag invariants destroys each released batch, so a string that a ledger, a chain or a result has kept differs.
func TestReusingDecodedBatchesChangesNoResult(t *testing.T) {
	for _, preset := range []simulator.Preset{simulator.PresetTiny, simulator.PresetTinyGPUCloud} {
		for _, spillBytes := range []int{0, 50_000} {
			options := cluster.Options{SpillBytes: spillBytes, StepActionCount: 30}
			reusing, reference := newTestCluster(t, options), newTestCluster(t, options)
			batches := slices.Collect(slices.Chunk(generateActions(t, preset, 6000), 7))
			random := rand.New(rand.NewPCG(1, 2))
			for window := range slices.Chunk(batches, 20) {
				random.Shuffle(len(window), func(a, b int) { window[a], window[b] = window[b], window[a] })
			}
			var expected, actual []cluster.Result
			for _, batch := range batches {
				decoded, err := clustertest.NewInput(startTime, batch...).Decode()
				require.NoError(t, err)
				actual = append(actual, reusing.runInput(decoded)...)
				expected = append(expected, reference.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(batch)})...)
			}
			require.Len(t, actual, len(expected))
			alertCount := 0
			for index := range expected {
				require.Equal(t, string(expected[index].Encode()), string(actual[index].Encode()))
				if expected[index].HasAlerts() {
					alertCount++
				}
			}
			require.Greater(t, alertCount, 20)
			require.Zero(t, reusing.MeasurePinnedBytes())
		}
	}
}

func TestBatchIsReleasedWhileLaterOnesWait(t *testing.T) {
	c := newTestCluster(t, cluster.Options{})
	addBatch := func(index int64) {
		decoded, err := clustertest.NewInput(startTime, newSafeActions("a", index*100, 100)...).Decode()
		require.NoError(t, err)
		c.runInput(decoded)
	}
	addBatch(1)
	batchBytes := c.MeasurePinnedBytes()
	for index := int64(0); index < 1000; index += 2 {
		addBatch(index + 3)
		addBatch(index)
		require.InDelta(t, batchBytes, c.MeasurePinnedBytes(), float64(batchBytes)*0.9)
	}
}

func TestBlockOfAnotherClusterIsAnError(t *testing.T) {
	input := cluster.Input{Batches: []cluster.Batch{cluster.NewBatch("a", []*action.Action{new(newSafeAction("a@2", 0, 1))})}}
	_, err := input.Decode()
	require.ErrorContains(t, err, "belongs to cluster a@2")
}
