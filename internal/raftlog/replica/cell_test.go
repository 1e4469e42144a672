package replica_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const groupCount = 3

type entryKey struct {
	group int
	index uint64
}

// testCell runs testNodes in a simulated world, and checks everything that they observe against one history.
type testCell struct {
	*replicatest.Cell
	t      *testing.T
	world  *simulated.World
	random *rand.Rand
	logger *slog.Logger
	nodes  map[string]*testNode
	// configure, if set, changes the options of each node that starts.
	configure          func(*replica.Options)
	wrapDisk           func(vfs.FS) vfs.FS
	checkpointInterval time.Duration
	// failures collects the calls of OnFailure if it is not nil. Otherwise they fail the test.
	failures map[string]error

	entries map[entryKey]string
	// leaders is keyed by group and term.
	leaders       map[entryKey]string
	commitIndexes [groupCount]uint64
	proposalCount int
}

func newTestCell(t *testing.T, seed uint64, size int) *testCell {
	world := simulated.NewWorld(seed)
	c := &testCell{
		t: t, world: world, random: world.NewRandom(), logger: replicatest.NewLogger(t, world),
		nodes: map[string]*testNode{}, checkpointInterval: time.Hour,
		entries: map[entryKey]string{}, leaders: map[entryKey]string{},
	}
	c.Cell = replicatest.NewCell(world, size, c.logger, c.startNode)
	return c
}

// startTestCell returns a cell that has formed, and whose nodes have been healthy long enough for n1 to lead every group.
func startTestCell(t *testing.T, seed uint64, size int) *testCell {
	c := newTestCell(t, seed, size)
	c.StartAll()
	c.world.RunFor(7 * time.Second)
	c.requireProgress()
	return c
}

func (c *testCell) getSet(name string) *replica.Set { return c.nodes[name].Set }

func (c *testCell) getOthers(name string) []string {
	return slices.DeleteFunc(c.GetMembers(), func(other string) bool { return other == name })
}

func (c *testCell) getLeader(group int) string {
	for _, name := range c.GetRunning() {
		if c.getSet(name).GetLeadership(group).IsLocal {
			return name
		}
	}
	return ""
}

func (c *testCell) recordEntry(group int, index uint64, data []byte) {
	key := entryKey{group, index}
	if expected, exists := c.entries[key]; exists && expected != string(data) {
		c.t.Fatalf("committed entry %d of group %d changed from %.30q to %.30q", index, group, expected, data)
	}
	c.entries[key] = string(data)
	c.commitIndexes[group] = max(c.commitIndexes[group], index)
}

// propose proposes a unique entry through the node name.
func (c *testCell) propose(name string, group int, done func(error)) {
	c.proposalCount++
	data := fmt.Appendf(nil, "entry %d%s", c.proposalCount, strings.Repeat(".", c.random.IntN(300)))
	c.getSet(name).Propose(group, data, func(index uint64, err error) {
		if err == nil {
			c.recordEntry(group, index, data)
		}
		done(err)
	})
}

func (c *testCell) checkReadIndex(name string, group int) {
	expected := c.commitIndexes[group]
	c.getSet(name).ReadIndex(group, func(index uint64, err error) {
		if err == nil && index < expected {
			c.t.Fatalf("stale read: %s got index %d for group %d, which had committed %d", name, index, group, expected)
		}
	})
}

// waitForResult calls start, and runs the world until the operation that it starts has finished.
func (c *testCell) waitForResult(start func(done func(error))) (result error) {
	isDone := false
	start(func(err error) { result, isDone = err, true })
	c.waitUntil(time.Minute, func() bool { return isDone })
	return result
}

func (c *testCell) commit(name string, group int) error {
	return c.waitForResult(func(done func(error)) { c.propose(name, group, done) })
}

func (c *testCell) commitMany(name string, count int) {
	c.t.Helper()
	for i := range count {
		require.NoError(c.t, c.commit(name, i%groupCount))
	}
}

func (c *testCell) waitUntil(timeout time.Duration, isDone func() bool) {
	c.t.Helper()
	if !c.world.RunUntil(timeout, isDone) {
		c.t.Fatalf("no progress within %v:\n%s", timeout, c.DescribeNodes())
	}
}

// requireProgress requires that every running node can commit to every group, and then applies all committed entries.
func (c *testCell) requireProgress() {
	c.t.Helper()
	for _, name := range c.GetRunning() {
		for group := range groupCount {
			for attempt := 0; c.commit(name, group) != nil; attempt++ {
				require.Less(c.t, attempt, 5, "no progress in group %d through %s:\n%s", group, name, c.DescribeNodes())
			}
		}
	}
	c.waitUntil(20*time.Second, func() bool {
		return !slices.ContainsFunc(c.GetRunning(), func(name string) bool { return c.nodes[name].applied != c.commitIndexes })
	})
}
