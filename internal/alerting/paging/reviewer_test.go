package paging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/config"
)

type defaultConfigNode struct{ Node }

func (defaultConfigNode) Config() *config.Config { return &config.Config{} }

// newStatusRecorder returns a function that gives a cluster reason for duration, and reports whether it has timed out then.
func newStatusRecorder(tracker *incident.Tracker) func(reason api.Reason, duration time.Duration) bool {
	world := simulated.NewWorld(1)
	r := &reviewer{cell: cell{Node: defaultConfigNode{}}, tracker: tracker, clock: world.AddMachine("n0").Start().Clock}
	return func(reason api.Reason, duration time.Duration) bool {
		status := api.Status{Clusters: []api.ClusterStatus{{Cluster: "c", State: api.StateUnchecked, Reason: reason}}}
		if reason == "" {
			status.Clusters[0].State = api.StateCurrent
		}
		for range duration / reviewInterval {
			r.recordUnchecked(&status)
			world.RunFor(reviewInterval)
		}
		return r.hasTimedOut("c")
	}
}

func TestLossOfQuorumDoesNotRestartUncheckedTimer(t *testing.T) {
	recordStatus := newStatusRecorder(incident.NewTracker())
	require.False(t, recordStatus(api.ReasonGap, 38*time.Second))
	require.False(t, recordStatus(api.ReasonNoQuorum, 2*time.Second))
	require.True(t, recordStatus(api.ReasonGap, 23*time.Second))

	require.False(t, recordStatus("", time.Second))
	for range 3 {
		recordStatus(api.ReasonGap, time.Second)
		require.False(t, recordStatus(api.ReasonNoQuorum, 50*time.Second))
	}
	require.True(t, recordStatus(api.ReasonGap, time.Second), "no single outage is long enough to page")
}

func TestBacklogAfterOneOutageDoesNotPage(t *testing.T) {
	recordStatus := newStatusRecorder(incident.NewTracker())
	require.False(t, recordStatus(api.ReasonBehind, time.Second))
	require.False(t, recordStatus(api.ReasonNoQuorum, time.Hour))
	require.False(t, recordStatus(api.ReasonBehind, 30*time.Second))
}

func TestAuditGracePeriodFollowsOnlyAStartOrALongOutage(t *testing.T) {
	var r reviewer
	for _, start := range []time.Duration{time.Second, time.Hour} {
		for age := time.Duration(0); age < 2*auditGracePeriod; age += maxQuorumInterruption {
			require.Equal(t, age < auditGracePeriod, r.recordQuorum(start+age))
		}
	}
}

func TestOnlyALongMovePagesAfterAClosure(t *testing.T) {
	for _, closedSummary := range []string{"", "c is unchecked"} {
		state, tracker := incident.NewState(), incident.NewTracker()
		state.EnsureCluster("c").ClosedUnchecked = closedSummary
		require.NoError(t, tracker.Restore(state.Encode()))
		recordStatus := newStatusRecorder(tracker)
		require.True(t, recordStatus(api.ReasonSourceSilent, 2*time.Minute))
		require.Equal(t, closedSummary == "", recordStatus(api.ReasonMoving, time.Second))
		require.True(t, recordStatus(api.ReasonMoving, time.Minute))
	}
}
