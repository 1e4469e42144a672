package agent

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/condition"
)

const (
	// chunkBytes is the size at which a chunk stops growing.
	chunkBytes = 512 << 10
	// A snapshot is built at most shortQueueBytes ahead of its delivery, unless a part has waited for shortQueueTimeout.
	shortQueueBytes   = 16 << 20
	shortQueueTimeout = 10 * time.Second
)

// progress is a cursor with the newest freshness proof (see stream.Receiver) at or before it.
type progress struct {
	cursor     cursor
	completeAt time.Time
}

// chunk is the unit of delivery: consecutive actions, possibly none, and the progress that their delivery makes.
type chunk struct {
	progress
	// body holds the actions in the binary encoding.
	body []byte
	// versions has the version of each action or part in body.
	versions []int64
	// isSnapshot reports that body is one part of a snapshot, or the empty transaction that precedes it.
	isSnapshot bool
	// endsLostWindow reports that it is the first part, and that the follower has missed commits before it.
	endsLostWindow bool
	// followsRestore reports that it is the first part of the snapshot of a restored store.
	followsRestore bool
}

// precedesVersion reports whether the epoch that c starts would repeat the commit of version. A restored store has other commits.
func (c *chunk) precedesVersion(version int64) bool {
	return !c.followsRestore && c.cursor.Revision < version
}

// getLastRevision exceeds the cursor's revision if c ends within a transaction.
func (c *chunk) getLastRevision() int64 {
	if len(c.versions) == 0 {
		return c.cursor.Revision
	}
	return max(c.cursor.Revision, c.versions[len(c.versions)-1])
}

// outbox is the bounded queue between the follower and the destination. Chunks are delivered one at a time and in
// order, so a crash leaves no gap in the chain beyond the chunk in flight.
//
// Delivery does not remove a chunk. It stays until the cursor in the lease has passed it, because whichever agent holds
// the lease next continues from there.
type outbox struct {
	maxBytes    int
	logger      *slog.Logger
	fullWarning rate.Sometimes

	mutex   sync.Mutex
	changed *sync.Cond
	// base is the position before chunks[0].
	base   cursor
	chunks []*chunk
	// discardedCount is the number of chunks before chunks[0], and deliveredCount that before the next one to deliver.
	discardedCount, deliveredCount int
	// isLastSealed keeps further additions out of the last chunk.
	isLastSealed bool
	// isWindowLost sets endsLostWindow of the next chunk, and isRestored its followsRestore.
	isWindowLost, isRestored bool
	// retainedBytes counts the bodies of all chunks, and queuedBytes those that are not delivered.
	retainedBytes, queuedBytes int
	delivered                  progress
	// hasAdditions reports that a follower has got beyond loading the state at base.
	hasAdditions bool
	// provenAt is the newest freshness proof of the present follower.
	provenAt time.Time
}

func newOutbox(options Options, base cursor) *outbox {
	o := &outbox{maxBytes: options.BufferBytes, logger: options.Logger, fullWarning: rate.Sometimes{Interval: warningInterval}, base: base}
	o.changed = sync.NewCond(&o.mutex)
	return o
}

// addAction appends next, after which the position is after. It blocks while the outbox is full.
func (o *outbox) addAction(ctx context.Context, next *action.Action, after cursor) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queuedBytes >= o.maxBytes {
		o.fullWarning.Do(func() { o.logger.Warn("the buffer is full; reading is suspended", "buffer_bytes", o.queuedBytes) })
	}
	if err := condition.WaitUntil(ctx, o.changed, func() bool { return o.retainedBytes < o.maxBytes }); err != nil {
		return err
	}
	last := o.openChunk(after.SnapshotFingerprint != 0)
	previousBytes := len(last.body)
	last.body, last.versions, last.cursor = action.AppendBinary(last.body, next), append(last.versions, next.Version), after
	o.queuedBytes += len(last.body) - previousBytes
	o.retainedBytes += len(last.body) - previousBytes
	return nil
}

// waitForShortQueue keeps a large snapshot from filling the outbox. It returns false if delivery has stalled or ctx has ended.
func (o *outbox) waitForShortQueue(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, shortQueueTimeout)
	defer cancel()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return condition.WaitUntil(ctx, o.changed, func() bool { return o.queuedBytes < shortQueueBytes }) == nil
}

