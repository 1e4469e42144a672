package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

func TestHeartbeatQueueYieldsToOtherCallbacks(t *testing.T) {
	const requestCount = 10 * heartbeatsPerPass
	for name, test := range map[string]struct {
		heartbeatsPerRequest int
		age                  time.Duration
		expectedFirstCount   int
	}{
		"single heartbeats": {1, 0, heartbeatsPerPass},
		"mixed batches":     {2 * heartbeatsPerPass, 0, 1},
		"overdue":           {1, maxHeartbeatDelay, requestCount},
	} {
		t.Run(name, func(t *testing.T) {
			world := simulated.NewWorld(1)
			environment := world.AddMachine("n1").Start()
			queue := NewHeartbeatQueue(environment, func(_ *Request, done func(error)) { done(nil) })
			heartbeats := make([]action.Action, test.heartbeatsPerRequest)
			for index := range heartbeats {
				heartbeats[index] = action.Action{Cluster: "a", Version: 1, Body: &action.Heartbeat{}}
			}
			// The second burst finds a queue that has become empty.
			for range 2 {
				var expected, finished []int
				for index := range requestCount {
					expected = append(expected, index)
					queue.AddRequest(NewRequest(heartbeats), environment.Clock.Elapsed()-test.age, func(error) { finished = append(finished, index) })
				}
				firstCount := 0
				environment.Loop.Post(func() { firstCount = len(finished) })
				world.RunFor(maxHeartbeatDelay / 2)
				require.Equal(t, test.expectedFirstCount, firstCount)
				require.Equal(t, expected, finished)
			}
		})
	}
}

func TestRequestWithAnActionIsNotOnlyHeartbeats(t *testing.T) {
	heartbeat := action.Action{Cluster: "a", Version: 1, Body: &action.Heartbeat{}}
	require.True(t, NewRequest([]action.Action{heartbeat}).HasOnlyHeartbeats())
	for _, other := range []action.Action{
		{Cluster: "a", Version: 2, PrevVersion: 1, Body: &action.Transaction{}},
		{Cluster: "b", Version: 2, Body: &action.Snapshot{}},
	} {
		require.False(t, NewRequest([]action.Action{heartbeat, other}).HasOnlyHeartbeats())
	}
}
