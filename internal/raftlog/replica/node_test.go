package replica_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica/replicatest"
)

const (
	logDirectory   = "/data/log"
	checkpointPath = "/checkpoint"
)

// testNode is a minimal caller of a Set. Its whole state is how far it has read each group.
type testNode struct {
	*replica.Set
	cell        *testCell
	name        string
	environment platform.Platform
	applied     [groupCount]uint64
	isReading   [groupCount]bool
}

func (c *testCell) getOptions(n *testNode, peers map[string]string) replica.Options {
	options := replica.Options{
		Name: n.name, Directory: logDirectory, Peers: peers, GroupCount: groupCount,
		Checkpoint:   loadCheckpoint(n.environment.Disk),
		SegmentBytes: 4 << 10, CacheBytes: 4 << 10, RetainedBytes: 10 << 10,
		Logger:         c.logger.With("node", n.name),
		OnCommit:       func(group int, _ uint64) { n.readEntries(group) },
		OnLeaderChange: n.checkLeadership, OnCheckpointNeeded: n.fetchCheckpoint,
		OnFailure: func(err error) {
			require.NotNil(c.t, c.failures, "%s failed: %v", n.name, err)
			c.failures[n.name] = err
		},
	}
	if c.configure != nil {
		c.configure(&options)
	}
	return options
}

func (c *testCell) startNode(name string, environment platform.Platform, peers map[string]string) replicatest.Node {
	if c.wrapDisk != nil {
		environment.Disk = c.wrapDisk(environment.Disk)
	}
	n := &testNode{cell: c, name: name, environment: environment}
	options := c.getOptions(n, peers)
	var err error
	n.Set, err = replica.Open(environment, options)
	require.NoError(c.t, err)
	n.advanceTo(options.Checkpoint)
	n.Start()
	n.SetMayLead(true)
	n.scheduleCheckpoint()
	c.nodes[name] = n
	return n
}

func (n *testNode) checkLeadership(group int, leadership replica.Leadership) {
	if !leadership.IsLocal {
		return
	}
	key := entryKey{group, leadership.Term}
	if earlier, exists := n.cell.leaders[key]; exists {
		n.cell.t.Fatalf("two leaders: %s and %s in term %d of group %d", earlier, n.name, leadership.Term, group)
	}
	n.cell.leaders[key] = n.name
}

func (n *testNode) readEntries(group int) {
	if n.isReading[group] || n.applied[group] >= n.GetCommitIndex(group) {
		return
	}
	n.isReading[group] = true
	n.Read(group, n.applied[group]+1, n.GetCommitIndex(group), 2<<10, func(entries []replica.Entry, err error) {
		for _, entry := range entries {
			n.cell.recordEntry(group, entry.Index, entry.Data)
			n.applied[group] = max(n.applied[group], entry.Index)
		}
		var delay time.Duration
		if err != nil {
			delay = 100 * time.Millisecond
		}
		n.environment.Loop.PostAfter(delay, func() {
			n.isReading[group] = false
			n.readEntries(group)
		})
	})
}

func (n *testNode) advanceTo(positions replica.Positions) {
	for group, position := range positions.Groups {
		n.applied[group] = max(n.applied[group], position.Index)
	}
}

func (n *testNode) scheduleCheckpoint() {
	interval := n.cell.checkpointInterval
	n.environment.Loop.PostAfter(simulated.DrawDuration(n.cell.random, interval/2, interval), func() {
		n.takeCheckpoint()
		n.scheduleCheckpoint()
	})
}

func (n *testNode) takeCheckpoint() {
	if positions, err := n.GetPositions(n.applied[:]); err == nil && saveCheckpoint(n.environment.Disk, positions) == nil {
		n.Truncate(positions)
	}
}

func (n *testNode) fetchCheckpoint(peer string) {
	source := n.cell.nodes[peer]
	positions, err := source.GetPositions(source.applied[:])
	if err != nil || !n.cell.GetMachine(peer).IsRunning() {
		return
	}
	n.environment.Loop.PostAfter(simulated.DrawDuration(n.cell.random, 0, 200*time.Millisecond), func() {
		// As in a real node, a checkpoint replaces the local one only if the local log continues it in every group.
		for group, status := range n.GetStatus().Groups {
			if positions.Groups[group].Index+1 < status.FirstIndex {
				return
			}
		}
		if saveCheckpoint(n.environment.Disk, positions) == nil {
			require.NoError(n.cell.t, n.Reset(positions))
			n.advanceTo(positions)
		}
	})
}

func saveCheckpoint(disk vfs.FS, positions replica.Positions) error {
	encoded, err := json.Marshal(positions)
	if err != nil {
		return err
	}
	file, err := disk.Create(checkpointPath+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err := file.Write(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))); err != nil {
		return err
	}
	return errors.Join(file.Sync(), disk.Rename(checkpointPath+".new", checkpointPath), platform.SyncPath(disk, "/"))
}

// loadCheckpoint returns the zero value if the checkpoint is missing or corrupt.
func loadCheckpoint(disk vfs.FS) (positions replica.Positions) {
	content, _ := platform.ReadFile(disk, checkpointPath)
	if end := len(content) - 4; end > 0 && crc32.ChecksumIEEE(content[:end]) == binary.BigEndian.Uint32(content[end:]) {
		_ = json.Unmarshal(content[:end], &positions)
	}
	return positions
}

func (n *testNode) IsStateDurable() bool {
	var checkpointed testNode
	checkpointed.advanceTo(loadCheckpoint(n.environment.Disk))
	for group, status := range n.GetStatus().Groups {
		if status.FirstIndex > checkpointed.applied[group]+1 {
			return false
		}
	}
	return true
}
