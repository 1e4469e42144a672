// Package merge combines the event streams of several kinds into one stream in revision order.
//
// An event is released only when the watermark of every kind has reached its revision, which proves that no
// earlier event is missing. No timer ever releases an event.
package merge

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/condition"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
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
	// CompleteAt is the latest time at which the store's revision is proven to have been at most Revision.
	// It is zero until the first proof.
	CompleteAt time.Time
}

type queue struct {
	events    []commit.Event
	watermark int64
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
	highestRevision  int64
	releasedRevision int64
	completeAt       time.Time
}

// New returns a Merger for the events of kinds after revision.
func New(kinds []*commit.Kind, revision int64) *Merger {
	m := &Merger{queues: map[*commit.Kind]*queue{}, highestRevision: revision, releasedRevision: revision}
	m.changed = sync.NewCond(&m.mutex)
	for _, kind := range kinds {
		m.queues[kind] = &queue{watermark: revision}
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
	if event.Revision > q.watermark {
		q.events = append(q.events, event)
		m.raiseWatermark(q, event.Revision)
	}
	return nil
}

// AddProgress implements commit.Receiver.
func (m *Merger) AddProgress(kind *commit.Kind, revision int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.raiseWatermark(m.queues[kind], revision)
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
		return fmt.Errorf("%w from %d to %d", commit.ErrRevisionDecreased, knownRevision, revision)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.probes) == maxProbes {
		m.probes = m.probes[1:]
	}
	m.probes = append(m.probes, probe{startedAt, revision})
	m.highestRevision = max(m.highestRevision, revision)
	m.changed.Broadcast()
	return nil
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
	err := m.waitUntil(ctx, func() bool { return m.getLowestWatermark() > m.releasedRevision || m.hasReachedProbe() })
	if err != nil {
		return Batch{}, err
	}
	m.releasedRevision = m.getLowestWatermark()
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
	return Batch{Events: events, Revision: m.releasedRevision, CompleteAt: m.completeAt}, nil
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
	q.watermark = max(q.watermark, revision)
	m.highestRevision = max(m.highestRevision, revision)
	m.changed.Broadcast()
}

func (m *Merger) hasReachedProbe() bool {
	return len(m.probes) > 0 && m.probes[0].revision <= m.releasedRevision
}

func (m *Merger) getLowestWatermark() int64 {
	lowest := int64(math.MaxInt64)
	for _, q := range m.queues {
		lowest = min(lowest, q.watermark)
	}
	return lowest
}

func (m *Merger) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	return condition.WaitUntil(ctx, m.changed, isSatisfied)
}
