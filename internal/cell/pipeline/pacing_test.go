package pipeline

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// pacedLeader is a leader's proposer whose entries stay open. It is its own clock, loop, worker and log.
type pacedLeader struct {
	platform.Clock
	platform.Loop
	platform.Worker
	Log
	t        *testing.T
	pipeline *Pipeline
	now      time.Duration
	// proposedNames has the cluster of each proposed result.
	proposedNames []string
	// callbacks has the completion of each proposal.
	callbacks []func(uint64, error)
	// timers has the callbacks of PostAfter, which run only if a test calls them.
	timers []func()
	// If holdsEncodings is set, encodings has the tasks of the worker, which run only if a test calls them.
	holdsEncodings, isFollower bool
	encodings                  []func()
}

func newPacedLeader(t *testing.T) *pacedLeader {
	l := &pacedLeader{t: t}
	l.pipeline = &Pipeline{runners: map[string]*runner{}, options: Options{
		Platform: platform.Platform{Clock: l, Loop: l}, Workers: Workers{Encode: l}, Log: l,
		GetCellTime: time.Now, IsCellTimeKnown: func() bool { return true },
	}}
	l.pipeline.proposer = proposer{pipeline: l.pipeline, timerAt: notDue}
	return l
}

func (l *pacedLeader) Elapsed() time.Duration { return l.now }

func (l *pacedLeader) PostAfter(_ time.Duration, callback func()) {
	l.timers = append(l.timers, callback)
}

func (l *pacedLeader) Submit(task, completion func()) {
	encode := func() {
		task()
		completion()
	}
	if l.holdsEncodings {
		l.encodings = append(l.encodings, encode)
	} else {
		encode()
	}
}

func (l *pacedLeader) GetLeadership(int) replica.Leadership {
	return replica.Leadership{IsLocal: !l.isFollower}
}

func (*pacedLeader) GetCommitIndex(int) uint64 { return 0 }

func (l *pacedLeader) Propose(_ int, data []byte, done func(uint64, error)) {
	l.callbacks = append(l.callbacks, done)
	entry, err := control.DecodeEntry(data)
	require.NoError(l.t, err)
	for _, result := range entry.Results {
		l.proposedNames = append(l.proposedNames, result.Name)
	}
}

// addSteps adds stepCount steps with an alert of about byteCount bytes each.
func (l *pacedLeader) addSteps(name string, stepCount, byteCount int) {
	r := l.pipeline.runners[name]
	if r == nil {
		r = &runner{pipeline: l.pipeline, name: name}
		l.pipeline.runners[name] = r
	}
	for range stepCount {
		from := cluster.Position{Step: uint64(len(r.steps))}
		alert := api.Alert{Summary: fmt.Sprint(from.Step, strings.Repeat("x", byteCount))}
		epoch := cluster.EpochOutcome{Cluster: name, Documents: cluster.Documents{Alerts: []api.Alert{alert}}}
		step := newLocalStep(cluster.Result{Name: name, From: from, To: cluster.Position{Step: from.Step + 1}, Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}})
		step.readyAt = l.now
		r.steps = append(r.steps, step)
		r.observeUrgency(&step)
	}
	l.pipeline.proposer.addRunner(r)
}

// advanceBy returns the clusters of the results that are proposed after duration.
func (l *pacedLeader) advanceBy(duration time.Duration) []string {
	l.now, l.proposedNames = l.now+duration, nil
	l.pipeline.proposer.advance()
	return l.proposedNames
}

func TestStormsFillTheirWindowInTurnsAndDelayNoOtherCluster(t *testing.T) {
	const stormCount, stepBytes = 100, 30 << 10
	leader := newPacedLeader(t)
	for index := range stormCount {
		leader.addSteps(fmt.Sprint("storm-", index), 10, stepBytes)
	}
	require.Empty(t, leader.advanceBy(0), "the steps of storms are gathered")
	turnCounts := map[string]int{}
	for len(turnCounts) < stormCount {
		names := leader.advanceBy(stormInterval)
		require.NotEmpty(t, names)
		require.LessOrEqual(t, len(names)*stepBytes, stormQueueBytes+stormEntryBytes+stepBytes)
		for _, name := range names {
			turnCounts[name]++
			require.True(t, turnCounts[name] == 1 || len(turnCounts) == stormCount, "%s has a second turn before another has its first", name)
		}
		require.Empty(t, leader.advanceBy(time.Second), "the window is full")

		leader.addSteps("healthy", 1, 2000)
		require.Equal(t, []string{"healthy"}, leader.advanceBy(0))

		leader.pipeline.proposer.open, leader.pipeline.control.publishingBytes = nil, stormQueueBytes
		require.Empty(t, leader.advanceBy(time.Second), "what the publisher has yet to apply fills the window too")
		leader.pipeline.control.publishingBytes = 0
	}
}

