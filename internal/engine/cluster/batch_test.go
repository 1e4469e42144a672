package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
)

func TestEntryOfBatchesRoundTripsAndIsRefusedIfTruncated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		input := &cluster.Input{Time: startTime, Batches: rapid.SliceOfN(rapid.Custom(func(t *rapid.T) cluster.Batch {
			return cluster.Batch{
				Cluster: rapid.StringMatching(`[ab]{1,4}(@2)?`).Draw(t, "cluster"), HighestVersion: rapid.Int64Min(0).Draw(t, "version"),
				FirstTime: rapid.Int64().Draw(t, "time"), LedgerBudget: rapid.Int64Min(0).Draw(t, "budget"),
				HeartbeatTime: rapid.Int64Min(0).Draw(t, "heartbeatTime"),
				Block:         rapid.SliceOfN(rapid.Byte(), 1, 10).Draw(t, "block"),
			}
		}), 1, 5).Draw(t, "batches")}
		data := input.Encode()
		parsed, err := cluster.ParseInput(data)
		require.NoError(t, err)
		require.Equal(t, input, parsed)
		for length := 1; length < len(data); length++ {
			_, err := cluster.ParseInput(data[:length])
			require.Error(t, err)
		}
	})
}

func TestBatchOfOneActionHasLittleOverhead(t *testing.T) {
	added := newSafeAction("production-eu-west-1", 1_000_000_000, 1_000_000_001)
	added.Time = startTime.UnixNano() - 5_000_000
	input := clustertest.NewInput(startTime, added)
	input.Batches[0].LedgerBudget = cluster.RoundLedgerBudget(9_876_543_210)
	require.InEpsilon(t, 9_876_543_210, input.Batches[0].LedgerBudget, 1.0/64)
	require.LessOrEqual(t, len(input.Encode()), 75)
}
