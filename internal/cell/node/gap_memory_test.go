package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// submitBehindGap submits actionCount actions from version 2 on, and returns the last version.
func (c *testCell) submitBehindGap(name string, actionCount int64, build func(name string, first, last int64) []action.Action) int64 {
	const batchSize = 5000
	for first := int64(2); first <= actionCount; first += batchSize {
		require.NoError(c.t, c.submitActions("n1", build(name, first, first+batchSize-1)...), "version %d", first)
		c.RunFor(200 * time.Millisecond)
	}
	return actionCount + 1
}

// buildChurn binds a pod at each odd version, and removes it at the next.
func buildChurn(name string, first, last int64) []action.Action {
	actions := buildBinds(name, first, last)
	for index := range actions {
		if version := actions[index].Version; version%2 == 0 {
			actions[index].Body = &action.Unbind{Pod: buildBind(version - 1).Pod}
		}
	}
	return actions
}

func TestLongGapRefusesNothingThatFits(t *testing.T) {
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 16 << 20 })
	require.NoError(t, c.applyConfig("n1", &config.Config{Limits: config.Limits{LedgerBytes: 4 << 20}}, 1))
	// Without their removals, the pods would need twice the memory of all ledgers.
	last := c.submitBehindGap(testCluster, 250_000, buildChurn)
	require.NoError(t, c.submitActions("n1", buildBinds("other", 1, 5000)...))
	require.NoError(t, c.submitActions("n1", buildChurn(testCluster, 1, 1)...))
	c.waitUntil("the gap has drained", func() bool { return c.getClusterStatus("n1", testCluster).CheckedVersion == last })
	require.Empty(t, c.getClusterStatus("n1", testCluster).LostWindows)
}

func TestGapsThatOutgrowTheMemoryStopWithinItAndLoseNothing(t *testing.T) {
	names := []string{testCluster, "second", "third"}
	c := startCell(t, 1, func(options *Options) {
		options.MemoryLimitBytes = 32 << 20
		options.Cluster.StepActionCount = 500
	})
	var last int64
	var fillers []action.Action
	for _, name := range names {
		last = c.submitBehindGap(name, 80_000, buildBinds)
		fillers = append(fillers, buildBinds(name, 1, 1)...)
	}
	require.NoError(t, c.submitActions("n1", fillers...))
	for range 10 {
		c.RunFor(time.Second)
		for _, name := range names {
			require.NoError(t, c.submitActions("n1", buildHeartbeat(name, last)))
		}
	}
	for _, name := range names {
		c.requireReason(api.ReasonLedgerLimit, name, "n1")
	}
	memory := c.nodes["n1"].Status().Memory
	require.LessOrEqual(t, memory.LedgerBytes, memory.LimitBytes)
	require.Greater(t, memory.LedgerBytes, memory.LimitBytes*9/10)
	err := c.submitActions("n1", buildBinds(testCluster, last+1, last+5000)...)
	require.ErrorIs(t, err, ErrOverloaded)
	require.ErrorContains(t, err, "16 MiB for all ledgers (half of --memory-limit)")
	require.NoError(t, c.submitActions("n1", buildBinds("other", 1, 10)...), "a small cluster has the rest")
	c.sendHeartbeats(10, "other")

	// A snapshot frees the memory of one ledger, and the next continues without a lost window.
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: "second", Version: last + 1, Body: &action.Snapshot{Parts: 1}}))
	require.NoError(t, c.submitActions("n1", action.Action{Cluster: "third", Version: last + 1, Body: &action.Snapshot{Parts: 1}}))
	c.RunFor(5 * time.Second)
	c.sendHeartbeats(last, testCluster)
	require.Empty(t, c.getClusterStatus("n1", testCluster).LostWindows)
}

// fillLedger submits pods until the cluster name is refused even 10, and returns its last version.
func (c *testCell) fillLedger(name string) (last int64) {
	for _, batchSize := range []int64{1000, 10} {
		for ; c.submitActions("n1", buildBinds(name, last+1, last+batchSize)...) == nil; last += batchSize {
			require.Less(c.t, last, int64(1_000_000), "nothing was refused")
			c.RunFor(100 * time.Millisecond)
		}
	}
	return last
}

func TestLargeLedgerLeavesTheLastTenthToOtherClusters(t *testing.T) {
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 8 << 20 })
	c.fillLedger("large")
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 1, 100)...))
}

func TestFullNodeAdmitsTheActionThatFillsAGap(t *testing.T) {
	c := startCell(t, 1, func(options *Options) { options.MemoryLimitBytes = 8 << 20 })
	require.NoError(t, c.submitActions("n1", buildChurn(testCluster, 102, 102)...))
	c.fillLedger("large")
	c.fillLedger("small")
	require.ErrorIs(t, c.submitActions("n1", buildBinds(testCluster, 103, 203)...), ErrOverloaded)
	require.NoError(t, c.submitActions("n1", buildBinds(testCluster, 1, 101)...))
	c.sendHeartbeats(102, testCluster)
}

// The estimate of a pod leaves out the counters that it is the first to name.
func TestLedgerThatOutgrowsItsEstimateStopsNearTheLimit(t *testing.T) {
	c := startCell(t, 1, func(options *Options) {
		options.MemoryLimitBytes = 16 << 20
		options.Cluster.StepActionCount = 20
	})
	binds := buildBinds(testCluster, 1, 4000)
	for index := range binds {
		requests := map[string]int64{}
		for resource := range 50 {
			requests[fmt.Sprint(index, "-", resource)] = 1
		}
		binds[index].Body.(*action.Bind).Requests = action.NewAmounts(requests)
	}
	require.NoError(t, c.submitActions("n1", binds...))
	c.RunFor(5 * time.Second)
	c.requireReason(api.ReasonLedgerLimit, testCluster, "n1")
	memory := c.nodes["n1"].Status().Memory
	require.Less(t, memory.LedgerBytes, memory.LimitBytes*5/4)
}
