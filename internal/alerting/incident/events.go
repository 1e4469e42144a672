package incident

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Event is the opening or the resolution of an incident.
type Event struct {
	Position uint64
	// Incident has a Resolution only in the event that resolves it.
	Incident api.Incident
	// Key is the incident's ID, with a suffix if the endpoint may have received its resolution before.
	Key string
	// Labels are the configured Alertmanager labels under which the endpoint first got the incident.
	Labels      map[string]string
	TenantLabel string
	// ClusterLabel is the value of the Alertmanager label cluster.
	ClusterLabel string
	// IsPendingAtPeer marks a resolution from ListNewestEvents that another instance of the receiver has not accepted.
	IsPendingAtPeer bool
	// IsOutdated marks an opening whose resolution is already waiting.
	IsOutdated bool
	// UnconfirmedOpenings is set in the resolution of a group. The endpoint must accept those first.
	UnconfirmedOpenings []Event
}

// Delivery is what one destination knows of an incident.
type Delivery struct {
	// HasOpening is set if another cell has delivered the opening.
	HasOpening bool              `json:"has_opening,omitempty"`
	Labels     map[string]string `json:"labels,omitempty"`
	// Generation is that of the last move whose source did not notify the destination, 0 if there is none.
	Generation uint64 `json:"generation,omitempty"`
	// IsHandedOver is set if another cell now sends the incident.
	IsHandedOver bool `json:"is_handed_over,omitempty"`
	// IsFiltered is set if the receiver's filter left out the opening, or a webhook gets the group instead. It then
	// gets no event of the incident.
	IsFiltered bool `json:"is_filtered,omitempty"`
}

// getDelivery takes the labels that the destination has in this cell.
func (r *Record) getDelivery(destination string, labels map[string]string) Delivery {
	if known, isKnown := r.Deliveries[destination]; isKnown {
		return known
	}
	return Delivery{Labels: labels, Generation: r.Generation}
}

func (r *Record) setDelivery(destination string, delivery Delivery) {
	deliveries := map[string]Delivery{}
	maps.Copy(deliveries, r.Deliveries)
	deliveries[destination] = delivery
	r.Deliveries = deliveries
}

func (r *Record) newEvent(position uint64, cursor *Cursor) Event {
	delivery := r.getDelivery(cursor.Destination, cursor.Labels)
	event := Event{Position: position, Incident: r.describe(), Key: r.ID, Labels: delivery.Labels, TenantLabel: r.TenantLabel, ClusterLabel: r.Cluster}
	if r.OmitsEpochLabel {
		event.ClusterLabel = r.getClusterName()
	}
	if delivery.Generation > 0 {
		event.Key += fmt.Sprintf(":%d", delivery.Generation)
	}
	if !r.AnnouncedAt.IsZero() {
		event.Key += fmt.Sprintf(":restored-%d", r.AnnouncedAt.Unix())
	} else if r.HasTimedKey {
		event.Key += fmt.Sprintf(":at-%d", r.OpenedAt.Unix())
	}
	// The resolution of a group names every tenant, since an earlier filter may have selected other clusters.
	if position == r.OpenedEvent && r.Membership != nil {
		if event.Incident = r.describeGroup(&cursor.Filter); r.Membership.UpdateCount > 0 {
			event.Key += fmt.Sprintf(":update-%d", r.Membership.UpdateCount)
		}
	}
	if position != r.OpenedEvent && r.Membership != nil {
		event.UnconfirmedOpenings = r.listUnconfirmedOpenings(cursor)
	}
	if position == r.OpenedEvent && r.Resolution != "" {
		event.IsOutdated = true
		clearResolution(&event.Incident)
	}
	return event
}

// clearResolution makes described read as it did before its resolution.
func clearResolution(described *api.Incident) {
	described.Resolution, described.ResolvedAt, described.Closed = "", time.Time{}, nil
}

