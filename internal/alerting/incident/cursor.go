package incident

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
)

// Span holds the positions above After and up to Last.
type Span struct {
	After uint64 `json:"after"`
	Last  uint64 `json:"last"`
}

// Cursor is the committed progress of one endpoint. A position is an alert seq if CountsAlerts is set, and otherwise
// the position of an event.
type Cursor struct {
	// ID is never reused, so that a late report about a replaced endpoint has no effect.
	ID uint64 `json:"id"`
	// The endpoint has accepted every position up to Position, and those in Accepted. The spans are sorted, and a
	// pending position precedes each.
	Position     uint64 `json:"position"`
	Accepted     []Span `json:"accepted,omitempty"`
	CountsAlerts bool   `json:"counts_alerts,omitempty"`
	// CreatedEvent is the last event before the endpoint existed.
	CreatedEvent uint64 `json:"created_event"`
	// Destination identifies the URL across cells. It is a digest, because the URL may be secret. It has a suffix if
	// another receiver had the URL first.
	Destination string `json:"destination"`
	// Labels are the configured labels of an Alertmanager.
	Labels map[string]string `json:"labels,omitempty"`
	// Filter is that of its receiver.
	Filter config.Filter `json:"filter,omitzero"`
	// EarlierPolicies, in order of LastSeq, covers the alerts that were pending at the last change of the configuration.
	// It is replaced, never modified.
	EarlierPolicies []AlertPolicy `json:"earlier_policies,omitempty"`
	// Claims holds, by node, the positions that it may be sending. It is replaced, never modified.
	Claims map[string]Claim `json:"claims,omitempty"`
	// UnconfirmedOpenings is set only for a webhook. It is replaced, never modified.
	UnconfirmedOpenings []UnconfirmedOpening `json:"unconfirmed_openings,omitempty"`
	// PausedUntil is the cell time before which the endpoint has asked for no request.
	PausedUntil time.Time `json:"paused_until,omitzero"`
	// RestoredAt is when the cell last recorded a DataLoss.
	RestoredAt time.Time `json:"restored_at,omitzero"`
	// ClusterRestores has the clusters that have arrived or left since a DataLoss of their cell. It is replaced, never modified.
	ClusterRestores map[string]ClusterRestore `json:"cluster_restores,omitempty"`

	// isWebhook follows from State.Settings.
	isWebhook bool
}

// Claim keeps other nodes from sending positions, so that a change of leader repeats no request.
type Claim struct {
	// Positions is sorted.
	Positions []uint64  `json:"positions"`
	At        time.Time `json:"at"`
}

// Has reports whether position is claimed.
func (c Claim) Has(position uint64) bool {
	_, isClaimed := slices.BinarySearch(c.Positions, position)
	return isClaimed
}

// findSpan returns the index of the first span that ends at or after position.
func (c *Cursor) findSpan(position uint64) int {
	index, _ := slices.BinarySearchFunc(c.Accepted, position, func(s Span, position uint64) int { return cmp.Compare(s.Last, position) })
	return index
}

// IsAccepted reports whether position needs no further attempt.
func (c *Cursor) IsAccepted(position uint64) bool {
	index := c.findSpan(position)
	return position <= c.Position || index < len(c.Accepted) && c.Accepted[index].After < position
}

// countPending returns the number of positions of span that are not accepted.
func (c *Cursor) countPending(span Span) uint64 {
	after := min(max(span.After, c.Position), span.Last)
	count := span.Last - after
	for _, accepted := range c.Accepted {
		if start, end := max(accepted.After, after), min(accepted.Last, span.Last); start < end {
			count -= end - start
		}
	}
	return count
}

// AcceptPosition records that position needs no further attempt.
func (c *Cursor) AcceptPosition(position uint64) {
	if c.IsAccepted(position) {
		return
	}
	merged := Span{position - 1, position}
	start := c.findSpan(position)
	end := start
	if end < len(c.Accepted) && c.Accepted[end].After == merged.Last {
		merged.Last = c.Accepted[end].Last
		end++
	}
	if start > 0 && c.Accepted[start-1].Last == merged.After {
		start--
		merged.After = c.Accepted[start].After
	}
	if merged.After == c.Position {
		c.Position = merged.Last
		c.Accepted = c.Accepted[end:]
	} else {
		c.Accepted = slices.Replace(c.Accepted, start, end, merged)
	}
}

// SetPending makes pending the only positions up to last that are not accepted.
func (c *Cursor) SetPending(pending []uint64, last uint64) {
	bounds := append(slices.Sorted(slices.Values(pending)), last+1)
	c.Position = bounds[0] - 1
	c.Accepted = nil
	for index, after := range bounds[:len(bounds)-1] {
		if accepted := (Span{after, bounds[index+1] - 1}); accepted.Last > accepted.After {
			c.Accepted = append(c.Accepted, accepted)
		}
	}
}

// replaceClaim sets the claim of node, or removes it if it has no positions.
func (c *Cursor) replaceClaim(node string, claim Claim) {
	claims := map[string]Claim{}
	maps.Copy(claims, c.Claims)
	delete(claims, node)
	if len(claim.Positions) > 0 {
		claims[node] = claim
	}
	c.Claims = claims
}

func (c *Cursor) isClaimed(position uint64) bool {
	for _, claim := range c.Claims {
		if claim.Has(position) {
			return true
		}
	}
	return false
}

func (c *Cursor) clone() *Cursor {
	cloned := *c
	cloned.Accepted = slices.Clone(c.Accepted)
	return &cloned
}

// findCursor returns nil unless the committed configuration has endpoint.
func (s *State) findCursor(endpoint *config.Endpoint) *Cursor {
	if found := s.Cursors[endpoint.Key]; found != nil && strings.HasPrefix(found.Destination, FormatDestination(endpoint.URL)) {
		return found
	}
	return nil
}
