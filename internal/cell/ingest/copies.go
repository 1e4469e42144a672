package ingest

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	// copyWindow is how long a batch counts as an original. It covers hedges and the first retries.
	copyWindow = 10 * time.Second
	// maxHeartbeatCopyDelay, in milliseconds, is half of a source's interval. Heartbeats without a time are all alike, so a
	// later one is not a copy.
	maxHeartbeatCopyDelay = 500
	// The table doubles between these sizes while originals displace each other. The largest takes 1 MiB, since each
	// batch reads it on the loop.
	minOriginalCount, maxOriginalCount = 1 << 6, 1 << 15
	heartbeatSlotCount                 = 1 << 10
)

// CopyFilter removes from the entries of one leader, during one term of one log, the batches that equal an earlier one.
// An entry commits only with all that precede it, so the original of a removed batch is durable whenever its entry is. The
// chain would discard the copy, but only after every node had stored, dispatched and decoded it (journal/overload.md).
type CopyFilter struct {
	seed uint64
	// originals is a two-way associative cache. One that is displaced only lets its copies pass.
	originals      []original
	displacedCount int
	// newestHeartbeats has, by a hash of the epoch's name, the digest of the newest batch with a heartbeat that was kept.
	// A collision only lets a copy pass.
	newestHeartbeats [heartbeatSlotCount]uint64
}

type original struct {
	digest xxh3.Uint128
	// These are in Unix milliseconds.
	heartbeatTime, entryTime int64
}

// isLive allows for entries of other nodes, whose times are not in order.
func (o *original) isLive(now int64) bool {
	return o.digest != xxh3.Uint128{} && max(now-o.entryTime, o.entryTime-now) < copyWindow.Milliseconds()
}

// NewCopyFilter returns an empty filter whose digests depend on seed.
func NewCopyFilter(seed uint64) *CopyFilter {
	return &CopyFilter{seed: seed, originals: make([]original, minOriginalCount)}
}

// FilterEntry returns the entry that the leader must append next instead of data, which can be empty, and the number of
// removed batches. Every entry of the term must pass through it.
func (f *CopyFilter) FilterEntry(data []byte) (filtered []byte, removedCount int) {
	filtered, removedCount, hasBatches := cluster.RemoveBatches(data, f.recordBatch)
	if !hasBatches {
		// After a deletion, a fence, a gap timeout or a configuration, a copy can have an effect that its original had not.
		// An increment would not do: XXH3 gives two short names the same hash under adjacent seeds.
		f.seed = xxh3.HashStringSeed("next seed", f.seed)
	}
	return filtered, removedCount
}

// recordBatch reports whether batch is a copy, and otherwise stores it as an original.
func (f *CopyFilter) recordBatch(name []byte, batch cluster.Batch, entryTime time.Time) bool {
	// A block is relative to the name, the version and the time, so they belong to its content.
	seed := xxh3.HashSeed(name, f.seed)
	newestHeartbeat := &f.newestHeartbeats[seed%heartbeatSlotCount]
	for _, field := range [...]int64{batch.HighestVersion, batch.FirstTime} {
		seed = xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(field)), seed)
	}
	digest := xxh3.Hash128Seed(batch.Block, seed)
	slot := f.findSlot(digest)
	now := entryTime.UnixMilli()
	isLive := slot.isLive(now)
	// Without a time, a heartbeat that repeats an earlier one after a different one is a new statement.
	isRestatement := batch.HeartbeatTime != 0 && batch.FirstTime == 0 && *newestHeartbeat != digest.Lo
	if isLive && slot.digest == digest && batch.HeartbeatTime-slot.heartbeatTime < maxHeartbeatCopyDelay && !isRestatement {
		return true
	}
	if batch.HeartbeatTime != 0 {
		*newestHeartbeat = digest.Lo
	}
	if isLive && slot.digest != digest {
		f.displacedCount++
	}
	*slot = original{digest: digest, heartbeatTime: batch.HeartbeatTime, entryTime: now}
	if f.displacedCount > len(f.originals)/64 && len(f.originals) < maxOriginalCount {
		f.growTable(now)
	}
	return false
}

// findSlot returns that of the digest's two slots which has it, or else the older one.
func (f *CopyFilter) findSlot(digest xxh3.Uint128) *original {
	index := digest.Lo & uint64(len(f.originals)-1)
	first, second := &f.originals[index], &f.originals[index^1]
	if first.digest == digest || second.digest != digest && first.entryTime <= second.entryTime {
		return first
	}
	return second
}

func (f *CopyFilter) growTable(now int64) {
	previous := f.originals
	f.originals, f.displacedCount = make([]original, 2*len(previous)), 0
	for _, kept := range previous {
		if kept.isLive(now) {
			*f.findSlot(kept.digest) = kept
		}
	}
}
