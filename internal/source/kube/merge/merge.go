// Package merge combines the event streams of several kinds into one stream in revision order.
//
// An event is released only when every kind is clear up to its revision, which proves that no earlier event is missing.
// A kind is clear up to its watermark, and with the revision proof (see revisions.go) further. No timer ever releases an event.
package merge

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/base/condition"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	// maxQueuedEvents bounds the unreleased events of one kind.
	maxQueuedEvents = 32768
	// maxProbes bounds the probes that no watermark has reached yet. The oldest is dropped first.
	maxProbes = 64
)

// Batch is a contiguous section of the store's history.
type Batch struct {
	// Events holds every event after the preceding batch up to Revision, in revision order.
	Events   []commit.Event
	Revision int64
	// Digests must each be verified after the events up to its revision, and before any later one. They are in revision order.
	Digests []commit.Digest
	// CompleteAt is the latest time at which the store's revision is proven to have been at most Revision.
	// It is zero until the first proof.
	CompleteAt time.Time
	// FollowsInterruption reports that no probe has succeeded for commit.ContactTimeout since the preceding batch.
	FollowsInterruption bool
}

type queue struct {
	events    []commit.Event
	watermark int64
	// clearRevision is the revision up to which the kind is proven to have no undelivered event. It is at least watermark.
	clearRevision int64
	// objectCount is the number of objects at watermark. It is valid only after SetObjectCounts.
	objectCount int
	// failure is why the watermark cannot advance, or nil.
	failure error
}

type probe struct {
	startedAt time.Time
	revision  int64
}

// Merger implements commit.Receiver. One goroutine at a time may call ReadBatch.
type Merger struct {
	mutex            sync.Mutex
	changed          *sync.Cond
	queues           map[*commit.Kind]*queue
	probes           []probe
	digests          []commit.Digest
	highestRevision  int64
	releasedRevision int64
	completeAt       time.Time
	deliveries       deliveryTable
	// contactTime is when the last probe succeeded or an interruption was recorded, or zero.
	contactTime   time.Time
	isInterrupted bool
	// newestEventRevision is the revision of the newest event that was added.
	newestEventRevision int64
	isProofEnabled      bool
	// violation is the first evidence against an assumption of the revision proof.
	violation error
}

// New returns a Merger for the events of kinds after revision.
func New(kinds []*commit.Kind, revision int64) *Merger {
	m := &Merger{queues: map[*commit.Kind]*queue{}, highestRevision: revision, releasedRevision: revision}
	m.changed = sync.NewCond(&m.mutex)
	for _, kind := range kinds {
		m.queues[kind] = &queue{watermark: revision, clearRevision: revision}
	}
	return m
}

// GetWatermark implements commit.Receiver.
func (m *Merger) GetWatermark(kind *commit.Kind) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.queues[kind].watermark
}

// AddEvent implements commit.Receiver.
func (m *Merger) AddEvent(ctx context.Context, event commit.Event) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	q := m.queues[event.Kind]
	if err := m.waitUntil(ctx, func() bool { return len(q.events) < maxQueuedEvents }); err != nil {
		return err
	}
	m.appendEvent(q, event)
	return nil
}

func (m *Merger) appendEvent(q *queue, event commit.Event) {
	if event.Revision > q.watermark {
		q.events = append(q.events, event)
		m.recordEvent(q, event)
		m.raiseWatermark(q, event.Revision)
	}
}

// ListQueuedEvents returns the unreleased events. Those of one kind are in revision order.
func (m *Merger) ListQueuedEvents() (events []commit.Event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, q := range m.queues {
		events = append(events, q.events...)
	}
	return events
}

// RestoreCustomEvents adds those of a preceding Merger's events whose custom kind is still followed. No watch can
// deliver them again once their definition is deleted. Call it before any event is added.
func (m *Merger) RestoreCustomEvents(events []commit.Event) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, event := range events {
		if q := m.queues[event.Kind]; q != nil && event.Kind.IsCustom {
			m.appendEvent(q, event)
		}
	}
}

// HasEvent implements commit.Receiver.
func (m *Merger) HasEvent(revision int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.deliveries.getOrigin(revision) == originFollowed
}

// AddProgress implements commit.Receiver.
func (m *Merger) AddProgress(kind *commit.Kind, revision int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.raiseWatermark(m.queues[kind], revision)
}

// AddDigest implements commit.Receiver.
func (m *Merger) AddDigest(digest commit.Digest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if digest.Revision == m.queues[digest.Kind].watermark {
		m.digests = append(m.digests, digest)
		slices.SortFunc(m.digests, func(a, b commit.Digest) int { return cmp.Compare(a.Revision, b.Revision) })
	}
}

