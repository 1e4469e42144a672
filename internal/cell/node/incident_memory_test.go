package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

// buildBriefOvercommits returns the actions that follow version. Each over-commit leaves a delayed record, and nothing in the ledger.
func buildBriefOvercommits(name string, version int64, overcommitCount int) (actions []action.Action) {
	for index := range overcommitCount {
		node := fmt.Sprint("node", version, "-", index)
		for _, body := range []action.Body{
			&action.PutNode{Name: node, Capacity: action.NewAmounts(map[string]int64{"cpu": 1})},
			&action.Bind{Pod: "p", Namespace: "ns", Node: node, Requests: action.NewAmounts(map[string]int64{"cpu": 2}), Admitted: true},
			&action.Unbind{Pod: "p"}, &action.DeleteNode{Name: node},
		} {
			previous := version + int64(len(actions))
			actions = append(actions, action.Action{Cluster: name, Version: previous + 1, PrevVersion: previous, Body: body})
		}
	}
	return actions
}

func TestIncidentsCountAgainstTheMemoryLimit(t *testing.T) {
	const memoryLimitBytes = 8 << 20
	tracker := incident.NewTracker()
	c := startCell(t, 1, func(options *Options) {
		options.MemoryLimitBytes = memoryLimitBytes
		options.StateMachines = map[string]StateMachine{incident.MachineName: tracker}
	})
	var version int64
	var err error
	for err == nil {
		require.Less(t, tracker.GetByteCount(), int64(memoryLimitBytes), "nothing was refused")
		actions := buildBriefOvercommits(testCluster, version, 100)
		if err = c.submitActions("n1", actions...); err == nil {
			version += int64(len(actions))
		}
		c.RunFor(100 * time.Millisecond)
		tracker.UpdateByteCount()
	}
	require.ErrorIs(t, err, ErrOverloaded)
	require.ErrorContains(t, err, "incidents take")
	c.sendHeartbeats(version, testCluster)
}

func TestIncidentsBehindGapsAreReducedToTheirMemory(t *testing.T) {
	const memoryLimitBytes = 8 << 20
	tracker := incident.NewTracker()
	c := startCell(t, 1, func(options *Options) {
		options.MemoryLimitBytes = memoryLimitBytes
		options.StateMachines = map[string]StateMachine{incident.MachineName: tracker}
	})
	var missing []action.Action
	for index := range 64 {
		actions := buildBriefOvercommits(fmt.Sprint("cluster", index), 0, 100)
		require.NoError(t, c.submitActions("n1", actions[1:]...))
		missing = append(missing, actions[0])
		c.RunFor(100 * time.Millisecond)
		tracker.UpdateByteCount()
	}
	require.NoError(t, c.submitActions("n1", missing...))
	for range 20 {
		c.RunFor(100 * time.Millisecond)
		// No cluster is current.
		if payload := tracker.NewReviewCommand(incident.Review{CheckedAt: c.nodes["n1"].GetCellTime()}); payload != nil {
			require.NoError(t, c.runRequest(func(done func(error)) { c.nodes["n1"].ProposeAsync(incident.MachineName, payload, done) }))
		}
	}
	tracker.UpdateByteCount()
	require.Len(t, c.readAlerts("n1"), 64*100)
	require.LessOrEqual(t, tracker.GetByteCount(), int64(memoryLimitBytes/16))
}
