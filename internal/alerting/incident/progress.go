package incident

import (
	"fmt"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Bounds on the length of Cursor.Accepted. They exceed half the number of retained events, so only a cursor that counts
// alerts reaches them.
const (
	// Beyond maxAcceptedSpans, the oldest run of refused alerts is dropped.
	maxAcceptedSpans = 50_000
	// From maxSkippedSpans, a skipped alert between pending ones stays pending. So an endpoint that is down loses nothing.
	maxSkippedSpans = maxAcceptedSpans / 2
)

// Progress summarizes the committed cursor of an endpoint.
type Progress struct {
	// CursorID is 0 if the endpoint has no cursor.
	CursorID uint64
	// HighestAccepted is the highest position that the endpoint has accepted.
	HighestAccepted uint64
	// LastDeliverable is the highest position that it may be sent.
	LastDeliverable uint64
	// PendingCount is the number of positions that it has not accepted.
	PendingCount uint64
	// Claims must not be modified.
	Claims      map[string]Claim
	RestoredAt  time.Time
	PausedUntil time.Time
	// ClusterRestores must not be modified.
	ClusterRestores map[string]ClusterRestore
}

// GetProgress returns the progress of an endpoint.
func (t *Tracker) GetProgress(endpoint *config.Endpoint) Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor := t.state.findCursor(endpoint)
	if cursor == nil {
		return Progress{}
	}
	last := t.state.getLastPosition(cursor)
	progress := Progress{
		CursorID: cursor.ID, HighestAccepted: cursor.Position, LastDeliverable: last, PendingCount: last - cursor.Position,
		Claims: cursor.Claims, RestoredAt: cursor.RestoredAt, PausedUntil: cursor.PausedUntil, ClusterRestores: cursor.ClusterRestores,
	}
	for _, accepted := range cursor.Accepted {
		progress.HighestAccepted = accepted.Last
		progress.PendingCount -= accepted.Last - accepted.After
	}
	return progress
}

// HasUndelivered reports whether any endpoint has yet to accept a notification.
func (t *Tracker) HasUndelivered() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, cursor := range t.state.Cursors {
		if cursor.Position < t.state.getLastPosition(cursor) {
			return true
		}
	}
	return false
}

// HasClaims reports whether node may be sending a notification whose reply it has yet to commit.
func (t *Tracker) HasClaims(node string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, cursor := range t.state.Cursors {
		if len(cursor.Claims[node].Positions) > 0 {
			return true
		}
	}
	return false
}

func (s *State) getLastPosition(cursor *Cursor) uint64 {
	if cursor.CountsAlerts {
		return s.LastAlertSeq
	}
	return s.LastEvent
}

// ListSendable returns the first limit positions of span that the endpoint lacks and may be sent now, leaving out
// those for which isExcluded is true.
func (t *Tracker) ListSendable(endpoint *config.Endpoint, span Span, limit int, isExcluded func(uint64) bool) (positions []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor := t.state.findCursor(endpoint)
	if cursor == nil {
		return nil
	}
	for position := max(span.After, cursor.Position) + 1; position <= span.Last && len(positions) < limit; position++ {
		if cursor.IsAccepted(position) {
			position = cursor.Accepted[cursor.findSpan(position)].Last
		} else if t.state.isSendable(cursor, position) && !t.isWithheld(cursor, position) && !isExcluded(position) {
			positions = append(positions, position)
		}
	}
	return positions
}

// isSendable holds back a resolution until its opening is accepted, and the events that another cell is taking over.
func (s *State) isSendable(cursor *Cursor, position uint64) bool {
	if cursor.CountsAlerts {
		return position <= s.LastAlertSeq
	}
	record := s.recordsByEvent[position]
	return record != nil && !s.isHandedOver(record, cursor.Destination) && cursor.IsAccepted(record.PrecedingEvent) &&
		(position == record.OpenedEvent || cursor.IsAccepted(record.OpenedEvent))
}

