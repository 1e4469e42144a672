package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/checkpoint"
)

const (
	// urgentCheckpointInterval applies after a failure, and while the disk is nearly full.
	urgentCheckpointInterval = 5 * time.Second
)

// checkpointer decides when to write a checkpoint, and deletes the older checkpoints and logs that it makes unnecessary.
type checkpointer struct {
	*environment
	loader        *loader
	disk          *diskMonitor
	confirmations *confirmations

	// job is nil unless a checkpoint is being written.
	job         *checkpointJob
	records     map[string]clusterRecord
	isRequested bool
	// requestedIndexes is what a peer needs the next checkpoint to cover, or nil.
	requestedIndexes []uint64
	// waiting gets the next backup that starts, and served the one that is being written.
	waiting, served []func(*checkpoint.Checkpoint, error)
	pins            []pin

	// savedLogBytes is that of the pipeline when it was loaded, or when its last checkpoint started.
	savedLogBytes int64
	attemptedAt   time.Duration
	lastFailure   error

	scrubber
}

type pin struct {
	target          *checkpoint.Checkpoint
	getContextError func() error
}

func (c *checkpointer) isWriting() bool { return c.job != nil }

// reset must be called when the pipeline has changed.
func (c *checkpointer) reset() {
	if c.job != nil {
		c.job.abandon()
		c.job = nil
	}
	for _, done := range slices.Concat(c.served, c.waiting) {
		done(nil, errCatchingUp)
	}
	c.waiting = nil
	c.served = nil
	if c.pipeline == nil {
		return
	}
	c.records = map[string]clusterRecord{}
	for _, info := range c.pipeline.ListClusters() {
		c.records[info.Name] = clusterRecord{savedAt: c.Clock.Elapsed()}
	}
	c.savedLogBytes = c.pipeline.GetVolume().LogBytes
	c.restartScrub(c.Clock.Elapsed() + firstScrubDelay)
	c.isRequested = c.loader.storage.isMigrated
	// A random phase keeps the nodes of a cell from writing at the same time.
	c.attemptedAt = c.Clock.Elapsed() - time.Duration(c.Random.Int64N(int64(c.options.CheckpointInterval)))/2
	if c.loader.storage.isMigrated {
		// The history for exports starts at this checkpoint, so it must precede the pipeline's first step.
		c.startJob(true)
	}
}

// listPipelineIndexes returns how far the pipeline has read each group.
func (e *environment) listPipelineIndexes() []uint64 {
	indexes := []uint64{e.pipeline.GetAppliedIndex()}
	for _, state := range e.pipeline.ListLogStates() {
		indexes = append(indexes, state.Index)
	}
	return indexes
}

// hasChanges reports whether a new checkpoint could be further in any log than the base.
func (c *checkpointer) hasChanges() bool {
	indexes, current := c.listPipelineIndexes(), c.loader.storage
	if current.base == nil {
		return slices.Max(indexes) > 0
	}
	return !current.isBaseUsable || !current.base.Covers(indexes)
}

// requestCheckpoint asks for a checkpoint that covers minimumIndexes, and reports whether there is anything new to put
// in it, if only excerpts. The peer repeats its request until it has an offer.
func (c *checkpointer) requestCheckpoint(minimumIndexes []uint64) bool {
	canWrite := c.loader.isStable() && c.lastFailure == nil && (c.hasChanges() || c.lacksExcerpts())
	if canWrite && c.job != nil && c.job.kind == routineCheckpoint && !c.job.isCommitting {
		// It would link files that are minutes old, and the peer would have to replay those minutes.
		c.job.abandon()
		c.job = nil
	}
	switch {
	case !canWrite:
	case c.job != nil:
		c.job.requestedIndexes = minimumIndexes
	default:
		c.isRequested = true
		c.requestedIndexes = minimumIndexes
	}
	return canWrite
}

func (c *checkpointer) lacksExcerpts() bool {
	base := c.loader.storage.base
	return base != nil && !base.HasExcerpts()
}

// takeBackup passes done a standaloneCheckpoint of the current or a later state.
func (c *checkpointer) takeBackup(done func(*checkpoint.Checkpoint, error)) {
	c.waiting = append(c.waiting, done)
}

// pinUntilDone keeps pinned, and the logs after it, from expiring until ctx ends.
func (c *checkpointer) pinUntilDone(ctx context.Context, pinned *checkpoint.Checkpoint) {
	c.pins = append(c.pins, pin{pinned, ctx.Err})
}

func (c *checkpointer) isInUse(candidate *checkpoint.Checkpoint) bool {
	c.pins = slices.DeleteFunc(c.pins, func(held pin) bool { return held.getContextError() != nil })
	return candidate == c.loader.storage.base || c.loader.transfer.IsLeased(candidate) ||
		slices.ContainsFunc(c.pins, func(held pin) bool { return held.target == candidate })
}

