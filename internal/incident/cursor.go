package incident

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Bounds on the resolved incidents that are kept.
const (
	resolvedHistoryLength = 1000
	// maxUndeliveredResolved applies while an endpoint still lacks the oldest of them.
	maxUndeliveredResolved = 20_000
)

// cursor is the committed progress of one endpoint.
type cursor struct {
	// Position is an alert seq if CountsAlerts is set, and otherwise an event position.
	Position     uint64 `json:"position"`
	CountsAlerts bool   `json:"counts_alerts,omitempty"`
	// CreatedEvent is the last event before the endpoint existed. It gets no incident that was resolved by then.
	CreatedEvent uint64 `json:"created_event"`
}

// Event is the opening or the resolution of an incident.
type Event struct {
	Position uint64
	// Incident has a Resolution only in the event that resolves it.
	Incident api.Incident
}

// ApplyConfig creates the cursors of new endpoints and deletes those of removed ones.
func (t *Tracker) ApplyConfig(settings *config.Config) {
	t.updateState(func(s *state) {
		cursors := map[string]*cursor{}
		for _, endpoint := range settings.ListEndpoints() {
			switch {
			case endpoint.Webhook == nil || endpoint.Webhook.GetMode() == config.WebhookIncidents:
				cursors[endpoint.Key] = cmp.Or(s.Cursors[endpoint.Key], &cursor{CreatedEvent: s.LastEvent})
			case endpoint.Webhook.GetMode() == config.WebhookAlerts:
				cursors[endpoint.Key] = cmp.Or(s.Cursors[endpoint.Key], &cursor{Position: s.LastAlertSeq, CountsAlerts: true})
			}
		}
		s.Cursors = cursors
	})
}

// CommitCursor records that the endpoint has accepted everything up to position.
func CommitCursor(ctx context.Context, proposer Proposer, endpointKey string, position uint64) error {
	return proposeCommand(ctx, proposer, command{Cursors: map[string]uint64{endpointKey: position}})
}

// GetCursor returns the committed position of an endpoint and the last position that exists.
func (t *Tracker) GetCursor(endpointKey string) (position, lastPosition uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch progress := t.state.Cursors[endpointKey]; {
	case progress == nil:
		return 0, 0
	case progress.CountsAlerts:
		return progress.Position, t.state.LastAlertSeq
	default:
		return progress.Position, t.state.LastEvent
	}
}

// ListEvents returns, in order, the events for an endpoint with a position above after and up to last.
func (t *Tracker) ListEvents(endpointKey string, after, last uint64) []Event {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.state.Cursors[endpointKey]
	if progress == nil {
		return nil
	}
	var events []Event
	for _, listed := range append(slices.Collect(maps.Values(t.state.Open)), t.state.Resolved...) {
		if listed.Resolution != "" && listed.ResolvedEvent <= progress.CreatedEvent {
			continue
		}
		if after < listed.OpenedEvent && listed.OpenedEvent <= last {
			opened := listed.Incident
			opened.Resolution, opened.ResolvedAt = "", time.Time{}
			events = append(events, Event{listed.OpenedEvent, opened})
		}
		if after < listed.ResolvedEvent && listed.ResolvedEvent <= last {
			events = append(events, Event{listed.ResolvedEvent, listed.Incident})
		}
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Position, b.Position) })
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
		if !progress.CountsAlerts && event > max(progress.Position, progress.CreatedEvent) {
			return true
		}
	}
	return false
}
