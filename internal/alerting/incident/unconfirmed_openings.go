package incident

import (
	"slices"
)

// A request that has timed out can reach its webhook at any later time. That is harmless once the webhook has accepted
// the same key. An update withdraws the earlier opening of a group, which has a key of its own, so no retry would follow.
//
// Invariant: a webhook accepts each opening of a group that may still be under way before it is sent the resolution.

// OpeningAttempt is a request with one opening of a group.
type OpeningAttempt struct {
	Position uint64 `json:"position"`
	Group    string `json:"group"`
	Key      string `json:"key"`
}

// UnconfirmedOpening is an opening that its endpoint has not accepted.
type UnconfirmedOpening struct {
	OpeningAttempt
	// AttemptCount is the number of its requests that may still be under way.
	AttemptCount int `json:"attempt_count"`
}

// trackOpenings applies report to cursor.UnconfirmedOpenings. It follows the acceptance of the report's positions.
func (s *State) trackOpenings(cursor *Cursor, report *ProgressReport) {
	openings := slices.Clone(cursor.UnconfirmedOpenings)
	findOpening := func(position uint64) int {
		return slices.IndexFunc(openings, func(opening UnconfirmedOpening) bool { return opening.Position == position })
	}
	for _, position := range report.Refused {
		if index := findOpening(position); index >= 0 {
			openings[index].AttemptCount--
		}
	}
	for _, attempt := range report.Attempts {
		switch index := findOpening(attempt.Position); {
		case !s.mayBeSent(cursor, attempt):
		case index >= 0:
			openings[index].AttemptCount++
		default:
			openings = append(openings, UnconfirmedOpening{attempt, 1})
		}
	}
	openings = slices.DeleteFunc(openings, func(opening UnconfirmedOpening) bool {
		group := s.recordsByID[opening.Group]
		isEnded := group == nil || group.Resolution != "" && cursor.IsAccepted(group.ResolvedEvent)
		return isEnded || opening.AttemptCount == 0 || slices.Contains(report.Accepted, opening.Position)
	})
	cursor.UnconfirmedOpenings = nil
	if len(openings) > 0 {
		cursor.UnconfirmedOpenings = openings
	}
}

// mayBeSent is false if the node will get no claim for attempt, and will find Tracker.IsOpeningReplaced false.
func (s *State) mayBeSent(cursor *Cursor, attempt OpeningAttempt) bool {
	group := s.recordsByID[attempt.Group]
	if group != nil && group.OpenedEvent == attempt.Position {
		return !cursor.IsAccepted(attempt.Position)
	}
	return group != nil && group.Resolution == ""
}

// listUnconfirmedOpenings returns the events that must precede the resolution of r. They describe it as it is now.
func (r *Record) listUnconfirmedOpenings(cursor *Cursor) (events []Event) {
	for _, opening := range cursor.UnconfirmedOpenings {
		if opening.Group == r.ID {
			event := r.newEvent(r.OpenedEvent, cursor)
			event.Position, event.Key = opening.Position, opening.Key
			events = append(events, event)
		}
	}
	return events
}
