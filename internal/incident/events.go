package incident

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// Bounds on the resolved incidents that are kept.
const (
	resolvedHistoryLength = 1000
	// maxUndeliveredResolved applies while an endpoint still lacks the oldest of them.
	maxUndeliveredResolved = 20_000
)

// Event is the opening or the resolution of an incident.
type Event struct {
	Position uint64
	// Incident has a Resolution only in the event that resolves it.
	Incident api.Incident
	// Labels are the Alertmanager labels that are configured in the cell which first sent the incident to the endpoint.
	Labels map[string]string
	// Generation is that of the last move whose source did not notify the endpoint, 0 if there is none. It
	// distinguishes the event from those that the endpoint received before the incident was resolved as moved.
	Generation uint64
}

// listRecords returns the incidents that this cell delivers to an endpoint, whose cursor may be nil.
func (s *state) listRecords(progress *cursor) []*record {
	return slices.DeleteFunc(append(slices.Collect(maps.Values(s.Open)), s.Resolved...), func(listed *record) bool {
		return progress == nil || listed.Muted || slices.Contains(listed.HandedOver, progress.Destination) ||
			listed.Resolution != "" && listed.ResolvedEvent <= progress.CreatedEvent
	})
}

// ListEvents returns, in order, the events for an endpoint at positions, which are sorted. A resolution whose opening
// is neither accepted nor among them must not be sent yet: its position is returned in deferred.
func (t *Tracker) ListEvents(endpointKey string, positions []uint64) (events []Event, deferred []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.state.Cursors[endpointKey]
	for _, listed := range t.state.listRecords(progress) {
		_, isOpeningListed := slices.BinarySearch(positions, listed.OpenedEvent)
		_, isResolutionListed := slices.BinarySearch(positions, listed.ResolvedEvent)
		delivered := listed.getDelivery(progress)
		if isOpeningListed && !delivered.HasOpening {
			opened := listed.Incident
			opened.Resolution, opened.ResolvedAt = "", time.Time{}
			events = append(events, Event{listed.OpenedEvent, opened, delivered.Labels, delivered.Generation})
		}
		if isResolutionListed && (isOpeningListed || delivered.HasOpening) {
			events = append(events, Event{listed.ResolvedEvent, listed.Incident, delivered.Labels, delivered.Generation})
		} else if isResolutionListed {
			deferred = append(deferred, listed.ResolvedEvent)
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Position, b.Position) })
	return events, deferred
}

// ListNewestEvents returns the newest event for an endpoint of each incident that is open or was resolved after since.
func (t *Tracker) ListNewestEvents(endpointKey string, since time.Time) (events []Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.state.Cursors[endpointKey]
	for _, listed := range t.state.listRecords(progress) {
		if listed.Resolution == "" || listed.ResolvedAt.After(since) {
			delivered := listed.getDelivery(progress)
			events = append(events, Event{max(listed.OpenedEvent, listed.ResolvedEvent), listed.Incident, delivered.Labels, delivered.Generation})
		}
	}
	return events
}

// GetDroppedCount returns the number of resolved incidents that were discarded before every endpoint had them.
func (t *Tracker) GetDroppedCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.DroppedCount
}

func (s *state) trimResolved() {
	for len(s.Resolved) > resolvedHistoryLength {
		if s.isUndelivered(s.Resolved[0].ResolvedEvent) {
			if len(s.Resolved) <= maxUndeliveredResolved {
				return
			}
			s.DroppedCount++
		}
		s.Resolved = s.Resolved[1:]
	}
}

func (s *state) isUndelivered(event uint64) bool {
	for _, progress := range s.Cursors {
		if !progress.CountsAlerts && event > progress.CreatedEvent && !progress.isAccepted(event) {
			return true
		}
	}
	return false
}