// passesFilter reports whether the record passes under its own rule, or under that of a member of subjects.
func (r *Record) passesFilter(filter *config.Filter, subjects *Record) bool {
	if r.Membership != nil {
		return r.hasSelectedMember(filter)
	}
	matchesRule := func(rule api.Rule) bool { return filter.Matches(r.Cluster, rule, r.Severity) }
	return matchesRule(r.Rule) || subjects.hasMemberRule(matchesRule)
}

// applyFilter decides whether the endpoint of cursor is to get an open incident that it lacks.
func (r *Record) applyFilter(cursor *Cursor) {
	isMatch := r.passesFilter(&cursor.Filter, r) && !r.isPagedByGroup(cursor)
	if known := r.getDelivery(cursor.Destination, cursor.Labels); !known.HasOpening && known.IsFiltered == isMatch {
		known.IsFiltered = !isMatch
		r.setDelivery(cursor.Destination, known)
	}
}

// isDeliveredHere reports whether this cell sends the events of record to destination.
func (s *State) isDeliveredHere(record *Record, destination string) bool {
	return !record.Deliveries[destination].IsFiltered && !s.isHandedOver(record, destination)
}

// allocateEvent returns the position of the next event of record. It is accepted at once where another cell has sent
// it, or will, and where a filter leaves it out.
func (s *State) allocateEvent(record *Record) uint64 {
	for _, cursor := range s.Cursors {
		if !cursor.CountsAlerts && record.Resolution == "" {
			record.applyFilter(cursor)
		}
	}
	return s.appendEvent(record)
}

// appendEvent is allocateEvent with the filters' earlier decisions.
func (s *State) appendEvent(record *Record) uint64 {
	s.LastEvent++
	s.recordsByEvent[s.LastEvent] = record
	for _, cursor := range s.Cursors {
		if cursor.CountsAlerts {
			continue
		}
		if known := record.Deliveries[cursor.Destination]; known.IsFiltered || known.IsHandedOver || known.HasOpening && record.Resolution == "" {
			cursor.AcceptPosition(s.LastEvent)
		}
	}
	return s.LastEvent
}

// forgetEvents withdraws the events of record from the endpoints that lack them.
func (s *State) forgetEvents(record *Record) {
	for _, position := range record.listEvents() {
		delete(s.recordsByEvent, position)
		for _, cursor := range s.Cursors {
			if !cursor.CountsAlerts {
				cursor.AcceptPosition(position)
			}
		}
	}
}

// ListEvents returns the events at positions, leaving out those that have been withdrawn.
func (t *Tracker) ListEvents(endpoint *config.Endpoint, positions []uint64) (events []Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor := t.state.findCursor(endpoint)
	for _, position := range positions {
		if record := t.state.recordsByEvent[position]; record != nil && cursor != nil && !cursor.IsAccepted(position) {
			events = append(events, record.newEvent(position, cursor))
		}
	}
	return events
}

// ListNewestEvents returns the newest event that the endpoint has accepted of each incident that is open, or was
// resolved after since.
func (t *Tracker) ListNewestEvents(endpoint *config.Endpoint, since time.Time) (events []Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor := t.state.findCursor(endpoint)
	if cursor == nil {
		return nil
	}
	instances := t.state.listInstanceCursors(endpoint)
	for _, position := range slices.Sorted(maps.Keys(t.state.recordsByEvent)) {
		record := t.state.recordsByEvent[position]
		isNewest := record.Resolution == "" || position == record.ResolvedEvent && position > cursor.CreatedEvent && record.ResolvedAt.After(since)
		if isNewest && cursor.IsAccepted(position) && t.state.isDeliveredHere(record, cursor.Destination) && !t.isWithheld(cursor, position) {
			event := record.newEvent(position, cursor)
			event.IsPendingAtPeer = record.Resolution != "" && slices.ContainsFunc(instances, func(peer *Cursor) bool { return !peer.IsAccepted(position) })
			events = append(events, event)
		}
	}
	return events
}

func (s *State) isUndelivered(position uint64) bool {
	for _, cursor := range s.Cursors {
		if !cursor.CountsAlerts && !cursor.IsAccepted(position) {
			return true
		}
	}
	return false
}
