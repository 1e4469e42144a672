package paging

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/base/platform"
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

// largeNode has current clusters with the names 0, 1 and so on, and counts those that it describes.
type largeNode struct {
	defaultConfigNode
	tracker        *incident.Tracker
	clock          platform.Clock
	describedCount int
}

const largeClusterCount = 10_000

func (n *largeNode) GetCellTime() time.Time         { return n.clock.Now() }
func (n *largeNode) ControlProofAge() time.Duration { return 0 }
func (n *largeNode) IsControlLeader() bool          { return true }

func (n *largeNode) ProposeAsync(_ string, payload []byte, done func(error)) {
	done(n.tracker.ApplyCommand(payload, n.clock.Now()))
}

func (n *largeNode) Status() api.Status {
	names := make([]string, largeClusterCount)
	for index := range names {
		names[index] = strconv.Itoa(index)
	}
	return n.GetPartialStatus(names)
}

func (n *largeNode) GetPartialStatus(names []string) api.Status {
	status := api.Status{Quorum: true}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		status.Clusters = append(status.Clusters, api.ClusterStatus{Cluster: name, State: api.StateCurrent})
	}
	n.describedCount += len(status.Clusters)
	return status
}

func TestTicksDescribeOnlyTheClustersThatAreDue(t *testing.T) {
	world, tracker := simulated.NewWorld(1), incident.NewTracker()
	environment := world.AddMachine("n0").Start()
	node := &largeNode{tracker: tracker, clock: environment.Clock}
	// The node calls the cluster 7 current, and the fleet calls it moving.
	markMoving := func(status api.Status) api.Status {
		for index := range status.Clusters {
			if listed := &status.Clusters[index]; listed.Cluster == "7" {
				listed.State, listed.Reason = api.StateUnchecked, api.ReasonMoving
			}
		}
		return status
	}
	environment.Loop.Post((&reviewer{cell: cell{node, markMoving}, tracker: tracker, loop: environment.Loop, clock: environment.Clock}).runTick)
	world.RunFor(time.Second)
	tracker.ApplyDispute("42", api.VersionRange{From: 1, To: 1}, node.GetCellTime())
	const duration = 5*time.Minute + 2*reviewInterval
	world.RunFor(duration)
	require.Less(t, node.describedCount, largeClusterCount*int(duration/maxFullStatusInterval+2))
	require.Empty(t, tracker.List(api.IncidentFilter{Cluster: "42"}, false), "the incident resolves between two full reads")
	require.NotEmpty(t, tracker.List(api.IncidentFilter{Cluster: "7"}, false))
}
