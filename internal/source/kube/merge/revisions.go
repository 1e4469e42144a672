package merge

import (
	"context"
	"fmt"

	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// This file is the revision proof. Each revision is one write, so a kind that is clear up to r-1 is clear up to r if
//
//   - a watch of another kind in the same store delivered an object event at r, or
//   - its commit.Summary at r equals that of its delivered events.
//
// A revision that no watch delivers is a hole. No hole may be skipped: a creation and a deletion cancel in a Summary.
// A bookmark is not an object event, because it can carry the revision of any kind's write.

// origin says what kind of watch delivered a revision.
type origin uint8

const (
	originNone origin = iota
	originFollowed
	originUnfollowed
)

// deliveryTable holds the origins of recent revisions. A revision that is overwritten becomes a hole, which is safe.
type deliveryTable [1 << 15]struct {
	revision int64
	origin   origin
}

func (t *deliveryTable) getOrigin(revision int64) origin {
	if entry := t[revision%int64(len(t))]; entry.revision == revision {
		return entry.origin
	}
	return originNone
}

func (t *deliveryTable) setOrigin(revision int64, origin origin) {
	entry := &t[revision%int64(len(t))]
	entry.revision, entry.origin = revision, origin
}

// Hole is the first revision that may be an undelivered event of one kind.
type Hole struct {
	Revision int64
	// ObjectCount is the number of objects of the kind before Revision.
	ObjectCount int
}

// EnableProof enables the revision proof. objectCounts is that of each kind at the initial revision. Call it before any event is added.
func (m *Merger) EnableProof(objectCounts map[*commit.Kind]int) {
	m.SetObjectCounts(objectCounts)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isProofEnabled = true
}

// SetObjectCounts passes the number of objects of each kind at the initial revision. Call it before any event is added.
func (m *Merger) SetObjectCounts(objectCounts map[*commit.Kind]int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for kind, q := range m.queues {
		q.objectCount = objectCounts[kind]
	}
}

// AddUnfollowedEvent records an object event of a kind that shares the store and is not followed. Revisions may repeat:
// Events expire together, and two API groups serve each of them.
func (m *Merger) AddUnfollowedEvent(resource string, revision int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.deliveries.getOrigin(revision) == originFollowed {
		m.recordViolation("revision %d changed both %s and a followed kind", revision, resource)
		return
	}
	m.deliveries.setOrigin(revision, originUnfollowed)
	m.advanceClearRevisions()
}

// DiscardUnfollowedEvents forgets the calls of AddUnfollowedEvent, whose revisions a restored store may use again.
func (m *Merger) DiscardUnfollowedEvents() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.deliveries {
		if m.deliveries[index].origin == originUnfollowed {
			m.deliveries[index].origin = originNone
		}
	}
}

// WaitForHole blocks until an event waits for a hole of kind that is above revision.
func (m *Merger) WaitForHole(ctx context.Context, kind *commit.Kind, revision int64) (Hole, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	q := m.queues[kind]
	err := m.waitUntil(ctx, func() bool { return revision <= q.clearRevision && q.clearRevision < m.newestEventRevision })
	return Hole{Revision: q.clearRevision + 1, ObjectCount: q.objectCount}, err
}

// WaitUntilClear blocks until kind is proven to have no undelivered event up to revision. It returns false if ctx ends first.
func (m *Merger) WaitUntilClear(ctx context.Context, kind *commit.Kind, revision int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	q := m.queues[kind]
	return m.waitUntil(ctx, func() bool { return q.clearRevision >= revision }) == nil
}

// AddSummary passes the summary of an unfiltered list of kind at exactly revision. It has no effect unless revision is the
// first hole of kind.
func (m *Merger) AddSummary(kind *commit.Kind, revision int64, summary commit.Summary) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	q := m.queues[kind]
	if revision == q.clearRevision+1 && summary.ObjectCount == q.objectCount && summary.NewestRevision <= q.watermark {
		q.clearRevision = revision
		m.advanceClearRevisions()
	}
}

// GetViolation returns nil, or the evidence that the revision proof does not hold in this store. It wraps stream.ErrHistoryLost.
func (m *Merger) GetViolation() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.violation
}

// recordEvent is called for a new event of q, before its watermark is raised.
func (m *Merger) recordEvent(q *queue, event commit.Event) {
	if event.Revision <= q.clearRevision || m.deliveries.getOrigin(event.Revision) == originUnfollowed {
		m.recordViolation("an event of %s has revision %d, which was attributed to another write", event.Kind, event.Revision)
	}
	m.deliveries.setOrigin(event.Revision, originFollowed)
	m.newestEventRevision = max(m.newestEventRevision, event.Revision)
	if event.Type == watch.Added {
		q.objectCount++
	}
	if event.Type == watch.Deleted {
		q.objectCount--
	}
}

func (m *Merger) recordViolation(format string, arguments ...any) {
	if m.violation == nil {
		m.violation = fmt.Errorf("%w: %s", stream.ErrHistoryLost, fmt.Sprintf(format, arguments...))
		m.changed.Broadcast()
	}
}

// hasHoleBefore reports whether q may have an undelivered event below revision.
func (m *Merger) hasHoleBefore(q *queue, revision int64) bool {
	for earlier := q.clearRevision + 1; earlier < revision; earlier++ {
		if m.deliveries.getOrigin(earlier) == originNone {
			return true
		}
	}
	return false
}

// advanceClearRevisions moves every kind to the revision before its first hole. Without the revision proof, only a failed one moves.
func (m *Merger) advanceClearRevisions() {
	defer m.changed.Broadcast()
	for _, q := range m.queues {
		for (m.isProofEnabled || q.failure != nil) && m.deliveries.getOrigin(q.clearRevision+1) != originNone {
			q.clearRevision++
		}
	}
}