// addProgress records progress that is reached once everything added so far is delivered.
func (o *outbox) addProgress(reached progress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.openChunk(false).progress = reached
	if !reached.completeAt.IsZero() {
		o.provenAt = reached.completeAt
	}
}

// markLostWindow precedes the first part of a snapshot that follows missed commits.
func (o *outbox) markLostWindow() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isWindowLost = true
}

// markRestore precedes the first part of the snapshot of a restored store.
func (o *outbox) markRestore() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isRestored = true
}

// openChunk returns the chunk to which the next addition belongs.
func (o *outbox) openChunk(isSnapshot bool) *chunk {
	if count := len(o.chunks); count == 0 || o.isLastSealed || isSnapshot || o.chunks[count-1].isSnapshot || len(o.chunks[count-1].body) >= chunkBytes {
		o.chunks = append(o.chunks, &chunk{isSnapshot: isSnapshot, endsLostWindow: o.isWindowLost, followsRestore: o.isRestored})
		o.isLastSealed, o.isWindowLost, o.isRestored, o.hasAdditions = false, false, false, true
		o.changed.Broadcast()
	}
	return o.chunks[len(o.chunks)-1]
}

// deliverChunks passes each chunk to deliver, until ctx ends or deliver fails.
func (o *outbox) deliverChunks(ctx context.Context, deliver func(context.Context, chunk) error) error {
	for {
		next, err := o.waitForChunk(ctx)
		if err != nil {
			return err
		}
		if err := deliver(ctx, next); err != nil {
			return err
		}
		o.recordDelivery(next)
	}
}

func (o *outbox) countUndeliveredChunks() int {
	return o.discardedCount + len(o.chunks) - o.deliveredCount
}

// waitForChunk returns the next chunk to deliver, which no longer changes.
func (o *outbox) waitForChunk(ctx context.Context) (chunk, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err := condition.WaitUntil(ctx, o.changed, func() bool { return o.countUndeliveredChunks() > 0 }); err != nil {
		return chunk{}, err
	}
	o.isLastSealed = o.isLastSealed || o.countUndeliveredChunks() == 1
	return *o.chunks[o.deliveredCount-o.discardedCount], nil
}

func (o *outbox) recordDelivery(delivered chunk) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.deliveredCount++
	o.queuedBytes -= len(delivered.body)
	o.delivered.cursor = delivered.cursor
	if !delivered.completeAt.IsZero() {
		o.delivered.completeAt = delivered.completeAt
	}
	// The lease had a cursor within the snapshot before this part was sent, so no agent resumes before it.
	for delivered.isSnapshot && o.discardedCount < o.deliveredCount {
		o.discardFirstChunk()
	}
	o.changed.Broadcast()
}

func (o *outbox) getDeliveredCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.deliveredCount
}

// discardDelivered frees the chunks that were delivered when getDeliveredCount returned count.
func (o *outbox) discardDelivered(count int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.discardedCount < count {
		o.discardFirstChunk()
	}
}

func (o *outbox) discardFirstChunk() {
	first := o.chunks[0]
	o.base = first.cursor
	if first.isSnapshot {
		// The chunks that remain are of use only once the lease has a cursor after the whole snapshot.
		o.base.Fingerprint, o.base.SnapshotFingerprint, o.base.LinkedVersion = o.base.SnapshotFingerprint, 0, 0
		o.base.ContinuesEpoch = false
	}
	o.retainedBytes -= len(first.body)
	if o.deliveredCount == o.discardedCount {
		o.deliveredCount++
		o.queuedBytes -= len(first.body)
	}
	o.discardedCount++
	o.chunks[0], o.chunks = nil, o.chunks[1:]
	o.changed.Broadcast()
}

// resetDelivery makes every chunk undelivered. The next holder of the lease may use the version of a snapshot, so it
// drops the first one that starts no epoch, and all that follows it. No follower may be running.
func (o *outbox) resetDelivery() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous := &chunk{progress: progress{cursor: o.base}}
	for index, next := range o.chunks {
		if next.isSnapshot && !previous.isSnapshot && next.cursor.Cluster == previous.cursor.Cluster {
			o.chunks = slices.Delete(o.chunks, index, len(o.chunks))
			break
		}
		previous = next
	}
	o.deliveredCount, o.delivered, o.retainedBytes, o.isLastSealed = o.discardedCount, progress{}, 0, true
	for _, retained := range o.chunks {
		o.retainedBytes += len(retained.body)
	}
	o.queuedBytes, o.isWindowLost, o.isRestored = o.retainedBytes, false, false
	// The next follower must load the cluster first, and misses commits if the store's history ends meanwhile.
	o.provenAt = time.Time{}
}

