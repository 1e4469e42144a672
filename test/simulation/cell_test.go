package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/alerting/paging"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/cell/node"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

const pollInterval = 50 * time.Millisecond

// cell is one simulated cell with its source of actions.
type cell struct {
	*replicatest.Cell
	t       *testing.T
	world   *simulated.World
	random  *rand.Rand
	options node.Options
	// processes holds the latest process of each machine, which may have ended.
	processes map[string]*process
	source    *source
	checker   *checker
	operator  *operator
	receivers *receivers
	// maxStepDelay, unless it is 0, lets each node finish some of its clusters' tasks that much later.
	maxStepDelay time.Duration
	// transferDelay follows each task of a checkpoint's download, and of the fetch of history.
	transferDelay time.Duration
	// observeDelay follows each second stage of a publication that has its own worker, and observeCount counts those.
	observeDelay time.Duration
	observeCount int
}

// process implements replicatest.Node.
type process struct {
	*replica.Set
	name      string
	node      *node.Node
	incidents *incident.Tracker
	paging    *paging.Service
	// checkedVersions and alertCount are how far the checker has verified this process's answers.
	checkedVersions map[string]int64
	alertCount      uint64
	checkedRevision uint64
}

func (p *process) IsStateDurable() bool {
	return p.node.Ready() && p.node.Status().Phase == api.PhaseServing
}

func (p *process) Close() error { return p.node.Close() }

func (p *process) AddMember(name, address string, expectedVersion uint64, done func(error)) {
	p.node.AddMemberAsync(name, address, expectedVersion, done)
}

func (p *process) RemoveMember(name string, expectedVersion uint64, done func(error)) {
	p.node.RemoveMemberAsync(name, expectedVersion, done)
}

// drawOptions returns small limits, so that a short run writes checkpoints, truncates logs and reads from disk.
func drawOptions(random *rand.Rand) node.Options {
	shardCount := 1 + random.IntN(3)
	return node.Options{
		Routing:            ingest.Routing{ShardCount: shardCount},
		CheckpointInterval: simulated.DrawDuration(random, time.Second, 10*time.Second),
		History:            simulated.Pick(random, []*checkpoint.History{{}, {Age: 5 * time.Second, Bytes: 1 << 30}}),
		MaxReplayActions:   simulated.Pick(random, []int64{50, node.DefaultMaxReplayActions}),
		BlockEntryCount:    simulated.Pick(random, []int{2, 16, 0}),
		MinPackedClusters:  shardCount % 2,
		ManyClusterCount:   shardCount / 2,
		MaxQueuedBytes:     simulated.Pick(random, []int64{0, 2 << 10}),
		Cluster:            cluster.Options{StepActionCount: simulated.Pick(random, []int{0, 3}), SpillBytes: simulated.Pick(random, []int{0, 1})},
		Replica:            replica.Options{SegmentBytes: 16 << 10, CacheBytes: 16 << 10, RetainedBytes: 32 << 10},
	}
}

func startCell(t *testing.T, world *simulated.World, size int, options node.Options) *cell {
	return startCellWith(t, world, size, options, func(*simulator.Config) {})
}

func startCellWith(t *testing.T, world *simulated.World, size int, options node.Options, editConfig func(*simulator.Config)) *cell {
	options.DataDirectory, options.InMemoryStores, options.CoreCount = "/data", true, 2
	options.Logger = replicatest.NewLogger(t, world)
	c := &cell{t: t, world: world, random: world.NewRandom(), options: options, processes: map[string]*process{}}
	c.transferDelay = simulated.Pick(c.random, []time.Duration{0, 200 * time.Millisecond})
	c.Cell = replicatest.NewCell(world, size, options.Logger, c.startProcess)
	c.source = newSourceWith(c, editConfig)
	c.operator = newOperator(c)
	c.receivers = newReceivers(c)
	c.checker = &checker{t: t, world: world, source: c.source, random: world.NewRandom()}
	world.BeforeCallback = func(name string) {
		c.checker.checkProcess(c.processes[name])
		c.operator.checkProcess(c.processes[name])
	}
	c.StartAll()
	c.source.start()
	return c
}

func (c *cell) startProcess(name string, environment platform.Platform, peers map[string]string) replicatest.Node {
	options := c.options
	options.Name, options.Peers, options.Logger = name, peers, options.Logger.With("node", name)
	options.OnFailure = func(err error) { c.t.Fatalf("%s failed at %v: %v", name, c.world.GetElapsed(), err) }
	options.Cluster.ApplyWork = c.operator.applyWork
	environment.Loop = slowLoop{environment.Loop, c}
	incidents := incident.NewTracker()
	options.StateMachines = map[string]node.StateMachine{incident.MachineName: observedTracker{incidents, c.receivers}}
	opened, err := node.Open(environment, options)
	require.NoError(c.t, err, "start %s at %v", name, c.world.GetElapsed())
	c.processes[name] = &process{Set: opened.GetLog(), name: name, node: opened, incidents: incidents, checkedVersions: map[string]int64{}}
	c.receivers.startPaging(c.processes[name], environment)
	return c.processes[name]
}

