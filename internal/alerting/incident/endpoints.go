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
			if tracked := s.Clusters[name]; tracked.isOnlyExpected() && !slices.Contains(settings.ExpectedClusters, name) {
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

// PairEndpoints returns, for each of current, the index in previous of the endpoint whose cursor it keeps, or -1. That one
// has the same URL and mode, and if several do, the same name.
func PairEndpoints(previous, current []config.Endpoint) []int {
	indexes, isPaired := slices.Repeat([]int{-1}, len(current)), make([]bool, len(previous))
	for _, needsName := range []bool{true, false} {
		for index := range current {
			for oldIndex := range previous {
				endpoint, old := &current[index], &previous[oldIndex]
				if indexes[index] < 0 && !isPaired[oldIndex] && old.URL == endpoint.URL && getMode(old) == getMode(endpoint) && (!needsName || old.Name == endpoint.Name) {
					indexes[index], isPaired[oldIndex] = oldIndex, true
				}
			}
		}
	}
	return indexes
}

// updateCursors keeps the cursor of each URL that stays, under whatever name. s.Settings is still the old configuration.
func (s *State) updateCursors(settings *config.Config) {
	for _, cursor := range s.Cursors {
		if cursor.CountsAlerts {
			s.keepAlertPolicy(cursor)
		}
	}
	previous, current := s.Settings.ListEndpoints(), settings.ListEndpoints()
	oldIndexes, cursors := PairEndpoints(previous, current), map[string]*Cursor{}
	for index, endpoint := range current {
		if oldIndex := oldIndexes[index]; oldIndex >= 0 && getMode(&endpoint) != config.WebhookWatchdog {
			cursors[endpoint.Key] = s.Cursors[previous[oldIndex].Key]
			if oldKey := previous[oldIndex].Key; oldKey != endpoint.Key {
				s.endDropping(oldKey)
			}
			if string(encodeJSON(endpoint)) != string(encodeJSON(previous[oldIndex])) {
				cursors[endpoint.Key].PausedUntil = time.Time{}
			}
		}
	}
	for _, endpoint := range current {
		if getMode(&endpoint) == config.WebhookWatchdog {
			continue
		}
		if cursors[endpoint.Key] == nil {
			cursors[endpoint.Key] = s.newCursor(&endpoint, s.selectDestination(&endpoint, cursors))
		}
		cursor := cursors[endpoint.Key]
		if endpoint.Alertmanager != nil {
			s.setLabels(cursor, endpoint.Alertmanager.Labels)
			s.Removals = slices.DeleteFunc(s.Removals, func(removal Removal) bool { return removal.isUndoneBy(&endpoint, cursor.Destination) })
		}
		if string(encodeJSON(cursor.Filter)) != string(encodeJSON(endpoint.Filter)) && !cursor.CountsAlerts {
			s.requestGroupUpdates(cursor)
		}
		s.setFilter(cursor, endpoint.Filter)
	}
	for index := range previous {
		if !slices.Contains(oldIndexes, index) {
			s.removeEndpoint(&previous[index], current)
		}
	}
	s.Cursors = cursors
}

// selectDestination adds the receiver's name if another of cursors, or a removal, has the same URL, since their filters and labels differ.
func (s *State) selectDestination(endpoint *config.Endpoint, cursors map[string]*Cursor) string {
	isTaken := map[string]bool{}
	for _, removal := range s.Removals {
		if !removal.isUndoneBy(endpoint, removal.Destination) {
			isTaken[removal.Destination] = true
		}
	}
	for _, cursor := range cursors {
		if !cursor.CountsAlerts {
			isTaken[cursor.Destination] = true
		}
	}
	destination := FormatDestination(endpoint.URL)
	for isTaken[destination] {
		destination += "/" + endpoint.Name
	}
	return destination
}

func postsSameAlerts(a, b *config.Endpoint) bool {
	return a.URL == b.URL && a.Alertmanager != nil && b.Alertmanager != nil && maps.Equal(a.Alertmanager.Labels, b.Alertmanager.Labels)
}

func (s *State) removeEndpoint(old *config.Endpoint, current []config.Endpoint) {
	s.endDropping(old.Key)
	cursor := s.Cursors[old.Key]
	isReceiverKept := slices.ContainsFunc(current, func(kept config.Endpoint) bool {
		return kept.Name == old.Name && getMode(&kept) == getMode(old) || postsSameAlerts(&kept, old)
	})
	if cursor != nil && !isReceiverKept {
		s.DroppedCount += cursor.countPending(Span{Last: s.getLastPosition(cursor)})
	}
	if old.Alertmanager != nil {
		s.Removals = append(s.Removals, Removal{cursor.ID, *old, cursor.Destination, s.Time, s.LastEvent, !isReceiverKept})
	}
}

// newCursor returns the cursor of a new URL. It gets the open incidents, and whatever the URL that it replaces never
// got. A webhook gets such a resolution after its opening; a replaced Alertmanager gets its own through its removal. An
// Alertmanager that is listed again also gets the resolutions that its removal owed.
func (s *State) newCursor(endpoint *config.Endpoint, destination string) *Cursor {
	s.LastCursorID++
	created := &Cursor{
		ID: s.LastCursorID, CreatedEvent: s.LastEvent, Destination: destination, CountsAlerts: getMode(endpoint) == config.WebhookAlerts,
		Filter: endpoint.Filter, RestoredAt: s.ReplacedAt, isWebhook: endpoint.Webhook != nil,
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
	var lastSentEvent uint64
	var sentLabels map[string]string
	for _, removal := range s.Removals {
		if removal.isUndoneBy(endpoint, destination) {
			lastSentEvent, sentLabels = max(lastSentEvent, removal.LastEvent), removal.Endpoint.Alertmanager.Labels
		}
	}
	var pending []uint64
	instances := s.listInstanceCursors(endpoint)
	for position, record := range s.recordsByEvent {
		mayFire := record.OpenedEvent <= lastSentEvent && s.isDeliveredHere(record, destination)
		if mayFire && lastSentEvent > 0 && !maps.Equal(sentLabels, created.Labels) {
			record.setDelivery(destination, record.getDelivery(destination, sentLabels))
		}
		if !mayFire {
			s.inheritLabels(record, created, instances)
		}
		if record.Resolution == "" {
			record.setLabelsUnlessSent(destination, created.Labels)
			if !mayFire {
				record.applyFilter(created)
			}
		}
		isMissed := record.Resolution != "" && (replaced != nil && !replaced.IsAccepted(record.OpenedEvent) || mayFire && position == record.ResolvedEvent)
		isUnresolvedAtWebhook := record.Resolution != "" && replaced != nil && endpoint.Webhook != nil &&
			!replaced.IsAccepted(record.ResolvedEvent) && s.isDeliveredHere(record, replaced.Destination)
		if isMissed || isUnresolvedAtWebhook || record.Resolution == "" && !record.Deliveries[created.Destination].IsFiltered {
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
		record.setLabelsUnlessSent(cursor.Destination, labels)
	}
	cursor.Labels = labels
}

func (r *Record) setLabelsUnlessSent(destination string, labels map[string]string) {
	if known, isKnown := r.Deliveries[destination]; isKnown && (known.IsFiltered || r.Muted) {
		known.Labels = labels
		r.setDelivery(destination, known)
	}
}

// Removal is an Alertmanager that the configuration no longer lists, and on which alerts may still fire.
type Removal struct {
	ID       uint64          `json:"id"`
	Endpoint config.Endpoint `json:"endpoint"`
	// Destination is that of its cursor.
	Destination string    `json:"destination"`
	At          time.Time `json:"at"`
	// LastEvent is the last event that it may have got.
	LastEvent uint64 `json:"last_event"`
	// EndsIncidents is set if the whole receiver was removed. Otherwise the instance may be a peer of a listed one, or
	// the same under another name, and ending an open incident there would tell the operator that it is resolved.
	EndsIncidents bool `json:"ends_incidents,omitempty"`
}

// isUndoneBy reports whether endpoint, whose cursor has destination, lists the removed instance again.
func (r *Removal) isUndoneBy(endpoint *config.Endpoint, destination string) bool {
	isSameInstance := r.Endpoint.URL == endpoint.URL && r.Endpoint.Name == endpoint.Name && endpoint.Alertmanager != nil
	return r.Destination == destination && (isSameInstance || postsSameAlerts(&r.Endpoint, endpoint))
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
	destination := removal.Destination
	for _, position := range slices.Sorted(maps.Keys(t.state.recordsByEvent)) {
		record := t.state.recordsByEvent[position]
		if position != record.OpenedEvent || position > removal.LastEvent || !t.state.isDeliveredHere(record, destination) {
			continue
		}
		isContinued := slices.ContainsFunc(slices.Collect(maps.Values(record.Deliveries)), func(known Delivery) bool { return known.IsHandedOver })
		if isContinued && !removal.EndsIncidents {
			continue // It is still open in another cell.
		}
		event := record.newEvent(record.ResolvedEvent, &Cursor{Destination: destination, Labels: removal.Endpoint.Alertmanager.Labels})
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