// startsEpochBefore reports whether the chunks leave epoch for the next one at a revision below version.
func (o *outbox) startsEpochBefore(epoch string, version int64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	index := slices.IndexFunc(o.chunks, func(next *chunk) bool { return next.cursor.Cluster != epoch })
	return index >= 0 && o.chunks[index].precedesVersion(version)
}

// isBasedOn reports whether the chunks start at exactly position.
func (o *outbox) isBasedOn(position cursor) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.base == position
}

// getEnd returns the position after the last chunk, and the highest version of which there can be a part.
func (o *outbox) getEnd() (position cursor, usedVersion int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if count := len(o.chunks); count > 0 {
		usedVersion = o.chunks[count-1].getLastRevision()
	}
	return o.getHead(), usedVersion
}

func (o *outbox) getHead() cursor {
	if len(o.chunks) == 0 {
		return o.base
	}
	return o.chunks[len(o.chunks)-1].cursor
}

// standing is the position of a standby's outbox relative to the cursor in the lease.
type standing int

const (
	// standingDiverged cannot continue the stored chain.
	standingDiverged standing = iota
	// standingBehind has yet to reach the stored cursor.
	standingBehind
	// standingLevel has reached it, and standingAhead has passed it. Both can continue the chain from memory.
	standingLevel
	standingAhead
)

// alignWithCursor frees the chunks that stored has passed. No chunk may be in delivery. The first one that remains can
// start with actions before stored, which the cell drops as duplicates.
func (o *outbox) alignWithCursor(stored cursor) standing {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !stored.hasSameOrigin(&o.base) || stored.Revision < o.base.Revision {
		return standingDiverged
	}
	// The last chunk must end, or no cursor would ever pass it. While the holder is stuck, it grows.
	o.isLastSealed = o.isLastSealed || len(o.chunks) == 1 && stored.Revision > o.base.Revision
	for len(o.chunks) > 0 && !o.chunks[0].isSnapshot && o.chunks[0].getLastRevision() <= stored.Revision {
		o.discardFirstChunk()
	}
	if len(o.chunks) > 0 && o.chunks[0].isSnapshot {
		// The standby has started the next epoch, which would repeat the commits that the holder has sent since.
		if o.chunks[0].precedesVersion(stored.Version) {
			return standingDiverged
		}
		return standingAhead
	}
	head := o.getHead()
	if head.Cluster != stored.Cluster {
		// A later epoch is ahead, although a restored store has lower revisions.
		head.Revision = math.MaxInt64
	}
	if !o.hasAdditions || head.Revision < stored.Revision {
		return standingBehind
	}
	version := o.base.Version
	if len(o.chunks) > 0 {
		if index, _ := slices.BinarySearch(o.chunks[0].versions, stored.Revision+1); index > 0 {
			version = o.chunks[0].versions[index-1]
		}
	}
	switch {
	case version != stored.Version: // A holder of release 0.2.0 has sent a snapshot, which its cursor does not name.
		return standingDiverged
	case head.Revision == stored.Revision:
		return standingLevel
	default:
		return standingAhead
	}
}

func (o *outbox) getQueuedBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.queuedBytes
}

func (o *outbox) getDeliveredProgress() progress {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.delivered
}

// getProofAge returns the time since which the follower may have missed commits.
func (o *outbox) getProofAge() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return time.Since(o.provenAt)
}

// waitForDelivery blocks until every commit that preceded commitTime is delivered.
func (o *outbox) waitForDelivery(ctx context.Context, commitTime time.Time) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return condition.WaitUntil(ctx, o.changed, func() bool { return o.delivered.completeAt.After(commitTime) })
}

// waitUntilEmpty blocks until every action is delivered.
func (o *outbox) waitUntilEmpty(ctx context.Context) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return condition.WaitUntil(ctx, o.changed, func() bool { return o.countUndeliveredChunks() == 0 })
}
