package cluster_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// withLargeAlerts gives every alert the most tenants, with the longest names.
func withLargeAlerts() cluster.Options {
	tenants := make([]string, 1000)
	for index := range tenants {
		tenants[index] = fmt.Sprintf("%0*d", action.MaxNameBytes, index)
	}
	return cluster.Options{ApplyWork: func(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
		output, err := work.ApplyTo(target)
		for index := range output.Alerts {
			output.Alerts[index].Tenants = tenants
		}
		return output, err
	}}
}

func TestStepWithLargeAlertsFitsInALogEntry(t *testing.T) {
	const violationCount = 128
	actions := []action.Action{newSafeAction("a", violationCount+1, violationCount+2)}
	for version := range int64(violationCount) {
		actions = append(actions, newViolation("a", version, version+1))
	}
	c := newTestCluster(t, withLargeAlerts())
	results := c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(actions)})

	var position cluster.Position
	for index, result := range results {
		require.Less(t, result.MeasureBytes(), replica.MaxEntryBytes/8)
		require.Equal(t, position, result.From)
		position = result.To
		require.Equal(t, index == len(results)-1, position.Index == 1, "only the last step completes the entry")
		epoch := result.Outcome.Epochs[0]
		require.Equal(t, epoch.Evaluated[len(epoch.Evaluated)-1], epoch.State.End, "a version is checked only with its verdict")
		require.Equal(t, epoch.State.End, epoch.Alerts[len(epoch.Alerts)-1].Version)
	}

	merged, count := cluster.MergeResults(results, math.MaxInt)
	require.Len(t, results, count)
	for index := range merged.Outcome.Epochs[0].Alerts {
		merged.Outcome.Epochs[0].Alerts[index].Tenants = nil
	}
	expected := newTestCluster(t, cluster.Options{}).applyActions(actions...)
	for index := range expected[0].Alerts {
		expected[0].Alerts[index].Tenants = nil
	}
	require.Equal(t, expected, merged.Outcome.Epochs)
}

func TestSplitStepReportsASkippedVersionBeforeItPassesIt(t *testing.T) {
	c := newTestCluster(t, withLargeAlerts())
	c.applyActions(newSafeAction("a", 0, 1), newSafeAction("a", 2, 3))
	// Version 4 links to version 1, so the chain skips version 3.
	actions := []action.Action{newViolation("a", 1, 4)}
	for version := int64(5); version < 20; version++ {
		actions = append(actions, newViolation("a", version-1, version))
	}
	results := c.runInput(&cluster.DecodedInput{Groups: clustertest.GroupActions(actions)})
	require.Greater(t, len(results), 1)
	first := results[0].Outcome.Epochs[0]
	require.Greater(t, first.State.End, int64(3))
	require.Equal(t, []int64{3}, first.Unchecked)
	require.Equal(t, []api.SourceFault{{Version: 3, Kind: api.FaultSkippedVersion}}, first.Faults)
}

func TestCoverageOfManyPartsFitsInALogEntry(t *testing.T) {
	const partCount, gapCount = 20, 1000
	c := newTestCluster(t, cluster.Options{})
	var parts []action.Action
	for part := range partCount {
		snapshot := &action.Snapshot{Part: part, Parts: partCount}
		for index := range gapCount {
			snapshot.Coverage = append(snapshot.Coverage, action.CoverageGap{Reason: fmt.Sprintf("%0500d", part*gapCount+index)})
		}
		if part == partCount-1 {
			snapshot.Coverage[gapCount-1].Rules = []string{string(api.RuleUnknownDevice)}
		}
		parts = append(parts, newAction("a", 1, snapshot))
	}
	result := cluster.Result{Name: "a", Outcome: c.apply(cluster.Input{}, parts...)}
	require.Less(t, len(result.Encode()), 2<<20)
	coverage := result.Outcome.Epochs[0].Coverage
	require.Contains(t, coverage[len(coverage)-1].Reason, "not listed")
	c.reload()
	require.Zero(t, c.applyActions(newViolation("a", 1, 2))[0].Documents, "a gap that is not listed still turns off its rules")
}
