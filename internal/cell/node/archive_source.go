package node

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// Cut is an end of every log, such that the input of each result before it lies before it too.
type Cut struct {
	// Time precedes the reads of Indexes, so the cut has every action that was acknowledged before it.
	Time    time.Time
	Indexes []uint64
	// Versions has, by epoch, a version up to which the cut has every action and verdict.
	Versions map[string]int64
}

// ReadCutAsync passes done a Cut of entries that this node has.
func (n *Node) ReadCutAsync(done func(Cut, error)) {
	cut := Cut{Time: n.clock.getTime(), Indexes: make([]uint64, n.countGroups()), Versions: map[string]int64{}}
	store, err := n.Verdicts()
	if err != nil {
		done(cut, err)
		return
	}
	for _, published := range store.Clusters() {
		cut.Versions[published.Cluster] = published.End
	}
	isCommitted := func(group int, index uint64) bool {
		cut.Indexes[group] = index
		return n.log.GetCommitIndex(group) >= index
	}
	n.startOperation(func(done func(error)) {
		n.freshness.syncGroups([]int{replica.ControlGroup}, isCommitted, func(err error) {
			if err != nil {
				done(err)
				return
			}
			n.freshness.syncGroups(n.listGroups()[1:], isCommitted, done)
		})
	}, func(err error) { done(cut, err) })
}

// ReadLogAsync is replica.Set.Read for any goroutine.
func (n *Node) ReadLogAsync(group int, first, last uint64, maxBytes int64, done func([]replica.Entry, error)) {
	n.Loop.Post(func() { n.log.Read(group, first, last, maxBytes, done) })
}

// GetPositionsAsync is replica.Set.GetPositions for any goroutine.
func (n *Node) GetPositionsAsync(indexes []uint64, done func(replica.Positions, error)) {
	n.Loop.Post(func() { done(n.log.GetPositions(indexes)) })
}

// PinNewestCheckpointAsync passes done the newest checkpoint, which is kept until ctx ends, or nil if there is no complete one.
func (n *Node) PinNewestCheckpointAsync(ctx context.Context, done func(*checkpoint.Checkpoint)) {
	n.Loop.Post(func() {
		newest := n.checkpoints.Newest()
		if newest == nil || !newest.CanStartExport() {
			done(nil)
			return
		}
		n.checkpointer.pinUntilDone(ctx, newest)
		done(newest)
	})
}

// ReadCheckpointFile verifies a file of the pinned checkpoint source, and passes it to read. It blocks on the disk.
func (n *Node) ReadCheckpointFile(source *checkpoint.Checkpoint, path string, read func(io.Reader) error) error {
	err := n.checkpoints.ReadFile(source, path, read)
	if errors.Is(err, checkpoint.ErrDamaged) {
		n.Loop.Post(func() { n.checkpointer.handleDamage(err) })
	}
	return err
}

const (
	// maxHeldEntryCount bounds the memory of the log's index during a long outage of the archive's store.
	maxHeldEntryCount = 4 << 20
	// minHoldReserveCount is the free disk space, in reserves, that such an outage leaves. The node's history needs two.
	minHoldReserveCount = 4
)

// keepUnarchivedEntries returns positions, lowered to what the archive has, for a truncation of the logs.
func (c *checkpointer) keepUnarchivedEntries(positions replica.Positions) replica.Positions {
	if c.options.GetArchivedIndexes == nil || c.disk.isNearReserve() {
		return positions
	}
	indexes, heldCount := c.options.GetArchivedIndexes(c.loader.getCellTime(), true), uint64(0)
	for group, index := range indexes {
		heldCount += max(positions.Groups[group].Index, index) - index
	}
	if disk := c.disk.status; heldCount > maxHeldEntryCount || disk.AvailableBytes < minHoldReserveCount*disk.ReserveBytes {
		indexes = c.options.GetArchivedIndexes(c.loader.getCellTime(), false)
	}
	positions.Groups = slices.Clone(positions.Groups)
	for group, index := range indexes {
		positions.Groups[group].Index = min(positions.Groups[group].Index, index)
	}
	return positions
}

// isReplayingCarriedControl reports whether the pipeline is still in the control entries that a restore from an archive
// has put into the base. The log does not have them, so no checkpoint can have a position among them.
func (c *checkpointer) isReplayingCarriedControl() bool {
	base := c.loader.storage.base
	return base != nil && !base.IsLegacy() && c.pipeline.GetAppliedIndex() < base.Positions.Groups[replica.ControlGroup].Index
}
