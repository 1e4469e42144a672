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
	// stormEntryBytes replaces entryBytes. Encoding divides it by about encodingDivisor. One entry is encoded while the next
	// waits, so that the worker does not wait for the loop.
	stormEntryBytes    = 1 << 20
	encodingDivisor    = 5
	maxEncodingEntries = 2
	// A storm starts when a cluster's steps with alerts exceed stormBytesPerSecond, about 30 alerts, by stormBurstBytes.
	// It ends at most 2 s after their rate has fallen to 0.
	stormBytesPerSecond = 128 << 10
	stormBurstBytes     = 64 << 10
	maxStormLevel       = stormBurstBytes + 2*stormBytesPerSecond
	// stormInterval is how long the leader gathers the steps of all storms for one entry.
	stormInterval = 5 * time.Millisecond
	// stormFollowerDelay replaces followerDelay. A leader can hold a storm's result for a turn of all others.
	stormFollowerDelay = 200 * time.Millisecond
	// Equal turns would leave all of a shortage to the largest storm. So the storms whose oldest unpublished input has waited
	// for lateInputAge are served by that input's age, but at most maxTurnLead before their turns (journal/busy-host.md).
	lateInputAge = 100 * time.Millisecond
	maxTurnLead  = 700 * time.Millisecond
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
	c := &q.pipeline.control
	// The publisher's second stage has a queue of its own, so that it is not idle while an entry is on its way.
	byteCount, encodingCount := c.publishingBytes-min(c.observingBytes, stormQueueBytes), 0
	for _, proposed := range q.open {
		byteCount += proposed.byteCount + proposed.encodingBytes/encodingDivisor
		if proposed.encodingBytes > 0 {
			encodingCount++
		}
	}
	return byteCount < q.window.getBytes() && encodingCount < maxEncodingEntries
}

// getLateTime returns when the runner's oldest unpublished input reaches lateInputAge, or notDue.
func (r *runner) getLateTime() time.Duration {
	if len(r.unpublished.spans) == 0 {
		return notDue
	}
	return r.unpublished.spans[0].addedAt + lateInputAge
}

// getEarliestTurn returns the earliest time at which a runner in a storm may be scheduled. Unless its input is late, that
// follows every runner that was due for the last entry.
func (q *proposer) getEarliestTurn(r *runner) time.Duration {
	return min(max(r.getLateTime(), q.servedAt-maxTurnLead), q.servedAt+time.Nanosecond)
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
	if now < q.gatheringUntil || !q.hasStormCapacity() {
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
