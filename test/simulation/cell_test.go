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
	"github.com/to-harbor/plimsoll/internal/checkpoint"
	"github.com/to-harbor/plimsoll/internal/ingest"
	"github.com/to-harbor/plimsoll/internal/node"
	"github.com/to-harbor/plimsoll/internal/platform"
	"github.com/to-harbor/plimsoll/internal/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/replica"
	"github.com/to-harbor/plimsoll/internal/replica/replicatest"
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
}

// process implements replicatest.Node.
type process struct {
	*replica.Set
	name string
	node *node.Node
	// checkedVersions and alertCount are how far the checker has verified this process's answers.
	checkedVersions map[string]int64
	alertCount      uint64
}

func (p *process) IsStateDurable() bool { return p.node.Ready() }
func (p *process) Close() error         { return p.node.Close() }

func (p *process) AddMember(name, address string, done func(error)) {
	p.node.AddMemberAsync(name, address, done)
}

func (p *process) RemoveMember(name string, done func(error)) { p.node.RemoveMemberAsync(name, done) }

// drawOptions returns small limits, so that a short run writes checkpoints, truncates logs and reads from disk.
func drawOptions(random *rand.Rand) node.Options {
	shardCount := 1 + random.IntN(3)
	return node.Options{
		Routing:            ingest.Routing{ShardCount: shardCount, ShardsPerCluster: 1 + random.IntN(shardCount)},
		CheckpointInterval: simulated.DrawDuration(random, time.Second, 10*time.Second),
		History:            simulated.Pick(random, []*checkpoint.History{{}, {Age: 5 * time.Second, Bytes: 1 << 30}}),
		MaxReplayActions:   simulated.Pick(random, []int64{50, node.DefaultMaxReplayActions}),
		Replica:            replica.Options{SegmentBytes: 16 << 10, CacheBytes: 16 << 10, RetainedBytes: 32 << 10},
	}
}

func startCell(t *testing.T, world *simulated.World, size int, options node.Options) *cell {
	options.DataDirectory, options.InMemoryStores, options.Parallelism = "/data", true, 2
	options.Logger = replicatest.NewLogger(t, world)
	c := &cell{t: t, world: world, random: world.NewRandom(), options: options, processes: map[string]*process{}}
	c.Cell = replicatest.NewCell(world, size, options.Logger, c.startProcess)
	c.source = newSource(c)
	c.checker = &checker{t: t, world: world, source: c.source, random: world.NewRandom()}
	world.BeforeCallback = func(name string) { c.checker.checkProcess(c.processes[name]) }
	c.StartAll()
	c.source.start()
	return c
}

func (c *cell) startProcess(name string, environment platform.Platform, peers map[string]string) replicatest.Node {
	options := c.options
	options.Name, options.Peers, options.Logger = name, peers, options.Logger.With("node", name)
	options.OnFailure = func(err error) { c.t.Fatalf("%s failed at %v: %v", name, c.world.GetElapsed(), err) }
	opened, err := node.Open(environment, options)
	require.NoError(c.t, err, "start %s at %v", name, c.world.GetElapsed())
	c.processes[name] = &process{Set: opened.GetLog(), name: name, node: opened, checkedVersions: map[string]int64{}}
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
	c.waitForStatus(time.Minute, "current", func(status api.Status) bool {
		isIncomplete := func(cluster api.ClusterStatus) bool {
			return cluster.State != api.StateCurrent || cluster.CheckedVersion != c.source.histories[cluster.Cluster].LastVersion()
		}
		return c.IsMembershipSettled() && c.source.isDrained() && status.Ready &&
			len(status.Clusters) == len(c.source.histories) && !slices.ContainsFunc(status.Clusters, isIncomplete)
	})
	c.world.RunFor(freshnessLimit) // An action that arrived after the snapshot that skipped it may still lack its verdict.
	for _, name := range c.GetMembers() {
		c.checker.checkFinalState(c.processes[name])
	}
}
