package incident

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// FormatDestination returns the Cursor.Destination of a URL.
func FormatDestination(address string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(address)))
}

// ApplyConfig applies a committed configuration. Applying the same one again changes nothing.
func (t *Tracker) ApplyConfig(settings *config.Config, at time.Time) {
	t.updateState(func(s *State) {
		if string(encodeJSON(settings)) == string(encodeJSON(s.Settings)) {
			return
		}
		s.Time = at.UTC()
		s.updateCursors(settings)
		previous := s.Settings
		s.Settings = settings
		s.recordEnabledRules(previous)
		for _, name := range previous.ExpectedClusters {
			if tracked := s.Clusters[name]; tracked != nil && !tracked.HasReported && !slices.Contains(settings.ExpectedClusters, name) {
				s.resolveCluster(tracked, api.ResolutionRetired)
			}
		}
		for _, name := range settings.RetiredClusters {
			if tracked := s.Clusters[name]; tracked != nil {
				s.resolveCluster(tracked, api.ResolutionRetired)
				tracked.StoppedEpoch = ""
			}
		}
	})
}

// getMode returns what an endpoint receives. It is empty for an Alertmanager.
func getMode(endpoint *config.Endpoint) config.WebhookMode {
	if endpoint.Webhook == nil {
		return ""
	}
	return endpoint.Webhook.GetMode()
}

// IsSameEndpoint reports whether a change of the configuration from a to b keeps the cursor.
func IsSameEndpoint(a, b *config.Endpoint) bool { return a.URL == b.URL && getMode(a) == getMode(b) }

// updateCursors keeps the cursor of each URL that stays, under whatever name. s.Settings is still the old configuration.
func (s *State) updateCursors(settings *config.Config) {
	obsolete := s.Settings.ListEndpoints()
	cursors := map[string]*Cursor{}
	for _, cursor := range s.Cursors {
		if cursor.CountsAlerts {
			s.keepAlertPolicy(cursor)
		}
	}
	for _, endpoint := range settings.ListEndpoints() {
		if getMode(&endpoint) == config.WebhookWatchdog {
			continue
		}
		index := slices.IndexFunc(obsolete, func(old config.Endpoint) bool { return IsSameEndpoint(&old, &endpoint) })
		if index >= 0 {
			cursors[endpoint.Key] = s.Cursors[obsolete[index].Key]
			obsolete = slices.Delete(obsolete, index, index+1)
		} else {
			cursors[endpoint.Key] = s.newCursor(&endpoint)
		}
		s.setFilter(cursors[endpoint.Key], endpoint.Filter)
		if endpoint.Alertmanager != nil {
			s.setLabels(cursors[endpoint.Key], endpoint.Alertmanager.Labels)
			s.Removals = slices.DeleteFunc(s.Removals, func(removal Removal) bool { return removal.Endpoint.URL == endpoint.URL })
		}
	}
	for _, old := range obsolete {
		s.endDropping(old.Key)
		isReceiverKept := slices.ContainsFunc(settings.ListEndpoints(), func(kept config.Endpoint) bool {
			return kept.Name == old.Name && getMode(&kept) == getMode(&old)
		})
		if cursor := s.Cursors[old.Key]; cursor != nil && !isReceiverKept {
			s.DroppedCount += cursor.countPending(Span{Last: s.getLastPosition(cursor)})
		}
		if old.Alertmanager != nil {
			s.Removals = append(s.Removals, Removal{s.Cursors[old.Key].ID, old, s.Time, s.LastEvent, !isReceiverKept})
		}
	}
	s.Cursors = cursors
}