func (c *checkpointer) runTick() {
	switch {
	case c.job != nil || c.isScrubbing || !c.loader.isStable() || c.isReplayingCarriedControl():
	case c.Clock.Elapsed() >= c.nextScrubAt && (c.scrubbedPath == "" || !c.isDue()):
		c.scrub()
	case c.isDue():
		c.startJob(false)
	}
}

func (c *checkpointer) isDue() bool {
	age := c.Clock.Elapsed() - c.attemptedAt
	switch {
	case c.isRequested || len(c.waiting) > 0:
		return true
	case c.lastFailure == nil && c.loader.storage.base != nil && c.loader.storage.base.IsPartial() && c.loader.hasWholeHistory():
		return true // The node is repaired once the fetched history is durable.
	case !c.hasChanges() && c.loader.isRepaired():
		// The newest checkpoint may link tables that Pebble has dropped since, and nothing else would free them.
		return c.loader.storage.base != nil && c.disk.isNearReserve() && age >= c.options.CheckpointInterval
	case c.lastFailure != nil || c.disk.isNearReserve():
		return age >= min(urgentCheckpointInterval, c.options.CheckpointInterval)
	}
	interval := c.options.CheckpointInterval
	if c.loader.peers.countPeers(func(peer *report) bool { return !peer.Phase.IsCaughtUp() || peer.IsCheckpointing }) > 0 {
		// A quorum hides the delays of one node, but not those of a second.
		interval += interval / 2
	}
	return age >= interval || c.pipeline.GetVolume().LogBytes-c.savedLogBytes >= c.options.CheckpointBytes
}

func (c *checkpointer) startJob(freezesAtStart bool) {
	kind := routineCheckpoint
	switch {
	case len(c.waiting) > 0:
		kind = standaloneCheckpoint
	case c.isRequested || c.disk.isNearReserve():
		kind = fullCheckpoint
	}
	c.job = &checkpointJob{
		environment: c.environment, source: c.pipeline, storage: c.loader.storage, records: c.records,
		kind: kind, getCellTime: c.loader.getCellTime, done: c.finishJob,
		confirmations: c.confirmations, requestedIndexes: c.requestedIndexes, freezesAtStart: freezesAtStart,
	}
	c.isRequested = false
	c.requestedIndexes = nil
	c.attemptedAt = c.Clock.Elapsed()
	c.served = c.waiting
	c.waiting = nil
	c.job.start()
}

func (c *checkpointer) finishJob(written *checkpoint.Checkpoint, err error) {
	c.job = nil
	c.lastFailure = err
	for _, done := range c.served {
		done(written, err)
	}
	c.served = nil
	if err != nil {
		c.handleFailure(err)
	} else {
		duration := c.Clock.Elapsed() - c.attemptedAt
		totalBytes, _ := written.CountBytes()
		c.savedLogBytes = written.Volume.LogBytes
		c.metrics.checkpointDuration.Observe(duration.Seconds())
		c.logger.Info("wrote a checkpoint", "path", written.Path, "bytes", totalBytes, "duration", duration)
	}
	if c.loader.isStable() {
		c.deleteHistory()
	}
}

func (c *checkpointer) handleFailure(err error) {
	c.metrics.checkpointFailures.Inc()
	c.logger.Error("cannot write a checkpoint", "error", err)
	if _, isLive := errors.AsType[*liveStateError](err); isLive {
		c.loader.handleFailure(err)
	} else if errors.Is(err, checkpoint.ErrDamaged) {
		c.handleDamage(err)
	}
}

// handleDamage takes the damage of any checkpoint. The base may share the damaged file.
func (c *checkpointer) handleDamage(err error) {
	c.logger.Error("a checkpoint is damaged", "error", err)
	c.restartScrub(0)
}

// deleteHistory deletes the expired checkpoints, and the logs below the oldest durable one that remains.
func (c *checkpointer) deleteHistory() {
	history := *c.options.History
	if c.disk.isNearReserve() {
		history = checkpoint.History{}
	}
	checkpoints := c.checkpoints.List()
	expired := slices.DeleteFunc(history.SelectExpired(checkpoints), c.isInUse)
	oldest := slices.IndexFunc(checkpoints, func(candidate *checkpoint.Checkpoint) bool { return !slices.Contains(expired, candidate) })
	if oldest < 0 {
		return
	}
	if c.disk.isNearReserve() || c.loader.peers.countPeers(func(peer *report) bool { return peer.NeedsLogs }) == 0 {
		c.log.Truncate(c.keepUnarchivedEntries(checkpoints[oldest].Positions))
	}
	c.workers.Checkpoint.Submit(func() {
		if err := c.checkpoints.Prune(expired); err != nil {
			c.logger.Warn("cannot delete an expired checkpoint", "error", err)
		}
	}, nil)
}