// AddRemoval implements commit.Receiver. If the removal's cause, a commit of the kind's definition, is among the queued
// events, then no later event of the kind is needed to release it.
func (m *Merger) AddRemoval(kind *commit.Kind, wasWatched bool) (hasHole bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, event := range m.queues[commit.Definitions].events {
		if event.Object.GetName() != kind.String() {
			continue
		}
		if event.Type == watch.Deleted || !commit.ParseDefinition(event.Object).Serves(kind.Resource.Version) {
			// The API server deletes every object before their definition, so one that remains shows a cache that was behind etcd.
			isLagging := event.Type == watch.Deleted && m.queues[kind].objectCount > 0
			if (!wasWatched || isLagging) && m.hasHoleBefore(m.queues[kind], event.Revision) {
				return true
			}
			m.raiseWatermark(m.queues[kind], event.Revision)
			break
		}
	}
	return false
}

// ProbeRevision implements commit.Receiver.
func (m *Merger) ProbeRevision(ctx context.Context, read func(context.Context) (int64, error)) error {
	m.mutex.Lock()
	knownRevision := m.highestRevision
	m.mutex.Unlock()
	startedAt := time.Now()
	revision, err := read(ctx)
	if err != nil {
		return err
	}
	if revision < knownRevision {
		return fmt.Errorf("%w from %d to %d", stream.ErrRevisionDecreased, knownRevision, revision)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordInterruption()
	m.contactTime = time.Now()
	if len(m.probes) == maxProbes {
		m.probes = m.probes[1:]
	}
	m.probes = append(m.probes, probe{startedAt, revision})
	m.highestRevision = max(m.highestRevision, revision)
	m.changed.Broadcast()
	return nil
}

func (m *Merger) recordInterruption() {
	if !m.contactTime.IsZero() && time.Since(m.contactTime) > commit.ContactTimeout {
		m.contactTime, m.isInterrupted = time.Now(), true
	}
}

// WaitForDemand implements commit.Receiver.
func (m *Merger) WaitForDemand(ctx context.Context, kind *commit.Kind) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.waitUntil(ctx, func() bool { return m.queues[kind].watermark < m.highestRevision })
}

// ReadBatch blocks until Batch.Revision or Batch.CompleteAt can advance.
func (m *Merger) ReadBatch(ctx context.Context) (Batch, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.waitUntil(ctx, func() bool {
		return m.violation != nil || m.getLowestClearRevision() > m.releasedRevision || m.hasReachedProbe() || m.getBlockingFailure() != nil
	})
	if err := cmp.Or(m.violation, err, m.getBlockingFailure()); err != nil {
		return Batch{}, err
	}
	m.releasedRevision = m.getLowestClearRevision()
	m.highestRevision = max(m.highestRevision, m.releasedRevision)
	for m.hasReachedProbe() {
		m.completeAt, m.probes = m.probes[0].startedAt, m.probes[1:]
	}
	events := m.removeReleasedEvents()
	m.changed.Broadcast()
	for index := 1; index < len(events); index++ {
		if events[index].Revision == events[index-1].Revision {
			return Batch{}, commit.NewSharedRevisionError(events[index].Revision)
		}
	}
	m.recordInterruption()
	batch := Batch{Events: events, Revision: m.releasedRevision, CompleteAt: m.completeAt, FollowsInterruption: m.isInterrupted}
	m.isInterrupted = false
	for len(m.digests) > 0 && m.digests[0].Revision <= m.releasedRevision {
		batch.Digests, m.digests = append(batch.Digests, m.digests[0]), m.digests[1:]
	}
	return batch, nil
}

func (m *Merger) removeReleasedEvents() []commit.Event {
	var events []commit.Event
	for _, q := range m.queues {
		for len(q.events) > 0 && q.events[0].Revision <= m.releasedRevision {
			events = append(events, q.events[0])
			q.events[0] = commit.Event{}
			q.events = q.events[1:]
		}
	}
	slices.SortFunc(events, func(a, b commit.Event) int { return cmp.Compare(a.Revision, b.Revision) })
	return events
}

func (m *Merger) raiseWatermark(q *queue, revision int64) {
	if revision > q.watermark {
		q.watermark, q.failure = revision, nil
	}
	q.clearRevision = max(q.clearRevision, revision)
	m.highestRevision = max(m.highestRevision, revision)
	m.advanceClearRevisions()
}

func (m *Merger) hasReachedProbe() bool {
	return len(m.probes) > 0 && m.probes[0].revision <= m.releasedRevision
}

func (m *Merger) getLowestClearRevision() int64 {
	lowest := int64(math.MaxInt64)
	for _, q := range m.queues {
		lowest = min(lowest, q.clearRevision)
	}
	return lowest
}

func (m *Merger) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	return condition.WaitUntil(ctx, m.changed, isSatisfied)
}
