package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
)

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
		var actions []action.Action
		// Each brief over-commit leaves a delayed record, and nothing in the ledger.
		for index := range 100 {
			name := fmt.Sprint("node", version, "-", index)
			for _, body := range []action.Body{
				&action.PutNode{Name: name, Capacity: action.NewAmounts(map[string]int64{"cpu": 1})},
				&action.Bind{Pod: "p", Namespace: "ns", Node: name, Requests: action.NewAmounts(map[string]int64{"cpu": 2}), Admitted: true},
				&action.Unbind{Pod: "p"}, &action.DeleteNode{Name: name},
			} {
				previous := version + int64(len(actions))
				actions = append(actions, action.Action{Cluster: testCluster, Version: previous + 1, PrevVersion: previous, Body: body})
			}
		}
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