func TestRefusedAndAppliedProposalsLeaveTheWindowOfStorms(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("the proposal was dropped")} {
		leader := newPacedLeader(t)
		for index := range 100 {
			leader.addSteps(fmt.Sprint("storm-", index), 10, 30<<10)
		}
		require.NotEmpty(t, leader.advanceBy(stormInterval))
		require.Empty(t, leader.advanceBy(time.Second), "the window is full")
		proposalCount := len(leader.callbacks)
		if outcome == nil {
			leader.pipeline.control.appliedIndex = 1
		}
		for _, done := range leader.callbacks {
			done(1, outcome)
		}
		for _, runTimer := range leader.timers {
			runTimer()
		}
		leader.advanceBy(time.Second)
		require.Greater(t, len(leader.callbacks), proposalCount, "after the outcome %v", outcome)
	}
}

func TestStormStartsAboveItsRateAndEndsWithinTwoSeconds(t *testing.T) {
	var meter stormMeter
	now := time.Duration(0)
	addSteps := func(bytesPerSecond int64, stepCount int) {
		for range stepCount {
			now += time.Second / 16
			meter.addStep(bytesPerSecond/16, now)
		}
	}
	addSteps(stormBytesPerSecond, 1000)
	require.False(t, meter.isStorming())
	addSteps(100*stormBytesPerSecond, 1000)
	require.True(t, meter.isStorming())
	addSteps(0, 31)
	require.True(t, meter.isStorming())
	addSteps(0, 1)
	require.False(t, meter.isStorming())
}

func TestStormWindowGrowsWithTheDelayOfTheLog(t *testing.T) {
	const bytesPerSecond = 10 << 20
	var window stormWindow
	now := time.Duration(0)
	runFor := func(commitDuration time.Duration) int {
		for range 2000 {
			now += time.Millisecond
			window.observeCommit(commitDuration)
			window.observePublication(bytesPerSecond/1000, now)
		}
		return window.getBytes()
	}
	require.InEpsilon(t, stormQueueBytes+bytesPerSecond/10, runFor(100*time.Millisecond), 0.01)
	require.Equal(t, maxStormWindowBytes, runFor(time.Hour))
	require.InEpsilon(t, stormQueueBytes+bytesPerSecond/1000, runFor(time.Millisecond), 0.01)
}

func TestEncodingAStormDelaysNoOtherClusterAndKeepsItsOwnOrder(t *testing.T) {
	leader := newPacedLeader(t)
	leader.holdsEncodings = true
	for _, name := range []string{"first", "second", "third"} {
		leader.addSteps(name, 1, 2*stormBurstBytes)
		require.Empty(t, leader.advanceBy(stormInterval))
	}
	require.Len(t, leader.encodings, maxEncodingEntries)
	leader.addSteps("healthy", 1, 2000)
	require.Equal(t, []string{"healthy"}, leader.advanceBy(0))

	leader.pipeline.runners["second"].storm = stormMeter{}
	leader.addSteps("second", 1, 2000)
	require.Empty(t, leader.advanceBy(0), "its earlier step is not proposed yet")
	for index := 0; index < len(leader.encodings); index++ {
		leader.encodings[index]()
	}
	require.Equal(t, []string{"first", "second", "second", "third"}, leader.proposedNames)
}

func TestStormWithLateInputGoesFirstForAtMostItsLead(t *testing.T) {
	const interval = 50 * time.Millisecond
	leader := newPacedLeader(t)
	leader.now = time.Minute
	leader.pipeline.proposer.servedAt = leader.now
	leader.addSteps("small", 1, 2*stormBurstBytes)
	leader.addSteps("large", 0, 0)
	leader.pipeline.runners["large"].unpublished.add(backlogSpan{addedAt: time.Second})
	leader.addSteps("large", 2*int(maxTurnLead/interval), stormEntryBytes)
	for !slices.Contains(leader.advanceBy(interval), "small") {
		require.Equal(t, []string{"large"}, leader.proposedNames)
		leader.pipeline.proposer.open = nil
	}
	require.InDelta(t, maxTurnLead, leader.now-time.Minute, float64(2*interval))
}

func TestFollowerLeavesAStormToALeaderThatPublishesOthers(t *testing.T) {
	for _, expected := range []time.Duration{stormFollowerDelay, stormFollowerDelay + maxTurnLead} {
		follower := newPacedLeader(t)
		follower.isFollower = true
		follower.addSteps("storm", 1, 2*stormBurstBytes)
		for len(follower.advanceBy(stormInterval)) == 0 {
			if expected > stormFollowerDelay {
				follower.pipeline.proposer.stormMovedAt = follower.now
			}
		}
		require.InDelta(t, expected, follower.now, float64(stormInterval))
	}
}

func TestSecondStageOfThePublisherHasABoundedQueueBesideTheWindow(t *testing.T) {
	p := newPacedLeader(t).pipeline
	p.control.publishingBytes, p.control.observingBytes = stormQueueBytes, stormQueueBytes
	require.True(t, p.proposer.hasStormCapacity())
	p.control.publishingBytes, p.control.observingBytes = 2*stormQueueBytes, 2*stormQueueBytes
	require.False(t, p.proposer.hasStormCapacity())
}
