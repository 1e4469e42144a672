package intervals_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
)

func recordTimeline(t *testing.T, log []entry, query intervals.TimelineQuery) intervals.Timeline {
	recorder := intervals.NewTimelineRecorder(query)
	require.NoError(t, replayLog(t, log, recorder))
	return recorder.GetTimeline(func(string) []api.VersionRange { return nil })
}

func TestTimelineMatchesGroundTruth(t *testing.T) {
	runOnSimulatedClusters(t, func(t *testing.T, log []entry, states []state, random *rand.Rand) {
		var changeCount int
		for range 8 {
			middle := states[len(states)/2+random.IntN(len(states)/4)]
			filter := listFilters(middle, random)[1]
			timeline := recordTimeline(t, log, intervals.TimelineQuery{
				Node: filter.Node, Pool: filter.Pool, Since: states[len(states)/4].at, Time: middle.at, Until: states[len(states)-1].at,
			})
			changeCount += len(timeline.States) - 1
			for index, current := range states[:len(states)-1] {
				if current.at.Before(timeline.States[0].Since) || !current.at.Before(timeline.Until) || current.at.Equal(states[index+1].at) {
					continue
				}
				later := slices.IndexFunc(timeline.States, func(recorded intervals.TimelineState) bool { return recorded.Since.After(current.at) })
				if later < 0 {
					later = len(timeline.States)
				}
				actual := map[string]string{}
				for _, holding := range timeline.States[later-1].Holders {
					// The truth does not know the nodes of pools.
					if filter.Node == "" || holding.Claim == "" {
						actual[getKey(*holding)] = describeCharges(*holding)
					}
				}
				require.Equal(t, selectHolders(current, filter), actual)
			}
		}
		require.Greater(t, changeCount, 20)
	})
}

func TestBusyTimelineKeepsTheStatesAroundItsMoment(t *testing.T) {
	log := []entry{newEntry(t, 0, "eu", 1, putNamespace, putNode)}
	for hour := 1; hour < 400; hour++ {
		log = append(log, newEntry(t, hour, "eu", hour+2, formatBind(time.Duration(hour).String())))
	}
	timeline := recordTimeline(t, log, intervals.TimelineQuery{Node: "n1", Since: getHour(0), Time: getHour(200), Until: getHour(500)})
	require.Equal(t, []any{getHour(101), getHour(301), 200}, []any{timeline.States[0].Since, timeline.Until, len(timeline.States)})
	require.Equal(t, []api.Evidence{{Subject: api.Subject{Node: "n1", Counter: "cpu"}, Counter: &api.CounterUsage{Used: "50500", Limit: 8000, Unit: "milli"}}}, timeline.States[0].Counters)
}
