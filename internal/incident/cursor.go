package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/config"
)

// maxAcceptedSpans is the length of cursor.Accepted from which an endpoint gets only retries. It exceeds the number
// of retained events, so only a cursor that counts alerts reaches it.
const maxAcceptedSpans = 50_000

// span holds the positions above After and up to Last.
type span struct {
	After uint64 `json:"after"`
	Last  uint64 `json:"last"`
}

// cursor is the committed progress of one endpoint. A position is an alert seq if CountsAlerts is set, and otherwise
// the position of an event.
type cursor struct {
	// The endpoint has accepted every position up to Position, and those in Accepted. The spans are sorted, and a
	// pending position precedes each.
	Position     uint64 `json:"position"`
	Accepted     []span `json:"accepted,omitempty"`
	CountsAlerts bool   `json:"counts_alerts,omitempty"`
	// CreatedEvent is the last event before the endpoint existed. It gets no incident that was resolved by then.
	CreatedEvent uint64 `json:"created_event"`
	// Destination identifies an endpoint of incidents across cells. It is a digest, because the URL may be secret.
	Destination string `json:"destination,omitempty"`
	// Labels are the configured labels of an Alertmanager.
	Labels map[string]string `json:"labels,omitempty"`
}

// findSpan returns the index of the first span that ends at or after position.
func (c *cursor) findSpan(position uint64) int {
	index, _ := slices.BinarySearchFunc(c.Accepted, position, func(s span, position uint64) int { return cmp.Compare(s.Last, position) })
	return index
}

func (c *cursor) isAccepted(position uint64) bool {
	index := c.findSpan(position)
	return position <= c.Position || index < len(c.Accepted) && c.Accepted[index].After < position
}

func (c *cursor) acceptPosition(position uint64) {
	if c.isAccepted(position) {
		return
	}
	start, merged := c.findSpan(position), span{position - 1, position}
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
		c.Position, c.Accepted = merged.Last, c.Accepted[end:]
	} else {
		c.Accepted = slices.Replace(c.Accepted, start, end, merged)
	}
}

// ApplyConfig creates the cursors of new endpoints and deletes those of removed ones.
func (t *Tracker) ApplyConfig(settings *config.Config) {
	t.updateState(func(s *state) {
		cursors := map[string]*cursor{}
		for _, endpoint := range settings.ListEndpoints() {
			switch {
			case endpoint.Webhook == nil || endpoint.Webhook.GetMode() == config.WebhookIncidents:
				progress := cmp.Or(s.Cursors[endpoint.Key], &cursor{CreatedEvent: s.LastEvent})
				progress.Destination = fmt.Sprintf("%.16x", sha256.Sum256([]byte(endpoint.URL)))
				if endpoint.Alertmanager != nil {
					progress.Labels = endpoint.Alertmanager.Labels
				}
				cursors[endpoint.Key] = progress
			case endpoint.Webhook.GetMode() == config.WebhookAlerts:
				cursors[endpoint.Key] = cmp.Or(s.Cursors[endpoint.Key], &cursor{Position: s.LastAlertSeq, CountsAlerts: true})
			}
		}
		s.Cursors = cursors
	})
}

// CommitAccepted records that the endpoint has accepted positions.
func CommitAccepted(ctx context.Context, proposer Proposer, endpointKey string, positions []uint64) error {
	return proposeCommand(ctx, proposer, command{Accepted: map[string][]uint64{endpointKey: positions}})
}

// Progress summarizes the committed cursor of an endpoint.
type Progress struct {
	// HighestAccepted is the highest position that the endpoint has accepted.
	HighestAccepted uint64
	// LastDeliverable is the highest position that it may be sent.
	LastDeliverable uint64
	// PendingCount is the number of positions that it has not accepted.
	PendingCount uint64
}

// GetProgress returns the progress of an endpoint, which is zero if it has no cursor.
func (t *Tracker) GetProgress(endpointKey string) Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c, last := t.state.Cursors[endpointKey], t.state.LastEvent
	if c == nil {
		return Progress{}
	}
	if c.CountsAlerts {
		last = t.state.LastAlertSeq
	}
	progress := Progress{HighestAccepted: c.Position, LastDeliverable: last, PendingCount: last - c.Position}
	for _, accepted := range c.Accepted {
		progress.HighestAccepted = accepted.Last
		progress.PendingCount -= accepted.Last - accepted.After
	}
	if len(c.Accepted) >= maxAcceptedSpans {
		progress.LastDeliverable = progress.HighestAccepted
	}
	return progress
}

// ListPending returns the first limit positions above after and up to last that the endpoint has not accepted.
func (t *Tracker) ListPending(endpointKey string, after, last uint64, limit int) (positions []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.state.Cursors[endpointKey]
	if c == nil {
		return nil
	}
	for position := max(after, c.Position) + 1; position <= last && len(positions) < limit; position++ {
		if c.isAccepted(position) {
			position = c.Accepted[c.findSpan(position)].Last
		} else {
			positions = append(positions, position)
		}
	}
	return positions
}