// newCursor returns the cursor of a new URL. It gets the open incidents, and whatever the URL that it replaces never
// got, but no resolution of an incident that only that URL saw opened.
func (s *State) newCursor(endpoint *config.Endpoint) *Cursor {
	s.LastCursorID++
	created := &Cursor{
		ID: s.LastCursorID, CreatedEvent: s.LastEvent, Destination: FormatDestination(endpoint.URL), CountsAlerts: getMode(endpoint) == config.WebhookAlerts,
		Filter: endpoint.Filter,
	}
	if endpoint.Alertmanager != nil {
		created.Labels = endpoint.Alertmanager.Labels
	}
	replaced := s.Cursors[endpoint.Key]
	if created.CountsAlerts {
		replaced = cmp.Or(replaced, &Cursor{Position: s.LastAlertSeq})
		created.Position = replaced.Position
		created.Accepted = slices.Clone(replaced.Accepted)
		created.EarlierPolicies = replaced.EarlierPolicies
		return created
	}
	var pending []uint64
	for position, record := range s.recordsByEvent {
		if record.Resolution == "" {
			record.applyFilter(created)
		}
		isMissed := record.Resolution != "" && replaced != nil && !replaced.IsAccepted(record.OpenedEvent)
		if isMissed || record.Resolution == "" && !record.Deliveries[created.Destination].IsFiltered {
			pending = append(pending, position)
		}
	}
	created.SetPending(pending, s.LastEvent)
	return created
}

// setFilter sends the open incidents that only the earlier filter left out. One that was sent still gets its resolution.
func (s *State) setFilter(cursor *Cursor, filter config.Filter) {
	cursor.Filter = filter
	if cursor.CountsAlerts {
		return
	}
	var pending []uint64
	for position, record := range s.recordsByEvent {
		wasFiltered := record.Resolution == "" && record.Deliveries[cursor.Destination].IsFiltered
		if wasFiltered {
			record.applyFilter(cursor)
		}
		if !cursor.IsAccepted(position) || wasFiltered && !record.Deliveries[cursor.Destination].IsFiltered {
			pending = append(pending, position)
		}
	}
	cursor.SetPending(pending, s.LastEvent)
}

// setLabels leaves the earlier incidents under the old labels, or Alertmanager would take them for new alerts and
// never see the old ones end.
func (s *State) setLabels(cursor *Cursor, labels map[string]string) {
	if maps.Equal(cursor.Labels, labels) {
		return
	}
	for _, record := range s.recordsByEvent {
		record.setDelivery(cursor.Destination, record.getDelivery(cursor.Destination, cursor.Labels))
	}
	cursor.Labels = labels
}

// Removal is an Alertmanager that the configuration no longer lists, and on which alerts may still fire.
type Removal struct {
	ID       uint64          `json:"id"`
	Endpoint config.Endpoint `json:"endpoint"`
	At       time.Time       `json:"at"`
	// LastEvent is the last event that it may have got.
	LastEvent uint64 `json:"last_event"`
	// EndsIncidents is set if the whole receiver was removed. Otherwise the instance may be a peer of a listed one, or
	// the same under another name, and ending an open incident there would tell the operator that it is resolved.
	EndsIncidents bool `json:"ends_incidents,omitempty"`
}

// ListRemovals returns the removals that are not finished.
func (t *Tracker) ListRemovals() []Removal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.state.Removals)
}

// ListRemovalEvents returns the resolutions that a removed Alertmanager needs now, and whether it will need no more.
func (t *Tracker) ListRemovalEvents(removal *Removal) (events []Event, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isComplete = true
	destination := FormatDestination(removal.Endpoint.URL)
	for _, position := range slices.Sorted(maps.Keys(t.state.recordsByEvent)) {
		record := t.state.recordsByEvent[position]
		if position != record.OpenedEvent || position > removal.LastEvent || !t.state.isDeliveredHere(record, destination) {
			continue
		}
		event := record.newEvent(record.ResolvedEvent, destination, removal.Endpoint.Alertmanager.Labels)
		if record.Resolution == "" && !removal.EndsIncidents {
			isComplete = false
			continue
		}
		if record.Resolution == "" {
			event.Incident.ResolvedAt = removal.At
			event.Incident.Description = "This Alertmanager was removed from Plimsoll's receivers. The incident is still open."
		}
		events = append(events, event)
	}
	return events, isComplete
}

// NewFinishCommand returns the command that forgets the removal.
func (r *Removal) NewFinishCommand() []byte { return encodeJSON(command{Removed: r.ID}) }

func (s *State) finishRemoval(id uint64) {
	s.Removals = slices.DeleteFunc(s.Removals, func(removal Removal) bool { return removal.ID == id })
}