// ProgressReport is a node's report on one endpoint.
type ProgressReport struct {
	EndpointKey string `json:"endpoint_key"`
	CursorID    uint64 `json:"cursor_id"`
	Node        string `json:"node"`
	// Accepted has the positions that the endpoint has accepted, Skipped those that it is not to get, and Dropped the
	// alerts that retention removed first.
	Accepted []uint64 `json:"accepted,omitempty"`
	Skipped  []uint64 `json:"skipped,omitempty"`
	Dropped  []uint64 `json:"dropped,omitempty"`
	// Claimed, which is sorted, replaces the node's claim. It gets the positions that no other node has claimed.
	Claimed []uint64 `json:"claimed,omitempty"`
	// Attempts has the openings of groups that the node is about to send. Refused has the position of each such request
	// that has ended without any effect.
	Attempts []OpeningAttempt `json:"attempts,omitempty"`
	Refused  []uint64         `json:"refused,omitempty"`
	// PausedUntil, unless it is zero, replaces that of the cursor.
	PausedUntil time.Time `json:"paused_until,omitzero"`
	// Preempted names the nodes whose claims end first, because they appear to be down.
	Preempted []string `json:"preempted,omitempty"`
}

// NewCommand returns the command that commits the report.
func (r *ProgressReport) NewCommand() []byte { return encodeJSON(command{Progress: r}) }

func (s *State) applyProgress(report *ProgressReport) {
	// The receiver may have been renamed since the report was made.
	for key, cursor := range s.Cursors {
		if cursor.ID == report.CursorID {
			report.EndpointKey = key
		}
	}
	cursor := s.Cursors[report.EndpointKey]
	if cursor == nil || cursor.ID != report.CursorID {
		return
	}
	for _, position := range report.Accepted {
		cursor.AcceptPosition(position)
		if record := s.recordsByEvent[position]; !cursor.CountsAlerts && record != nil && record.Resolution != "" && position == record.OpenedEvent {
			s.withdrawPagedOpening(record, cursor)
		}
	}
	s.trackOpenings(cursor, report)
	for _, position := range report.Skipped {
		if len(cursor.Accepted) < maxSkippedSpans || cursor.IsAccepted(position-1) || cursor.IsAccepted(position+1) {
			cursor.AcceptPosition(position)
		}
	}
	for cursor.CountsAlerts && len(cursor.Accepted) > maxAcceptedSpans {
		lastRefused := cursor.Accepted[0].After
		s.DroppedCount += lastRefused - 1 - cursor.Position
		cursor.Position = lastRefused - 1
		s.dropPosition(report.EndpointKey, lastRefused)
	}
	for _, position := range report.Dropped {
		s.dropPosition(report.EndpointKey, position)
	}
	if len(report.Accepted) > 0 {
		s.endDropping(report.EndpointKey)
	}
	if !report.PausedUntil.IsZero() {
		cursor.PausedUntil = report.PausedUntil
	}
	previous := cursor.Claims[report.Node]
	for _, node := range append(report.Preempted, report.Node) {
		cursor.replaceClaim(node, Claim{})
	}
	granted := slices.DeleteFunc(report.Claimed, func(position uint64) bool {
		return cursor.IsAccepted(position) || cursor.isClaimed(position) || !previous.Has(position) && !s.isSendable(cursor, position)
	})
	cursor.replaceClaim(report.Node, Claim{granted, s.Time})
}

func formatDroppingCondition(endpointKey string) api.ConditionKey {
	return api.ConditionKey(string(api.IncidentNotificationsDropped) + " " + endpointKey)
}

// dropPosition gives up a notification. The incident that says so lasts until the endpoint accepts another.
func (s *State) dropPosition(endpointKey string, position uint64) {
	cursor := s.Cursors[endpointKey]
	if cursor.IsAccepted(position) {
		return
	}
	cursor.AcceptPosition(position)
	s.DroppedCount++
	s.reportProblem(problem{
		rule: api.IncidentNotificationsDropped, severity: api.SeverityWarning, condition: formatDroppingCondition(endpointKey),
		summary: fmt.Sprintf("Receiver %s did not accept notifications for as long as they are kept", endpointKey),
		advice:  fmt.Sprintf("The cell has dropped %d notifications in all. Repair or remove the receiver.", s.DroppedCount),
	})
}

func (s *State) endDropping(endpointKey string) {
	if cell := s.Clusters[""]; cell != nil {
		s.prepareChange("")
		cell.setCondition(formatDroppingCondition(endpointKey), false, instant{Cell: s.Time})
	}
}

// GetDroppedCount returns the number of notifications that were discarded before their endpoint had them.
func (t *Tracker) GetDroppedCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.DroppedCount
}
