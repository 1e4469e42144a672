package incident

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// proposalTimeout bounds the wait for one command. Its proposer tries again from the state that it then finds.
const proposalTimeout = time.Second

// Proposer appends commands to the control log.
type Proposer interface {
	// Propose returns once the command is applied on this node.
	Propose(ctx context.Context, extensionName string, payload []byte) error
}

// command is a batch of changes. The log can hold it more than once, and after it has become obsolete.
type command struct {
	Open     []api.Incident      `json:"open,omitempty"`
	Changes  []change            `json:"changes,omitempty"`
	Accepted map[string][]uint64 `json:"accepted,omitempty"`
	HandOver *HandoverRequest    `json:"hand_over,omitempty"`
	Adopt    *record             `json:"adopt,omitempty"`
}

// change resolves the incident ID unless it has gained an alert, or unmutes it if Resolution is empty.
type change struct {
	GroupKey   string         `json:"group_key"`
	ID         string         `json:"id"`
	AlertCount int            `json:"alert_count"`
	Resolution api.Resolution `json:"resolution,omitempty"`
}

func proposeCommand(ctx context.Context, proposer Proposer, proposed command) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return proposer.Propose(ctx, ExtensionName, encodeJSON(proposed))
}

// ApplyCommand applies a committed command. Every node ignores a malformed one alike.
func (t *Tracker) ApplyCommand(payload []byte, at time.Time) {
	var committed command
	if json.Unmarshal(payload, &committed) != nil {
		return
	}
	t.updateState(func(s *state) {
		for _, opened := range committed.Open {
			s.applyOpening(opened)
		}
		for _, requested := range committed.Changes {
			s.applyChange(requested, at.UTC())
		}
		for key, positions := range committed.Accepted {
			for index := 0; s.Cursors[key] != nil && index < len(positions); index++ {
				s.Cursors[key].acceptPosition(positions[index])
			}
		}
		if committed.HandOver != nil {
			s.applyHandover(committed.HandOver)
		}
		if committed.Adopt != nil {
			s.applyAdoption(committed.Adopt)
		}
	})
}

// applyOpening opens an incident that has no alert.
func (s *state) applyOpening(opened api.Incident) {
	if added := (&record{Incident: opened}); s.Open[added.getGroupKey()] == nil && s.findResolved(opened.ID) < 0 {
		s.openIncident(added)
	}
}

// findResolved returns the index in s.Resolved of the incident id, or -1.
func (s *state) findResolved(id string) int {
	return slices.IndexFunc(s.Resolved, func(resolved *record) bool { return resolved.ID == id })
}

func (s *state) applyChange(requested change, at time.Time) {
	switch open := s.Open[requested.GroupKey]; {
	case open == nil || open.ID != requested.ID:
	case requested.Resolution == "" && open.Muted:
		s.unmuteIncident(open)
	case requested.Resolution != "" && open.AlertCount == requested.AlertCount:
		s.resolveIncident(open, requested.Resolution, at)
	}
}