// waitForStatus runs the world until the status of every member satisfies isExpected.
func (c *cell) waitForStatus(timeout time.Duration, expectation string, isExpected func(api.Status) bool) {
	c.t.Helper()
	deadline := c.world.GetElapsed() + timeout
	for slices.ContainsFunc(c.GetMembers(), func(name string) bool { return !isExpected(c.processes[name].node.Status()) }) {
		if c.world.GetElapsed() >= deadline {
			var statuses strings.Builder
			for _, name := range c.GetMembers() {
				fmt.Fprintf(&statuses, "%+v\n", c.processes[name].node.Status())
			}
			c.t.Fatalf("no progress: the nodes were not %s within %v\n%s%s", expectation, timeout, &statuses, c.DescribeNodes())
		}
		c.world.RunFor(pollInterval)
	}
}

// requireCompletion stops the source, and requires every member to end up with exactly the ground truth.
func (c *cell) requireCompletion() {
	c.t.Helper()
	c.source.isStopping = true
	c.maxStepDelay = 0
	c.waitForStatus(time.Minute, "current", func(status api.Status) bool {
		clusters := slices.DeleteFunc(slices.Clone(status.Clusters), func(cluster api.ClusterStatus) bool { return isOperated(cluster.Cluster) })
		isIncomplete := func(cluster api.ClusterStatus) bool {
			return cluster.State != api.StateCurrent || cluster.CheckedVersion != c.source.histories[cluster.Cluster].LastVersion()
		}
		return c.IsMembershipFinalized() && c.source.isDrained() && status.Ready && status.Phase == api.PhaseServing && c.operator.isComplete(status) &&
			len(clusters) == len(c.source.histories) && !slices.ContainsFunc(clusters, isIncomplete)
	})
	c.world.RunFor(freshnessLimit) // An action that arrived after the snapshot that skipped it may still lack its verdict.
	for _, name := range c.GetMembers() {
		c.checker.checkFinalState(c.processes[name])
		c.operator.checkFinalState(c.processes[name])
	}
	c.receivers.requireCompletion()
}

// slowLoop delays tasks of clusters, so that followers overtake the leader and results of several nodes compete. It
// delays transfers too, so that a node lacks history for a while.
type slowLoop struct {
	platform.Loop
	cell *cell
}

func (l slowLoop) NewWorker(name string, concurrency int) platform.Worker {
	if name == "checkpoint-transfer" {
		return slowSerialWorker{l.Loop.NewWorker(name, concurrency), l}
	}
	if name == "observe" {
		return slowObserveWorker{l.Loop.NewWorker(name, concurrency), l}
	}
	if name != "step" && name != "bulk" && name != "pipelined" {
		return l.Loop.NewWorker(name, concurrency)
	}
	return slowWorker{l.Loop.NewWorker(name, concurrency), l}
}

type slowWorker struct {
	platform.Worker
	loop slowLoop
}

func (w slowWorker) Submit(task, completion func()) {
	w.Worker.Submit(task, func() {
		if c := w.loop.cell; c.maxStepDelay > 0 && c.random.IntN(8) == 0 {
			w.loop.PostAfter(simulated.DrawDuration(c.random, 0, c.maxStepDelay), completion)
		} else {
			completion()
		}
	})
}

// slowSerialWorker delays every completion alike, which keeps their order.
type slowSerialWorker slowWorker

func (w slowSerialWorker) Submit(task, completion func()) {
	w.Worker.Submit(task, func() { w.loop.PostAfter(w.loop.cell.transferDelay, completion) })
}

// sendUntilDone calls attempt on one member after another, until one of them reports an outcome that isFinal accepts.
// The other attempts are abandoned, and may take effect at any later time.
func (c *cell) sendUntilDone(attempt func(receiver *node.Node, done func(error)), isFinal func(error) bool, done func(error)) {
	isDone := false
	var send func(memberIndex int)
	send = func(memberIndex int) {
		if isDone {
			return
		}
		members := c.GetMembers()
		attempt(c.processes[members[memberIndex%len(members)]].node, func(err error) {
			if !isDone && isFinal(err) {
				isDone = true
				done(err)
			}
		})
		c.world.Schedule(hedgeDelay, func() { send(memberIndex + 1) })
	}
	send(c.random.IntN(1 << 20))
}

func isSuccess(err error) bool { return err == nil }
