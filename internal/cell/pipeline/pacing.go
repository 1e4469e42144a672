package pipeline

import (
	"time"

	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

// The publisher applies results in log order, so an alert waits for all that were accepted before it. The clusters that
// are in a storm therefore share a window of bytes that are proposed but not visible, which they take in turns. Any other
// cluster proposes at once, and finds at most that window ahead of it (journal/alert-storms.md).
const (
	// stormQueueBytes is about 700 encoded alerts, which the publisher applies in 15 ms. The window adds what is on its
	// way through the log, up to maxStormWindowBytes.
	stormQueueBytes     = 768 << 10
	maxStormWindowBytes = 4 << 20
	// stormEntryBytes replaces entryBytes. Entries are encoded one at a time, and shrink to about a fifth.
	stormEntryBytes = 1 << 20
	// A storm starts when a cluster's steps with alerts exceed stormBytesPerSecond, about 30 alerts, by stormBurstBytes.
	// It ends at most 2 s after their rate has fallen to 0.
	stormBytesPerSecond = 128 << 10
	stormBurstBytes     = 64 << 10
	maxStormLevel       = stormBurstBytes + 2*stormBytesPerSecond
	// stormInterval is how long the leader gathers the steps of all storms for one entry.
	stormInterval = 5 * time.Millisecond
	// stormFollowerDelay replaces followerDelay. A leader can hold a storm's result for a turn of all others.
	stormFollowerDelay = 200 * time.Millisecond
)

// stormMeter is a leaky bucket of the steps of one cluster that have alerts.
type stormMeter struct {
	level     int64
	updatedAt time.Duration
}

// addStep takes the size of a step that has alerts, or 0 for any other.
func (m *stormMeter) addStep(byteCount int64, now time.Duration) {
	drainedBytes := int64(min(now-m.updatedAt, time.Minute)) * stormBytesPerSecond / int64(time.Second)
	m.level, m.updatedAt = min(max(m.level-drainedBytes, 0)+byteCount, maxStormLevel), now
}

func (m *stormMeter) isStorming() bool { return m.level > stormBurstBytes }

// hasStormCapacity reports whether a further entry may have results of storms.
func (q *proposer) hasStormCapacity() bool {
	byteCount := q.pipeline.control.publishingBytes
	for _, proposed := range q.open {
		byteCount += proposed.byteCount
	}
	return byteCount < q.window.getBytes()
}

// stormWindow sizes the window by the bandwidth-delay product of the control log, so that neither a slow disk nor a
// distant peer leaves the publisher idle.
type stormWindow struct {
	// commitDuration follows the time from filling an entry to its commit: downwards at once, upwards slowly.
	commitDuration time.Duration
	published      throughputMeter
	transitBytes   int
}

func (w *stormWindow) observeCommit(duration time.Duration) {
	w.commitDuration = min(duration, w.commitDuration+(duration-w.commitDuration)/8)
}

func (w *stormWindow) observePublication(byteCount int, now time.Duration) {
	w.published.add(int64(byteCount), now)
	w.transitBytes = int(w.published.measure(now) * int64(min(w.commitDuration, time.Second)) / int64(ingest.RefillDuration))
}

func (w *stormWindow) getBytes() int { return min(stormQueueBytes+w.transitBytes, maxStormWindowBytes) }

// appendStormingRunners removes from their queue the runners in a storm that the next entry can take, in the order of
// their turns. On the leader, those that are due soon accompany one that is due.
func (q *proposer) appendStormingRunners(due []*runner, now time.Duration) []*runner {
	if !q.hasStormCapacity() {
		return due
	}
	latest, isLeader := now, q.isLeader()
	for r, dueAt := q.findFirst(&q.storming, isLeader); dueAt <= latest && len(due) < maxEntryResults; r, dueAt = q.findFirst(&q.storming, isLeader) {
		q.storming.pop()
		if due = append(due, r); isLeader {
			latest = now + stormInterval
		}
	}
	return due
}
